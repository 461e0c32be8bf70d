#include "client/neighbours.hpp"

#include <algorithm>

#include "base/follow_links.hpp"
#include "base/interruptible.hpp"
#include "base/library_thread.hpp"
#include "client/checkup.hpp"
#include "table/spans.hpp"

namespace tidecast::client {
namespace {

constexpr std::size_t kWanted = 3;
constexpr Duration kTendEvery = 100ms, kLongestPause = 2s;
// A read that finds no node free looks at its own again after this.
constexpr Duration kMoment = 200us;
// For so long after a failure, a node comes after the others.
constexpr Duration kGrudge = 100ms;
// A node that it is not connected to may have gained a pattern by a restart.
constexpr Duration kTrustInLacks = 1min;

// The thread has something more urgent to do. It passes every handler, since it is no std::exception.
struct Interrupted {};

ClientOptions with_full_path(ClientOptions options) {
  if (!options.tls_ca.empty()) options.tls_ca = std::filesystem::absolute(options.tls_ca);
  return options;
}

}  // namespace

Neighbours::Loan::Loan(Neighbours& lender, std::shared_ptr<Node> node)
    : lender_(lender),
      node_(std::move(node)),
      connection_(std::move(node_->idle)),
      horizon_(node_->horizon) {}

Neighbours::Loan::~Loan() {
  {
    const std::lock_guard lock(lender_.mutex_);
    if (!has_served_) node_->failed = Clock::now();
    if (is_sound_) node_->idle = std::move(connection_);
    node_->is_connected = is_sound_;
    lender_.has_lost_ |= !is_sound_;
  }
  (is_sound_ ? lender_.changed_ : lender_.wanted_).notify_all();
}

void Neighbours::Loan::on_find(const std::string& pattern, bool has_it) {
  const std::lock_guard lock(lender_.mutex_);
  if (has_it) {
    node_->lacks.erase(pattern);
  } else if (node_->lacks.insert(pattern).second) {
    lender_.has_lost_ = true;
    lender_.wanted_.notify_all();
  }
}

Neighbours::Neighbours(const std::filesystem::path& table, const ClientOptions& options)
    : table_(table), options_(with_full_path(options)) {
  owner.claim();
  thread_ = start_library_thread([this](const std::stop_token& stop) { run(stop); });
}

void Neighbours::await_start() {
  std::unique_lock lock(mutex_);
  const auto has_any = [&] { return std::ranges::any_of(nodes_, &Node::is_connected); };
  changed_.wait_for(lock, options_.silence, [&] { return has_started_ && (refusal_ || has_any()); });
  if (has_started_ && refusal_ && !has_any()) std::rethrow_exception(refusal_);
}

std::optional<Neighbours::Loan> Neighbours::borrow(std::uint64_t book, const std::string& pattern) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Node> best;
  const auto choose = [&] {
    const Instant now = Clock::now();
    const auto rank = [&](const Node& node) {
      return std::tuple(now < node.failed + kGrudge ? node.failed : Instant{}, node.lacks.contains(pattern),
                        node.is_voter, node.is_primary);
    };
    for (const std::shared_ptr<Node>& node : nodes_) {
      const bool rests = now < node->failed + options_.fallback_timeout / 10;
      if (node->idle && !rests && book == book_ && (!best || rank(*node) < rank(*best))) best = node;
    }
    return best != nullptr;
  };
  if (!changed_.wait_for(lock, kMoment, choose)) return std::nullopt;
  return std::optional<Loan>(std::in_place, *this, std::move(best));
}

std::string Neighbours::trouble() const {
  const std::lock_guard lock(mutex_);
  if (std::ranges::any_of(nodes_, &Node::is_connected)) return "";
  return trouble_.empty() ? "it is connected to no other node" : trouble_;
}

void Neighbours::run(const std::stop_token& stop) {
  const auto check_for_news = [&] {
    const std::lock_guard lock(mutex_);
    if (stop.stop_requested() || (is_retrying_ && has_lost_)) throw Interrupted();
  };
  while (!stop.stop_requested()) {
    try {
      const Interruptible interruptible(check_for_news, Clock::now());
      tend();
    } catch (const std::exception& error) {
      set_trouble(error.what());
    } catch (const Interrupted&) {  // NOLINT(bugprone-empty-catch)
    }
    is_retrying_ = false;
    std::unique_lock lock(mutex_);
    has_started_ |= book_ != 0;
    changed_.notify_all();
    wanted_.wait_for(lock, stop, has_started_ ? kTendEvery : kTendEvery / 10,
                     [&] { return std::exchange(has_lost_, false); });
  }
}

void Neighbours::tend() {
  if (!follow_origin()) return;
  // The first nodes tell of the voters. One that has failed may take long to fail again, so those come last.
  for (const bool may_retry : {false, false, true}) keep_best(may_retry);
}

// It lets go of another only once it has the best few, and one for each pattern that all of those lack.
void Neighbours::keep_best(bool may_retry) {
  Patterns missing;
  std::size_t kept = 0;
  std::vector<std::shared_ptr<Node>> ranked = rank_nodes();
  for (auto at = ranked.begin(); at != ranked.end(); ++at) {
    Node* const node = at->get();
    const Patterns lacks = lacks_of(*node);
    if (kept < kWanted || !std::ranges::includes(lacks, missing)) {
      if (!check(*node) && !((may_retry || node->misses == 0) && dial(*node))) continue;
      if (kept++ == 0) missing = lacks;
      std::erase_if(missing, [&](const std::string& pattern) { return !lacks.contains(pattern); });
      if (kept != kWanted) continue;
      // One that has served such a find must not make way for one that was never asked.
      const std::lock_guard lock(mutex_);
      std::ranges::sort(at + 1, ranked.end(), {}, [now = Clock::now()](const std::shared_ptr<Node>& each) {
        return std::tuple(now < each->shunned_until, !each->is_connected, each->is_voter, each->is_primary,
                          each->place);
      });
    } else if (const std::lock_guard lock(mutex_); node->idle) {
      node->idle.reset();
      node->is_connected = false;
    }
  }
}

Neighbours::Patterns Neighbours::lacks_of(Node& node) {
  const std::lock_guard lock(mutex_);
  if (!node.is_connected && Clock::now() >= node.checked + kTrustInLacks) node.lacks.clear();
  return node.lacks;
}

bool Neighbours::follow_origin() {
  const std::filesystem::path file = TableOrigin::file_of(follow_links(table_));
  const std::optional<TableOrigin> origin = TableOrigin::read(file);
  if (!origin && !cluster_)
    set_trouble(fmt::format("{} does not say whose the table is: its node writes that once it has joined",
                            file.string()));
  if (!origin || (cluster_ && *origin == origin_)) return cluster_.has_value();
  {
    const std::lock_guard lock(mutex_);
    nodes_.clear();
    book_ = origin->book.value;
  }
  origin_ = *origin;
  cluster_.emplace(options_.servers, Access{options_.user, options_.password, options_.tls_ca},
                   options_.silence);
  cluster_->roster().stay_with(to_string(origin_.cluster));
  return true;
}

std::vector<std::shared_ptr<Neighbours::Node>> Neighbours::rank_nodes() {
  std::vector<std::shared_ptr<Node>> ranked;
  const std::vector<Roster::Node> known = cluster_->roster().nodes();
  const std::lock_guard lock(mutex_);
  for (std::size_t at = 0; at < known.size(); ++at) {
    if (at == nodes_.size()) nodes_.push_back(std::make_shared<Node>(known[at].server, at));
    Node& node = *nodes_[at];
    node.is_voter |= known[at].is_voter;
    node.is_primary = known[at].is_primary;
    if (known[at].is_ours() || node.is_connected) ranked.push_back(nodes_[at]);
  }
  std::ranges::sort(ranked, {}, [now = Clock::now()](const std::shared_ptr<Node>& node) {
    const bool is_shunned = now < node->shunned_until;
    return std::tuple(is_shunned, is_shunned && !node->is_connected, node->is_voter, node->is_primary,
                      node->place);
  });
  return ranked;
}

bool Neighbours::dial(Node& node) try {
  // Its own node can still tell of the voters.
  if (Clock::now() < node.due || (node.is_own && trouble().empty())) return false;
  is_retrying_ = node.misses > 0;
  node.due = Clock::now() + (is_retrying_ ? kLongestPause : Duration{});  // In case this is interrupted.
  // A frozen node must not keep it from the others for long, and a far one must get its time in the end.
  const Duration timeout = std::min<Duration>(options_.read_timeout * (1 << node.misses),
                                              std::max(options_.silence, options_.read_timeout));
  auto connection = std::make_unique<Connection>(cluster_->connect(node.server, timeout));
  const auto patience = std::chrono::floor<std::chrono::microseconds>(options_.fallback_timeout) / 10;
  connection->call({"CLIENT", "AGES"});
  connection->call({"PATIENCE", std::to_string(patience.count())});
  admit(node, std::move(connection), false);
  return true;
} catch (const std::exception& error) {
  note_failure(node, error);
  return false;
}

bool Neighbours::check(Node& node) try {
  std::unique_ptr<Connection> connection;
  {
    const std::lock_guard lock(mutex_);
    if (!node.idle || Clock::now() < node.checked + Checkup::kEvery) return node.is_connected;
    connection = std::move(node.idle);
  }
  is_retrying_ = false;
  connection->set_timeout(options_.read_timeout);
  admit(node, std::move(connection), true);
  return true;
} catch (const std::exception& error) {
  note_failure(node, error);
  return false;
}

void Neighbours::admit(Node& node, std::unique_ptr<Connection> connection, bool was_idle) {
  cluster_->pass_over(*connection);  // If it dials this name again, this node has failed it.
  const auto info = connection->info();
  cluster_->on_info(*connection);
  const Identity& who = connection->identity();
  if (who.cluster != to_string(origin_.cluster) || who.site.book != to_string(origin_.book))
    throw ConnectionLost(node.server + " is not of the table's cluster and book");
  if (who.is_primary) cluster_->roster().on_nodes(who, connection->nodes());
  cluster_->find_voters(*connection, Clock::now(), options_.read_timeout);
  const bool is_own = who.number == origin_.node;
  node.is_own = is_own && !cluster_->has_choice(node.server);
  if (is_own) throw ConnectionLost(node.server + " is the table's own node");
  if (who.staleness == Duration{} || who.staleness > origin_.staleness)
    throw ConnectionLost(node.server + " has a looser staleness bound than the table's node");
  if (info.text("era") != std::to_string(origin_.era)) {
    throw ConnectionLost(
        node.server +
        " and the table's node are on two sides of a cold start, so it may lack acknowledged writes");
  }

  if (!who.is_serving && cluster_->has_choice(node.server) && was_idle)
    throw ConnectionLost(node.server + " leads to a node that does not serve");

  node.misses = 0;
  node.due = {};
  node.checked = Clock::now();
  node.shunned_until = who.is_serving ? Instant{} : node.checked + 2 * Checkup::kEvery;
  const std::lock_guard lock(mutex_);
  node.is_voter = who.is_voter();
  node.is_connected = true;
  node.horizon = info.number("applied_seq") + table::kAllFiveNumbers / 2;
  node.idle = std::move(connection);
  changed_.notify_all();
}

void Neighbours::note_failure(Node& node, const std::exception& error) {
  node.misses = std::min(node.misses + 1, 10);
  node.due = Clock::now() + std::min<Duration>(kTendEvery / 4 * (1 << node.misses), kLongestPause);
  const std::lock_guard lock(mutex_);
  node.is_connected = false;
  const bool is_loss = dynamic_cast<const ConnectionLost*>(&error) != nullptr;
  if (!is_loss) refusal_ = std::current_exception();
  trouble_ = error.what();
}

void Neighbours::set_trouble(std::string text) {
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(text);
}

}  // namespace tidecast::client
