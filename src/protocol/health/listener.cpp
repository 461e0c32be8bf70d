#include "health/listener.hpp"

#include <utility>

#include "health/constants.hpp"

namespace tidecast::health {

void Listener::on_beacon(NodeId sender, const Beacon& beacon) {
  if (beacon.primary < kVoters && beacon.epoch > epoch_) {
    epoch_ = beacon.epoch;
    follow(beacon.primary);
  }
  if (beacon.trial_mtu != 0) {
    if (sender == primary_) trials_[beacon.trial_mtu] = beacons_;
    return;
  }
  const std::uint64_t last = std::exchange(voters_[sender].number, beacon.number);
  if (beacon.number == last) return;
  const double lost = beacon.number > last ? static_cast<double>(beacon.number - last - 1) : 0;
  // Each beacon speaks for its sender, unless the other's comes too.
  const double for_sender = (1 - kMargin * lost) / kLostBeacons;
  const double for_other = -(1 + kToleratedLoss) / kLostBeacons;
  if (sender == primary_) {
    beacons_++;
    std::erase_if(trials_, [&](const auto& trial) { return beacons_ - trial.second > kTrialMemory; });
    for (Voter& voter : voters_) {
      voter.is_better.add(for_other);
      voter.is_worse.add(for_sender);
    }
  } else {
    voters_[sender].is_better.add(for_sender);
    voters_[sender].is_worse.add(for_other);
  }
}

void Listener::follow(NodeId primary) {
  primary_ = primary;
  for (Voter& voter : voters_) voter = {voter.number};
  beacons_ = 0;
  trials_.clear();
}

Hearing Listener::hearing() const {
  if (primary_ == kEveryone || primary_ == node_) return {};
  Hearing hearing{primary_};
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (voter == node_ || voter == primary_) continue;
    hearing.better |= voters_[voter].is_better.is_enough() << voter;
    hearing.worse |= voters_[voter].is_worse.is_enough() << voter;
  }
  if (!trials_.empty()) hearing.mtu = trials_.rbegin()->first;
  return hearing;
}

}  // namespace tidecast::health
