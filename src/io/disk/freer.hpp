#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "disk/failure.hpp"

namespace tidecast::disk {

// Frees large files that have lost their names, on a thread of its own. It goes in small steps with rests
// between them, since freeing slows the log's syncs.
class Freer {
 public:
  Freer(std::span<const int> cores, Failure& failure);

  void add(wal::File file);
  // A step is counted before it is taken.
  std::uint64_t unfreed_bytes() const { return unfreed_; }
  // Since its start.
  std::uint64_t freed_bytes();
  // Takes no rest until freed_bytes() is `wanted`, and waits until it is `needed`, or nothing is left.
  // Throws if the disk has failed.
  void hurry(std::uint64_t wanted, std::uint64_t needed);

 private:
  void run(const std::stop_token& stop);

  Failure& failure_;
  std::atomic<std::uint64_t> unfreed_{0};

  std::mutex mutex_;  // Not held during I/O.
  std::condition_variable_any changed_;
  std::deque<wal::File> files_;
  std::uint64_t freed_ = 0, wanted_ = 0;
  bool has_failed_ = false;
  std::jthread thread_;
};

}  // namespace tidecast::disk
