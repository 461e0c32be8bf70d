#pragma once

#include "base/budget.hpp"
#include "log/transfer.hpp"
#include "repair/gaps.hpp"
#include "replication/log.hpp"
#include "replication/named_donor.hpp"
#include "replication/supply.hpp"

namespace tidecast::replication {

struct Context;

// What a follower knows of the log that it lacks.
struct Backlog {
  Epoch epoch;
  const repair::Gaps& gaps;
  Position oldest;               // The start of the primary's retransmit buffer.
  bool is_lossy = false;         // It loses so many frames that it takes a standby's log even for small gaps.
  bool many_are_behind = false;  // One broadcast serves them all, where transfers would share the network.
  std::uint64_t dropped = 0;     // Bytes so far that it had time for, but no room in its ring.
  bool many_fetch = false;       // As many are behind, and their transfers serve them so far.
  bool is_congested = false, is_link_narrow = false;  // As in flow::Monitor.
};

// CatchUp's part for the log: whether its gaps are left to NACKs, or filled by a standby.
class LogFetch {
 public:
  enum class State {
    near,      // NACKs will do.
    far,       // They will not, and no transfer is under way.
    fetching,  // A standby streams its log until the node is near again.
  };
  enum class Source { nacks, standby, snapshot };

  explicit LogFetch(Context& context) : context_(context) {}

  State state() const { return state_; }
  Position reached() const { return reached_; }
  // Since it was last near, no transfer has failed, or kept it waiting at less than the rate of repairs.
  bool is_supplied() const { return !is_lossy_ && tries_.failures == 0 && !tries_.was_slow; }
  const NamedDonor& donor() const { return donor_; }
  void on_named(const Address& donor) { donor_.on_named(donor); }
  // For another epoch or another log.
  void reset() { enter(State::near, {}); }

  // Call it on every turn. Starts and ends transfers, and says where the missing bytes must come from.
  Source choose(Instant now, const Log& log, const Backlog& backlog);
  // Bytes have arrived, or the transfer has ended.
  void on_progress(Instant now, Position reached);
  void on_end(Instant now, const log::FetchEnd& end);

 private:
  // Repairs may bring a voter as much in this time as they may in one gap.
  static constexpr Duration kRepairSpan = 100ms;

  // Since the node was last near.
  struct Tries {
    int failures = 0;
    int logs_gone = 0;
    std::uint64_t least_cost = UINT64_MAX;  // In bytes.
    Supply supply;
    std::uint64_t arrived = 0;  // Since `supply` last looked.
    bool has_bytes = false;     // Likewise: some were there, new or not.
    bool has_begun = false;     // Some have arrived.
    bool was_slow = false;
    std::optional<Instant> congested_since;
  };

  // The only place where the state changes. `due` is when to start a transfer, or to give one up.
  void enter(State next, Instant due);
  // Whether repairs have lately brought more than their share.
  bool has_drawn_much(Instant now, std::uint64_t missing);
  // True if the transfer has just begun to fill its link, while many others fetch.
  bool judge_supply(Instant now, const Backlog& backlog);
  bool is_stuck(Instant now, const Log& log, const repair::Gaps& gaps);
  bool is_outrun(const Log& log, const Backlog& backlog);

  Context& context_;
  State state_ = State::near;
  Instant due_{};
  Position reached_;  // By the transfer under way.
  NamedDonor donor_;
  Tries tries_;
  Budget repairs_{2 * kRepairSpan};
  std::uint64_t last_missing_ = 0;
  bool is_lossy_ = false;
  // The first gap under the commit mark, and since when it has started there.
  std::optional<std::pair<Position, Instant>> first_gap_;
};

}  // namespace tidecast::replication
