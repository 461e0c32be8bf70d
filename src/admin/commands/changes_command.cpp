#include <csignal>

#include "bulk/changes.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kChanges("changes", "Print the ordered record of writes", [](CLI::App& app) {
  const ServerOptions node(app);
  const auto options = std::make_shared<bulk::ChangesOptions>();
  auto* log =
      app.add_option("--log", options->log, "Read an archive or a stopped voter's folder, not a server")
          ->type_name("DIR");
  auto* backup = app.add_option("--backup", options->backup, "Start from this backup, and show whole values")
                     ->type_name("FILE");
  auto* from = app.add_option("--from", "The first write to print")->type_name("SEQ");
  auto* until = app.add_option("--until", "The last write to print")->type_name("SEQ");
  app.add_option("--prefix", options->prefix, "Print only changes to keys that start with this");
  app.add_flag("--follow", options->follow, "Go on printing new writes")->excludes(log);
  app.add_flag("--json", options->as_json, "Print one JSON object for each write");
  app.callback([=] {
    std::signal(SIGPIPE, SIG_DFL);  // For `| head`.
    if (!*from && !*backup) fail("--from is required, unless --backup is given");
    if (*from) options->from = Sequence{whole_number(*from)};
    if (*until) options->until = Sequence{whole_number(*until)};
    if (*from && *until && options->until < options->from) fail("--until is before --from");
    if (!*log) options->server = node.server();
    options->access = node.access();
    bulk::OutputFile output("-", false);
    bulk::print_changes(*options, output);
  });
});

}  // namespace
}  // namespace tidecast::cli
