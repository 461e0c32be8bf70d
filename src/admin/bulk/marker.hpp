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
  // From a seed of 0, the first row's key and value could change places unseen.
  static constexpr std::uint64_t kSeed = 1;

  bool done = false;
  std::uint32_t run = 0;  // Random: the process that may write the next rows.
  std::uint64_t rows = 0;
  std::uint64_t digest = kSeed;  // Of those rows, in order.
  // The rows that it needs to be done. Zero from then, and from earlier releases.
  std::uint64_t expected = 0;
  // Whether the run that began it had --restart. Empty if an earlier release began it, with a seed of 0.
  std::optional<bool> restart;
  ClusterId cluster;  // In which it became done. Zero until then, and before release 0.6.0.

  void count(const Row& row);
  std::string encode() const;
  // Empty if something else wrote the key.
  static std::optional<Marker> decode(std::string_view text);
};

}  // namespace tidecast::bulk
