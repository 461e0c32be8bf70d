#pragma once

#include <functional>
#include <utility>

#include "base/bytes.hpp"

namespace tidecast::table {

// Keeps the process alive when a mapped file cannot give a page, because it was truncated or its file system
// is full. The first guard installs a handler of SIGBUS, which passes all other faults to the one before it.
class BusGuard {
 public:
  // Runs in the handler, on any thread and perhaps on several at once. True if the page can now be touched.
  using Mend = std::function<bool(void* page)>;

  BusGuard(Bytes mapping, Mend mend);
  BusGuard(const BusGuard&) = delete;
  BusGuard& operator=(const BusGuard&) = delete;
  ~BusGuard();

  // The kernel ends a process whose thread faults with SIGBUS blocked, whatever its handler. So a thread that
  // others have made calls this before it touches a guarded mapping. Only its first call does anything.
  static void admit_thread() {
    static constinit thread_local bool is_admitted = false;
    if (!std::exchange(is_admitted, true)) [[unlikely]]
      unblock();
  }

  struct Watch;

 private:
  static void unblock();

  Mend mend_;
  Watch& watch_;
};

}  // namespace tidecast::table
