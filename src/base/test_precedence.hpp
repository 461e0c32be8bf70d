// For tests of what happens only while their threads run promptly.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace tidecast {

// While it lasts, this thread and those that it starts come before other programs on their cores. A user who
// may not raise a priority needs a quiet machine instead.
class Precedence {
 public:
  Precedence() { setpriority(PRIO_PROCESS, thread_, kFirst); }
  Precedence(const Precedence&) = delete;
  // Several may end in any order, so only the first undoes it.
  ~Precedence() {
    if (usual_ != kFirst) setpriority(PRIO_PROCESS, thread_, usual_);
  }

 private:
  static constexpr int kFirst = -20;

  const id_t thread_ = gettid();
  const int usual_ = getpriority(PRIO_PROCESS, thread_);
};

}  // namespace tidecast
