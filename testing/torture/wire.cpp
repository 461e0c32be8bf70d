#include "torture/wire.hpp"

#include <cstring>

namespace tidecast::torture {
namespace {

std::string word_from(const Field& field, std::int64_t seed) {
  std::string stored = field_from(field, seed);
  if (field.type == Field::Type::bytes) return stored;
  if (field.type == Field::Type::text) return stored.substr(0, stored.find('\0'));
  std::int64_t number = 0;
  std::memcpy(&number, stored.data(), sizeof number);
  return std::to_string(number);
}

// The field's name, or at times its offset.
std::string place(Key key, std::uint32_t offset, Random& wording) {
  return wording.chance(0.25) ? std::to_string(offset) : std::string(layout_of(key)->field_at(offset).name);
}

void append_fields(Command& command, const Clause& clause, Random& wording) {
  std::vector<Field> fields = fields_in(clause.key, clause.size);
  const bool is_one_integer = fields.size() == 1 && fields[0].type == Field::Type::integer;
  if (clause.verb == Verb::patch_fields && is_one_integer && wording.chance(0.5)) {
    command[command.size() - 2] = "PATCHINT";
    command.insert(command.end(),
                   {place(clause.key, fields[0].offset, wording), word_from(fields[0], clause.number)});
    return;
  }
  if (clause.verb != Verb::equals_field) command.push_back(std::to_string(fields.size()));
  if (wording.chance(0.3)) shuffle(fields, wording);
  for (const Field& field : fields)
    command.insert(command.end(), {std::string(field.name), word_from(field, clause.number)});
}

}  // namespace

void append_clause(Command& command, const Run& run, const Clause& clause) {
  // A write that is sent again must have the same words.
  Random wording(static_cast<std::uint64_t>(clause.number) + clause.key);
  const bool is_put = clause.verb == Verb::put || clause.verb == Verb::put_default;
  const bool is_integer = is_put && layout_of(clause.key) == &kNumberLayout;
  command.push_back(std::string(name_of(clause.verb)) + (is_integer ? "INT" : ""));
  command.push_back(key_name(run.name, clause.key));
  if (is_integer) return command.push_back(std::to_string(clause.number));
  switch (clause.verb) {
    case Verb::equals:
    case Verb::patch: command.push_back(std::to_string(clause.offset)); [[fallthrough]];
    case Verb::put:
    case Verb::put_default: return command.push_back(value_from(clause.number, clause.size));
    case Verb::add:
    case Verb::at_most:
    case Verb::at_least:
      command.insert(command.end(),
                     {place(clause.key, clause.offset, wording), std::to_string(clause.number)});
      return;
    case Verb::unchanged: return command.push_back(run.word(clause.number));
    case Verb::at_most_key:
    case Verb::at_least_key:
      command.insert(command.end(),
                     {place(clause.key, clause.offset, wording), key_name(run.name, clause.number),
                      place(clause.number, clause.size, wording)});
      return;
    case Verb::put_fields:
    case Verb::default_fields:
    case Verb::patch_fields:
    case Verb::equals_field: return append_fields(command, clause, wording);
    case Verb::remove:
    case Verb::absent: return;
  }
}

bool severs(const Reply& reply) { return reply.is_error("NOTPRIMARY") || reply.is_error("UNKNOWN"); }

std::uint64_t holder_in(const Reply& reply) {
  if (reply.is_error("FENCED ")) return std::strtoull(reply.text->c_str() + 7, nullptr, 10);
  return reply.type == ':' ? reply.number : 0;
}

bool take_outcome(const Reply& reply, bool has_once, Operation& write) {
  write.done = Clock::now();
  if (reply.type == ':') {
    write.kind = Kind::acknowledged;
    write.sequence = reply.number;
    return true;
  }
  if (!reply.is_error("GUARD ")) return false;
  write.kind = Kind::guarded;
  write.detail = std::strtoul(reply.text->c_str() + 6, nullptr, 10) - (has_once ? 1 : 0);
  return write.detail < write.clauses.size();
}

bool same_outcome(const Facts& one, const Facts& other) {
  return one.kind == other.kind && one.sequence == other.sequence && one.detail == other.detail;
}

}  // namespace tidecast::torture
