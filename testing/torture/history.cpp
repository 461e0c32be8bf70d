#include "torture/history.hpp"

#include <thread>

namespace tidecast::torture {
namespace {

constexpr std::size_t kMostQueued = 20'000;

}  // namespace

Instant Lane::open() {
  std::unique_lock lock(mutex_);
  while (operations_.size() > kMostQueued) {
    lock.unlock();
    std::this_thread::sleep_for(1ms);
    lock.lock();
  }
  const Instant now = Clock::now();
  open_since_ = std::min(open_since_, now);
  return now;
}

void Lane::add(Operation operation) {
  const std::scoped_lock lock(mutex_);
  operations_.push_back(std::move(operation));
}

void Lane::settle(Instant time) {
  const std::scoped_lock lock(mutex_);
  open_since_ = time;
}

Lane& History::new_lane() {
  const std::scoped_lock lock(mutex_);
  return lanes_.emplace_back();
}

void History::drain(const OperationSink& sink) {
  Instant horizon = Clock::now();
  std::vector<std::vector<Operation>> taken;
  {
    const std::scoped_lock lock(mutex_);
    for (Lane& lane : lanes_) {
      const std::scoped_lock lane_lock(lane.mutex_);
      taken.emplace_back().swap(lane.operations_);
      horizon = std::min(horizon, lane.open_since_);
    }
  }
  for (auto& operations : taken)
    for (Operation& operation : operations) sink(std::move(operation));
  sink({{.kind = Kind::horizon, .sent = horizon}});
}

}  // namespace tidecast::torture
