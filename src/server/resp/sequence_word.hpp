// A client passes a sequence number bare, or as book:number. Two books may give one number to different
// writes.
#pragma once

#include "table/view.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::feed {
class Source;
}

namespace tidecast::resp {

constexpr std::string_view kNeedsBookError =
    "ERR NEEDSBOOK two restored clusters may both have used that number: pass it as book:number, with the "
    "book_id in the INFO of the node that gave it, or upgrade the library";

// Throws an Error for the client if it is malformed.
SequenceNumber to_sequence(std::string_view word);

// Tells whose a number in a write is. The log has no room for its book.
struct BookCheck {
  // Empty unless the node's book has given or inherited it. Throws an Error for the client if it is
  // malformed or needs a book, or if the node has yet to learn its own.
  std::optional<std::uint64_t> to_own(std::string_view word) const;

  const feed::Source* source = nullptr;
  const table::View* table = nullptr;
};

}  // namespace tidecast::resp
