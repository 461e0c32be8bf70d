#include "groups/page_end.hpp"

#include "base/books.hpp"
#include "table/layout.hpp"

namespace tidecast::groups {
namespace {

// Between the key and the number with its book, which are little-endian.
constexpr std::string_view kMark{"\0page-at", 8};
constexpr std::size_t kSuffixBytes = kMark.size() + sizeof(SequenceNumber);

}  // namespace

PageEnd PageEnd::of(std::string_view cursor) {
  const std::size_t end = cursor.size() - kSuffixBytes;
  if (cursor.size() <= kSuffixBytes || !cursor.substr(end).starts_with(kMark)) return {cursor};
  return {cursor.substr(0, end), load<SequenceNumber>(&to_bytes(cursor)[end + kMark.size()])};
}

std::string PageEnd::to_cursor() const {
  return key.empty() ? "" : std::string(key).append(kMark).append(to_text(bytes_of(sequence)));
}

std::optional<Reading> PageEnd::refusal(const Reading& next, const table::Header& header) const {
  if (key.empty()) return std::nullopt;
  const std::uint64_t last_discarded = header.last_discarded.load(std::memory_order_acquire);
  if (!table::Mark::is_intact(last_discarded)) return Reading{.refusal = Refusal::stale, .reason = "damaged"};
  if (last_discarded > sequence || !is_of_book(sequence, next.sequence.book))
    return Reading{.refusal = Refusal::invalid, .reason = "bad_cursor"};
  if (next.sequence >= sequence) return std::nullopt;
  return Reading{.refusal = Refusal::behind, .reason = "behind", .sequence = next.sequence};
}

}  // namespace tidecast::groups
