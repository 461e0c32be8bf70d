#include <csignal>

#include "bulk/changes.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kChanges("changes", "Print the ordered record of writes", [](CLI::App& app) {
  const ServerOptions node(app);
  auto* from = app.add_option("--from", "The first write to print")->type_name("SEQ")->required();
  auto* until = app.add_option("--until", "The last write to print")->type_name("SEQ");
  auto* follow = app.add_flag("--follow")->description("Go on printing new writes");
  auto* json = app.add_flag("--json")->description("Print one JSON object for each write");
  app.callback([=] {
    std::signal(SIGPIPE, SIG_DFL);  // For `| head`.
    bulk::ChangesOptions options{
        .from = {whole_number(*from)}, .follow = follow->count() > 0, .as_json = json->count() > 0};
    if (*until) options.until = {whole_number(*until)};
    if (options.until < options.from) fail("--until is before --from");
    bulk::OutputFile output("-", false);
    if (!bulk::print_changes(node.server(), node.access(), options, output)) {
      fail("no primary answers, so newer writes may exist");
    }
  });
});

}  // namespace
}  // namespace tidecast::cli
