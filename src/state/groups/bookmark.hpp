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

// For one reader or connection. It remembers the last page that had more to follow, until the next one has
// been served or refused.
class Bookmark {
 public:
  // For a page that has just been read from `cursor`, and no earlier than `after`. It is refused if it may be
  // of another history than the page before. `after` stands for that one's number, if nothing else dates it.
  [[nodiscard]] std::optional<Reading> refusal(const PageEnd& cursor, std::uint64_t after,
                                               const table::Header& header);
  // For a page that is served. Its cursor then carries its number, and is valid until the next call.
  void keep(GroupPage& page, std::string_view from_key, std::uint64_t after);

 private:
  std::uint64_t number_of(const PageEnd& cursor, std::uint64_t after) const;
  void forget(std::string_view key);

  std::string cursor_;
  std::uint64_t after_ = 0;  // With which that page was asked for.
};

}  // namespace tidecast::groups
