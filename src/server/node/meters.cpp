#include "node/meters.hpp"

#include <spdlog/spdlog.h>

namespace tidecast::node {
namespace {

// A starved node can have hundreds of episodes a second.
constexpr Duration kLineInterval = 1s;

double milliseconds(Duration time) { return std::chrono::duration<double, std::milli>(time).count(); }

}  // namespace

void Meters::on_table(Instant now) {
  const Instant deadline(Duration(header_.deadline_ns.load(std::memory_order_relaxed)));
  if (now > counted_until_) [[unlikely]]
    count_refusal(now, deadline > now);
  counted_until_ = std::max(now, deadline);
  reason_ = publisher_.condition();  // It serves as an index, and the header's copy may be damaged.

  if (const std::int64_t proven = header_.proven_ns.load(std::memory_order_relaxed); proven != proven_ns_) {
    proven_ns_ = proven;
    series_.lag.record(std::max(now - Instant(Duration(proven)), Duration{}));
  }
  if (unlogged_episodes_ == 0 || now < next_line_) [[likely]]
    return;
  spdlog::warn("refused reads for {:.1f} ms in {} episode{}, last because {}", milliseconds(unlogged_time_),
               unlogged_episodes_, unlogged_episodes_ == 1 ? "" : "s", table::name(unlogged_reason_));
  unlogged_episodes_ = 0;
  unlogged_time_ = {};
  next_line_ = now + kLineInterval;
}

void Meters::count_refusal(Instant now, bool has_ended) {
  series_.refusing.at(static_cast<std::size_t>(reason_)) += now - counted_until_;
  episode_ += now - counted_until_;
  if (!has_ended) {
    if (episode_ < kLineInterval || logged_reason_ == reason_ || now < next_line_) return;
    spdlog::warn("refusing reads for {} s so far, now because {}", episode_ / 1s, table::name(reason_));
    logged_reason_ = reason_;
    next_line_ = now + kLineInterval;
    return;
  }
  if (std::exchange(has_served_, true)) {
    ++episodes_;
    ++unlogged_episodes_;
    unlogged_time_ += episode_;
    unlogged_reason_ = reason_;
  } else {
    spdlog::info("serving reads");
  }
  episode_ = {};
  logged_reason_.reset();
}

void Meters::on_log(Instant now, const replication::Peer& peer) {
  const replication::Log& log = peer.log();
  if (const Epoch led = peer.is_primary() ? peer.epoch() : Epoch{}; led != epoch_) {
    epoch_ = led;
    last_ = log.end().sequence;
    unacknowledged_.clear();
  }
  if (log.end().sequence > last_) {
    unacknowledged_.push_back({log.end().position, log.end().sequence - last_, now});
    last_ = log.end().sequence;
  }
  for (; !unacknowledged_.empty() && unacknowledged_.front().end <= log.acknowledged();
       unacknowledged_.pop_front())
    series_.acknowledgement.record(now - unacknowledged_.front().at, unacknowledged_.front().writes);
}

}  // namespace tidecast::node
