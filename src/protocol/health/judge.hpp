#pragma once

#include <optional>
#include <span>

#include "health/evidence.hpp"
#include "health/handicaps.hpp"
#include "health/lag_timer.hpp"
#include "health/messages.hpp"

namespace tidecast::health {

// What the primary knows of a standby that has lately sent a beacon.
struct Standby {
  NodeId node = 0;
  Beacon beacon;
  std::size_t opponents = 0;  // The nodes that hear it worse than they hear the primary.
  // If it is joined, and has just been heard. A primary that loses what it receives often has none such.
  std::optional<Position> received;
  Handicaps::Handicap handicap;
  bool has_lasting_edge = false;  // That has long been less than the primary's.
};

// What it knows of itself.
struct Self {
  const LagTimer& syncs;
  double missed_share = 0;         // Of its trial commits.
  std::size_t plain_replicas = 0;  // Those that it hears.
  bool is_checkpointing = false;
  Handicaps::Handicap handicap;
};

struct Verdict {
  NodeId successor;
  Symptoms symptoms;
  bool stops_reads = false;  // At every replica, and no load can be the cause.

  // The first symptom, in words.
  const char* reason() const;
};

// Decides whether the cluster would make better progress under another primary. It never asks whether this
// one is good, only whether another is clearly better, so a fault that all voters share moves nothing.
class Judge {
 public:
  explicit Judge(Duration beacon) : beacon_(beacon) {}

  // Call once for each beacon.
  std::optional<Verdict> weigh(Instant now, const Self& self, std::span<const Standby> standbys);

 private:
  bool is_slower(Duration one, Duration other) const;
  void weigh_progress(const Self& self, std::span<const Standby> standbys);
  void weigh_disk(Instant now, const Self& self, std::span<const Standby> standbys);
  void weigh_clock(std::span<const Standby> standbys);
  // Why this standby would do better, if it would.
  Symptoms advantage(Instant now, const Self& self, const Standby& standby) const;

  Duration beacon_;
  Evidence missed_commits_, lost_frames_, slow_disk_, bad_clock_;
  bool is_outvoted_ = false;  // Most voters find fault with this node's clock.
};

}  // namespace tidecast::health
