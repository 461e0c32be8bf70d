#include "node/knocker.hpp"

#include "base/error.hpp"

namespace tidecast::node {

std::uint8_t Knocker::poll(Instant now, const std::array<Address, kVoters>& voters) {
  constexpr Duration kRound = 500ms;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (!knocks_[voter] || !remote_address(knocks_[voter].get())) continue;
    answered_[voter] = reached_[voter] = true;
    knocks_[voter] = {};
  }
  if (now >= next_round_) {
    next_round_ = now + kRound;
    reached_ = std::exchange(answered_, {});
    knocks_ = {};
    for (NodeId voter = 0; voter < kVoters; voter++) {
      try {
        // Another host's loopback address would lead to this one.
        if (voters[voter] && !voters[voter].is_loopback()) knocks_[voter] = start_knocking(voters[voter]);
      } catch (const Error&) {
        continue;  // It has no route.
      }
    }
  }
  return reached_.to_ulong();
}

}  // namespace tidecast::node
