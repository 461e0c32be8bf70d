#pragma once

#include <cstdint>
#include <string>

#include "base/types.hpp"
#include "bulk/rows.hpp"
#include "table/import_marker.hpp"

namespace tidecast::bulk {

// The value of the key that says how far the latest import has come. Every write of an import sets it, so it
// is exact at every sequence number.
struct Marker {
  static constexpr std::string_view kKey = table::kImportKey;
  // While loading, the run's eight characters are here, where a guard can compare them.
  static constexpr std::uint32_t kRunOffset = 12;

  bool done = false;
  std::uint32_t run = 0;  // Random: the process that may write the next rows.
  std::uint64_t rows = 0;
  std::uint64_t digest = 0;  // Of those rows, in order.
  ClusterId cluster;         // In which it became done. Zero until then, and from earlier releases.
  std::uint64_t expected =
      0;  // The rows that it needs to be done. Zero from then, and from earlier releases.

  void count(const Row& row);
  std::string encode() const;
  // Empty if something else wrote the key.
  static std::optional<Marker> decode(std::string_view text);
};

}  // namespace tidecast::bulk
