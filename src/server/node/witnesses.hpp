// Whom a voter that may be restarted asks whether the cluster can do without it, and what they know it by.
#pragma once

#include <algorithm>
#include <ranges>

#include "node/machine.hpp"
#include "transfer/witness.hpp"

namespace tidecast::node {

struct Witnesses {
  struct Voter {
    ClusterId cluster;  // Zero until it is a member.
    Incarnation incarnation;
    Tenure tenure = 0;
    std::uint32_t padding = 0;
  };
  Voter own;
  VoterAddresses voters;
  frame::Keyring keys;

  // That takes three joined voters that are running.
  bool is_any_serving(Duration idle_limit) const {
    return std::ranges::any_of(voters, [&](const auto& voter) { return is_serving(voter, idle_limit); });
  }
  bool is_majority_serving(Duration idle_limit) const {
    const auto serves = [&](const auto& voter) { return is_serving(voter, idle_limit); };
    return std::cmp_greater_equal(std::ranges::count_if(voters | std::views::take(kVoters), serves),
                                  kMajority);
  }
  bool is_serving(const VoterAddresses::value_type& voter, Duration idle_limit) const {
    const transfer::Options options{.keys = keys, .idle_limit = idle_limit};
    return std::ranges::any_of(voter, [&](const Address& address) {
      return address && transfer::is_serving(options, address, own.cluster);
    });
  }
};

}  // namespace tidecast::node
