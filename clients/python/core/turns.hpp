#pragma once

#include <mutex>
#include <thread>

#include "client/per_thread.hpp"
#include "python.hpp"

namespace tidecast::python {

// Lets Python's threads use an object one at a time. Every call needs the interpreter's lock.
class Turns {
 public:
  class Hold {
   public:
    explicit Hold(Turns& turns) : turns_(turns) {
      turns.owner_.claim();  // First, since a child may have been forked during a turn.
      if (turns.is_mine())
        raise(PyExc_RuntimeError,
              "a signal handler cannot make this call while it interrupts another like it");
      if (!turns.mutex_.try_lock()) {
        waits_since_ = Clock::now();
        wait_for([&] {
          while (!turns.mutex_.try_lock_for(Interruptible::check())) continue;
        });
      }
      turns.holder_ = std::this_thread::get_id();
    }
    Hold(const Hold&) = delete;
    ~Hold() {
      turns_.holder_ = {};
      turns_.mutex_.unlock();
    }

    // As wait_for(). The call's timeout includes its wait for this turn.
    auto wait(auto call) const { return wait_for(call, waits_since_.value_or(Clock::now())); }

   private:
    Turns& turns_;
    std::optional<Instant> waits_since_;
  };

  void claim() { owner_.claim(); }
  bool is_taken() const { return holder_ != std::thread::id(); }
  // Then this is a signal handler, in the middle of its thread's call.
  bool is_mine() const { return holder_ == std::this_thread::get_id(); }

 private:
  client::Owner owner_;
  std::timed_mutex mutex_;
  std::thread::id holder_;
};

}  // namespace tidecast::python
