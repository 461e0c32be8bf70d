#pragma once

#include <array>
#include <atomic>

#include "base/bytes.hpp"
#include "log/point.hpp"
#include "snapshot/record_queue.hpp"
#include "table/table.hpp"

namespace tidecast::snapshot {

// Whether a snapshot holds the records applied during its scan. One that omits them cannot fall behind, and
// loads only beside a log that has them.
enum class Records { carried, omitted };

// Each has places of its own, so that clients cannot keep a node from catching up or trimming its log.
// `last_known` is a client's too, from a node that may have no other to compare its hash with.
enum class Purpose { client, last_known, catch_up, checkpoint };

// What is known of the table's hash.
struct Agreement {
  Position right_at{UINT64_MAX};
  // No hash can be compared until an epoch opens, and that may be waiting for the checkpoint.
  bool excuses_checkpoint = false;
};

// Hands the records that a node applies to the threads that are writing snapshots of its table.
// These methods are for the thread that writes the table. They never block, and cost a load when idle.
class Feed {
 public:
  static constexpr std::size_t kMostTaps = 14;  // For clients.
  static constexpr std::size_t kMostCatchUps = 2;
  class Tap;

  explicit Feed(table::Table& table) : table_(table) {}

  // Whole records, just applied.
  void on_applied(Bytes records) {
    if (is_tapped()) copy_to_taps(records);
  }
  // Between records, at least every few milliseconds while the table is whole: starts and ends snapshots.
  // Every record before `applied` has been through on_applied().
  void poll(const log::Point& applied, const Agreement& agreed = {}) {
    table_.store().set_hash_in_doubt(is_tapped() && poll_taps(applied, agreed));
    ahead_since_ = table_.is_ahead() ? std::optional(ahead_since_.value_or(applied.position)) : std::nullopt;
    table_.store().set_start_in_doubt(!ahead_since_ || agreed.right_at < *ahead_since_);
  }
  // A scan may have met any write that the appliers have. So it ends only in a poll() when they have none.
  bool waits_for_appliers() const { return is_tapped() && waits_for_appliers_; }
  // The table is about to be cleared, or the node is stopping: snapshots under way or waiting fail.
  void abort();

  // Any thread.
  const table::Table& table() const { return table_; }

 private:
  bool is_tapped() const { return tap_count_.load(std::memory_order_relaxed) != 0; }
  void copy_to_taps(Bytes records);
  // True if one is left doubtful.
  bool poll_taps(const log::Point& applied, const Agreement& agreed);
  template <class Visit>
  void for_each_tap(const Visit& visit);

  table::Table& table_;
  std::pair<Position, std::uint64_t> polled_;  // With the table's hash there.
  std::optional<Position> ahead_since_;        // Where the table was first seen to run ahead.
  bool waits_for_appliers_ = false;
  std::atomic<std::size_t> tap_count_{0};
  // In the order of their purposes.
  std::array<std::atomic<Tap*>, kMostTaps + kMostCatchUps + 1> taps_{};
  // Odd while the table's thread may hold a pointer from `taps_`. A tap that leaves waits for that visit to
  // end, so the table's thread takes no lock and frees nothing.
  std::atomic<std::uint64_t> visits_{0};
};

// One snapshot's share of a feed: the records between two points. For one thread, which may be the table's.
class Feed::Tap {
 public:
  // It is `doubtful` from its end until the hash has agreed there or later. A change to a damaged entry
  // leaves a hash that no load would reach, and only another node can tell. A peer that catches up finds out
  // itself.
  enum class State : std::uint8_t { waiting, flowing, doubtful, ended, overflowed, aborted };

  // Starts to flow at the next poll() that has reached `least_start`. Throws if the feed has no slot left.
  Tap(Feed& feed, Position least_start, Records records, Purpose purpose);
  ~Tap();

  State state() const { return state_.load(std::memory_order_acquire); }
  // Once it flows.
  const log::Point& start() const { return start_; }
  RecordQueue& records() { return records_; }
  // Bytes of records that have passed, if it omits them.
  std::uint64_t omitted() const { return omitted_.load(std::memory_order_acquire); }
  // The last write that has passed, or that came before the start. Read it before the records.
  Sequence reached() const { return reached_.load(std::memory_order_acquire); }

  // Ends it at the next poll().
  void close() { is_closing_.store(true, std::memory_order_release); }
  // Once it has ended.
  const log::Point& end() const { return end_; }
  std::uint64_t end_hash() const { return end_hash_; }

 private:
  friend Feed;

  RecordQueue records_;
  const bool omits_;
  const Purpose purpose_;
  const Position least_start_;
  std::atomic<std::uint64_t> omitted_{0};
  std::atomic<Sequence> reached_{};
  Feed& feed_;
  std::atomic<Tap*>* slot_ = nullptr;
  std::atomic<State> state_{State::waiting};  // Only the table's thread changes it.
  std::atomic<bool> is_closing_{false};
  log::Point start_;
  log::Point end_;
  std::uint64_t end_hash_ = 0;
};

}  // namespace tidecast::snapshot
