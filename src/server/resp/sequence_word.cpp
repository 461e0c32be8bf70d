#include "resp/sequence_word.hpp"

#include "feed/source.hpp"
#include "resp/words.hpp"
#include "table/spans.hpp"

namespace tidecast::resp {

SequenceNumber to_sequence(std::string_view word, std::string_view what) {
  constexpr std::size_t kMostDigits = 16;
  const std::optional<Cursor> named = word.size() > kMostDigits ? parse_cursor(word) : std::nullopt;
  if (!named) return to_number(word, what, 0, kMaxSequence);
  return number_of(*named);
}

bool BookCheck::is_own(SequenceNumber number) const {
  if (needs_book(number)) fail("{}", kNeedsBookError);
  if (!source) return is_of_book(number, 0);
  const std::optional<Bytes> ancestors = source->ancestors();  // First, since they follow the book.
  if (is_of_book(number, source->book().value)) return true;
  if (ancestors) return Sequence{number} <= table::inherited_from(*ancestors, {number.book});
  *is_unjudged = true;
  return false;
}

}  // namespace tidecast::resp
