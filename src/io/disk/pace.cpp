#include "disk/pace.hpp"

#include <thread>
#include <utility>

#include "wal/segment.hpp"

namespace tidecast::disk {
namespace {

// Low, because the scan also keeps pace with the log, and syncs queue behind whatever it writes.
constexpr double kQuietBytesPerSecond = 32e6;
// The rest is for the lead, for spare segments, and for a table that grows.
constexpr double kShareOfRoom = 0.75;
constexpr Duration kNap = 500us;
constexpr int kNapsWithLogHeld = 20;

}  // namespace

Pace::Pace(LogLimit& log_limit, std::uint64_t lead, Speed speed)
    : log_limit_(log_limit), lead_(lead), speed_(speed), limit_(log_limit.logged() + lead) {
  log_limit_.set_limit(limit_);
}

void Pace::fit(std::uint64_t room, std::uint64_t unscanned) {
  const double spent = kShareOfRoom * static_cast<double>(std::max(room, wal::kLeastSegmentBytes));
  share_ = spent / std::max(spent, static_cast<double>(unscanned));
}

void Pace::on_step(std::uint64_t written, const std::stop_token& stop) {
  // A step over an empty stretch of the table writes nothing.
  const auto work = static_cast<double>(std::max(written, wal::kBlock));
  waits_ = 0;
  log_limit_.set_limit(limit_ += static_cast<std::uint64_t>(share_ * work));
  while (speed_ == Speed::quiet && is_scan_ahead() && !stop.stop_requested())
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

bool Pace::is_scan_ahead() {
  const Instant now = Clock::now();
  quiet_ += share_ * kQuietBytesPerSecond * to_seconds(now - std::exchange(counted_, now));
  return limit_ > log_limit_.logged() + lead_ + static_cast<std::uint64_t>(quiet_);
}

}  // namespace tidecast::disk
