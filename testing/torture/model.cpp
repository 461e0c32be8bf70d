#include "torture/model.hpp"

#include <cstring>

#include "base/text_number.hpp"

namespace tidecast::torture {

bool Model::run(const Clause& clause, Changes& changes) const {
  static const Value kNothing;
  const auto changed = changes.find(clause.key);
  const auto entry = entries_.find(clause.key);
  const Value& value = changed != changes.end()  ? changed->second
                       : entry != entries_.end() ? entry->second.value
                                                 : kNothing;
  const auto holds = [&](std::size_t size) { return value && clause.offset + size <= value->size(); };
  const auto field = [&] {
    std::int64_t number = 0;
    std::memcpy(&number, value->data() + clause.offset, sizeof number);
    return number;
  };
  const auto has_number = [&] { return holds(sizeof(std::int64_t)) && !is_text(field()); };
  const auto overwrite = [&](const std::string& bytes) {
    changes.try_emplace(clause.key, value).first->second->replace(clause.offset, bytes.size(), bytes);
    return true;
  };

  std::int64_t sum = 0;
  switch (clause.verb) {
    case Verb::put_default:
      if (value) return true;
      [[fallthrough]];
    case Verb::put: changes[clause.key] = value_from(clause.number, clause.size); return true;
    case Verb::remove: changes[clause.key].reset(); return true;
    case Verb::patch: return holds(clause.size) && overwrite(value_from(clause.number, clause.size));
    case Verb::add:
      return has_number() && !__builtin_add_overflow(field(), clause.number, &sum) && !is_text(sum) &&
             overwrite(value_from(sum, sizeof sum));
    case Verb::at_most: return has_number() && field() <= clause.number;
    case Verb::at_least: return has_number() && field() >= clause.number;
    case Verb::unchanged:
      return value && changed == changes.end() &&
             entry->second.write->sequence <= static_cast<std::uint64_t>(clause.number);
    case Verb::absent: return !value;
  }
  return false;
}

std::optional<std::uint32_t> Model::run(const Operation& write, Changes& changes) const {
  for (std::uint32_t index = 0; index < write.clauses.size(); ++index)
    if (!run(write.clauses[index], changes)) return index;
  return std::nullopt;
}

std::optional<std::uint32_t> Model::failing_clause(const Operation& write) const {
  Changes changes;
  return run(write, changes);
}

std::optional<std::uint32_t> Model::apply(const Write& write) {
  Changes changes;
  if (const auto failed = run(*write, changes)) return failed;
  for (auto& [key, value] : changes) {
    const Sighting sighting = Sighting::of(key, value);
    entries_[key] = {std::move(value), sighting, write};
  }
  return std::nullopt;
}

Sighting Model::look(Key key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? Sighting{key} : entry->second.sighting;
}

std::string Model::explain(Key key) const {
  const auto entry = entries_.find(key);
  return "the replay has " + describe(look(key)) +
         (entry == entries_.end() ? ", never written" : ", left by " + describe(*entry->second.write));
}

}  // namespace tidecast::torture
