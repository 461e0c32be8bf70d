#include "base/error.hpp"
#include "base/units.hpp"
#include "cli/command.hpp"
#include "lab/clocks.hpp"
#include "lab_options.hpp"

namespace tidecast::cli {
namespace {

struct ClockOptions {
  std::string nodes, hold, suspend;
  lab::ClockChange change;
};

const Command kLabClock(
    "lab clock", "Hold, slow or reset nodes' clocks (needs lab up --machine-faults)", [](CLI::App& command) {
      auto options = std::make_shared<ClockOptions>();
      command.add_option("nodes", options->nodes, "Like 3, 5-9,12, primary or all")->required();
      command.add_option("--hold", options->hold,
                         "Stop them and their clocks for this long, as a live migration does");
      command.add_flag("--hidden", options->change.is_hidden, "Their vmclock devices do not show the hold")
          ->needs("--hold");
      command.add_flag("--restored", options->change.is_restore, "They show it as a restored snapshot")
          ->needs("--hold")
          ->excludes("--hidden");
      command
          .add_option("--suspend", options->suspend, "Stop them for this long, as a suspend to memory does")
          ->excludes("--hold");
      command.add_option("--slow", options->change.slow,
                         "The fraction of each second that their clocks lose");
      command.add_flag("--reset", options->change.resets, "Jump ahead to the machine's time and rate");
      command.callback([options, dir = add_lab_dir(command)] {
        lab::ClockChange change = options->change;
        if (!options->hold.empty()) change.hold = parse_duration(options->hold);
        if (!options->suspend.empty()) change.suspend = parse_duration(options->suspend);
        if (change.hold + change.suspend <= 0s && !change.slow && !change.resets)
          fail("name a change: --hold, --suspend, --slow or --reset");
        const lab::Lab lab(*dir);
        lab::change_clocks(lab, lab.select(options->nodes), change);
      });
    });

const Command kLabDisk(
    "lab disk", "Slow nodes' syncs (needs lab up --machine-faults)", [](CLI::App& command) {
      const CLI::Option* nodes =
          command.add_option("nodes")->description("Like 3, primary or voters")->required();
      const CLI::Option* delay =
          command.add_option("--sync-delay")->description("Like 200ms; 0 ends it")->required();
      command.callback([=, dir = add_lab_dir(command)] {
        const lab::Lab lab(*dir);
        lab::delay_syncs(lab, lab.select(nodes->as<std::string>()), parse_duration(delay->as<std::string>()));
      });
    });

}  // namespace
}  // namespace tidecast::cli
