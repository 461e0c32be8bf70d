#pragma once

#include <stop_token>

#include "disk/log_limit.hpp"

namespace tidecast::disk {

// Ties one checkpoint and the log to each other. The scan is slowed to a quiet rate plus the log's, which
// leaves the disk to the log. The log is held to `lead` bytes more than a `share` of what the scan has done,
// so it grows by a bounded amount, and yet keeps moving for as long as the scan does.
class Pace {
 public:
  enum class Speed { quiet, full };
  Pace(LogLimit& log_limit, std::uint64_t lead, Speed speed, double share = 1);
  Pace(const Pace&) = delete;
  Pace& operator=(const Pace&) = delete;
  ~Pace() { log_limit_.release(); }

  // After each step of the scan. Sleeps if that is ahead.
  void on_step(std::uint64_t written, const std::stop_token& stop);
  // Sleeps briefly with the log let go: the table's thread and the other voters may be waiting for it.
  void wait_for_others();
  // The same, but it holds the log through the short waits for a commit that follow each step on a primary.
  void wait_for_feed();

 private:
  std::uint64_t allowed() const;

  LogLimit& log_limit_;
  const Speed speed_;
  const double share_;
  const std::uint64_t log_start_ = log_limit_.logged();
  const Instant start_ = Clock::now();
  std::uint64_t limit_;
  std::uint64_t done_ = 0;
  int waits_ = 0;  // Since the last step.
};

}  // namespace tidecast::disk
