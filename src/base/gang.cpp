#include "base/gang.hpp"

#include <utility>

#include "base/start_thread.hpp"

namespace tidecast {
namespace {

// Longer than an owner's usual work between two lists, since a wake-up takes a good part of a task's time.
constexpr Duration kPolling = 300us;
// What help has saved is remembered up to this, which outlasts another thread's turn on a helper's core.
constexpr Duration kMostSaved = 20ms;
// So crowded cores cost the owner about a tenth of its time at most.
constexpr int kRestsPerLoss = 8;

}  // namespace

Gang::Gang(const char* name, const Helpers& helpers) {
  threads_.reserve(helpers.count);
  try {
    while (threads_.size() < helpers.count) {
      threads_.push_back(start_thread(name, {}, [this](const std::stop_token&) { help(); }));
      if (!helpers.cores.empty()) move_thread(threads_.back(), helpers.cores);
    }
  } catch (...) {
    stop();
    throw;
  }
}

Gang::~Gang() { stop(); }

void Gang::stop() {
  unbegun_ = kStopped;
  unbegun_.notify_all();
}

void Gang::run(std::size_t count, const Task& task) {
  task_ = &task;
  count_ = count;
  if (count <= 1 || is_resting()) {
    for (std::size_t number = 0; number < count; ++number) attempt(number);
  } else {
    const Instant began = Clock::now();
    unended_ = static_cast<int>(count) - 1;
    unbegun_ = static_cast<int>(count) - 1;
    unbegun_.notify_all();
    waited_ = {};
    attempt(0);
    int own = 1;
    while (do_one()) ++own;
    const Instant worked = Clock::now();
    const Duration each = (worked - began - waited_) / own;
    while (unended_ != 0) std::this_thread::yield();
    const Instant now = Clock::now();
    waited_ += now - worked;
    saved_ = std::min(saved_ + each * (static_cast<int>(count) - own) - waited_, kMostSaved);
    if (saved_ < 0s) rests_until_ = now - kRestsPerLoss * std::exchange(saved_, {});
  }
  if (has_error_.exchange(false)) std::rethrow_exception(std::exchange(error_, nullptr));
}

void Gang::wait() {
  const Instant began = Clock::now();
  std::this_thread::yield();
  waited_ += Clock::now() - began;
}

void Gang::help() {
  for (Instant worked{}; unbegun_ != kStopped;) {
    if (do_one()) {
      worked = Clock::now();
    } else if (Clock::now() < worked + kPolling) {
      std::this_thread::yield();
    } else {
      unbegun_.wait(0);
    }
  }
}

// A list cannot end while one of its tasks is taken, so a thread that has taken one may read the list.
bool Gang::do_one() {
  int left = unbegun_;
  while (left > 0 && !unbegun_.compare_exchange_weak(left, left - 1)) continue;
  if (left <= 0) return false;
  attempt(count_ - left);
  --unended_;
  return true;
}

void Gang::attempt(std::size_t number) noexcept {
  try {
    (*task_)(number);
  } catch (...) {
    if (!has_error_.exchange(true)) error_ = std::current_exception();
  }
}

}  // namespace tidecast
