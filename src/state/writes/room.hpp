// How full each kind of growth may make the table. Values stop first, so that a full table still takes writes
// that grow no value, such as setting a kill switch: those need room only for their receipts.
#pragma once

#include <algorithm>
#include <cstdint>

#include "table/table.hpp"

namespace tidecast::writes {

struct Room {
  // It holds the whole windows of 32 names, or 3,000 new names that write little.
  static constexpr std::uint64_t kMostKept = 8 << 20;
  // For several hundred kill switches.
  static constexpr std::uint64_t kMostForAdmins = 128 << 10;

  static std::uint64_t margin(std::uint64_t capacity) { return table::Table::limit(capacity) - capacity; }

  explicit Room(std::uint64_t capacity)
      : values(capacity - std::min(capacity / 16, kMostKept)),
        new_names(values + (capacity - values) * 5 / 8),
        removing_names(capacity),
        for_admins(std::min(margin(capacity) / 40, kMostForAdmins)),
        known_names(capacity + margin(capacity) * 15 / 16 - for_admins) {}

  // For an admin, whose writes have already added `taken` bytes to a table that is full for values. It may
  // add the rest of `for_admins`, however far others' names have filled the table.
  Room of_admin(std::uint64_t used, std::uint64_t taken) const {
    const std::uint64_t most =
        std::min(std::max(used, values) + for_admins - std::min(taken, for_admins), known_names + for_admins);
    Room more = *this;
    for (std::uint64_t* limit : {&more.values, &more.new_names, &more.removing_names, &more.known_names})
      *limit = std::max(*limit, most);
    return more;
  }

  // For a login whose values and new names must leave so many percent of the capacity to others' values.
  Room leaving(std::uint64_t percent) const {
    if (percent == 0) return *this;
    Room less = *this;
    less.new_names = values - std::min(values, removing_names / 100 * percent);
    less.values = less.new_names - std::min(less.new_names, new_names - values);
    return less;
  }

  std::uint64_t values;
  std::uint64_t new_names;       // Short of the end, so that a flood of names cannot stop those in use.
  std::uint64_t removing_names;  // For a new name whose write frees memory, but less than its record takes.
  std::uint64_t for_admins;      // No limit, but the size of what lies past the next.
  // Past the capacity, into the margin that every table has. Also for a write that frees more than that.
  std::uint64_t known_names;
};

}  // namespace tidecast::writes
