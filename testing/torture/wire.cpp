#include "torture/wire.hpp"

#include <utility>

namespace tidecast::torture {

void append_clause(Command& command, const Run& run, const Clause& clause) {
  const bool is_put = clause.verb == Verb::put || clause.verb == Verb::put_default;
  const bool is_integer = is_put && clause.size == sizeof clause.number && std::in_range<int>(clause.number);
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
      command.insert(command.end(), {std::to_string(clause.offset), std::to_string(clause.number)});
      return;
    case Verb::unchanged: return command.push_back(run.word(clause.number));
    case Verb::at_most_key:
    case Verb::at_least_key:
      command.insert(command.end(), {std::to_string(clause.offset), key_name(run.name, clause.number),
                                     std::to_string(clause.size)});
      return;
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
