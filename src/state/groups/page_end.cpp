#include "groups/page_end.hpp"

#include "base/books.hpp"
#include "table/layout.hpp"

namespace tidecast::groups {
namespace {

// It follows the key, which is padded with zeros to the longest, so that no key passes for a cursor.
struct Suffix {
  std::uint64_t key_size;
  SequenceNumber sequence;
};

}  // namespace

PageEnd PageEnd::of(std::string_view cursor) {
  if (cursor.size() != kMaxKeyBytes + sizeof(Suffix)) return {cursor};
  const auto suffix = load<Suffix>(&to_bytes(cursor)[kMaxKeyBytes]);
  return {cursor.substr(0, suffix.key_size), suffix.sequence};
}

std::string PageEnd::to_cursor() const {
  if (key.empty()) return "";
  std::string cursor(key);
  cursor.resize(kMaxKeyBytes);
  return cursor.append(to_text(bytes_of(Suffix{key.size(), sequence})));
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
