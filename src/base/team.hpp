#pragma once

#include <deque>
#include <functional>
#include <span>
#include <thread>

#include "base/doorbell.hpp"
#include "base/duty.hpp"

namespace tidecast {

// Threads that help one other, their owner, by polling a job. The job holds all the logic and has no thread
// of its own, so a simulator can call it in any order.
class Team {
 public:
  // Does a bounded piece of one member's work, and returns whether there was any. It never waits for another
  // member, and must not throw.
  using Job = std::function<bool(std::size_t member)>;
  static constexpr int kAnyCore = -1;

  // A member on each of `cores`. They start off duty.
  Team(const char* name, std::span<const int> cores, Idle idle, Doorbell& owner, Job job);
  Team(const Team&) = delete;
  ~Team();

  // These two are for the owner. Off duty, or with Idle::sleep, a member that finds no work sleeps until
  // wake(), or until another has worked. Work then rings the owner's bell too.
  void set_on_duty(bool is_on_duty) { set_first_on_duty(is_on_duty ? size() : 0); }
  void wake() {
    if (polling_.load(std::memory_order_relaxed) == 0) ring_members();
  }
  // So are these. The first leaves the members from `count` on off duty.
  void set_first_on_duty(std::size_t count);
  std::jthread& thread(std::size_t member) { return threads_[member]; }

  // Any thread.
  std::size_t size() const { return members_.size(); }
  const Duty& duty(std::size_t member) const { return members_[member].duty; }

 private:
  struct Member {
    Duty duty;
    Doorbell bell;
  };

  void run(std::size_t member, const std::stop_token& stop);
  void ring_members();

  const Idle idle_;
  Doorbell& owner_;
  const Job job_;
  std::atomic<std::size_t> polling_{0};  // The first so many.
  std::deque<Member> members_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidecast
