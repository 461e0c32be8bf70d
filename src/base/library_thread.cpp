#include "base/library_thread.hpp"

#include <pthread.h>
#include <sched.h>

#include <csignal>
#include <fstream>
#include <future>

#include "base/clock.hpp"

namespace tidecast {
namespace {

cpu_set_t cores_of(pthread_t thread) noexcept {
  cpu_set_t cores{};
  pthread_getaffinity_np(thread, sizeof cores, &cores);
  return cores;
}

const cpu_set_t kCoresAtLoad = cores_of(pthread_self());

// The kernel moves no thread off an isolated core, whatever else runs there.
cpu_set_t cores_not_isolated() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) CPU_SET(core, &cores);
  std::ifstream list("/sys/devices/system/cpu/isolated");
  for (int first = 0; list >> first; list.ignore()) {
    int last = first;
    if (list.peek() == '-') list.ignore() >> last;
    for (int core = first; core <= last; ++core) CPU_CLR(core, &cores);
  }
  return cores;
}

bool is_real_time() {
  const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  return policy == SCHED_FIFO || policy == SCHED_RR;
}

// False if the caller has several cores, or there is no other.
bool move_off_callers_core(pthread_t thread) {
  const cpu_set_t own = cores_of(pthread_self());
  const auto move_to_rest_of = [&](const cpu_set_t& cores) {
    cpu_set_t rest;
    CPU_XOR(&rest, &cores, &own);
    CPU_AND(&rest, &rest, &cores);
    return pthread_setaffinity_np(thread, sizeof rest, &rest) == 0;
  };
  return CPU_COUNT(&own) == 1 &&
         (move_to_rest_of(kCoresAtLoad) || (is_real_time() && move_to_rest_of(cores_not_isolated())));
}

class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

std::jthread start_library_thread(std::function<void(const std::stop_token&)> body, bool may_move) {
  const SignalsBlocked blocked;
  // A call for a thread that has ended would act on the caller.
  std::promise<void> placing;
  std::jthread thread([body = std::move(body), placed = placing.get_future()](const std::stop_token& stop) {
    placed.wait();
    body(stop);
  });
  const sched_param ordinary{};
  if (is_real_time()) pthread_setschedparam(thread.native_handle(), SCHED_OTHER, &ordinary);
  if (may_move) move_off_callers_core(thread.native_handle());
  placing.set_value();
  return thread;
}

void make_way_for(std::jthread& thread) {
  if (!is_real_time()) return;
  const cpu_set_t cores = cores_of(thread.native_handle());
  if (CPU_COUNT(&cores) > 1 || !CPU_ISSET(sched_getcpu(), &cores)) return;
  if (!move_off_callers_core(thread.native_handle())) std::this_thread::sleep_for(200us);
}

}  // namespace tidecast
