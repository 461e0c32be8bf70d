#include "client/cluster.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/types.hpp"

namespace tidecast::client {
namespace {

// Between tries, it pauses for an eighth of the search so far, within these bounds.
constexpr Duration kLeastPause = 250us, kMostPause = 2ms;

}  // namespace

Cluster::Cluster(const std::vector<std::string>& servers, Access access, Duration silence)
    : access_(std::move(access)), silence_(silence) {
  if (servers.empty()) fail("name at least one server, like 127.0.0.1:7400");
  for (const std::string& server : servers) learn(server, false);
}

Connection Cluster::connect_to_primary(Instant deadline) {
  witness_.dismiss();
  std::string primary = std::exchange(successor_, {});  // As the last node named it.
  std::string lost;                                     // Its peers go on naming a dead primary for a while.
  for (const Instant began = Clock::now();;) {
    const bool redirected = !primary.empty() && primary != lost;
    const std::string server = redirected ? primary : first_to_ask();
    std::string trouble;
    primary.clear();
    try {
      if (auto connection = ask(server, primary)) return std::move(*connection);
      trouble = fmt::format("{} is not primary", server);
    } catch (const ConnectionLost& error) {
      trouble = error.what();
      lost = server;
    }
    suspect(server);
    if (Clock::now() > deadline) throw ConnectionLost(fmt::format("found no primary: {}", trouble));
    if (redirected || primary.empty() || primary == lost)
      std::this_thread::sleep_for(std::clamp((Clock::now() - began) / 8, kLeastPause, kMostPause));
  }
}

Duration Cluster::on_silence(Duration silence) {
  const auto successor = witness_.successor(silence, servers());
  if (!successor) return Witness::pause(silence);
  successor_ = learn(*successor);
  throw ConnectionLost(fmt::format("{} has become primary", successor_));
}

Connection Cluster::connect(const std::string& server, Duration timeout) {
  Connection connection(server, access_, timeout);
  for (const Fields& node : connection.nodes()) {
    if (node.number("node") < kVoters && !node.text("address").empty()) learn(node.text("address"));
  }
  return connection;
}

void Cluster::find_voters(Connection& replica, Duration timeout) {
  if (knows_voter_) return;
  const Fields info = replica.info();
  if (info.text("primary").empty()) return;
  try {
    connect(learn(info.text("primary")), timeout);
  } catch (const Error&) {
    return;  // The replica may still serve, and the primary is asked again if it does not.
  }
}

std::vector<Cluster::Node> Cluster::nodes() const {
  const std::lock_guard lock(mutex_);
  return nodes_;
}

std::vector<std::string> Cluster::servers() const {
  std::vector<std::string> names;
  for (Node& node : nodes()) names.push_back(std::move(node.server));
  return names;
}

std::optional<Connection> Cluster::ask(const std::string& server, std::string& primary) {
  Connection connection = connect(server);
  const Fields info = connection.info();
  if (info.text("role") == "primary") {
    witness_.watch(connection.address(), info.number("epoch"));
    return connection;
  }
  if (!info.text("primary").empty()) primary = learn(info.text("primary"));
  return std::nullopt;
}

void Cluster::suspect(const std::string& server) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(to_ask_, server);
  if (found != to_ask_.end()) std::rotate(found, found + 1, to_ask_.end());
}

std::string Cluster::first_to_ask() const {
  const std::lock_guard lock(mutex_);
  return to_ask_.front();
}

std::string Cluster::learn(std::string_view server, bool is_voter) {
  const Address address = Address::parse(server);
  const std::lock_guard lock(mutex_);
  auto node = std::ranges::find(nodes_, address, &Node::address);
  if (node == nodes_.end()) node = nodes_.insert(node, {to_ask_.emplace_back(server), address});
  if (is_voter) node->is_voter = knows_voter_ = true;
  ++version_;
  return node->server;
}

}  // namespace tidecast::client
