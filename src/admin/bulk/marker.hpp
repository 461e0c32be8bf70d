#pragma once

#include <cstdint>
#include <string>

#include "base/types.hpp"
#include "bulk/rows.hpp"
#include "table/import_marker.hpp"

namespace tidecast::bulk {

// Stands for some rows, in their order.
struct Tally {
  std::uint64_t rows = 0, digest = 0;

  void count(const Row& row);
  bool operator==(const Tally&) const = default;
};

// An input of which an import has put rows.
struct EarlierInput {
  // Of a pipe that stopped, only the first rows are known.
  enum class Kind { finished, stopped, first_rows };

  Tally tally;
  Kind kind = Kind::finished;
  // It was begun with --restart and has not reported, so that option may be a part of the same command again.
  bool has_used_restart = false;

  bool operator==(const EarlierInput&) const = default;
};

// The value of the key that says how far the latest import has come. Every write of an import sets it, so it
// is exact at every sequence number.
struct Marker {
  static constexpr std::string_view kKey = table::kImportKey;
  // While loading, the run's eight characters are here, where a guard can compare them.
  static constexpr std::uint32_t kRunOffset = 12;
  static constexpr std::size_t kMostEarlier = 32;

  bool done = false;
  std::uint32_t run = 0;  // The process that may write the next rows. Random.
  std::string prefix;     // Of all its keys, while it is loading.
  Tally loaded;
  ClusterId cluster;  // From when it becomes done there until its run has reported. Otherwise zero.
  std::uint64_t expected =
      0;  // The rows that it needs to be done. Zero from then, and from earlier releases.
  // Kept through every resume. The markers of 0.8.0 and earlier do not say.
  enum class Begun { unknown, plainly, with_restart } begun{};
  Tally input;                        // All the rows of its input, if known, until it is done.
  std::vector<EarlierInput> earlier;  // The other inputs, newest first.

  // Those, after this one's.
  std::vector<EarlierInput> inputs() const;
  std::string encode() const;
  // Empty if something else wrote the key.
  static std::optional<Marker> decode(std::string_view text);
};

}  // namespace tidecast::bulk
