// Failures and delays that every step of opening an AF_XDP link shares. The steps return libbpf's way: a
// negated errno on failure.
#pragma once

#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"

namespace tidecast::link {

inline int checked(int result, std::string_view step) {
  if (result >= 0) return result;
  if (result == -EPERM || result == -EACCES)
    fail(
        "cannot {}: an xdp link needs CAP_NET_RAW, CAP_NET_ADMIN and CAP_BPF on the host. Run as root, grant "
        "them, or use a packet link",
        step);
  errno = -result;
  fail_errno("cannot {}", step);
}

// The kernel lets go of a dead process's interface and queue a little after the process has gone.
template <class Step>
int retry_while_busy(Duration patience, Step step) {
  const Instant until = Clock::now() + patience;
  for (;;) {
    const int result = step();
    if (result != -EBUSY || Clock::now() > until) return result;
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace tidecast::link
