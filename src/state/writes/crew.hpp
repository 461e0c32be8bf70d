#pragma once

#include <memory>

#include "writes/latch.hpp"
#include "writes/shard.hpp"

namespace tidecast::writes {

// The sequencer's shards. While the table is shared out, they do all its work on users' entries, and it only
// evaluates. Each batch is announced, found, routed, ordered and changed.
//
// Invariant: a batch is ordered only once all shards have changed the one before. So they may mark stripes in
// any order, and readers see each batch whole.
//
// All but work() is for the sequencer's thread, which also runs the first shard.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): each thread's members have their own lines.
class Crew {
 public:
  struct Settings {
    std::size_t threads = 0;  // With none, the node's thread stands in for one.
    // Batches that average fewer slots are decided sooner by one thread.
    std::size_t least_slots = 24;

    // How many times as much goes in a batch, and waits for the sequencer. Four threads decide about twice as
    // fast as one, and each batch costs them several crossings. Fewer would only keep a lone write waiting.
    // See journal/fair-measure.md.
    std::size_t scale() const { return threads >= 4 ? 2 : 1; }
  };

  Crew(table::Table& table, Settings settings);

  // Those that have a share, and the first. A closer's thread comes after them.
  std::size_t threads() const { return shares_.count(); }
  bool has_closer() const { return has_closer_; }
  // For each of the other threads. False if it has nothing to do yet.
  bool work(std::size_t thread, std::size_t most_steps);

  bool is_shared_out() const { return is_shared_out_; }
  // After each batch: shares the table out or gathers it, as suits the batches of late. If the batch has a
  // write, `last` is its number, and entries may move.
  void adapt(std::size_t slots, std::optional<Sequence> last);
  // Keeps the other threads out until gather(). False if one is still at work once `patience` has run out.
  bool halt(Patience& patience);
  // Takes the whole table back, and makes the changes that are left. It waits only for a thread that is in
  // the midst of work(). Announcements lapse.
  void gather();
  // False once the table has refused one of those changes.
  bool is_sound() const { return is_sound_; }
  void start() { is_sound_ = true; }

  // The rest is for while the table is shared out.

  // How many are announced, and not yet routed.
  std::size_t batches() const { return announced_ - routed_; }
  bool has_room() const { return batches() < kMostBatches; }
  // The draft must stay in place until it is changed, or the table is gathered.
  void announce(const Draft::Keys& keys);
  // Does a piece of the first shard's work. False if there is none.
  bool step() { return first_ == 0 && shards_.front()->step(); }
  // Of the next batch to be routed, and of the last that was ordered. Both gather the table if a shard is
  // stuck, and are true whenever it is gathered.
  bool has_found() { return have_reached(&Shard::Report::found, routed_ + 1); }
  bool has_changed();
  // It does a shard's work itself if no other thread is doing it.
  void await_changes();
  // Optional, some time before findings().
  void fetch_findings();
  std::span<const Finding> findings(const Draft::Keys& keys);
  // False if the puts need more room than the table was shared out with.
  [[nodiscard]] bool route(const Evaluator& evaluator, std::span<const Draft::Slot> slots);
  void order(std::span<const Sum> sums, Sequence applied);

  // What the other threads have added to the first store's, as of the last batch that is changed.
  const table::Totals& totals() const { return totals_; }
  std::size_t undo_bytes() const { return undo_bytes_; }
  // Of what the table held for that batch's slots, just before its changes. It outlasts a gather().
  std::uint64_t digest() const;
  // Only once the table is gathered.
  void retire(Sequence applied);

 private:
  static constexpr std::size_t kMostBatches = 6;

  struct alignas(2 * kCacheLine) ShardLatch : Latch {};
  struct Route {
    Draft::Index shard, slot;
  };

  auto shards() const { return std::span(shards_).subspan(first_); }
  void share_out(Sequence by);
  bool have_reached(std::atomic<std::uint64_t> Shard::Report::* stage, std::uint64_t batch);

  // These change only while the table is gathered.
  table::Table& table_;
  const bool has_closer_;
  const table::Shares shares_;
  const std::size_t least_slots_;
  const std::size_t first_;  // The first share that is not empty.
  std::vector<std::unique_ptr<Shard>> shards_;

  std::array<ShardLatch, table::Shares::kMost> latches_;
  Notices notices_;

  bool is_shared_out_ = false, is_sound_ = true;
  std::size_t recent_slots_ = 0;  // A sum in which older batches count for less.
  std::uint64_t room_ = 0;        // For puts, until the table is shared out again.
  std::uint64_t announced_ = 0, routed_ = 0, ordered_ = 0, changed_ = 0;
  table::Totals totals_;
  std::size_t undo_bytes_ = 0;
  // By the batch. Once that is routed, the finding of each whole word has what the batch leaves there.
  std::array<std::vector<Finding>, 2> findings_;
  std::vector<Route> routes_;                                                   // For each slot.
  std::array<std::array<std::vector<Order>, table::Shares::kMost>, 2> orders_;  // By the batch.
  std::array<Order*, table::Shares::kMost> ends_{};
};

}  // namespace tidecast::writes
