// What a failed clause was looking at, for its client and for the log.
#pragma once

#include <functional>

#include "layouts/layout.hpp"

namespace tidecast::writes {

struct Explanation {
  // Of a longer comparison it keeps the part with the first difference. So its item is no longer than the
  // clauses that it stands for.
  static constexpr std::size_t kMostBytes = 32;

  struct Place {
    std::string_view key;
    std::optional<std::uint32_t> offset;  // Unless the clause failed on the key as a whole.
    bool operator==(const Place&) const = default;
  };

  Place place;
  // Of one size, and empty unless a comparison failed.
  std::string_view found, bound;
  bool has_numbers = false;          // Those two are int64s.
  std::optional<Place> bound_place;  // If the bound was a stored one.

  bool operator==(const Explanation&) const = default;
};

// One side of it, as its key's layout shows that.
struct Operand {
  std::optional<std::string_view> key;
  std::string field;  // Its name, or else the digits of the offset. Empty if there is neither.
  std::optional<layouts::Value> value;
};

// What was found, and the bound. `layout_of` gives null for a key that has none.
std::array<Operand, 2> operands_of(const Explanation& explanation,
                                   const std::function<const layouts::Layout*(std::string_view)>& layout_of);

}  // namespace tidecast::writes
