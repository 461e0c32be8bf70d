#include "torture/model.hpp"

#include <algorithm>
#include <cstring>

#include "torture/fields.hpp"

namespace tidecast::torture {
namespace {

std::string record_from(const Clause& clause) {
  std::string record;
  for (const Field& field : fields_in(clause.key, clause.size)) record += field_from(field, clause.number);
  return record;
}

std::optional<std::int64_t> number_at(const std::optional<std::string>& value, std::size_t offset) {
  std::int64_t number = 0;
  if (!value || offset + sizeof number > value->size()) return std::nullopt;
  std::memcpy(&number, value->data() + offset, sizeof number);
  return is_in_range(number) ? std::optional(number) : std::nullopt;
}

}  // namespace

const Model::Value& Model::value_of(Key key, const Changes& changes) const {
  static const Value kNothing;
  const auto changed = changes.find(key);
  const auto entry = entries_.find(key);
  return changed != changes.end()  ? changed->second
         : entry != entries_.end() ? entry->second.value
                                   : kNothing;
}

bool Model::run(const Clause& clause, Changes& changes) const {
  const Value& value = value_of(clause.key, changes);
  const auto holds = [&](std::size_t size) { return value && clause.offset + size <= value->size(); };
  const std::optional<std::int64_t> field = number_at(value, clause.offset);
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
      return field && !__builtin_add_overflow(*field, clause.number, &sum) && is_in_range(sum) &&
             overwrite(value_from(sum, sizeof sum));
    case Verb::at_most: return field && *field <= clause.number;
    case Verb::at_least: return field && *field >= clause.number;
    case Verb::at_most_key:
    case Verb::at_least_key: {
      const auto bound = number_at(value_of(clause.number, changes), clause.size);
      return field && bound && (clause.verb == Verb::at_most_key ? *field <= *bound : *field >= *bound);
    }
    case Verb::unchanged:
      return value && !changes.contains(clause.key) &&
             entries_.at(clause.key).write->sequence <= static_cast<std::uint64_t>(clause.number);
    case Verb::absent: return !value;
    case Verb::equals:
      return holds(clause.size) &&
             value->substr(clause.offset, clause.size) == value_from(clause.number, clause.size);
    case Verb::put_fields: changes[clause.key] = record_from(clause); return true;
    case Verb::default_fields: {
      std::string record = record_from(clause);
      if (value && value->size() >= record.size()) return true;
      if (value) record.replace(0, value->size(), *value);
      changes[clause.key] = std::move(record);
      return true;
    }
    case Verb::patch_fields:
    case Verb::equals_field: {
      if (!value) return false;
      std::string patched = *value;
      for (const Field& each : fields_in(clause.key, clause.size)) {
        if (each.end() > patched.size()) return false;
        patched.replace(each.offset, each.size, field_from(each, clause.number));
      }
      if (clause.verb == Verb::equals_field) return patched == *value;
      changes[clause.key] = std::move(patched);
      return true;
    }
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
    Entry& entry = entries_[key];
    if (entry.value.has_value() != value.has_value()) entry.came_or_went_at = write->sequence;
    entry.sighting = Sighting::of({key}, value);
    entry.value = std::move(value);
    entry.write = write;
  }
  return std::nullopt;
}

Sighting Model::look(const Part& part) const {
  const auto entry = entries_.find(part.key);
  if (entry == entries_.end()) return {part};
  if (part.is_whole()) return entry->second.sighting;
  const Value& value = entry->second.value;
  if (!value) return {part};
  return Sighting::of(
      part, std::string_view(*value).substr(std::min<std::size_t>(part.offset, value->size()), part.length));
}

std::uint64_t Model::came_or_went_at(Key key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? 0 : entry->second.came_or_went_at;
}

std::string Model::explain(Key key) const {
  const auto entry = entries_.find(key);
  return "the replay has " + describe(look({key})) +
         (entry == entries_.end() ? ", never written" : ", left by " + describe(*entry->second.write));
}

}  // namespace tidecast::torture
