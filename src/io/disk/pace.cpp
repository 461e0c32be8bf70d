#include "disk/pace.hpp"

#include <thread>

#include "wal/file.hpp"

namespace tidecast::disk {
namespace {

// Low, because the scan also keeps pace with the log, and syncs queue behind whatever it writes.
constexpr double kQuietBytesPerSecond = 32e6;
constexpr Duration kNap = 500us;
constexpr int kNapsWithLogHeld = 20;

}  // namespace

Pace::Pace(LogLimit& log_limit, std::uint64_t lead, Speed speed, double share)
    : log_limit_(log_limit), speed_(speed), share_(share), limit_(log_start_ + lead) {
  log_limit_.set_limit(limit_);
}

void Pace::on_step(std::uint64_t written, const std::stop_token& stop) {
  // A step over an empty stretch of the table writes nothing.
  const std::uint64_t work = std::max(written, wal::kBlock);
  done_ += work;
  waits_ = 0;
  log_limit_.set_limit(limit_ += static_cast<std::uint64_t>(share_ * static_cast<double>(work)));
  while (speed_ == Speed::quiet && done_ > allowed() && !stop.stop_requested())
    std::this_thread::sleep_for(1ms);
}

void Pace::wait_for_others() {
  log_limit_.release();
  std::this_thread::sleep_for(kNap);
  // What was logged meanwhile is forgiven, or paying for it could stop the log for long.
  limit_ = std::max(limit_, log_limit_.logged());
  log_limit_.set_limit(limit_);
}

void Pace::wait_for_feed() {
  if (waits_ == kNapsWithLogHeld) return wait_for_others();
  ++waits_;
  std::this_thread::sleep_for(kNap);
}

std::uint64_t Pace::allowed() const {
  const std::chrono::duration<double> elapsed = Clock::now() - start_;
  return static_cast<std::uint64_t>(elapsed.count() * kQuietBytesPerSecond) + log_limit_.logged() -
         log_start_;
}

}  // namespace tidecast::disk
