#include "resp/habits.hpp"

#include <simdjson.h>

#include "base/error.hpp"
#include "writes/request_format.hpp"

namespace tidecast::resp {

Habits Habits::of_library(std::string_view name) {
  // A framework may add its own name in brackets, and GLIDE adds its language.
  constexpr std::pair<std::string_view, Habits> kKnown[] = {
      {"redis-py", {.resends = true}},   {"valkey-py", {.resends = true}}, {"go-redis", {.resends = true}},
      {"node-redis", {.decodes = true}}, {"Glide", {.decodes = true}},     {"SE.Redis", {}}};
  for (const auto& [start, habits] : kKnown)
    if (name.starts_with(start)) return habits;
  return {.resends = true, .decodes = true};
}

Habits Habits::unless_disowned_in(std::string_view connection_name) const {
  const auto lacks = [&](std::string_view mark) {
    return connection_name.find(mark) == std::string_view::npos;
  };
  return {.resends = resends && lacks("+noresend"), .decodes = decodes && lacks("+bytes")};
}

void Habits::check_plain_write(Bytes request) const {
  if (!resends) return;
  for (const writes::EncodedClause clause : writes::EncodedClauses(request)) {
    if (!writes::may_change(clause.verb()) && clause.verb() != writes::Verb::forget) continue;
    fail(
        "ERR this client library may send a write twice: start the write with ONCE, or turn resending off "
        "and put +noresend in the connection's name");
  }
}

void Habits::check_reply(std::string_view bytes) const {
  if (!decodes || simdjson::validate_utf8(bytes)) return;
  fail(
      "ERR this client library may damage a reply that is not UTF-8: use READINT, or ask the library for "
      "bytes and put +bytes in the connection's name");
}

}  // namespace tidecast::resp
