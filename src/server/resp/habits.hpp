// What a stock client does unasked. Most name their library on each connection, with CLIENT SETINFO. A
// program that has turned a habit off says so in its connections' name, since pools and reconnections repeat
// that too.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/bytes.hpp"

namespace tidecast::resp {

struct Habits {
  // A library that is not known has both.
  static Habits of_library(std::string_view name);
  Habits unless_disowned_in(std::string_view connection_name) const;

  // Each throws an Error for the client if a habit could do harm.
  void check_reply(std::string_view bytes) const;
  void check_reply(std::span<const std::optional<std::string_view>> values) const {
    if (decodes) [[unlikely]] {
      for (const auto& value : values) check_reply(value.value_or(""));
    }
  }

  bool decodes = false;  // It takes replies for UTF-8, and replaces the bytes that are not.
};

}  // namespace tidecast::resp
