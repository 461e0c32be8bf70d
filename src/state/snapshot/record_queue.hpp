#pragma once

#include <array>
#include <atomic>

#include "base/mapping.hpp"
#include "base/spsc_queue.hpp"
#include "log/record.hpp"

namespace tidecast::snapshot {

// Whole log records on their way from one thread to one other.
//
// It is a chain of segments, and reuses emptied ones first. So it touches only as much memory as its longest
// backlog, where a ring would make the pushing thread fault in every page once.
class RecordQueue {  // NOLINT(clang-analyzer-optin.performance.Padding): each side has its cache line.
 public:
  static constexpr std::size_t kSegmentBytes = 2 << 20;
  static constexpr std::size_t kSegments = 128;
  static_assert(kSegmentBytes >= log::kMaxRecordBytes);

  // A queue that keeps up alternates between two segments. The page faults of the first `warm_bytes` are
  // taken here, and not by the pushing thread.
  explicit RecordQueue(std::size_t warm_bytes = 2 * kSegmentBytes);

  // False if they do not all fit. The queue then has a gap, and is of no further use.
  [[nodiscard]] bool push(Bytes records);
  // Bytes ever pushed. Either thread.
  std::uint64_t pushed() const { return pushed_.load(std::memory_order_acquire); }

  // The oldest records, at most a segment of them. Empty if there are none. Valid until the next call.
  Bytes pop();
  std::uint64_t popped() const { return popped_; }

 private:
  struct alignas(kCacheLine) Segment {
    std::atomic<std::size_t> filled{0};
    std::atomic<Segment*> next{nullptr};  // Once set, `filled` is final.
  };

  std::byte* data(const Segment* segment) const;
  bool copy_in(Bytes records);
  bool extend();

  Mapping memory_;
  std::array<Segment, kSegments> segments_;
  SpscQueue<Segment*, kSegments> emptied_;

  alignas(kCacheLine) Segment* back_ = segments_.data();
  std::size_t ever_used_ = 1;
  std::atomic<std::uint64_t> pushed_{0};

  alignas(kCacheLine) Segment* front_ = segments_.data();
  std::size_t front_offset_ = 0;
  std::uint64_t popped_ = 0;
};

}  // namespace tidecast::snapshot
