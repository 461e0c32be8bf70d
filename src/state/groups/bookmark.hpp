// Ties the pages of a group to one history. A page may show a removal that a power cut then takes back, so no
// later page may follow it once numbers have been discarded.
#pragma once

#include <string>

#include "tidecast/reader.hpp"

namespace tidecast::table {
struct Header;
}

namespace tidecast::groups {

// A cursor is a page's last key. Those that the libraries give add that page's number.
struct PageEnd {
  static PageEnd of(std::string_view cursor);
  std::string to_cursor() const;

  std::string_view key;
  std::optional<std::uint64_t> sequence;
};

// For one reader or connection. It remembers the last page that had more to follow.
class Bookmark {
 public:
  // For a page that has just been served from `cursor`, and no earlier than `after`. False if it may be of
  // another history than the page before. That one is taken to have had the same `after`, if nothing else
  // dates it.
  [[nodiscard]] bool admits(const PageEnd& cursor, std::uint64_t after, const table::Header& header) const;
  // The page's cursor then carries its number. It is valid until the next call.
  void keep(GroupPage& page);
  // For a page that another thread will read, at that number or later.
  void keep_any_key(std::uint64_t sequence) { unseen_at_ = sequence; }

 private:
  std::string cursor_;
  std::uint64_t unseen_at_ = 0;
};

}  // namespace tidecast::groups
