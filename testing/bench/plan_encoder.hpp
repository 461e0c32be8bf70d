#pragma once

#include "bench/plan.hpp"
#include "bench/sender.hpp"
#include "bench/trading_record.hpp"

namespace tidecast::bench {

// One lane of a plan, as Tidecast's commands.
class PlanEncoder {
 public:
  PlanEncoder(const Plan& plan, std::size_t lane, Sender sender)
      : plan_(plan), lane_(lane), sender_(std::move(sender)) {}

  void encode(Commands& out, std::uint64_t first, std::uint64_t last);

 private:
  void simple(std::uint64_t index);
  void trade(std::uint64_t index);

  const Plan& plan_;
  std::size_t lane_;
  Sender sender_;
  TradingRecord record_;
  Write write_;
};

}  // namespace tidecast::bench
