#include "base/units.hpp"
#include "cli/command.hpp"
#include "disk/rebuild.hpp"
#include "other_site_option.hpp"
#include "roll_options.hpp"

namespace tidecast::cli {
namespace {

const Command kRestore("restore", "Rebuild a cluster's first voter from a backup", [](CLI::App& app) {
  const auto options = std::make_shared<disk::RestoreOptions>();
  app.add_option("backup", options->past.backup, "A backup, or a voter's checkpoint")
      ->type_name("FILE")
      ->required();
  app.add_option("--data", options->folder, "The folder to create")->type_name("DIR")->required();
  const RollOptions roll(app, options->past);
  auto* memory =
      app.add_option("--memory", "The new cluster's `memory`, if it is not the backup's")->type_name("SIZE");
  app.add_flag("--ignore-dates", options->ignores_dates,
               "The old files' dates are ahead, so do not wait for them");
  app.add_flag("--warm", options->warm, "Seed a second site, which goes on copying the backup's cluster")
      ->excludes(roll.until)
      ->excludes(roll.time);
  options->check_site = std::bind_front(&OtherSiteOption::check, OtherSiteOption(app));
  app.callback([options, roll, memory] {
    if (*memory) options->memory = parse_size(memory->as<std::string>());
    roll.read_into(options->past);
    fmt::print("{}", disk::describe(disk::restore(*options)));
  });
});

}  // namespace
}  // namespace tidecast::cli
