#pragma once

#include <mutex>

#include "bench/ledger.hpp"
#include "bench/tally.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// Gathers the other threads' evidence, has it judged and keeps the tally, so that they need share nothing.
class Auditor {
 public:
  struct Setup {
    const Options& options;
    const Target& target;
    const Schedule& schedule;
    std::vector<std::size_t> watched;
    std::uint64_t stride;  // Writes whose number is a multiple of it are sampled.
    std::vector<std::size_t> victims;
  };

  Auditor(Setup setup, Findings& findings);

  // One for each thread that sends. Take them all before the first step().
  Channel<Acks>& ack_channel() { return acks_.emplace_back(); }
  Channel<Claim>& claim_channel() { return claims_.emplace_back().channel; }
  Channel<Sighting>& sighting_channel() { return sightings_.emplace_back(); }

  // Any thread: an event starts now, or is over.
  void set_disturbed(bool disturbed);

  void step();
  // Counts a lane's writes that were due but never sent, as if they were answered and served at `end`.
  void add_unsent(std::uint64_t first, std::uint64_t last, std::size_t lane, Instant end);
  // Call when the other threads have stopped.
  void finish();

  const Tally& tally() const { return tally_; }
  const std::vector<Window>& disturbances() const { return seen_disturbances_; }

 private:
  struct Claims {
    Channel<Claim> channel;
    std::deque<Claim> waiting;
  };
  struct Trace {
    std::size_t node;
    trace::Reader reader;
  };

  template <class Change>
  void in_periods_of(Instant time, bool victim, Change change);
  bool is_victim(std::size_t node) const { return std::ranges::count(setup_.victims, node) > 0; }
  Instant scheduled(std::size_t lane, std::uint64_t index) const;
  void count(const Acks& acks);
  void count(const Claim& claim);
  void read_traces();
  void settle();

  Setup setup_;
  Ledger ledger_;
  Lags lags_;
  std::deque<Channel<Acks>> acks_;
  std::deque<Claims> claims_;
  std::deque<Channel<Sighting>> sightings_;
  std::vector<Trace> traces_;
  std::vector<trace::Note> notes_;
  Sequence next_sample_;
  Instant last_ack_ = Instant::max();
  Tally tally_;

  std::mutex mutex_;
  std::vector<Window> disturbances_;
  std::vector<Window> seen_disturbances_;  // The auditor's own copy.
};

}  // namespace tidecast::bench
