#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::resp {

// Who has asked to stop which voter lately, as this node was told by STOPLOCK. A caller tells a majority of
// the voters, so of any two callers at least one hears of the other, whichever node is primary. Any thread.
class StopLocks {
 public:
  // A lock holds operators up. So it takes an admin, or a user whose line has `read=` with just this prefix.
  static constexpr std::string_view kGrant = "host-status:";
  // Long enough to type the next command.
  static constexpr Duration kLife = 30s;

  struct Lock {
    NodeId node = 0;
    Instant taken;
  };
  // Takes the caller's lock on `node`, or with none gives it up. Returns the other callers' locks.
  std::vector<Lock> exchange(std::uint64_t caller, std::optional<NodeId> node, Instant now);

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, Lock> locks_;  // By caller.
};

}  // namespace tidecast::resp
