// The words of a request: its verb and arguments.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/error.hpp"
#include "base/numbers.hpp"
#include "base/verbs.hpp"

namespace tidecast::resp {

using Words = std::span<const std::string_view>;

// The start of a client's word, escaped and in quotes, for an error's text.
std::string quote(std::string_view word);

// An error's text as a reply: "ERR " is put before it unless it starts with a code.
std::string with_code(std::string_view text);

// Throws an Error for the client that names `what`.
std::int64_t to_number(std::string_view word, std::string_view what, std::int64_t least, std::int64_t most);

}  // namespace tidecast::resp
