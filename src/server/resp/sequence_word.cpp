#include "resp/sequence_word.hpp"

#include "feed/source.hpp"
#include "resp/words.hpp"
#include "table/viewer.hpp"

namespace tidecast::resp {

SequenceNumber to_sequence(std::string_view word, std::string_view what) {
  constexpr std::size_t kMostDigits = 16;
  const std::optional<Cursor> named = word.size() > kMostDigits ? parse_cursor(word) : std::nullopt;
  if (!named) return to_number(word, what, 0, kMaxSequence);
  return number_of(*named);
}

bool BookCheck::is_own(SequenceNumber number) const {
  if (needs_book(number)) fail("{}", kNeedsBookError);
  const ClusterId own = source ? source->book() : ClusterId{};
  if (is_of_book(number, own.value)) return true;
  if (!own) fail("STALE starting 0");
  // What a book has inherited never changes, so a stale table tells it as well as a current one.
  table::Viewer viewer(*table);
  const Instant end = Clock::now() + 1ms;
  Reading reading;
  do reading = viewer.read(Instant::min(), number, {});
  while (reading.reason == table::Viewer::kBusy && Clock::now() < end);
  return static_cast<bool>(reading);
}

}  // namespace tidecast::resp
