#include "resp/audit.hpp"

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

namespace tidecast::resp {
namespace {

constexpr Duration kLongestHold = 1s;

bool is_crowded(spdlog::details::thread_pool& log) {
  return log.queue_size() >= spdlog::details::default_async_q_size / 2;
}

}  // namespace

bool Audit::has_room(Instant now) {
  const auto log = spdlog::thread_pool();
  const std::lock_guard lock(mutex_);
  if (!log || !is_crowded(*log)) {
    crowded_since_.reset();
    return true;
  }
  if (!crowded_since_) crowded_since_ = now;
  return now - *crowded_since_ > kLongestHold;
}

void Audit::report_dropped_lines() {
  const auto log = spdlog::thread_pool();
  const std::lock_guard lock(mutex_);
  if (!log || is_crowded(*log)) return;
  crowded_since_.reset();
  if (const std::size_t dropped = log->overrun_counter(); dropped > std::exchange(reported_, dropped))
    spdlog::error("this log was not read in time, and has dropped {} lines since the node started", dropped);
}

}  // namespace tidecast::resp
