#pragma once

#include <condition_variable>
#include <future>
#include <thread>

#include "base/clock.hpp"
#include "base/threads.hpp"

namespace tidecast {

// False if it was stopped.
inline bool sleep_unless_stopped(Duration time, const std::stop_token& stop) {
  std::mutex lock;
  std::unique_lock held(lock);
  std::condition_variable_any().wait_for(held, stop, time, [] { return false; });
  return !stop.stop_requested();
}

// Runs `body(stop_token)` on a new thread placed by place_thread(). If that fails, it is the caller that
// gets the Error, and `body` does not run.
template <class Body>
std::jthread start_thread(const char* name, std::span<const int> cores, Body body) {
  std::promise<void> placing;
  std::future<void> placed = placing.get_future();
  std::jthread thread([name, cores, body = std::move(body),
                       placing = std::move(placing)](const std::stop_token& stop) mutable {
    try {
      place_thread(name, cores);
    } catch (const std::exception&) {
      return placing.set_exception(std::current_exception());
    }
    placing.set_value();
    body(stop);
  });
  placed.get();
  return thread;
}

}  // namespace tidecast
