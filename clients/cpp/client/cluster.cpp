#include "client/cluster.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/interruptible.hpp"
#include "client/callees.hpp"
#include "client/search.hpp"

namespace tidecast::client {
namespace {

// Between tries, it pauses for an eighth of the search so far, within these bounds.
constexpr Duration kLeastPause = 250us, kMostPause = 2ms;
// Every client searches at once, and the nodes that answer may be busy with an election. So after an answer
// it pauses for a sixteenth of the search, if that is longer, up to this.
constexpr Duration kMostPauseAfterAnswer = 100ms;
// A search that takes longer is no ordinary fail-over, so it asks the two sites in turn.
constexpr Duration kLocalSearch = 250ms;

}  // namespace

Cluster::Cluster(const std::vector<std::string>& servers, Access access, Duration silence, Site site)
    : roster_(std::make_shared<Roster>(servers, site)),
      dialer_(servers, std::move(access)),
      silence_(silence) {}

Cluster::Cluster(const Cluster& other, Access access)
    : roster_(other.roster_), dialer_(other.servers(), std::move(access)), silence_(other.silence_) {}

Connection Cluster::connect_to_primary(Instant deadline) {
  witness_.dismiss();
  // `left` is empty unless the next node should be at the other site.
  auto [primary, left] = roster_->exchange_trail({});
  if (!successor_.empty()) primary = std::exchange(successor_, {});
  std::string lost;  // Its peers go on naming a dead primary for a while.
  Search search(silence_, deadline - Clock::now());
  Callees callees;
  for (const Instant began = Clock::now();;) {
    const bool redirected = !primary.empty() && primary != lost;
    const std::string server = redirected ? primary : search.choose(roster_->to_ask_after(left));
    const Instant asked = Clock::now();
    const Duration timeout = redirected ? silence_ : search.timeout_for(server, deadline - asked);
    std::string trouble;
    bool is_live = true;
    Duration least_pause{};
    primary.clear();
    try {
      Connection connection = open(server, timeout);
      if (ask(connection, primary, is_live)) return connection;
      if (is_live && asked > began + kLocalSearch) callees.add(std::move(connection));
      trouble = fmt::format("{} is not {}", server, is_live ? "primary" : "at a site that serves");
      least_pause = std::min({(asked - began) / 16, kMostPauseAfterAnswer, deadline - Clock::now()});
      search.on_answer(server, primary, Clock::now() - asked >= timeout);
    } catch (const ConnectionLost& error) {
      trouble = error.what();
      lost = server;
      search.on_loss(server, timeout < silence_ && Clock::now() - asked >= timeout);
      callees.call(Clock::now());
    } catch (const Error& error) {
      if (redirected) throw;
      trouble = error.what();
      search.on_refusal(server);
    }
    left = !is_live || Clock::now() > began + kLocalSearch ? server : "";
    roster_->suspect(server);
    search.throw_if_hopeless(roster_->to_ask());
    if (Clock::now() > deadline) {
      roster_->exchange_trail({primary == lost ? "" : primary, server});
      throw ConnectionLost(full_disks_.explain("found no primary: " + trouble));
    }
    Interruptible::check();  // A try may fail with no wait.
    if (redirected || primary.empty() || primary == lost)
      std::this_thread::sleep_for(
          std::max(std::clamp((Clock::now() - began) / 8, kLeastPause, kMostPause), least_pause));
  }
}

Duration Cluster::on_silence(Duration silence) {
  if (!witness_.is_overdue(silence)) return witness_.pause(silence);
  std::vector<std::string> servers, voters;
  for (const Roster::Node& node : roster_->nodes()) {
    if (!node.is_ours() || (node.passed_over > 0 && node.cluster != witness_.cluster_id())) continue;
    servers.push_back(node.server);
    if (node.is_voter) voters.push_back(node.server);
  }
  const auto successor = witness_.successor(silence, servers, voters);
  if (!successor) return witness_.pause(silence);
  successor_ = roster_->learn_voter(*successor, witness_.cluster_id());
  throw ConnectionLost(fmt::format("{} has become primary", successor_));
}

Connection Cluster::open(const std::string& server, Duration timeout) {
  Connection connection =
      dialer_.open(server, timeout, [&](const Identity& node) { return roster_->may_use(server, node); });
  roster_->on_open(server, connection.address());
  return connection;
}

Connection Cluster::identify(const std::string& server, Duration timeout) {
  Connection connection = open(server, timeout);
  connection.info();
  roster_->on_identity(server, connection.identity());
  return connection;
}

Connection Cluster::connect(const std::string& server, Duration timeout) {
  Connection connection = open(server, timeout);
  connection.info();
  on_info(connection);
  roster_->on_nodes(connection.identity(), connection.nodes());
  return connection;
}

void Cluster::on_info(const Connection& connection) {
  const Identity& node = connection.identity();
  roster_->on_identity(connection.server(), node);
  if (!node.primary.empty()) roster_->learn_voter(node.primary, node.cluster);
}

bool Cluster::find_voters(Connection& teller, Instant now, Duration timeout) {
  const Identity& node = teller.identity();
  if (node.is_primary || node.primary.empty() || !roster_->take_turn_to_survey(node.cluster, now))
    return false;
  try {
    connect(roster_->learn_voter(node.primary, node.cluster), timeout);
  } catch (const Error&) {
    teller.forget_primary();  // It may still serve, and may soon name another.
  }
  return true;
}

bool Cluster::ask(Connection& connection, std::string& primary, bool& is_live) {
  const Fields info = connection.info();
  on_info(connection);
  full_disks_.on_info(info);
  const Identity& node = connection.identity();
  if (roster_->site() == Site::live) {
    is_live = node.site.is_live;
    // The primary of a new cluster has no id until its epoch is open.
    if (!is_live || (node.is_primary && (!node.site.is_open || node.cluster.empty()))) return false;
  }
  roster_->on_nodes(node, connection.nodes());
  if (node.is_primary) {
    witness_.watch(connection.address(), node.epoch, node.cluster);
    connection.set_timeout(silence_);
    return true;
  }
  if (!node.primary.empty()) primary = roster_->learn_voter(node.primary, node.cluster);
  return false;
}

}  // namespace tidecast::client
