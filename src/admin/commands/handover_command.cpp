#include "base/types.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"

namespace tidecast::cli {
namespace {

const Command kHandover("handover", "Move the primary on purpose", [](CLI::App& app) {
  const ServerOptions server(app);
  CLI::Option* node =
      app.add_option("node", "A joined standby. Default: the one with the longest synced log");
  node->check(CLI::Range(0, kVoters - 1).description(""))->type_name("0-4");
  app.callback([=] {
    client::Connection primary = server.connect_to_primary();
    const std::uint64_t before = primary.info().number("node");
    const std::uint64_t after =
        (*node ? primary.call({"HANDOVER", std::to_string(whole_number(*node))}) : primary.call({"HANDOVER"}))
            .number();
    fmt::print("Node {} is {}.\n", after,
               after == before ? "primary already" : fmt::format("primary, in place of node {}", before));
  });
});

}  // namespace
}  // namespace tidecast::cli
