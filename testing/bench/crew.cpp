#include "bench/crew.hpp"

#include <sys/prctl.h>

#include "base/threads.hpp"

namespace tidecast::bench {

void Seat::rest(bool worked) const {
  if (idle == Idle::spin) return;
  if (idle == Idle::sleep && !worked) return std::this_thread::sleep_for(20us);
  std::this_thread::yield();
}

void Crew::start(const char* name, const Seat& seat, std::function<void(const std::stop_token&)> work) {
  threads_.emplace_back([this, name, seat, work = std::move(work)](const std::stop_token& stop) {
    try {
      place_thread(name, seat.cores);
      ::prctl(PR_SET_TIMERSLACK, 1);  // The default adds 50 us to every sleep.
      work(stop);
    } catch (...) {
      const std::scoped_lock lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
    }
  });
}

void Crew::check() const {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

void Crew::join() {
  for (std::jthread& thread : threads_) thread.join();
  threads_.clear();
  check();
}

void Crew::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  join();
}

}  // namespace tidecast::bench
