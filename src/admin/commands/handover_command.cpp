#include "base/say.hpp"
#include "base/types.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"
#include "client/choice.hpp"
#include "client/dialer.hpp"

namespace tidecast::cli {
namespace {

// The primary, or else a standby, which passes the command on in frames.
client::Connection connect_to_voter(const ServerOptions& options) try {
  return options.connect_to_primary();
} catch (const Error& trouble) {
  constexpr Duration kSilence = 2s, kTimeout = 10s;
  const std::string chosen = client::choose_server(options.servers(), options.access()).identity.cluster;
  for (const std::string& server : options.servers()) {
    try {
      client::Connection connection = client::dial(server, options.access(), kSilence);
      const client::Fields info = connection.info();
      if (connection.cluster_id() != chosen || info.number("node") >= kVoters || info.text("primary").empty())
        continue;
      say("Asking through {}, since the primary cannot be used: {}\n", server, trouble.what());
      connection.set_timeout(kTimeout);
      return connection;
    } catch (const Error&) {
      continue;
    }
  }
  throw;
}

const Command kHandover("handover", "Move the primary on purpose", [](CLI::App& app) {
  const ServerOptions server(app);
  CLI::Option* node =
      app.add_option("node", "A joined standby. Default: the one with the longest synced log");
  node->check(CLI::Range(0, kVoters - 1).description(""))->type_name("0-4");
  app.callback([=] {
    const auto to = *node ? std::optional(std::to_string(whole_number(*node))) : std::nullopt;
    client::Connection voter = connect_to_voter(server);
    const client::Fields info = voter.info();
    const std::uint64_t after =
        (to ? voter.call({"HANDOVER", *to, "RELAY"}) : voter.call({"HANDOVER", "RELAY"})).number();
    if (info.text("role") != "primary") return fmt::print("Node {} is primary.\n", after);
    const std::uint64_t before = info.number("node");
    fmt::print("Node {} is {}.\n", after,
               after == before ? "primary already" : fmt::format("primary, in place of node {}", before));
  });
});

}  // namespace
}  // namespace tidecast::cli
