#include "resp/habits.hpp"

#include <simdjson.h>

#include "base/error.hpp"

namespace tidecast::resp {

Habits Habits::of_library(std::string_view name) {
  // A framework may add its own name in brackets, and GLIDE adds its language.
  constexpr std::pair<std::string_view, Habits> kKnown[] = {{"redis-py", {}},
                                                            {"valkey-py", {}},
                                                            {"go-redis", {}},
                                                            {"node-redis", {.decodes = true}},
                                                            {"Glide", {.decodes = true}},
                                                            {"SE.Redis", {}}};
  for (const auto& [start, habits] : kKnown)
    if (name.starts_with(start)) return habits;
  return {.decodes = true};
}

Habits Habits::unless_disowned_in(std::string_view connection_name) const {
  const auto lacks = [&](std::string_view mark) {
    return connection_name.find(mark) == std::string_view::npos;
  };
  return {.decodes = decodes && lacks("+bytes")};
}

void Habits::check_reply(std::string_view bytes) const {
  if (!decodes || simdjson::validate_utf8(bytes)) return;
  fail(
      "ERR this client library may damage a reply that is not UTF-8: use READINT, or ask the library for "
      "bytes and put +bytes in the connection's name");
}

}  // namespace tidecast::resp
