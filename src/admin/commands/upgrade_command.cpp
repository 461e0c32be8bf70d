#include "base/formats.hpp"
#include "cli/command.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kUpgrade("upgrade", "Finish an upgrade that was rolled out node by node", [](CLI::App& parent) {
  parent.require_subcommand(1);
  CLI::App& app = *parent.add_subcommand("finish", "Raise the format for good, if everything is ready");
  const ServerOptions server(app);
  CLI::Option* without = app.add_option(
      "--without", "Go on though these plain replicas are older or unheard. They stop serving");
  without->type_name("NODE,...")->join(',');
  app.callback([=] {
    client::Connection primary = server.connect_to_primary();
    const std::uint64_t before = primary.info().number("format");
    std::uint64_t newest = std::max<std::uint64_t>(before, kNewestFormat);
    for (const client::Fields& node : primary.nodes())
      newest = std::max(newest, node.number("newest_format"));
    const std::string format = std::to_string(newest);
    *without ? primary.call({"UPGRADE", format, without->as<std::string>()})
             : primary.call({"UPGRADE", format});
    fmt::print("The cluster has format {}{}.\n", format,
               newest == before ? " already, and no node runs a later one" : ". Take a new backup");
  });
});

}  // namespace
}  // namespace tidecast::cli
