// What a node can say against old copies of the voters' folders
// (docs/design/elections.md#old-copies-of-folders).
#pragma once

#include "log/epochs.hpp"

namespace tidecast::log {

// What a log knows of one era.
struct EraAnswer {
  Era era;                    // Its tag is the one asked about. The rest is zero unless it has ended here.
  std::uint64_t current = 0;  // The tag of the log's present era.
  Epoch forgotten;            // As in Eras.

  static EraAnswer of(const Point& end, std::uint64_t tag);
};

// The latest acknowledged mark that a node has heard. It need not hold the records. All zero if there is
// none.
struct Witness {
  enum class Finding { holds, lacks, cannot_tell };

  ClusterId cluster;
  EpochStart opening;     // Of the primary that gave the mark.
  Position acknowledged;  // Beyond that opening.
  std::uint64_t era = 0;  // Of that epoch. Only a plain replica knows it.

  explicit operator bool() const { return acknowledged > Position{}; }
  bool operator==(const Witness&) const = default;
  // Whether a log that ends there would lose an election to one that ends at this mark.
  bool is_beyond(Epoch last, Position end) const {
    return std::tie(opening.epoch, acknowledged) > std::tie(last, end);
  }

  // Whether a primary's log has all that was acknowledged. Empty if that takes another welcome.
  std::optional<Finding> judge(Outline& outline, const EraAnswer& answer) const;
};

}  // namespace tidecast::log
