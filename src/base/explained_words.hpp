// The words that follow GUARD on a connection that has sent CLIENT EXPLAIN, for both of its ends. Each is
// name=value, and a value has %XX for any byte that is not visible ASCII, and for % itself.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace tidecast::explained {

// A value goes under one of the last three, by its type.
struct Names {
  std::string_view key, field, number, text, bytes;
};
// Of what the clause found, and of its bound.
constexpr std::array<Names, 2> kNames{{{"key", "field", "found", "found_text", "found_bytes"},
                                       {"bound_key", "bound_field", "bound", "bound_text", "bound_bytes"}}};

// With a space before it.
void append(std::string& words, std::string_view name, std::string_view value);
// Empty if no word has that name. Throws an Error if its value is malformed.
std::optional<std::string> find(std::string_view words, std::string_view name);

}  // namespace tidecast::explained
