// What a run's writes look like. Equal shapes give equal plans, also in different processes.
#pragma once

#include <cstdint>

namespace tidecast::bench {

enum class Workload : std::uint8_t { fields, records, fills, trading };

using KeyNumber = std::uint32_t;

// A lane is one connection's writes, counted from 1. Lanes share no bytes, so a key's history is known ahead.
constexpr std::size_t kMaxLanes = 8;
// A prime above any key count, so that multiplying by it scatters the hot keys without collisions.
constexpr std::uint64_t kScatter = 2654435761;

// The writes of `trading`.
struct Mix {
  static constexpr std::size_t kMostKeys = 11;  // With a guard, that is twelve clauses.

  // The weights of the four kinds of write.
  double fills = 45;     // Guarded adds over several accounts.
  double marks = 37;     // Small patches.
  double records = 8;    // A whole record.
  double turnover = 10;  // Keys created and removed.

  std::size_t width = 0;   // Keys in each write. With 0 it varies.
  double rejected = 0.01;  // The share of fills that break their limit.
  double very_hot = 0.15;  // The share of adds that go to the few accounts that all lanes trade.
  double cold = 0.35;      // The share of other accounts that come from the cold tail, and not the hot set.
};

struct Shape {
  Workload workload = Workload::fields;
  KeyNumber keys = 1'000'000;
  std::size_t lanes = 1;  // A power of two.
  double skew = 0.99;
  double hot_share = 0;  // Of each lane's writes, on top of the skew, that go to one key.
  std::uint64_t seed = 1;
  Mix mix;
};

// Of one write, leaving out ONCE.
struct Averages {
  double clauses = 0;
  double changes = 0;
  double value_bytes = 0;
};

}  // namespace tidecast::bench
