#include "groups/bookmark.hpp"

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

bool Bookmark::admits(const PageEnd& cursor, std::uint64_t after, const table::Header& header) const {
  if (cursor.key.empty()) return true;
  const PageEnd last = PageEnd::of(cursor_);
  const PageEnd& dated = !cursor.sequence && cursor.key == last.key ? last : cursor;
  return header.last_discarded.load(std::memory_order_acquire) <=
         dated.sequence.value_or(after != 0 ? after : unseen_at_);
}

void Bookmark::keep(GroupPage& page) {
  if (page.cursor.empty()) return;
  page.cursor = cursor_ = PageEnd{page.cursor, page.sequence}.to_cursor();
  unseen_at_ = 0;
}

}  // namespace tidecast::groups
