#include "groups/bookmark.hpp"

#include <algorithm>

#include "base/bytes.hpp"
#include "table/layout.hpp"

namespace tidecast::groups {
namespace {

// Between the key and the number, which is little-endian.
constexpr std::string_view kMark{"\0page-at", 8};
constexpr std::size_t kSuffixBytes = kMark.size() + sizeof(std::uint64_t);

}  // namespace

PageEnd PageEnd::of(std::string_view cursor) {
  const std::size_t end = cursor.size() - kSuffixBytes;
  if (cursor.size() <= kSuffixBytes || !cursor.substr(end).starts_with(kMark)) return {cursor};
  return {cursor.substr(0, end), load<std::uint64_t>(&to_bytes(cursor)[end + kMark.size()])};
}

std::string PageEnd::to_cursor() const {
  std::string cursor(key);
  if (sequence) cursor.append(kMark).append(to_text(bytes_of(*sequence)));
  return cursor;
}

std::uint64_t Bookmark::number_of(const PageEnd& cursor, std::uint64_t after) const {
  if (cursor.sequence) return *cursor.sequence;
  const PageEnd last = PageEnd::of(cursor_);
  if (cursor.key != last.key || !last.sequence) return after;
  // A new `after` may be a later write's, or the number of another paging's page that ended at this key.
  return after == 0 || after == after_ ? *last.sequence : std::min(after, *last.sequence);
}

void Bookmark::forget(std::string_view key) {
  if (key == PageEnd::of(cursor_).key) cursor_.clear();
}

std::optional<Reading> Bookmark::refusal(const PageEnd& cursor, std::uint64_t after,
                                         const table::Header& header) {
  if (cursor.key.empty()) return std::nullopt;
  const std::uint64_t last_discarded = header.last_discarded.load(std::memory_order_acquire);
  if (!table::Mark::is_intact(last_discarded)) return Reading{.refusal = Refusal::stale, .reason = "damaged"};
  if (last_discarded <= number_of(cursor, after)) return std::nullopt;
  forget(cursor.key);
  return Reading{.refusal = Refusal::invalid, .reason = "bad_cursor"};
}

void Bookmark::keep(GroupPage& page, std::string_view from_key, std::uint64_t after) {
  if (page.cursor.empty()) return forget(from_key);
  page.cursor = cursor_ = PageEnd{page.cursor, page.sequence}.to_cursor();
  after_ = after;
}

}  // namespace tidecast::groups
