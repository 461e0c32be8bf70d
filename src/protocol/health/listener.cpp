#include "health/listener.hpp"

#include <algorithm>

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
  const std::uint16_t counted = beacon.count - std::exchange(voters_[sender].count, beacon.count);
  if (beacon.number == last) return;
  const std::uint64_t due = beacon.number > last ? beacon.number - last : 1;
  const auto lost = static_cast<double>(std::clamp<std::uint64_t>(counted, 1, due) - 1);
  since_any_loss_ = lost > 0 && last != 0 ? 0 : since_any_loss_ + 1;
  since_first_trial_ += !trials_.empty();
  // Each beacon speaks for its sender, unless the other's comes too. One that was never sent says nothing
  // of the link.
  const double for_sender = (1 - kMargin * lost) / kLostBeacons;
  const double for_other = -(static_cast<double>(due) - lost) * (1 + kToleratedLoss) / kLostBeacons;
  if (sender == primary_) {
    if (lost > 0) beacons_at_loss_ = beacons_;
    beacons_++;
    others_since_primary_ = 0;
    std::erase_if(trials_, [&](const auto& trial) { return beacons_ - trial.second > kTrialMemory; });
    for (Voter& voter : voters_) {
      voter.is_better.add(for_other);
      voter.is_worse.add(for_sender);
    }
  } else {
    others_since_primary_++;
    voters_[sender].is_better.add(for_sender);
    voters_[sender].is_worse.add(for_other);
  }
}

void Listener::follow(NodeId primary) {
  if (const std::uint32_t mtu = hearing().mtu) last_mtu_ = mtu;
  primary_ = primary;
  for (Voter& voter : voters_) voter = {voter.number, voter.count};
  beacons_ = beacons_at_loss_ = beacons_at_probe_ = unanswered_ = 0;
  trials_.clear();
  since_first_trial_ = 0;
}

Hearing Listener::hearing() const {
  if (primary_ == kEveryone || primary_ == node_) return {};
  Hearing hearing{primary_};
  const bool is_losing =
      beacons_ - beacons_at_loss_ <= kBeaconsToClear || others_since_primary_ > 2 * kVoters;
  // A standby counts only the backers that it hears, so an unheard node may as well back them all.
  const bool is_unheard = node_ >= kVoters && unanswered_ >= kUnansweredProbes;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (voter == node_ || voter == primary_) continue;
    const bool is_worse = voters_[voter].is_worse.is_enough();
    hearing.better |= ((is_losing && voters_[voter].is_better.is_enough()) || (is_unheard && !is_worse))
                      << voter;
    hearing.worse |= is_worse << voter;
  }
  hearing.mtu = largest_size();
  return hearing;
}

// On a lossy link the first few trials say nothing, and one node's word shrinks every node's frames. Loss may
// have begun with those very trials. So unless they bear out the last primary's, the beacons after them must
// show that there is none.
std::uint32_t Listener::largest_size() const {
  if (trials_.empty()) return 0;
  const std::uint32_t largest = trials_.rbegin()->first;
  const std::uint64_t calm =
      largest < last_mtu_ ? std::min(since_any_loss_, since_first_trial_) : since_any_loss_;
  return beacons_ < kTrialMemory && calm < kBeaconsToClear ? 0 : largest;
}

}  // namespace tidecast::health
