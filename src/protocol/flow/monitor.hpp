#pragma once

#include <optional>

#include "flow/messages.hpp"
#include "flow/path.hpp"

namespace tidecast::flow {

// A follower's half of flow control. It measures two things for the pace:
//
// - Its capacity: the bytes that it applies in a second of work, or what its link carries if that is less.
// - Its wait: how late the newest frame was, plus the time that its backlog takes to apply. Bytes behind a
//   lost frame are no backlog, since loss is not congestion.
class Monitor {
 public:
  Monitor(const Timing& timing, NodeId node) : timing_(timing), node_(node), path_(timing) {}

  // Any frame with `bytes` of the log.
  void on_frame(freshness::Stamp stamp, const Advice& advice, std::size_t bytes, bool is_repair);
  void on_answer(Instant asked, freshness::Stamp answer) { path_.on_answer(asked, answer); }
  void set_supplied(bool is_supplied) { is_supplied_ = is_supplied; }
  void on_nack_sent() { has_asked_ = true; }
  // Frames wait in a queue on their way, so those that are lost have probably overflowed it.
  bool is_congested() const { return path_.wait() > timing_.late(); }
  // Applying left it some in the last round.
  bool has_time() const { return has_time_; }
  // Its link has been full while it had time to spare, lately or during this catch-up.
  bool is_link_narrow() const { return is_link_narrow_; }
  const Advice& advice() const { return advice_; }

  // How long a standby lets pass after a confirmation. Full frames ignore the gap, and answering each of them
  // would cost a busy standby a fifth of its time. It still confirms in every half of a gap, though the next
  // chance may come only after a turn of applying.
  Duration confirm_gap() const { return Duration(advice_.gap_ns) / 2 - busy_turn_; }
  // Whether it may confirm that many new bytes sooner. A gap that only others need should not delay commits.
  bool may_confirm_early(std::uint64_t bytes) const {
    return bytes >= kWorthConfirming && has_time_ && !advice_.is_paced;
  }

  // Whether the last turn left room in the bound for a longer one.
  bool was_turn_short(Instant now) const { return now - last_turn_ < timing_.staleness / 2; }

  // What a standby may apply in a turn while the pace holds writers back. They wait in any case, and each
  // turn costs a confirmation. It goes by time, since every node's proof waits for those. Zero at other
  // times.
  double overload_turn_bytes() const {
    if (!advice_.is_paced || work_.seconds() <= 0) return 0;
    return work_.bytes_per_second() * to_seconds(timing_.staleness / 8);
  }

  struct State {
    Position sent;        // By the primary, as far as is known.
    Position applicable;  // Both committed and here.
    Position before;      // What was applied as the turn began.
    Position applied;
    bool is_far_behind = false;
    bool is_serving = true;
    bool drops_frames = false;
    bool has_part_of_a_record = false;
  };
  // After each turn's applying, with the time at which the turn began. Returns what to tell the primary, if
  // anything.
  std::optional<Report> on_turn(Instant now, const State& state);
  // In its place while it has no table. It then reports only a full link, since writers that overrun those of
  // many would keep their snapshots from ever arriving. `progress` changes whenever it has loaded something.
  std::optional<Report> on_loading(Instant now, Position sent, std::uint64_t progress);
  // After a turn that did some work. Without this call, a turn lasts until the next begins.
  void on_turn_ended(Instant now) { turn_ended_ = now; }
  // On every turn too, even while it has no table. Returns a report if on_turn() has made none lately.
  std::optional<Report> on_backlog(Instant now, const Backlog& backlog);

 private:
  // Most of a jumbo frame. Fewer would swamp a primary that is short of time.
  static constexpr std::uint64_t kWorthConfirming = 6 * 1024;

  struct Round {
    Duration time{}, busy{};  // It is busy in the turns that apply something, or take part of a record.
    std::uint64_t applied = 0, received = 0;
  };

  Duration rest_before(Instant now) const;
  std::optional<Report> end_round(Instant now, bool is_far_behind, bool drops_frames);
  bool take_turn(Instant now);
  bool is_link_busy() const;
  void measure_load(Report& report) const;

  const Timing timing_;
  const NodeId node_;
  Advice advice_;
  freshness::Stamp advised_;
  Path path_;
  bool has_time_ = false, is_link_narrow_ = false, is_loading_ = false;
  bool is_returning_ = false, is_serving_ = false, is_supplied_ = false;  // As in Report and State.
  Meter work_;
  Backlog backlog_;

  Instant last_turn_;
  std::optional<Instant> turn_ended_;
  bool left_work_ = false;          // The last turn could have applied more.
  bool has_received_ = false;       // Bytes of the log, in this turn.
  bool took_part_ = false;          // The last turn did, of a record that takes several.
  Duration busy_turn_{};            // The length of the last turn that applied something.
  std::uint64_t last_applied_ = 0;  // By the last turn.
  std::uint64_t unapplied_ = 0;     // What the last busy turn found to apply.
  std::uint64_t progress_ = 0;      // Of its loading.

  Round round_;
  Report measured_;  // In the last round.
  Instant round_ends_{}, reported_{}, next_turn_{};
  bool has_asked_ = false, was_late_ = false;
};

}  // namespace tidecast::flow
