#include "bulk/archive_source.hpp"

#include <map>
#include <thread>

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "client/choice.hpp"
#include "disk/archive.hpp"

namespace tidecast::bulk {
namespace {

using Servers = std::vector<std::string>;

constexpr Duration kElectionWait = 2s;
constexpr Duration kBetweenTries = 20ms;
constexpr Duration kBetweenComplaints = 30s;

// What outlasts one try.
struct Tries {
  // By the servers and the cluster sought. Over a long link, one search takes several tries.
  std::map<std::pair<Servers, std::string>, Contacts> searches;
  std::string trouble = "no server names a cluster";
};

// Nothing if no primary of that cluster answers soon. That of a new cluster has no id until its epoch is
// open.
std::optional<ArchiveSource> reach(Tries& tries, const Servers& servers, const Login& login,
                                   const std::string& cluster) try {
  if (cluster.empty()) return std::nullopt;
  const auto [search, is_new] = tries.searches.try_emplace({servers, cluster}, servers, login);
  Contacts& contacts = search->second;
  if (!is_new) contacts.renew_login();
  contacts->roster().stay_with(cluster);
  const auto id = parse_cluster_id(contacts->connect_to_primary(Clock::now() + kElectionWait).cluster_id());
  return id ? std::optional(ArchiveSource{contacts, *id}) : std::nullopt;
} catch (const client::ConnectionLost& loss) {
  tries.trouble = loss.what();
  return std::nullopt;
}

// A warm site's archive fits no backup of the live one, so it must be what the operator meant. False
// while a server cannot yet tell its site. Throws if one cannot be asked.
bool is_site_settled(Tries& tries, const client::Choice& choice, Contacts& contacts) {
  for (const client::Roster::Node& node : contacts->roster().nodes()) {
    if (node.is_voter && node.cluster == choice.identity.cluster) continue;
    if (std::ranges::count(choice.starting, node.server) > 0) {
      tries.trouble = fmt::format("{} does not yet know whether its site is live", node.server);
      return false;
    }
    if (std::ranges::count(choice.unheard, node.server) == 0) continue;
    fail(
        "{} is not at the live site, and {}, which may be, cannot be asked. To archive the site that is not "
        "live, name only its own nodes that answer",
        choice.server, node.server);
  }
  return true;
}

// Silence of all the servers may well mean a mistyped address, so that throws.
std::optional<ArchiveSource> try_to_begin(Tries& tries, const ArchiveOptions& options) {
  const client::Choice choice = client::choose_server(options.servers, options.login());
  std::optional<ArchiveSource> source = reach(tries, options.servers, options.login, choice.identity.cluster);
  if (source && !choice.identity.site.is_live && !is_site_settled(tries, choice, source->contacts))
    return std::nullopt;
  return source;
}

// The cluster of more than half of the servers, or nothing.
std::string cluster_of_most(const Servers& servers, const client::Access& access) {
  client::Cluster named(servers, access);
  std::map<std::string, std::size_t> counts;
  for (const std::string& server : servers) {
    try {
      std::string cluster = named.connect(server).cluster_id();
      if (2 * ++counts[cluster] > servers.size()) return cluster;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it counts for none.
    }
  }
  return {};
}

// A new password reaches the voters one at a time, and any of them gives the log.
std::optional<ArchiveSource> reach_own(Tries& tries, const Servers& servers, const Login& login,
                                       ClusterId cluster) try {
  return reach(tries, servers, login, to_string(cluster));
} catch (const client::Rejected&) {
  Contacts& contacts = tries.searches.at({servers, to_string(cluster)});
  for (const client::Fields& voter : contacts.ask_voters()) {
    if (parse_cluster_id(voter.text("cluster_id")) == cluster) return ArchiveSource{contacts, cluster};
  }
  throw;
}

std::optional<ArchiveSource> try_to_resume(Tries& tries, const ArchiveOptions& options) {
  const disk::ArchiveLabel label = disk::read_archive_label(options.folder);
  Servers servers = options.servers;
  for (const Address& voter : label.voters) {
    if (voter) servers.push_back(voter.to_string());
  }
  if (auto own = reach_own(tries, servers, options.login, label.cluster)) return own;
  if (servers == options.servers) return try_to_begin(tries, options);  // It has no voters to wait for.
  return reach(tries, options.servers, options.login, cluster_of_most(options.servers, options.login()));
}

}  // namespace

ArchiveSource find_source(const ArchiveOptions& options) {
  Tries tries;
  for (Instant complained = Clock::now();; std::this_thread::sleep_for(kBetweenTries)) {
    const auto source =
        disk::is_archive(options.folder) ? try_to_resume(tries, options) : try_to_begin(tries, options);
    if (source) return *source;
    if (Clock::now() < complained + kBetweenComplaints) continue;
    say("tidecast: the archiver waits to start: {}\n", tries.trouble);
    complained = Clock::now();
  }
}

}  // namespace tidecast::bulk
