#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "disk/rebuild.hpp"
#include "log_cluster_option.hpp"
#include "other_site_option.hpp"
#include "time_option.hpp"

namespace tidecast::cli {
namespace {

const Command kRestore("restore", "Rebuild a cluster's first voter from a backup", [](CLI::App& app) {
  const auto options = std::make_shared<disk::RestoreOptions>();
  app.add_option("backup", options->backup, "A backup, or a voter's checkpoint")
      ->type_name("FILE")
      ->required();
  app.add_option("--data", options->folder, "The folder to create")->type_name("DIR")->required();
  app.add_option("--log", options->log, "Roll forward from this archive, or stopped voter's folder")
      ->type_name("DIR");
  add_log_cluster_option(app, options->log_cluster);
  auto* until = app.add_option("--until", "The last write to keep")->type_name("SEQ");
  auto* time = app.add_option("--until-time", "Or the last moment, like 2027-01-05T09:30:00.25Z")
                   ->type_name("TIME")
                   ->excludes(until)
                   ->needs("--log");
  auto* memory =
      app.add_option("--memory", "The new cluster's `memory`, if it is not the backup's")->type_name("SIZE");
  app.add_flag("--ignore-dates", options->ignores_dates,
               "The old files' dates are ahead, so do not wait for them");
  app.add_flag("--warm", options->warm, "Seed a second site, which goes on copying the backup's cluster")
      ->excludes(until)
      ->excludes(time);
  options->check_site = std::bind_front(&OtherSiteOption::check, OtherSiteOption(app));
  app.callback([options, until, time, memory] {
    if (*memory) options->memory = parse_size(memory->as<std::string>());
    // `changes` shows microseconds, and a write that it shows at this time is kept.
    if (*time) options->until_unix_ns = absl::ToUnixNanos(moment(*time) + absl::Nanoseconds(999));
    if (*until) options->until = Sequence{whole_number(*until)};
    fmt::print("{}", disk::describe(disk::restore(*options)));
  });
});

}  // namespace
}  // namespace tidecast::cli
