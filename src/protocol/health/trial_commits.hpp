#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "base/clock.hpp"
#include "base/types.hpp"
#include "health/constants.hpp"

namespace tidecast::health {

// Measures the progress that a voter makes as primary, or would make. Each of its beacons is a trial commit,
// which succeeds if two other voters echo it within the staleness bound of the time when it was due.
//
// The cause of a miss does not matter: a thread that did not run, a slow link, or loss in either direction.
class TrialCommits {
 public:
  TrialCommits(Duration beacon, Duration staleness)
      : beacon_(beacon), limit_(std::min<Duration>(staleness, beacon * (kCommitWindow - 1))) {}

  void on_sent(std::uint64_t number) {
    if (!first_) first_ = number;
    trials_[number % trials_.size()] = {number};
  }

  void on_echo(Instant now, NodeId voter, std::uint64_t number) {
    Trial& trial = trials_[number % trials_.size()];
    if (trial.number == number && number >= first_open(now)) trial.echoes[voter] = true;
  }

  // Of the last trials whose time is up. One that was never sent is missed.
  double missed_share(Instant now) const {
    const std::uint64_t end = first_open(now);
    unsigned missed = 0;
    for (std::uint64_t age = 1; first_ && age <= kCommitWindow && *first_ + age <= end; age++) {
      const Trial& trial = trials_[(end - age) % trials_.size()];
      missed += trial.number != end - age || trial.echoes.count() < kMajority - 1;
    }
    return static_cast<double>(missed) / kCommitWindow;
  }

 private:
  struct Trial {
    std::uint64_t number = 0;
    std::bitset<kVoters> echoes;
  };

  std::uint64_t first_open(Instant now) const {
    return now.time_since_epoch() < limit_ ? 0 : (now.time_since_epoch() - limit_) / beacon_ + 1;
  }

  const Duration beacon_, limit_;
  std::optional<std::uint64_t> first_;
  std::array<Trial, std::size_t{2} * kCommitWindow> trials_;
};

}  // namespace tidecast::health
