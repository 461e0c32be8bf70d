#include "repair/pacer.hpp"

#include <algorithm>

namespace tidecast::repair {
namespace {

constexpr double kCut = 0.9;      // Of what arrives, so that full queues drain.
constexpr double kRaise = 0.002;  // In the first window after a cut, twice that in the next, and so on.
constexpr double kLeast = 100e3;  // Bytes a second.
// Once there is a limit, this many replicas lower it. One alone never does.
constexpr std::size_t kFewest = 2;

// In windows.
constexpr int kUsualSpan = 200;
constexpr int kKeptUnused = 20;
constexpr int kReportLife = 8;
// A crowd that needs longer has links too slow for the load, and the writes matter more.
constexpr int kLongestHold = 1250;

}  // namespace

Pacer::Pacer(Duration window) : window_(window) { overruns_.reserve(kCrowd); }

void Pacer::on_overrun(Instant now, NodeId node, Instant heard, double bytes_per_second) {
  // Its last whole window may have begun before the cut.
  if (heard < last_cut_ + 2 * window_) return;
  std::erase_if(overruns_, [&](const Overrun& other) {
    return other.node == node || other.heard < heard - kReportLife * window_;
  });
  overruns_.push_back({node, heard, bytes_per_second});
  if (overruns_.size() < (limit_ ? kFewest : kCrowd)) return;

  std::ranges::sort(overruns_, {}, &Overrun::bytes_per_second);
  const double carried = overruns_[overruns_.size() / 2].bytes_per_second;
  overruns_.clear();
  if (!limit_) holds_until_ = now + kLongestHold * window_;
  limit_ = std::max({std::min(kCut * carried, limit_.value_or(carried)), usual_, kLeast});
  last_cut_ = last_needed_ = now;
  raises_ = 0;
}

void Pacer::on_sent(Instant now, std::size_t bytes, bool is_repair) {
  if (now >= window_began_ + window_) end_window(now);
  all_bytes_ += bytes;
  if (!is_repair) new_bytes_ += bytes;
  if (!limit_) return;
  // A late turn may make up for some of its time, and what went out anyway is not owed for long.
  spent_ = std::clamp(spent_, now - window_ / 16, now + window_) + time_for(bytes, *limit_);
}

void Pacer::end_window(Instant now) {
  const double seconds = to_seconds(now - window_began_);
  if (!limit_) {
    usual_windows_ = std::min(usual_windows_ + 1, kUsualSpan);
    usual_ += (static_cast<double>(new_bytes_) / seconds - usual_) / usual_windows_;
  } else if (now < holds_until_ && static_cast<double>(all_bytes_) / seconds > 0.95 * *limit_) {
    *limit_ *= 1 + kRaise * ++raises_;
    last_needed_ = now;
  } else if (now > last_needed_ + kKeptUnused * window_) {
    limit_.reset();
  }
  window_began_ = now;
  new_bytes_ = all_bytes_ = 0;
}

}  // namespace tidecast::repair
