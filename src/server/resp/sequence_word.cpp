#include "resp/sequence_word.hpp"

#include "feed/source.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {

std::optional<std::uint64_t> to_own_sequence(std::string_view word, const feed::Source* source) {
  constexpr std::size_t kMostDigits = 16;
  const std::optional<Cursor> named = word.size() > kMostDigits ? parse_cursor(word) : std::nullopt;
  if (!named) return to_number(word, "a sequence number", 0, kMaxSequence);
  const ClusterId own = source ? source->book() : ClusterId{};
  if (!own) fail("STALE starting 0");
  return named->book == own ? std::optional(named->sequence.value) : std::nullopt;
}

std::uint64_t to_sequence(std::string_view word, const feed::Source& source) {
  if (const std::optional<std::uint64_t> number = to_own_sequence(word, &source)) return *number;
  fail(
      "ERR DISCARDED that sequence number is of another book: of another cluster, or from before a restore "
      "or a recovery");
}

}  // namespace tidecast::resp
