#include <fmt/ranges.h>

#include <list>
#include <thread>

#include "cli/command.hpp"
#include "cli/server_options.hpp"
#include "client/dialer.hpp"
#include "status/retire.hpp"
#include "status/view.hpp"

namespace tidecast::cli {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kSilence = 2s;

// Empty if that voter is out of reach. A loopback address of another host leads to some other node.
std::optional<client::Connection> reach(const status::Survey& survey, const status::NodeStatus& voter,
                                        const std::string& asked, const client::Access& access) {
  if (voter.address.empty()) return std::nullopt;
  try {
    client::Connection connection =
        client::dial(voter.node == survey.asked ? asked : voter.address, access, kSilence);
    if (connection.info().number("node") != voter.node) return std::nullopt;
    const std::string& cluster = connection.cluster_id();
    if (!cluster.empty() && !survey.cluster.empty() && cluster != survey.cluster) return std::nullopt;
    return connection;
  } catch (const Error& error) {
    fmt::print(stderr, "Voter {}: {}\n", voter.node, error.what());
    return std::nullopt;
  }
}

void retire(const ServerOptions& options, const std::set<NodeId>& lost) {
  if (kVoters - lost.size() < kMajority) fail("only one or two voters can be retired");
  const std::string list = fmt::format("{}", fmt::join(lost, ","));
  const status::Survey survey = status::view_cluster({options.server(), options.servers(), options.access()});
  if (survey.primary_address.empty()) {
    if (const auto obstacle = status::obstacle_to_retiring(survey, lost))
      fail("nothing was retired, because {}", *obstacle);
  }

  std::list<client::Connection> reached;
  std::vector<NodeId> unreached;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (lost.contains(voter)) continue;
    const status::NodeStatus* node = survey.find(voter);
    auto connection = node ? reach(survey, *node, survey.server, options.access()) : std::nullopt;
    connection ? reached.push_back(std::move(*connection)) : unreached.push_back(voter);
  }
  std::size_t done = 0;
  for (const Instant limit = Clock::now() + kPatience;; std::this_thread::sleep_for(100ms)) {
    done += std::erase_if(
        reached, [&](client::Connection& voter) { return voter.call({"RETIRE", list}).number() == 1; });
    if (reached.empty() && done >= kMajority) break;
    if (!unreached.empty()) {
      fail(
          "every other voter must be told, and these are out of reach from here: {}. Within 10 minutes, run "
          "this on those of their hosts where you have not. `status` then shows the outcome",
          fmt::join(unreached, ", "));
    }
    if (Clock::now() > limit) fail("the voters have been told, but no epoch has opened yet: see `status`");
  }
  for (const NodeId voter : lost)
    fmt::print("Voter {} is retired. Fill its seat soon, with a voter that has no folder.\n", voter);
}

const Command kRetire("retire", "Elect a primary without a lost voter, and shut its folder out for good",
                      [](CLI::App& app) {
                        const ServerOptions server(app);
                        CLI::Option* voters =
                            app.add_option("voter", "One or two that `status` says an election waits for");
                        voters->check(CLI::Range(0, kVoters - 1).description(""))
                            ->type_name("0-4")
                            ->expected(1, -1)
                            ->allow_extra_args()
                            ->required();
                        app.callback([=] {
                          const auto numbers = voters->as<std::vector<NodeId>>();
                          retire(server, {numbers.begin(), numbers.end()});
                        });
                      });

}  // namespace
}  // namespace tidecast::cli
