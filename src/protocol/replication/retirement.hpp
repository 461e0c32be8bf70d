#pragma once

#include <bitset>

#include "election/elector.hpp"
#include "replication/health_check.hpp"
#include "replication/membership.hpp"

namespace tidecast::replication {

// An operator's order to elect a primary without some voters, and the vacancies that such an election leaves
// (docs/design/elections.md#retired-voters).
//
// The order is never saved or passed on. One that outlived its process, or that only some voters had been
// given, could excuse a voter that has joined since, and holds the only good copy of a write.
class Retirement {
 public:
  using Voters = std::bitset<kVoters>;

  Retirement(Context& context, const Membership& membership, const HealthCheck& health, Instant now)
      : context_(context), membership_(membership), health_(health), started_(now) {}

  // Replaces any earlier order. Its first call fills in `before`, which each repeat must be given. True once
  // they have been retired since that call, an epoch is open, and this voter has synced the retirement.
  // Throws an Error that says why the order is refused.
  bool order(Instant now, Voters voters, std::optional<Tenures>& before);
  Voters excused() const { return excused_; }

  // On every turn. `open` is the epoch that it is in, if that is open and it hears or is the primary.
  void poll(Instant now, std::optional<Epoch> open);
  // Puts a vacancy in the seat of each voter that was excused.
  void on_victory(election::Victory& victory);
  void add_warnings(std::vector<std::string>& found) const;

 private:
  Context& context_;
  const Membership& membership_;
  const HealthCheck& health_;
  const Instant started_;
  Tenures vacated_{};  // By earlier orders. A folder that was pardoned has such a tenure.
  Voters excused_;
  Instant ordered_{};
  std::optional<Epoch> open_;
};

}  // namespace tidecast::replication
