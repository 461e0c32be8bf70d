#include "client/turns.hpp"

#include <utility>

namespace tidecast::client {

void Turns::lead(Lock& lock, const Done& done, const std::function<void()>& step) {
  has_leader_ = true;
  try {
    for (step(); !done(); step()) wake(lock);
  } catch (...) {
    has_leader_ = false;
    wake(lock);
    throw;
  }
  has_leader_ = false;
  wake(lock);
}

void Turns::follow(Lock& lock, const Done& done, Duration most) {
  const auto self = followers_.emplace_back(std::make_shared<Follower>(&done));
  if (!self->woken.wait_for(lock, most, [&] { return self->is_woken; })) std::erase(followers_, self);
  // It may have been woken to lead, and no longer need to.
  if (!has_leader_ && done()) wake(lock);
}

// Wakes those that are done and, if there is no leader, one that is not.
void Turns::wake(Lock& lock) {
  std::vector<std::shared_ptr<Follower>> woken;
  bool needs_leader = !has_leader_;
  std::erase_if(followers_, [&](const auto& follower) {
    follower->is_woken = (*follower->done)() || std::exchange(needs_leader, false);
    if (follower->is_woken) woken.push_back(follower);
    return follower->is_woken;
  });
  if (woken.empty()) return;
  const Unlocked unlocked(lock);  // Or each would wake only to wait for the lock.
  for (const auto& follower : woken) follower->woken.notify_one();
}

}  // namespace tidecast::client
