// The body of a site record. See docs/design/sites.md.
#pragma once

#include <string_view>

#include "base/types.hpp"

namespace tidecast::log {

// What binds the live site to its partner.
enum class Bond : std::uint16_t {
  alone,
  paired,
  held,     // Paired, and closed until the partner is heard.
  yielded,  // Closed for good.
};

constexpr std::string_view name(Bond bond) {
  constexpr std::array<std::string_view, 4> kNames{"alone", "paired", "held", "yielded"};
  return kNames.at(static_cast<std::size_t>(bond));
}

// All zero in a log that has had no such record, whose cluster is live and alone.
struct Site {
  ClusterId book;  // The cluster that founded this history of writes.
  ClusterId live;
  ClusterId partner;           // Once the bond is `alone`, the last that there was.
  std::uint64_t moves = 0;     // Switches and promotions.
  std::uint64_t capacity = 0;  // A copy needs this much for the writes that follow.
  std::uint64_t skipped = 0;   // The numbers discarded since the first pairing, which are no part of a lag.
  Sequence kept;               // The last number before the latest promotion.
  std::uint32_t drops = 0;     // The partners that were dropped since the last promotion.
  Bond bond = Bond::alone;
  std::uint16_t strict = 0;

  explicit operator bool() const { return static_cast<bool>(book); }
  // A cluster that was never one of two sites has founded its book.
  ClusterId book_or(ClusterId cluster) const { return book ? book : cluster; }
  bool operator==(const Site&) const = default;

  bool is_bound() const { return bond == Bond::paired || bond == Bond::held; }
  // After a power cut, for which the partner may have been promoted.
  Site after_skip(std::uint64_t discarded) const {
    Site after = *this;
    if (bond == Bond::paired) after.bond = Bond::held;
    if (partner) after.skipped += discarded;
    return after;
  }
};

}  // namespace tidecast::log
