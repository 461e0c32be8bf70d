#pragma once

#include "flow/absence.hpp"
#include "flow/messages.hpp"
#include "flow/pace.hpp"
#include "flow/relief.hpp"
#include "flow/reports.hpp"
#include "flow/statistics.hpp"

namespace tidecast::flow {

// A write that is next to be decided, and how far the primary's log runs ahead of those that follow it.
struct Demand {
  std::uint64_t most_bytes = 0;  // That it can add to the log.
  bool is_sparse = false;        // Its connection has no other write waiting.

  bool is_opening = false;
  bool is_handing_over = false;
  std::uint64_t uncommitted = 0;
  std::uint64_t room = 0;  // Until the log would be too far ahead of the disks.
  bool is_table_behind = false;
  std::uint64_t unsent = 0;  // Of what is uncommitted.
};

// What a frame that is not full would carry.
enum class Cargo {
  news,         // A commit, a stamp that someone waits for, or writes when all before them are committed.
  more_writes,  // Writes behind others that are not committed yet. With that commit, one frame does for both.
  nothing,
};

enum class Repair {
  unicast,
  broadcast,
  parity,  // It follows new frames, and waits for nothing but the links.
  urgent,  // A broadcast that a commit waits for.
};

// The primary's half of flow control. It works in rounds. Each round's reports set the pace of writes and the
// gap between frames for the next.
class Control {
 public:
  Control(const Timing& timing, Statistics& statistics, Instant now);
  Control(const Control&) = delete;
  ~Control();

  // Starts from the last primary's pace, if it had one. The writes that waited for an election would
  // otherwise all pass before any follower could report.
  void inherit(Instant now, std::uint64_t pace);

  // Wait::none if the write may be decided now. Then call on_written() with what it added to the log.
  Wait admit(Instant now, const Demand& demand);
  void on_written(Instant now, std::uint64_t bytes);
  // When the next frame may leave, if it is not full.
  Instant next_frame(Instant last_frame, Cargo cargo) const;
  // No frame with bytes leaves before the links have carried the last broadcast, if their rate is known.
  Instant links_free_at() const { return links_.free_at(); }
  void on_broadcast(Instant now, std::uint64_t bytes) {
    if (const auto rate = pace_.link()) links_.spend(now, time_for(bytes, *rate));
  }
  // A write that was admitted at once may still wait long for the links. Their figure then holds its writer
  // back as a pace would, and must have the same chance to rise.
  void on_unsent(Instant now, std::uint64_t bytes) {
    if (const auto rate = pace_.link(); rate && time_for(bytes, *rate) > timing_.late())
      pace_.on_reached(now);
  }
  bool may_repair(Instant now);
  void on_repaired(Instant now, std::uint64_t bytes, Repair repair);

  // Enough standbys have confirmed a newer frame, this long after it left.
  void on_confirmed(Duration delay) { confirm_delay_ = delay; }
  void on_report(NodeId node, const Report& report);
  // A follower that runs is heard again within `period`.
  void on_heard(NodeId node, Duration period) { absence_.on_heard(polled_, node, period); }
  void set_plain_replicas(std::size_t count) { advice_.plain_replicas = static_cast<std::uint16_t>(count); }
  const Advice& advice() const { return advice_; }
  // Whether it is one of only a few plain replicas that are far behind.
  bool is_straggler(NodeId node) const { return stragglers_[node]; }

  void poll(Instant now);
  // When a write that waits may be admitted, if only time is wanting.
  Instant next_wakeup() const {
    return statistics_.waiting == Wait::replicas ? std::max(pace_.free_at(), links_.free_at())
                                                 : Instant::max();
  }

 private:
  bool gives_way_to_crowd() const { return pace_.is_overload() || relief_.is_outrun(); }
  Wait judge(Instant now, const Demand& demand);
  Wait judge_by_pace(Instant now, const Demand& demand);
  void space_frames(Duration needed);

  const Timing timing_;
  Statistics& statistics_;
  Instant last_asked_;
  Advice advice_;

  Pace pace_;
  Budget links_;
  Budget reserve_;  // By which small writes on idle connections may overdraw the pace.
  Relief relief_;
  Absence absence_;
  Reports reports_;
  std::bitset<kMaxNodes> stragglers_;
  Instant round_began_, polled_;
  Duration confirm_delay_{};  // The last of this round.
};

}  // namespace tidecast::flow
