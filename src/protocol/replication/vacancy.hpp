// What a roster has in place of a retired voter's incarnation.
#pragma once

#include "log/record.hpp"

namespace tidecast::replication {

// A retirement raises a seat's tenure to the next multiple of this, so a tenure tells how many there have
// been.
constexpr Tenure kTenuresPerRetirement = 1'000'000;

constexpr Tenure retiring(Tenure tenure) {
  return (tenure / kTenuresPerRetirement + 1) * kTenuresPerRetirement;
}

// A vacancy has a tenure of its own, and so replaces every earlier folder of its seat.
constexpr Incarnation vacancy(Tenure tenure) { return {0, tenure}; }

constexpr bool is_vacancy(Incarnation entry) {
  return entry.high == 0 && entry.low > 0 && entry.low < kNewcomer;
}

// Zero for the seats that are taken.
constexpr Tenures tenures_of_vacancies(const log::Roster& roster) {
  Tenures tenures{};
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (is_vacancy(roster[voter])) tenures[voter] = static_cast<Tenure>(roster[voter].low);
  }
  return tenures;
}

}  // namespace tidecast::replication
