// A run's results, as JSON and as text. testing/bench/README.md explains each field.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/events.hpp"
#include "bench/observer.hpp"
#include "bench/own_lags.hpp"
#include "bench/seating.hpp"
#include "bench/stages.hpp"

namespace tidecast::bench {

using Report = nlohmann::ordered_json;

// A rate is held if this share of it is reached.
constexpr double kHeldShare = 0.98;

struct Results {
  Instant start;
  Window measured;
  Tally tally;
  std::size_t replicas = 0;
  std::size_t stand_ins = 0;
  bool memory_disks = false;
  Duration staleness{};
  std::uint64_t stride = 0;
  Averages averages;
  Histogram read_from_schedule;
  Histogram read_alone;
  Histogram sweep;
  Histogram idle_lag;
  std::vector<Observer::Outage> outages;
  std::vector<Window> library_pauses;
  std::vector<Window> disturbances;
  std::vector<Trial> trials;
  std::uint64_t unknown_answers = 0;
  std::optional<std::int64_t> epochs_risen;
  std::optional<Meters> before, after;  // The measured time.
  OwnLags own_lags;
};

Report make_report(const Options& options, const Seating& seating, const Results& results,
                   const Findings& findings);
std::string to_table(const Report& report);

}  // namespace tidecast::bench
