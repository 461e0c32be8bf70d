#pragma once

#include <deque>
#include <mutex>

#include "writes/sequencer.hpp"

namespace tidecast::writes {

// Carries batches of requests from the table's writer to the sequencer, and their changes back, in order.
// The sequencer runs on whichever thread calls work(): one of its own, or the writer's.
class SequencerQueue {
 public:
  struct Decided {
    Bytes changes;  // All or part of the body of a `writes` record. Valid until the table has applied them.
    std::uint64_t numbers = 0;
  };

  explicit SequencerQueue(const table::Table& table) : table_(table), sequencer_(table) {}

  // Decides the next few batches, and returns how many. None if too much is pending in the table.
  enum class Thread : std::uint8_t { writer, other };
  std::size_t work(Thread thread);

  // The rest is for the table's writer.

  void reserve() { sequencer_.reserve(); }
  // Drops every batch, and returns once the sequencer has let go of them and of the table.
  void stop();
  // While it is empty: forgets pending writes. The next number follows the table's applied().
  void reset();

  bool has_room(Bytes requests) const {
    return empty() || (size() < kSlots && queued_bytes_ + requests.size() <= kMostQueuedBytes);
  }
  // Both must stay in place until pop() or stop(). By front(), `outcomes` has one more for each request.
  void push(const Requests& requests, std::vector<Outcome>& outcomes) {
    push(requests, outcomes, table_.capacity());
  }
  // These writes may make the table only as full as `capacity`.
  void push(const Requests& requests, std::vector<Outcome>& outcomes, std::uint64_t capacity);
  // Null until the oldest batch is decided.
  const Decided* front();
  void pop();

  bool empty() const { return pushed_ == popped_; }
  std::size_t size() const { return pushed_ - popped_; }
  // The most that the batches in the queue can add to the log.
  std::size_t most_written() const { return queued_bytes_; }

 private:
  static constexpr std::size_t kSlots = 256;
  // Enough to keep the sequencer busy through the writer's longest turn, and under 100 µs of waiting.
  static constexpr std::size_t kMostQueuedBytes = 64 * 1024;

  // A line crosses cores slowly, so each direction has one for each batch, which also says when it is ready.
  // `turn` is then one more than the batch's index.
  struct alignas(kCacheLine) Job {
    std::atomic<std::uint64_t> turn{0};
    Requests requests;
    std::vector<Outcome>* outcomes = nullptr;
    Sequence applied;
    std::uint64_t capacity = 0;
  };
  struct alignas(kCacheLine) Result {
    std::atomic<std::uint64_t> turn{0};
    Decided decided;
  };
  // Holds changes for as long as the sequencer's overlay points to them.
  struct Chunk {
    Buffer bytes;
    std::size_t used = 0;
    Sequence last;
  };

  const Job* job(std::uint64_t index) const {
    const Job& slot = jobs_[index % kSlots];
    return slot.turn.load(std::memory_order_acquire) == index + 1 ? &slot : nullptr;
  }
  void look_ahead(std::uint64_t first);
  Sequence oldest_preview(const Job& next);
  bool decide(const Job& next, Thread thread, Decided& decided);
  Chunk& chunk_for(std::size_t bytes);

  std::array<Job, kSlots> jobs_;
  std::array<Result, kSlots> results_;

  // The writer's.
  alignas(2 * kCacheLine) const table::Table& table_;
  std::uint64_t pushed_ = 0;
  std::uint64_t seen_decided_ = 0;
  std::uint64_t popped_ = 0;
  std::size_t queued_bytes_ = 0;

  // Whoever holds the mutex changes these.
  alignas(2 * kCacheLine) std::mutex mutex_;
  std::atomic<std::uint64_t> next_{0};
  std::uint64_t fetched_ = 0;             // The first batch that no look ahead has covered.
  std::array<Sequence, 16> previewed_{};  // When the last batches were.
  std::size_t previews_ = 0;
  Sequencer sequencer_;
  bool interrupted_ = false;  // In mid-batch, which must not be begun again.
  std::deque<Chunk> chunks_;
  std::vector<Buffer> spare_;
};

}  // namespace tidecast::writes
