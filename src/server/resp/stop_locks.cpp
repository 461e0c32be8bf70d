#include "resp/stop_locks.hpp"

#include "base/error.hpp"

namespace tidecast::resp {

std::vector<StopLocks::Lock> StopLocks::exchange(std::uint64_t caller, std::optional<NodeId> node,
                                                 Instant now) {
  constexpr std::size_t kMostLocks = 1024;
  const std::lock_guard lock(mutex_);
  std::erase_if(locks_,
                [&](const auto& each) { return each.first == caller || now - each.second.taken > kLife; });
  if (locks_.size() == kMostLocks) fail("ERR busy: {} callers hold a STOPLOCK", kMostLocks);
  std::vector<Lock> others;
  others.reserve(locks_.size());
  for (const auto& [holder, held] : locks_) others.push_back(held);
  if (node) locks_[caller] = {*node, now};
  return others;
}

}  // namespace tidecast::resp
