#include "client/cluster.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/numbers.hpp"
#include "base/types.hpp"
#include "client/search.hpp"

namespace tidecast::client {
namespace {

// Between tries, it pauses for an eighth of the search so far, within these bounds.
constexpr Duration kLeastPause = 250us, kMostPause = 2ms;
constexpr Duration kMostVotersPause = 60s;

// The file is read for each connection, perhaps after the program has changed its folder.
Access with_full_path(Access access) {
  if (!access.tls_ca.empty()) access.tls_ca = std::filesystem::absolute(access.tls_ca);
  return access;
}

bool has_port(std::string_view server) {
  const std::size_t colon = server.rfind(':');
  return colon != std::string_view::npos && colon > 0 && parse_whole<std::uint16_t>(server.substr(colon + 1));
}

}  // namespace

Cluster::Cluster(const std::vector<std::string>& servers, Access access, Duration silence)
    : access_(with_full_path(std::move(access))), silence_(silence) {
  if (servers.empty()) fail("name at least one server, like 127.0.0.1:7400");
  // A node's name may go when the node does, so one that resolves is enough.
  std::exception_ptr unresolved;
  for (const std::string& server : servers) {
    try {
      learn(server, false);
    } catch (const Error&) {
      if (!has_port(server)) throw;
      unresolved = std::current_exception();
      nodes_.push_back({to_ask_.emplace_back(server), {}});
    }
  }
  if (version_ == 0) std::rethrow_exception(unresolved);
}

Connection Cluster::connect_to_primary(Instant deadline) {
  witness_.dismiss();
  std::string primary = std::exchange(successor_, {});  // As the last node named it.
  std::string lost;                                     // Its peers go on naming a dead primary for a while.
  Search search(silence_, deadline - Clock::now());
  for (const Instant began = Clock::now();;) {
    const bool redirected = !primary.empty() && primary != lost;
    const std::string server = redirected ? primary : search.choose(to_ask());
    const Instant asked = Clock::now();
    const Duration timeout = redirected ? silence_ : search.timeout_for(server, deadline - asked);
    std::string trouble;
    primary.clear();
    try {
      if (auto connection = ask(server, timeout, primary)) return std::move(*connection);
      trouble = fmt::format("{} is not primary", server);
      search.on_answer(primary);
    } catch (const ConnectionLost& error) {
      trouble = error.what();
      lost = server;
      search.on_loss(server, timeout < silence_ && Clock::now() - asked >= timeout);
    } catch (const Error& error) {
      if (redirected) throw;
      trouble = error.what();
      search.on_refusal(server);
    }
    suspect(server);
    search.throw_if_hopeless(to_ask());
    if (Clock::now() > deadline) throw ConnectionLost(fmt::format("found no primary: {}", trouble));
    if (redirected || primary.empty() || primary == lost)
      std::this_thread::sleep_for(std::clamp((Clock::now() - began) / 8, kLeastPause, kMostPause));
  }
}

Duration Cluster::on_silence(Duration silence) {
  std::vector<std::string> voters;
  for (Node& node : nodes()) {
    if (node.is_voter) voters.push_back(std::move(node.server));
  }
  const auto successor = witness_.successor(silence, servers(), voters);
  if (!successor) return Witness::pause(silence);
  successor_ = learn(*successor);
  throw ConnectionLost(fmt::format("{} has become primary", successor_));
}

Connection Cluster::connect(const std::string& server, Duration timeout) {
  Connection connection = open(server, timeout);
  identify(connection);
  learn_voters(connection);
  return connection;
}

// A name may move, or have several addresses. The voter that it led to before then needs an entry of its own.
Connection Cluster::open(const std::string& server, Duration timeout) {
  Access access = access_;
  std::unique_lock lock(mutex_);
  if (const auto found = former_names_.find(server); found != former_names_.end())
    access.certified_as = found->second;
  lock.unlock();
  Connection connection(server, access, timeout);

  lock.lock();
  const auto node = std::ranges::find(nodes_, server, &Node::server);
  if (node == nodes_.end() || node->address == connection.address()) return connection;
  const std::string left = std::exchange(node->address, connection.address()).to_string();
  former_names_.try_emplace(left, server);
  const bool was_voter = std::exchange(node->is_voter, false);
  lock.unlock();
  if (was_voter) learn(left);
  return connection;
}

void Cluster::bind(const Connection& connection) {
  {
    const std::lock_guard lock(mutex_);
    if (id_.empty()) id_ = connection.cluster_id();
  }
  check_id(connection);
}

bool Cluster::is_bound_to(const Connection& connection) const {
  const std::lock_guard lock(mutex_);
  return !id_.empty() && id_ == connection.cluster_id();
}

Fields Cluster::identify(Connection& connection) const {
  Fields info = connection.info();
  check_id(connection);
  return info;
}

void Cluster::check_id(const Connection& connection) const {
  const std::lock_guard lock(mutex_);
  if (id_.empty() || connection.cluster_id().empty() || connection.cluster_id() == id_) return;
  throw ConnectionLost(fmt::format(
      "{} is of cluster {}, and this client of {}. After a restore or a recovery, make a new client",
      connection.server(), connection.cluster_id(), id_));
}

void Cluster::learn_voters(Connection& connection) {
  for (const Fields& node : connection.nodes()) {
    if (node.number("node") < kVoters && !node.text("address").empty()) learn(node.text("address"));
  }
}

void Cluster::find_voters(Connection& replica, Duration timeout) {
  if (knows_voters_) return;
  std::unique_lock lock(mutex_);
  if (Clock::now() < voters_due_) return;
  lock.unlock();
  const Fields info = identify(replica);
  if (info.text("primary").empty()) return;
  lock.lock();
  if (Clock::now() < voters_due_) return;  // Another thread is asking.
  voters_due_ = Clock::now() + std::exchange(voters_pause_, std::min(2 * voters_pause_, kMostVotersPause));
  lock.unlock();
  try {
    connect(learn(info.text("primary")), timeout);
  } catch (const Error&) {
    return;  // The replica may still serve.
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

std::optional<Connection> Cluster::ask(const std::string& server, Duration timeout, std::string& primary) {
  Connection connection = open(server, timeout);
  const Fields info = identify(connection);
  learn_voters(connection);
  if (info.text("role") == "primary") {
    witness_.watch(connection.address(), info.number("epoch"), connection.cluster_id());
    connection.set_timeout(silence_);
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

std::vector<std::string> Cluster::to_ask() const {
  const std::lock_guard lock(mutex_);
  return to_ask_;
}

std::string Cluster::learn(std::string_view server, bool is_voter) {
  const Address address = Address::parse(server);
  const std::lock_guard lock(mutex_);
  auto node = std::ranges::find(nodes_, server, &Node::server);
  if (node == nodes_.end()) node = std::ranges::find(nodes_, address, &Node::address);
  if (node == nodes_.end()) node = nodes_.insert(node, {to_ask_.emplace_back(server), address});
  node->is_voter |= is_voter;
  knows_voters_ = std::ranges::count_if(nodes_, &Node::is_voter) >= std::ptrdiff_t{kVoters};
  ++version_;
  return node->server;
}

}  // namespace tidecast::client
