#pragma once

#include <optional>
#include <span>

#include "health/evidence.hpp"
#include "health/lag_timer.hpp"
#include "health/messages.hpp"

namespace tidecast::health {

// What the primary knows of a standby that is joined, confirms and sends beacons.
struct Standby {
  NodeId node = 0;
  Beacon beacon;
  std::size_t opponents = 0;  // The nodes that hear it worse than they hear the primary.
  Position received;
};

struct Verdict {
  NodeId successor;
  const char* reason;
};

// Decides whether the cluster would make better progress under another primary. It never asks whether this
// one is good, only whether another is clearly better, so a fault that all voters share moves nothing.
class Judge {
 public:
  explicit Judge(Duration beacon) : beacon_(beacon) {}

  // Call once for each beacon. `plain_replicas` counts those that the primary hears.
  std::optional<Verdict> weigh(Instant now, const LagTimer& syncs, std::span<const Standby> standbys,
                               std::size_t plain_replicas);

 private:
  bool is_slower(Duration one, Duration other) const;
  void weigh_disk(Instant now, const LagTimer& syncs, std::span<const Standby> standbys);
  void weigh_clock(std::span<const Standby> standbys);
  // Why this standby would do better, if it would.
  const char* advantage(const Standby& standby, Duration own_sync, std::size_t plain_replicas) const;

  Duration beacon_;
  Evidence slow_disk_, bad_clock_;
};

}  // namespace tidecast::health
