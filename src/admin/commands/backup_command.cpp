#include "bulk/save.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kBackup("backup", "Save a running cluster's whole state to a file", [](CLI::App& app) {
  auto* file = app.add_option("file", "The file, or - for standard output")->type_name("FILE")->required();
  const ServerOptions node(app);
  auto* force = app.add_flag("--force")->description("Replace the file if it exists");
  app.callback([=] {
    const auto path = file->as<std::string>();
    bulk::OutputFile output(path, force->count() > 0);
    const snapshot::End end = bulk::back_up(node.server(), node.access(), output);
    fmt::print(path == "-" ? stderr : stdout, "Saved the state as of write {}, with hash {:016x}.\n",
               end.point.sequence.value, end.hash);
  });
});

}  // namespace
}  // namespace tidecast::cli
