#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "base/clock.hpp"
#include "base/io.hpp"

namespace tidecast::transfer {

// Runs a sink on a thread of its own, in batches, so that making bytes and sending them overlap.
// For one thread. Once the sink has thrown, it is not called again, and whatever would wait throws the same.
class Relay {
 public:
  static constexpr std::size_t kBatchBytes = 512 << 10;  // Or up to one write more.
  static constexpr std::size_t kBatches = 8;

  explicit Relay(Sink sink);

  // Waits while every batch is full.
  void write(Bytes bytes);
  // Returns once the sink has taken everything. It is then idle until the next write().
  void drain();
  // The time since a batch was last handed over, or the relay drained.
  Duration batch_age() const { return Clock::now() - batch_begun_; }

 private:
  Buffer& filling() { return batches_[filled_ % kBatches]; }
  void await_backlog(std::size_t most) const;
  void run(const std::stop_token& stop);

  Sink sink_;
  std::array<Buffer, kBatches> batches_;  // Those in [sent_, filled_) belong to the sink's thread.
  Instant batch_begun_ = Clock::now();
  std::atomic<std::uint64_t> filled_{0};
  std::atomic<std::uint64_t> sent_{0};
  std::atomic<bool> has_failed_{false};
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace tidecast::transfer
