#include <absl/time/time.h>

#include "base/units.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "disk/ownership.hpp"
#include "disk/rebuild.hpp"

namespace tidecast::cli {
namespace {

std::int64_t parse_time(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr))
    fail("{:?} is not a time with a zone, like 2027-01-05T09:30:00.25Z or 2027-01-05T10:30:00+01:00", text);
  // `changes` shows microseconds, and a write that it shows at this time is kept.
  return absl::ToUnixNanos(time + absl::Nanoseconds(999));
}

const Command kRestore("restore", "Rebuild a cluster's first voter from a backup", [](CLI::App& app) {
  const auto options = std::make_shared<disk::RestoreOptions>();
  app.add_option("backup", options->backup, "A backup, or a voter's checkpoint")
      ->type_name("FILE")
      ->required();
  app.add_option("--data", options->folder, "The folder to create")->type_name("DIR")->required();
  app.add_option("--log", options->log, "Roll forward from this archive, or stopped voter's folder")
      ->type_name("DIR");
  auto* until = app.add_option("--until", "The last write to keep")->type_name("SEQ");
  auto* time = app.add_option("--until-time", "Or the last moment, like 2027-01-05T09:30:00.25Z")
                   ->type_name("TIME")
                   ->excludes(until)
                   ->needs("--log");
  auto* memory =
      app.add_option("--memory", "The new cluster's `memory`, if it is not the backup's")->type_name("SIZE");
  app.callback([options, until, time, memory] {
    if (*memory) options->memory = parse_size(memory->as<std::string>());
    if (*time) options->until_unix_ns = parse_time(time->as<std::string>());
    if (*until) options->until = Sequence{whole_number(*until)};
    disk::make_for_owner(options->folder, [&] { fmt::print("{}", disk::describe(disk::restore(*options))); });
  });
});

}  // namespace
}  // namespace tidecast::cli
