// A client passes a sequence number bare, or as book:number. Two books may give one number to different
// writes.
#pragma once

#include "base/books.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::feed {
class Source;
}

namespace tidecast::resp {

constexpr std::string_view kNeedsBookError =
    "ERR NEEDSBOOK two restored clusters may both have used that number: pass it as book:number, with the "
    "book_id in the INFO of the node that gave it, or upgrade the library";

constexpr std::string_view kTooOldError =
    "ERR TOOOLD the cluster no longer knows whether that number was discarded: read again for a newer one";

// Both throw an Error for the client if it is malformed.
SequenceNumber to_sequence(std::string_view word, std::string_view what = "a sequence number");
inline SequenceNumber to_claim(std::string_view word) { return to_sequence(word, "a claim"); }

// Tells whose a number in a write is. The log has no room for its book.
struct BookCheck {
  // Whether the node's book has given or inherited it. Throws an Error for the client if it needs a book.
  // A node that has yet to take writes may be unable to tell. It then sets `is_unjudged`, so that the write
  // is answered with NOTPRIMARY, even if the node is elected meanwhile.
  bool is_own(SequenceNumber number) const;
  // The same, as the sequencer takes it. Another book's claim becomes the highest number, which is nobody's.
  std::uint64_t own_claim(SequenceNumber claim) const {
    const bool is_first_books = claim.book == 0 && !needs_book(claim);
    return claim < kMaxSequence && (is_first_books || is_own(claim)) ? claim.value : kMaxSequence;
  }

  const feed::Source* source = nullptr;
  bool* is_unjudged = nullptr;
};

}  // namespace tidecast::resp
