#pragma once

#include <string>

#include "bench/commands.hpp"
#include "bench/plan.hpp"
#include "bench/trading_record.hpp"

namespace tidecast::bench {

// One lane of a plan, as Tidecast's commands.
class PlanEncoder {
 public:
  // `client` is the name for ONCE, or empty.
  PlanEncoder(const Plan& plan, std::size_t lane, std::string client, std::string claim)
      : plan_(plan), lane_(lane), client_(std::move(client)), claim_(std::move(claim)) {}

  void encode(Commands& out, std::uint64_t first, std::uint64_t last);

 private:
  void begin(Commands& out, std::size_t words, std::uint64_t index) const;
  void trade(Commands& out, std::uint64_t index);

  const Plan& plan_;
  std::size_t lane_;
  std::string client_;
  std::string claim_;
  TradingRecord record_;
};

}  // namespace tidecast::bench
