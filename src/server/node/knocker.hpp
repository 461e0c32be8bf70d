#pragma once

#include <bitset>

#include "base/address.hpp"
#include "base/types.hpp"

namespace tidecast::node {

// Tries the other voters' client ports twice a second. A voter cannot tell by itself that its link carries
// nothing, or that a firewall keeps its clients out.
class Knocker {
 public:
  // Never waits. Returns a bit for each voter that was reached at the last try.
  std::uint8_t poll(Instant now, const std::array<Address, kVoters>& voters);

 private:
  std::array<Fd, kVoters> knocks_;
  Instant next_round_;
  std::bitset<kVoters> reached_, answered_;
};

}  // namespace tidecast::node
