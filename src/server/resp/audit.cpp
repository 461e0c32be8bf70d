#include "resp/audit.hpp"

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

namespace tidecast::resp {
namespace {

constexpr Duration kLongestHold = 1s;
constexpr std::size_t kQueuedLines = 1024;
constexpr std::size_t kMostCountsByHost = 16384;
constexpr int kCountsPerTurn = 64;

}  // namespace

Audit::Audit() : log_(spdlog::default_logger()) {
  if (!spdlog::thread_pool()) return;
  queue_ = std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1);
  log_ = std::make_shared<spdlog::async_logger>("audit", log_->sinks().begin(), log_->sinks().end(), queue_);
}

Audit::~Audit() {
  while (!counts_.empty()) log_a_count();
}

bool Audit::is_crowded() const { return queue_ && queue_->queue_size() >= kQueuedLines; }

bool Audit::has_room(Instant now) {
  const std::lock_guard lock(mutex_);
  // The other half is for the threads that are told so at the same time.
  if (!queue_ || queue_->queue_size() < kQueuedLines / 2) {
    crowded_since_.reset();
    return true;
  }
  if (!crowded_since_) crowded_since_ = now;
  return now - *crowded_since_ > kLongestHold;
}

void Audit::record(Level level, std::string_view line, const std::string& deed, Address peer) {
  const std::lock_guard lock(mutex_);
  if (!is_crowded()) return log_->log(level == Level::info ? spdlog::level::info : spdlog::level::warn, line);
  const std::string address = peer.to_string();
  const std::string by_host = deed + " from " + address.substr(0, address.rfind(':'));
  const bool has_place = counts_.size() < kMostCountsByHost || counts_.contains(by_host);
  ++counts_[has_place ? by_host : deed + " from other hosts"];
}

void Audit::log_a_count() {
  const auto count = counts_.extract(counts_.begin());
  log_->warn("{} times while this log was not read: {}", count.mapped(), count.key());
}

void Audit::catch_up() {
  const std::lock_guard lock(mutex_);
  const auto others = spdlog::thread_pool();
  if (!queue_ || !others || queue_->queue_size() >= kQueuedLines / 2) return;
  crowded_since_.reset();
  for (int line = 0; line < kCountsPerTurn && !counts_.empty(); ++line) log_a_count();
  if (others->queue_size() >= spdlog::details::default_async_q_size / 2) return;
  if (const std::size_t dropped = others->overrun_counter(); dropped > std::exchange(reported_, dropped))
    log_->error("this log was not read in time, and has dropped {} lines since the node started", dropped);
}

}  // namespace tidecast::resp
