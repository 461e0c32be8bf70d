#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "bench/evidence.hpp"
#include "bench/findings.hpp"

namespace tidecast::bench {

// The number that each recent write was given, and when that was heard. Judges claims against them.
class Ledger {
 public:
  struct Write {
    std::size_t lane;
    std::uint64_t index;
    Sequence sequence;
    Instant acknowledged;
  };

  // With no lanes, the writes are another process's, and claims are judged only against themselves.
  Ledger(std::size_t lanes, Duration staleness, Findings& findings)
      : lanes_(lanes), staleness_(staleness), findings_(findings) {}

  void add(const Acks& acks);
  // No more will be added.
  void close() { closed_ = true; }

  // Whether every write up to this number is known, with the one after it in each lane.
  bool covers(Sequence sequence) const;
  // The first write with this number or a higher one, once no earlier one can still be added.
  std::optional<Write> first_from(Sequence sequence) const;
  // Needs covers(claim.sequence).
  void judge(const Claim& claim) const;

 private:
  // Seconds of history: far more than a claim waits.
  static constexpr std::size_t kKeptAcks = 1 << 18;

  std::optional<Write> first_in_lane_from(std::size_t lane, Sequence sequence) const;

  std::vector<std::deque<Acks>> lanes_;
  Duration staleness_;
  Findings& findings_;
  bool closed_ = false;
};

}  // namespace tidecast::bench
