#pragma once

#include <cstdint>

namespace tidecast::table {

// What a table's entries add up to.
struct Totals {
  // Of keys, values, their `written` numbers and the discarded spans. The same state gives the same hash.
  std::uint64_t hash = 0;
  std::uint64_t used = 0;  // Their costs.
  std::uint64_t keys = 0;  // In Space::user.
  std::uint64_t once_names = 0;
  std::uint64_t once_bytes = 0;  // Their records' part of `used`.

  bool operator==(const Totals&) const = default;
  Totals operator+(const Totals& more) const {
    return {hash + more.hash, used + more.used, keys + more.keys, once_names + more.once_names,
            once_bytes + more.once_bytes};
  }
};

}  // namespace tidecast::table
