#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bench/evidence.hpp"
#include "bench/findings.hpp"
#include "bench/trading_check.hpp"

namespace tidecast::bench {

// Checks one thread's reads as far as that can be done alone: every byte, and that a node's numbers never
// fall. The Ledger judges the rest, from the claims.
class ReadCheck {
 public:
  using Values = std::span<const std::optional<std::string_view>>;

  ReadCheck(const Plan& plan, std::size_t nodes, Channel<Claim>& claims, Findings& findings,
            bool by_range = false)
      : plan_(plan), by_range_(by_range), claims_(claims), findings_(findings), newest_(nodes) {
    if (plan.day()) trading_.emplace(*plan.day(), nodes, findings);
  }

  // `reads` that were served at one number, with all their keys and values.
  void served(std::size_t node, Instant began, Sequence sequence, std::span<const KeyNumber> keys,
              Values values, std::uint32_t reads = 1);
  void refused(std::size_t node, Instant began);
  // Sends the claim on the reads so far.
  void flush();

 private:
  struct Seen {
    KeyNumber key;
    std::uint64_t index;
  };

  template <auto kVerify>
  void add(std::span<const KeyNumber> keys, Values values);
  void narrow(Seen version);

  const Plan& plan_;
  const bool by_range_;  // The values are those of range_of().
  Channel<Claim>& claims_;
  Findings& findings_;
  std::vector<Sequence> newest_;  // For each node.
  Claim claim_;
  // Looked up in the plan only at flush(), where their cache misses overlap.
  std::vector<Seen> versions_;  // It only grows.
  std::size_t version_count_ = 0;
  std::optional<TradingCheck> trading_;
};

}  // namespace tidecast::bench
