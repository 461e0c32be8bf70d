#pragma once

#include <array>
#include <map>
#include <utility>

#include "health/constants.hpp"
#include "health/evidence.hpp"
#include "health/messages.hpp"

namespace tidecast::health {

// Compares how well each standby's broadcasts reach this node with how well the primary's do.
//
// It needs no clock: each voter's beacons keep time for the other's. So a node that is paused or deaf itself
// learns nothing, and prefers nobody.
class Listener {
 public:
  explicit Listener(NodeId node) : node_(node) {}

  void on_beacon(NodeId sender, const Beacon& beacon);
  // A plain replica's probes, and the primary's answers.
  void on_probe() { unanswered_ += std::exchange(beacons_at_probe_, beacons_) != beacons_; }
  void on_answer() { unanswered_ = 0; }
  Hearing hearing() const;
  bool has_heard_primary() const { return primary_ != kEveryone; }

 private:
  struct Voter {
    std::uint64_t number = 0;  // Of its last beacon.
    std::uint16_t count = 0;
    Evidence is_better, is_worse;
  };

  void follow(NodeId primary);
  std::uint32_t largest_size() const;

  const NodeId node_;
  Epoch epoch_;
  NodeId primary_ = kEveryone;
  std::array<Voter, kVoters> voters_;

  std::uint64_t beacons_ = 0;                      // From the primary.
  std::map<std::uint32_t, std::uint64_t> trials_;  // For each size, that count when it last arrived.
  std::uint64_t beacons_at_loss_ = 0, beacons_at_probe_ = 0, unanswered_ = 0;
  std::uint64_t others_since_primary_ = 0;          // Beacons.
  std::uint64_t since_any_loss_ = kBeaconsToClear;  // The same, of any voter.
  std::uint64_t since_first_trial_ = 0;             // Likewise.
  std::uint32_t last_mtu_ = UINT32_MAX;             // That it named to an earlier primary.
};

}  // namespace tidecast::health
