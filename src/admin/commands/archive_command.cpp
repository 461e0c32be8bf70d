#include "bulk/archiver.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kArchive("archive", "Follow the log into a folder, for restores and audits", [](CLI::App& app) {
  const ServerOptions node(app);
  const auto options = std::make_shared<bulk::ArchiveOptions>();
  app.add_option("folder", options->folder, "A new folder, or an archive to resume")
      ->type_name("DIR")
      ->required();
  auto* from = app.add_option("--from", "Where a new archive starts. Default: the oldest write that is kept")
                   ->type_name("SEQ");
  add_time(app, "--report-every", options->report_every,
           "How often to say how far behind it is (default 10s)");
  add_time(app, "--gap-after", options->gap_after,
           "How long to wait for a voter that may have what the others lack (default 5m)");
  auto* metrics = app.add_option("--metrics", "Serve /metrics at this address")
                      ->type_name("HOST:PORT")
                      ->envname("TIDECAST_ARCHIVE_METRICS");
  app.callback([=] {
    options->servers = node.servers();
    options->login = [node] { return node.access(); };
    if (*metrics) options->metrics = Address::parse(metrics->as<std::string>());
    if (*from) options->from = Sequence{whole_number(*from)};
    if (options->report_every < 10ms) fail("--report-every is at least 10ms");
    bulk::run_archive(*options);
  });
});

}  // namespace
}  // namespace tidecast::cli
