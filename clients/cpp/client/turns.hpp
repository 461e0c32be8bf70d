#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.hpp"

namespace tidecast::client {

// Shares a connection among threads, with no thread of its own: the leader/followers pattern. One waiting
// thread leads, and does the I/O of all. The rest sleep until what they wait for is done, or they must lead.
//
// Every call needs the lock of one mutex, which also guards whatever a `Done` looks at.
class Turns {
 public:
  using Lock = std::unique_lock<std::mutex>;
  using Done = std::function<bool()>;

  // Releases the lock for as long as it lives. Only the leader does so.
  class Unlocked {
   public:
    explicit Unlocked(Lock& lock) : lock_(lock) { lock_.unlock(); }
    Unlocked(const Unlocked&) = delete;
    ~Unlocked() { lock_.lock(); }

   private:
    Lock& lock_;
  };

  bool has_leader() const { return has_leader_; }
  // Repeats `step` until `done`. There must be no leader.
  void lead(Lock& lock, const Done& done, const std::function<void()>& step);
  // Sleeps until `done`, until the leader leaves, or for `most`. The caller must then return, lead or follow.
  void follow(Lock& lock, const Done& done, Duration most);

 private:
  struct Follower {
    const Done* done;
    bool is_woken = false;
    std::condition_variable woken{};
  };

  void wake(Lock& lock);

  bool has_leader_ = false;
  std::vector<std::shared_ptr<Follower>> followers_;  // The longest asleep is first.
};

}  // namespace tidecast::client
