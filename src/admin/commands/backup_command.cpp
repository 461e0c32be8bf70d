#include "bulk/save.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kBackup("backup", "Save a running cluster's whole state to a file", [](CLI::App& app) {
  auto* file = app.add_option("file", "The file, or - for standard output")->type_name("FILE")->required();
  const ServerOptions node(app);
  auto* force = app.add_flag("--force")->description("Replace the file if it exists");
  auto* last_known = app.add_flag("--last-known")
                         ->description("Save what one node holds, though it may be stale and has no primary");
  app.callback([=] {
    const auto path = file->as<std::string>();
    std::FILE* const messages = path == "-" ? stderr : stdout;
    if (last_known->count() > 0 && node.servers().size() > 1)
      fail(
          "--last-known takes one --server, since nodes may differ: `tidecast status` says which holds the "
          "most");
    bulk::OutputFile output(path, force->count() > 0);
    if (last_known->count() > 0) {
      const auto [end, proven] = bulk::back_up_last_known(node.server(), node.access(), output);
      fmt::print(messages,
                 "Saved this node's last known state, as of write {} in epoch {}. It may lack acknowledged "
                 "writes.\nA restore keeps all its writes, and discards the numbers after {}.\n",
                 end.point.sequence.value, end.point.epoch.value, proven.value);
      return;
    }
    const snapshot::End end = bulk::back_up(node.server(), node.access(), output);
    fmt::print(messages, "Saved the state as of write {}, with hash {:016x}.\n", end.point.sequence.value,
               end.hash);
  });
});

}  // namespace
}  // namespace tidecast::cli
