// A client passes a sequence number bare, or as book:number. Two books may give one number to different
// writes.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tidecast::feed {
class Source;
}

namespace tidecast::resp {

// Empty if it is of another book than the node's. Throws an Error for the client if it is malformed, or if
// there is no `source` or it has yet to learn its book.
std::optional<std::uint64_t> to_own_sequence(std::string_view word, const feed::Source* source);
// Throws for another book's too.
std::uint64_t to_sequence(std::string_view word, const feed::Source& source);

}  // namespace tidecast::resp
