#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "disk/rebuild.hpp"

namespace tidecast::cli {
namespace {

const Command kRestore("restore", "Rebuild a cluster's first voter from a backup", [](CLI::App& app) {
  const auto options = std::make_shared<disk::RestoreOptions>();
  app.add_option("backup", options->backup, "A backup, or a voter's checkpoint")
      ->type_name("FILE")
      ->required();
  app.add_option("--data", options->folder, "The folder to create")->type_name("DIR")->required();
  app.add_option("--log", options->log, "Roll forward from this stopped voter's folder")->type_name("DIR");
  auto* until = app.add_option("--until", "The last write to keep")->type_name("SEQ");
  app.callback([options, until] {
    if (*until) options->until = Sequence{whole_number(*until)};
    fmt::print("{}", disk::describe(disk::restore(*options)));
  });
});

}  // namespace
}  // namespace tidecast::cli
