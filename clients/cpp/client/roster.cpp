#include "client/roster.hpp"

#include <algorithm>
#include <utility>

#include "base/types.hpp"

namespace tidecast::client {

Roster::Roster(const std::vector<std::string>& servers, Site site) : site_(site) {
  if (servers.empty()) fail("name at least one server, like 127.0.0.1:7400");
  // A node's name may go when the node does, so one that resolves is enough.
  std::exception_ptr unresolved;
  for (const std::string& server : servers) {
    try {
      find_or_add(server, Address::parse(server)).is_listed = true;
      on_change();
    } catch (const Error&) {
      if (!has_port(server)) throw;
      unresolved = std::current_exception();
      nodes_.push_back({to_ask_.emplace_back(server), {}, true});
    }
  }
  if (version_ == 0) std::rethrow_exception(unresolved);
}

std::vector<Roster::Node> Roster::nodes() const {
  const std::lock_guard lock(mutex_);
  return nodes_;
}

std::vector<std::string> Roster::servers() const {
  std::vector<std::string> names;
  for (Node& node : nodes()) {
    if (node.is_ours()) names.push_back(std::move(node.server));
  }
  return names;
}

void Roster::bind(const std::string& server, const Identity& node) {
  const std::lock_guard lock(mutex_);
  if (node.cluster.empty()) throw ConnectionLost(server + " has not said which cluster it is of");
  if (node.cluster == id_) return book_.empty() ? adopt(node) : void();
  check(server, node);
  if (site_ == Site::live && !node.site.is_live) throw ConnectionLost(server + " is not at the live site");
  adopt(node);
}

void Roster::stay_with(const std::string& cluster) {
  const std::lock_guard lock(mutex_);
  require(id_.empty() || id_ == cluster, "a command stays with one cluster");
  adopt({.cluster = cluster});
}

bool Roster::is_bound_to(const std::string& cluster) const {
  const std::lock_guard lock(mutex_);
  return !id_.empty() && id_ == cluster;
}

bool Roster::may_use(const std::string& server, const Identity& node) const {
  const std::lock_guard lock(mutex_);
  if (site_ == Site::live || !id_.empty()) return !is_stranger(node);
  const auto last = std::ranges::find(nodes_, server, &Node::server);
  return last == nodes_.end() || last->cluster.empty() || last->cluster == node.cluster;
}

std::string Roster::cluster() const {
  const std::lock_guard lock(mutex_);
  return id_;
}

std::string Roster::book() const {
  const std::lock_guard lock(mutex_);
  return book_;
}

void Roster::stay_with(const Roster& other) {
  const std::scoped_lock locks(mutex_, other.mutex_);
  require(id_.empty(), "only a new client takes on a cluster");
  if (other.id_.empty()) return;
  adopt({.cluster = other.id_, .site = {other.book_, other.moves_}});
  for (const Node& node : other.nodes_) {
    if (node.is_voter && node.cluster == id_) add_voter(node.server, node.address, id_);
  }
  on_change();
}

// A name may move, or have several addresses. The voter that it led to before then needs an entry of its own.
void Roster::on_open(const std::string& server, const Address& address) {
  const std::lock_guard lock(mutex_);
  const auto node = std::ranges::find(nodes_, server, &Node::server);
  if (node == nodes_.end() || node->address == address) return;
  const Node left = std::exchange(*node, {server, address, node->is_listed});
  if (left.is_voter) add_voter(left.address.to_string(), left.address, left.cluster).seat = left.seat;
  on_change();
}

void Roster::on_identity(const std::string& server, const Identity& node) {
  const Address named = node.primary.empty() ? Address{} : Address::parse(node.primary);
  const std::lock_guard lock(mutex_);
  check(server, node);
  Known& known = clusters_[node.cluster];
  if (!node.site.book.empty()) known.book = node.site.book;
  if (node.site.has_partner) has_two_sites_ = true;

  Address primary = named;
  if (const auto own = std::ranges::find(nodes_, server, &Node::server); own != nodes_.end()) {
    if (!node.cluster.empty()) own->cluster = node.cluster;
    own->was_reached = true;
    if (node.is_primary && !named) primary = own->address;
  }
  if (primary && std::exchange(known.primary, primary) != primary) known.survey_pause = {};

  if (site_ == Site::live && !node.site.is_live) known.passed_over = version_ + 1;
  if (node.is_serving) known.passed_over = 0;
  const bool has_moved = follows(node) && node.site.is_live && node.site.moves > moves_;
  if (has_moved || (!id_.empty() && node.cluster == id_)) adopt(node);
  on_change();
}

void Roster::on_nodes(const Identity& teller, const std::vector<Fields>& nodes) {
  std::map<std::uint64_t, Address> seats;
  for (const Fields& node : nodes) {
    if (node.number("node") < kVoters && !node.text("address").empty())
      seats[node.number("node")] = Address::parse(node.text("address"));
  }
  const std::lock_guard lock(mutex_);
  if (teller.is_primary) {
    const bool is_whole = seats.size() == kVoters;
    for (Node& node : nodes_) {
      const bool is_told_of = is_whole || (node.seat && seats.contains(*node.seat));
      if (is_told_of && node.cluster == teller.cluster) node.is_voter = false;
    }
    Known& known = clusters_[teller.cluster];
    known.surveyed = teller.heard;
    known.survey_pause = is_whole ? kMostSurveyPause : std::max(known.survey_pause, kLeastSurveyPause);
  }
  for (const auto& [seat, address] : seats)
    add_voter(address.to_string(), address, teller.cluster).seat = seat;
  on_change();
}

std::string Roster::learn_voter(std::string_view server, const std::string& cluster) {
  const Address address = Address::parse(server);
  const std::lock_guard lock(mutex_);
  const Node& node = add_voter(server, address, cluster);
  on_change();
  return node.server;
}

bool Roster::take_turn_to_survey(const std::string& cluster, Instant now) {
  const std::lock_guard lock(mutex_);
  Known& known = clusters_[cluster];
  if (now < known.surveyed + known.survey_pause) return false;
  known.surveyed = now;
  known.survey_pause = std::clamp(2 * known.survey_pause, kLeastSurveyPause, kMostSurveyPause);
  return true;
}

void Roster::pass_over(const std::string& cluster) {
  const std::lock_guard lock(mutex_);
  clusters_[cluster].passed_over = version_ + 1;
  clusters_[cluster].is_avoided = true;
  has_two_sites_ = true;
  on_change();
}

Roster::Trail Roster::exchange_trail(Trail trail) {
  const std::lock_guard lock(mutex_);
  return std::exchange(trail_, std::move(trail));
}

void Roster::suspect(const std::string& server) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(to_ask_, server);
  if (found != to_ask_.end()) std::rotate(found, found + 1, to_ask_.end());
}

std::vector<std::string> Roster::to_ask() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> ours = to_ask_;
  for (const Node& node : nodes_) {
    if (!node.is_ours()) std::erase(ours, node.server);
  }
  return ours;
}

std::vector<std::string> Roster::to_ask_after(const std::string& left) const {
  const std::vector<std::string> all = to_ask();
  std::vector<std::string> some = all;
  const std::lock_guard lock(mutex_);
  const auto last = std::ranges::find(nodes_, left, &Node::server);
  for (const Node& node : nodes_) {
    const bool is_own_voter = node.is_voter && (id_.empty() ? node.passed_over == 0 : node.cluster == id_);
    if (last == nodes_.end() ? !is_own_voter : node.cluster == last->cluster) std::erase(some, node.server);
  }
  return some.empty() || !has_two_sites_ ? all : some;
}

void Roster::check(const std::string& server, const Identity& node) const {
  if (!is_stranger(node)) return;
  if (!book_.empty() && node.site.book == book_)
    throw Stranger(server + " is at a site that this client does not use, or has left", node);
  throw Stranger(
      fmt::format(
          "{} is of cluster {}, and this client of {}. After a restore or a recovery, make a new client",
          server, node.cluster, id_),
      node);
}

bool Roster::is_stranger(const Identity& node) const {
  return !id_.empty() && !node.cluster.empty() && node.cluster != id_ && !follows(node);
}

bool Roster::follows(const Identity& node) const {
  return site_ == Site::live && !book_.empty() && node.site.book == book_ &&
         (node.site.moves >= moves_ || !node.site.is_live);
}

void Roster::adopt(const Identity& node) {
  if (!node.site.book.empty()) book_ = node.site.book;
  book_id_ = parse_cluster_id(book_).value_or(ClusterId{}).value;
  moves_ = std::max(moves_, node.site.moves);
  if (id_ == node.cluster) return;
  clusters_[std::exchange(id_, node.cluster)].is_avoided = true;
  clusters_[id_].passed_over = 0;
  on_change();
}

Roster::Node& Roster::find_or_add(std::string_view server, const Address& address) {
  auto node = std::ranges::find(nodes_, server, &Node::server);
  if (node == nodes_.end()) node = std::ranges::find(nodes_, address, &Node::address);
  if (node == nodes_.end()) node = nodes_.insert(node, {to_ask_.emplace_back(server), address});
  return *node;
}

// What the client's own cluster has said outranks the word of any other.
Roster::Node& Roster::add_voter(std::string_view server, const Address& address, const std::string& cluster) {
  Node& node = find_or_add(server, address);
  if (!node.is_voter || id_.empty() || cluster == id_) node.cluster = cluster;
  node.is_voter = true;
  return node;
}

void Roster::on_change() {
  for (Node& node : nodes_) {
    const Known& known = clusters_[node.cluster];
    const bool is_elsewhere = !id_.empty() && !node.cluster.empty() && node.cluster != id_;
    node.is_voter &= !is_elsewhere || (site_ == Site::live && known.book == book_);
    node.is_primary = known.primary && node.address == known.primary;
    node.passed_over = node.cluster.empty() ? 0 : std::max<std::uint64_t>(known.passed_over, is_elsewhere);
    node.is_avoided = node.passed_over > 0 && (known.is_avoided || !node.is_listed);
  }
  ++version_;
}

}  // namespace tidecast::client
