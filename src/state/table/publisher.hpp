#pragma once

#include <utility>

#include "base/clock.hpp"
#include "table/storage.hpp"
#include "table/totals.hpp"

namespace tidecast::table {

// Tells a table's readers what they may read, and keeps that part of the header sound. One thread at a time.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding)
class Publisher {
 public:
  explicit Publisher(Storage& storage) : storage_(storage) {}

  void publish(Sequence applied) { show(allowed_ = applied_ = applied); }
  Sequence applied() const { return applied_; }
  void set_last_discarded(Sequence last);
  Sequence last_discarded() const { return last_discarded_; }
  // Call it before serve_until().
  void set_book(ClusterId book) {
    if (std::exchange(book_, book) != book) storage_.header().book.store(book.value);
  }

  // From lend() to reclaim(), other threads have the table's stores, so the totals of applied() are kept
  // here.
  void lend(const Totals& totals);
  void reclaim();
  const std::optional<Totals>& lent_totals() const { return totals_; }
  // Either this thread publishes their writes,
  void publish(Sequence applied, const Totals& totals) {
    totals_ = totals;
    publish(applied);
  }
  // or it allows them to show readers those up to `last`, and learns later that they have.
  void allow(Sequence last) { allowed_ = last; }
  void show(Sequence applied) const {
    storage_.header().applied.store(applied.value, std::memory_order_release);
  }
  void on_shown(Sequence applied, const Totals& totals) {
    applied_ = applied;
    totals_ = totals;
  }
  bool has_allowed_more() const { return allowed_ > applied_; }

  // Reads that begin before `deadline` are served. `proven` is when a primary last showed it to be current.
  void serve_until(Instant deadline, Instant proven);
  // From the first call on, a read that begins at `asked` or later waits for another.
  void confirm_before(Instant asked) {
    storage_.header().unconfirmed_ns.store(unconfirmed_ns_ =
                                               std::max<std::int64_t>(asked.time_since_epoch().count(), 1));
  }
  // Any thread.
  Instant deadline() const { return Instant(Duration(deadline_ns_.load())); }
  void set_condition(Condition condition);
  Condition condition() const { return condition_; }
  // Refuses reads at once, those under way too, until the next serve_until().
  void withdraw(Condition condition);
  // The machine's marker, if it has been held since the last on_hold(). Readers refuse meanwhile.
  std::optional<std::uint64_t> new_hold() const {
    const std::uint64_t marker = storage_.view.hold_marker();
    return marker != hold_marker_ ? std::optional(marker) : std::nullopt;
  }
  // The deadline has been withdrawn, and no later one will rest on a time from before that hold.
  void on_hold(std::uint64_t marker) { storage_.header().hold_marker = hold_marker_ = marker; }

  // Whether the header has its fixtures and what was stored here. It is
  // cheap enough for each turn.
  bool has_sound_header() const;
  // Withdraws, and makes that so.
  void rewrite_header(Condition condition);

 private:
  Storage& storage_;
  alignas(2 * kCacheLine) Sequence applied_;  // Away from what show() reads.
  Sequence allowed_, last_discarded_;
  ClusterId book_;
  std::optional<Totals> totals_;
  std::atomic<std::int64_t> deadline_ns_ = 0;
  std::int64_t proven_ns_ = 0, unconfirmed_ns_ = 0;
  std::uint64_t hold_marker_ = 0;
  Condition condition_ = Condition::starting;
};

}  // namespace tidecast::table
