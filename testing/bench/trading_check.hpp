#pragma once

#include "bench/evidence.hpp"
#include "bench/findings.hpp"
#include "bench/trading_record.hpp"

namespace tidecast::bench {

// ReadCheck's part for the `trading` workload: checks each value, and works out what it implies for a claim.
class TradingCheck {
 public:
  TradingCheck(const TradingDay& day, std::size_t nodes, Findings& findings)
      : day_(day), findings_(findings), shown_(nodes) {}

  void add(const Claim& claim, KeyNumber key, std::optional<std::string_view> value);
  // The same for the bytes at TradingRecord::stamp_offset().
  static constexpr std::size_t kRangeBytes = 16;
  void add_range(const Claim& claim, KeyNumber key, std::optional<std::string_view> range);
  // By all the values added since the last call.
  void narrow(Claim& claim);

 private:
  struct Seen {
    KeyNumber key;
    Version version;
    bool names_put = true;
  };

  bool add_very_hot(KeyNumber key, std::string_view value);
  void narrow(Claim& claim, const Seen& seen) const;
  void report(const Claim& claim, const char* what, KeyNumber key) const;

  const TradingDay& day_;
  Findings& findings_;
  TradingRecord record_;
  // Looked up only in narrow(), where their cache misses overlap.
  std::vector<Seen> seen_;
  std::vector<KeyNumber> missing_;
  // For each node and lane, the last write that a value has shown.
  std::vector<std::array<std::uint64_t, kMaxLanes>> shown_;
};

}  // namespace tidecast::bench
