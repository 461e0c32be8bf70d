#include "bulk/primary.hpp"

#include "client/choice.hpp"

namespace tidecast::bulk {
namespace {

const Instant kCommandBegan = Clock::now();

}  // namespace

client::Cluster find_cluster(const std::vector<std::string>& named, const client::Access& access,
                             Duration timeout) {
  for (const Instant deadline = Clock::now() + timeout;; std::this_thread::sleep_for(10ms)) {
    const client::Choice choice = client::choose_server(named, access);
    std::vector<std::string> servers = named;
    for (const std::string& stranger : choice.strangers) std::erase(servers, stranger);
    client::Cluster cluster(servers, access, 1s, client::Cluster::Site::live);
    const client::Connection primary = cluster.connect_to_primary(deadline);
    if (!primary.cluster_id().empty() && primary.identity().site.book == choice.identity.site.book) {
      cluster.bind(primary);
      return cluster;
    }
    if (Clock::now() > deadline) fail("found no primary of the cluster that {} is of", choice.server);
  }
}

Client client_for(const client::Cluster& cluster, const client::Access& access, const std::string& name,
                  Duration timeout) {
  return Client({.servers = cluster.servers(),
                 .name = name,
                 .user = access.user,
                 .password = access.password,
                 .tls_ca = access.tls_ca,
                 .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout),
                 .patience = 100ms},
                cluster.roster());
}

void require_current_reads(client::Connection& primary) {
  const Duration age = std::clamp<Duration>(Clock::now() - kCommandBegan, 1us, 1min);
  primary.call({"PATIENCE", "100000"});
  primary.call({"MAXAGE", std::to_string(age / 1us)});
}

}  // namespace tidecast::bulk
