#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "lab/floor.hpp"
#include "lab/messages.hpp"
#include "lab_options.hpp"

namespace tidecast::cli {
namespace {

lab::Json quantiles(const Histogram& times) {
  return {{"p50", to_microseconds(times.quantile(0.5))},
          {"p99", to_microseconds(times.quantile(0.99))},
          {"p999", to_microseconds(times.quantile(0.999))},
          {"max", to_microseconds(times.max())}};
}

void report(const lab::FloorOptions& options, const lab::Floor& floor, bool as_json) {
  lab::Json result{{"replicas", options.nodes.size() - 1},
                   {"bytes", options.frame_bytes},
                   {"idle", lab::name(floor.idle)},
                   {"frames_per_s", floor.frames_per_second},
                   {"lost", floor.lost},
                   {"each_us", quantiles(floor.each)},
                   {"slowest_us", quantiles(floor.slowest)}};
  if (options.confirm) result["confirmed_us"] = quantiles(floor.confirmed);
  if (as_json) return fmt::print("{}\n", result.dump());

  fmt::print("{:.0f} frames/s of {} bytes to {} receivers (idle: {}), {} lost\n", floor.frames_per_second,
             options.frame_bytes, options.nodes.size() - 1, lab::name(floor.idle), floor.lost);
  for (const std::string name : {"each", "slowest", "confirmed"}) {
    const lab::Json& times = result[name + "_us"];
    if (times.is_null()) continue;
    fmt::print("{:<10} p50 {:6.1f}  p99 {:7.1f}  p99.9 {:7.1f} µs\n", name, times["p50"].get<double>(),
               times["p99"].get<double>(), times["p999"].get<double>());
  }
}

const Command kLabFloor(
    "lab floor", "Time bare frames through the lab's switch, with no store", [](CLI::App& command) {
      auto options = std::make_shared<lab::FloorOptions>();
      add_replicas(command, options->nodes)->required();
      command.add_option("--frames", options->frames_per_second, "Broadcasts a second")->required();
      command.add_option("--bytes", options->frame_bytes, "The size of each")->required();
      command
          .add_option_function<double>(
              "--seconds", [=](double seconds) { options->length = duration_cast<Duration>(seconds * 1s); },
              "Default: 2")
          ->check(real_range(0.01, 3600.0));
      command.add_flag("--confirm", options->confirm, "Standbys answer each frame, and that is timed too");
      const CLI::Option* json = command.add_flag("--json")->description("Print one JSON object");
      add_fabric_options(command, options->network, options->cores);
      command.callback([=] { report(*options, lab::measure_floor(*options), static_cast<bool>(*json)); });
    });

}  // namespace
}  // namespace tidecast::cli
