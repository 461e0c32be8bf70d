#pragma once

#include <array>
#include <bit>
#include <map>
#include <vector>

#include "base/clock.hpp"
#include "base/types.hpp"
#include "health/constants.hpp"

namespace tidecast::health {

// The plain replicas that recent primaries have heard. Only a primary hears them, so without this its
// successor would not miss one that is cut off.
class Roll {
 public:
  // A bit for each node. It follows a primary's beacon.
  struct Present {
    std::array<std::uint8_t, kMaxNodes / 8> bits{};
    void add(NodeId node) { bits.at(node / 8) |= 1U << node % 8; }
  };

  void on_present(Instant now, const Present& present) {
    for (std::size_t at = 0; at < present.bits.size(); at++) {
      for (unsigned rest = present.bits[at]; rest != 0; rest &= rest - 1)
        last_present_[static_cast<NodeId>(8 * at + std::countr_zero(rest))] = now;
    }
  }

  // Those that fail the test, and have been away for `least` or more.
  template <class IsKnown>
  std::vector<NodeId> missing(Instant now, Duration least, IsKnown is_known) const {
    std::vector<NodeId> found;
    for (const auto& [node, when] : last_present_) {
      if (now - when >= least && now - when < kRollMemory && !is_known(node)) found.push_back(node);
    }
    return found;
  }

 private:
  std::map<NodeId, Instant> last_present_;
};

}  // namespace tidecast::health
