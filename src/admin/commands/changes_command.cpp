#include <csignal>

#include "bulk/changes.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"
#include "log_cluster_option.hpp"
#include "time_option.hpp"

namespace tidecast::cli {
namespace {

const Command kChanges("changes", "Print the ordered record of writes", [](CLI::App& app) {
  const ServerOptions node(app);
  const auto options = std::make_shared<bulk::ChangesOptions>();
  auto* log =
      app.add_option("--log", options->log, "Read an archive or a stopped voter's folder, not a server")
          ->type_name("DIR");
  add_log_cluster_option(app, options->log_cluster);
  auto* backup = app.add_option("--backup", options->backup, "Start from this backup, and show whole values")
                     ->type_name("FILE");
  auto* from = app.add_option("--from", "The first write to print")->type_name("SEQ");
  auto* until = app.add_option("--until", "The last write to print")->type_name("SEQ");
  auto* from_time =
      app.add_option("--from-time", "The first moment, like 2027-01-05T09:30:00.25Z")->type_name("TIME");
  auto* until_time = app.add_option("--until-time", "The last moment")->type_name("TIME")->excludes(until);
  app.add_option("--key", options->filter.keys, "Print the changes to this key. Keys and prefixes add up")
      ->type_name("KEY")
      ->allow_extra_args(false);
  app.add_option("--prefix", options->filter.prefixes, "Print the changes to keys that start with this")
      ->type_name("PREFIX")
      ->allow_extra_args(false);
  app.add_flag("--follow", options->follow, "Go on printing new writes")->excludes(log);
  app.add_flag("--uncommitted", options->shows_uncommitted,
               "Also print a folder's last writes, which may never have taken effect")
      ->needs(log);
  app.add_flag("--json", options->as_json, "Print one JSON object for each write");
  app.callback([=] {
    std::signal(SIGPIPE, SIG_DFL);  // For `| head`.
    if (!*from && !*from_time && !*backup)
      fail("--from or --from-time is required, unless --backup is given");
    if (*from) options->from = Sequence{whole_number(*from)};
    if (*until) options->until = Sequence{whole_number(*until)};
    if (*from && *until && options->until < options->from) fail("--until is before --from");
    if (*from_time) options->from_unix_us = absl::ToUnixMicros(moment(*from_time));
    if (*until_time) options->until_unix_us = absl::ToUnixMicros(moment(*until_time));
    if (*until_time && options->until_unix_us < options->from_unix_us)
      fail("--until-time is before --from-time");
    if (!*log) options->servers = node.servers();
    options->access = node.access();
    bulk::OutputFile output("-", false);
    bulk::print_changes(*options, output);
  });
});

}  // namespace
}  // namespace tidecast::cli
