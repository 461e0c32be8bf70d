// Ties the pages of a group to one history. A page may show a removal that a power cut then takes back, so no
// later page may follow it once numbers have been discarded.
#pragma once

#include <string>

#include "tidecast/reader.hpp"

namespace tidecast::table {
struct Header;
}

namespace tidecast::groups {

// A page's last key, and its number. The libraries' cursors hold both.
struct PageEnd {
  static PageEnd of(std::string_view cursor);
  std::string to_cursor() const;

  // For the next page, which has just been read from that table. It is refused if it may be of another
  // history.
  [[nodiscard]] std::optional<Reading> refusal(const Reading& next, const table::Header& header) const;

  std::string_view key;
  SequenceNumber sequence{};  // Zero if it is unknown, so that any discard may have followed it.
};

}  // namespace tidecast::groups
