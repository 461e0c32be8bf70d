#pragma once

#include <stop_token>

#include "disk/log_limit.hpp"

namespace tidecast::disk {

// Ties one checkpoint and the log to each other. The log may grow by `lead` bytes, and by a share of what the
// scan writes. So it grows by a bounded amount, and yet keeps moving for as long as the scan does. The scan
// goes at a quiet rate plus what the log needs, which leaves the disk to the log.
//
// Invariant: the scan rests only while the log has all its lead, so the two never wait for each other.
class Pace {
 public:
  enum class Speed { quiet, full };
  Pace(LogLimit& log_limit, std::uint64_t lead, Speed speed);
  Pace(const Pace&) = delete;
  Pace& operator=(const Pace&) = delete;
  ~Pace() { log_limit_.release(); }

  // The log has `room` bytes to last it while the scan writes `unscanned` more. Until then its share is
  // whole.
  void fit(std::uint64_t room, std::uint64_t unscanned);
  // The scan rests no more.
  void hurry() { speed_ = Speed::full; }
  // After each step of the scan. Sleeps if that is ahead.
  void on_step(std::uint64_t written, const std::stop_token& stop);
  // Sleeps briefly with the log let go: the table's thread and the other voters may be waiting for it.
  void wait_for_others();
  // The same, but it holds the log through the short waits for a commit that follow each step on a primary.
  void wait_for_feed();

 private:
  bool is_scan_ahead();

  LogLimit& log_limit_;
  const std::uint64_t lead_;
  Speed speed_;
  double share_ = 1;
  std::uint64_t limit_;
  double quiet_ = 0;  // What a scan at the quiet rate would have added to the limit, by `counted_`.
  Instant counted_ = Clock::now();
  int waits_ = 0;  // Since the last step.
};

}  // namespace tidecast::disk
