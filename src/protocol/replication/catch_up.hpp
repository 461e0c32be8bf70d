#pragma once

#include "repair/gaps.hpp"
#include "replication/context.hpp"

namespace tidecast::replication {

// Chooses among the three tiers of repair, and runs the two that use a donor. It outlasts epochs, because a
// snapshot under way stays useful through a change of primary.
class CatchUp {
 public:
  explicit CatchUp(Context& context) : context_(context) {}

  void on_welcome(const Welcome& welcome);
  void set_many_are_behind(bool many_are_behind) { many_are_behind_ = many_are_behind; }
  void on_new_epoch();
  void on_log_progress(Instant now);
  // True if the table and the log now stand at a snapshot's end.
  bool on_fetch_ended(Instant now, const log::FetchEnd& end);

  // For a log that matches the primary's, whose retransmit buffer starts at `oldest`. True if the gaps are
  // left to repair requests. A node that `is_lossy` takes a standby's log even for small ones.
  bool choose_source(Instant now, Epoch epoch, const repair::Gaps& gaps, Position oldest, bool is_lossy);
  // For a table that needs a snapshot, which must hold the log of `history` up to `least_end`.
  void reload(Instant now, const log::History& history, Position least_end);

  // By more than requests usually bring, as choose_source() last found.
  bool is_far_behind() const { return far_since_.has_value(); }
  bool is_fetching_log() const { return transfer_ == Transfer::log; }
  // The table belongs to another thread meanwhile.
  bool is_loading() const { return transfer_ == Transfer::snapshot; }
  bool wants_snapshot() const { return context_.needs_snapshot && !is_loading(); }
  // Of the last transfer, if that failed.
  Address failed_donor() const { return transfer_ == Transfer::none ? last_donor_ : Address{}; }
  // A probe would bring one.
  bool wants_donor() const { return wants_donor_; }

 private:
  enum class Transfer { none, log, snapshot };

  void cancel_log();
  void begin_lap(Instant now);
  // Whether the log transfer is falling further behind, and should make way for a snapshot.
  bool is_outrun(Instant now);
  Address take_donor(Instant now, Address& donor);

  Context& context_;
  Transfer transfer_ = Transfer::none;
  Address log_donor_, snapshot_donor_;  // Each is tried once.
  Address last_donor_;
  log::History wanted_;  // By the snapshot under way.
  bool wants_donor_ = false;
  Instant retry_at_{};
  Instant give_up_{};
  bool many_are_behind_ = false;
  std::optional<Instant> far_since_;
  bool was_held_ = false;  // What the log transfer began with, by the primary.
  Instant lap_ends_{};
  std::uint64_t lag_at_lap_ = 0;  // In bytes, as this lap of the log transfer began.
  int log_failures_ = 0;          // Since the log was last whole.
  int logs_gone_ = 0;
};

}  // namespace tidecast::replication
