#include "client/replicas.hpp"

#include <algorithm>
#include <utility>

#include "client/checkup.hpp"

namespace tidecast::client {
namespace {

// A refusal costs a read one patience, and a frozen node costs it a whole read_timeout.
constexpr Duration kShunAfterRefusal = 100ms;
constexpr int kSilencesShunnedAfterLoss = 10;
// A node gains a pattern, or room for it, only by a restart.
constexpr Duration kShunAfterNoIndex = 10s;
// At one address of a name. While all its nodes refuse, each move costs a login at every one.
constexpr Duration kLeastStay = 1s;

}  // namespace

Replicas::Replicas(Cluster& cluster, const ClientOptions& options) : cluster_(cluster), options_(options) {}

void Replicas::hang_up() {
  const std::lock_guard lock(mutex_);
  for (Node& node : nodes_) node.idle.clear();
}

// What one read has met so far.
struct Replicas::Course {
  void spend(const Try& attempt) {
    ++spent;
    has_tried_voter |= attempt.is_voter;
  }

  std::size_t tries;
  std::size_t spent = 0;
  bool has_tried_voter = false;
  std::optional<Reading> answer{}, no_index{};
  std::string reason{};  // Of that answer.
  // A refused login or key, or an untrusted certificate, may be one node's fault.
  std::exception_ptr failure{};
  std::vector<const Node*> tried{};
  std::vector<const Node*> lost{};  // They gave no answer, and may have the pattern.
};

Reading Replicas::ask_any(Scratch& scratch) {
  // A single node may have a find's pattern.
  Course course{.tries = scratch.pattern.empty() ? std::max<std::size_t>(options_.read_tries, 1) : SIZE_MAX};
  bool is_last_hope = false;
  while (std::optional<Try> attempt = choose(scratch, course)) {
    // When no node answers in time, it is more likely the client or its network that is slow.
    is_last_hope = (is_last_hope || attempt->is_last) && !course.answer;
    const Duration timeout =
        is_last_hope ? std::max(options_.silence, options_.read_timeout) : options_.read_timeout;
    try {
      std::string reason;
      const Reading answer = ask(*attempt, timeout, scratch, reason);
      if (answer.refusal == Refusal::no_index && is_last_hope) {
        // It was no hope, so the lost nodes are owed the longer wait.
        for (const Node* node : std::exchange(course.lost, {})) std::erase(course.tried, node);
      }
      if (!take_answer(*attempt, answer, scratch, course)) break;
    } catch (const Forbidden&) {
      course.failure = std::current_exception();
      course.spend(*attempt);  // It is not shunned, since it may serve other keys.
    } catch (const Error& error) {
      const bool is_loss = dynamic_cast<const ConnectionLost*>(&error) != nullptr;
      if (!is_loss) course.failure = std::current_exception();
      take_loss(*attempt, is_loss && Clock::now() - attempt->began < options_.read_timeout, scratch, course);
    }
  }
  if (course.answer && *course.answer) return *course.answer;
  if (course.answer && !(course.no_index && is_not_live(course.reason))) {
    course.answer->reason = scratch.reason.copy_text(course.reason);
    return *course.answer;
  }
  if (course.failure) std::rethrow_exception(course.failure);
  if (course.no_index && (course.lost.empty() || course.no_index->reason == "no_room"))
    return *course.no_index;
  return kUnreachable;
}

bool Replicas::take_answer(Try& attempt, const Reading& answer, const Scratch& scratch, Course& course) {
  if (!scratch.pattern.empty()) {
    const std::lock_guard lock(mutex_);
    auto& lacks_until = attempt.node->lacks_until;
    if (answer) lacks_until.erase(scratch.pattern);
    if (answer.refusal == Refusal::no_index) lacks_until[scratch.pattern] = attempt.began + kShunAfterNoIndex;
  }
  if (answer.refusal == Refusal::no_index) {
    if (!course.no_index || answer.reason == "no_room") course.no_index = answer;
    finish(attempt, {});
    return true;
  }
  const bool lags = is_lag(answer);
  const bool is_elsewhere = lags && is_not_live(answer.reason);
  if (is_elsewhere) cluster_.roster().pass_over(attempt.connection->cluster_id());
  // Finding out which site is live costs no try, and what the live one says matters more.
  if (!is_elsewhere || course.answer) course.spend(attempt);
  if (!is_elsewhere || !course.answer) {
    course.answer = answer;
    course.reason = answer.reason;
  }
  finish(attempt, lags ? kShunAfterRefusal : Duration{});
  return lags;
}

// Old addresses must not keep a read from the present ones, so after the first, a quick loss costs no try.
void Replicas::take_loss(Try& attempt, bool was_quick, const Scratch& scratch, Course& course) {
  if (!was_quick || course.spent == 0) course.spend(attempt);
  if (const std::lock_guard lock(mutex_); !attempt.node->lacks(scratch.pattern, attempt.began))
    course.lost.push_back(attempt.node);
  attempt.connection.reset();
  finish(attempt, kSilencesShunnedAfterLoss * options_.silence);
}

void Replicas::copy_roster() {
  const std::uint64_t version = cluster_.roster().version();
  if (std::exchange(version_, version) == version) return;
  for (std::size_t index = 0; const Roster::Node& known : cluster_.roster().nodes()) {
    if (index == nodes_.size()) nodes_.push_back({known.server});
    Node& node = nodes_[index++];
    node.is_ours = known.is_ours();
    node.is_voter = known.is_voter;
    node.cluster = known.cluster;
    node.passed_over = known.is_avoided ? known.passed_over : 0;
  }
}

// The first node that is not shunned, or else the one whose shunning ends first. A site that was not live
// comes after the other, but before the nodes that are lost.
//
// A read's last try goes to a voter, or a long list of replicas that all refuse would keep it from them. Then
// the other site gets one more, since it may have been promoted. These two go round the nodes from read to
// read, however rare reads are. If only a site that is not live has answered, the last try goes round the
// other's nodes though they were lost, since no read is served until they are back.
std::optional<Replicas::Try> Replicas::choose(const Scratch& scratch, Course& course) {
  std::vector<const Node*>& tried = course.tried;
  const bool has_two_sites = cluster_.roster().has_two_sites();
  const bool is_extra = course.spent >= course.tries;
  if (course.spent > course.tries || (is_extra && !has_two_sites)) return std::nullopt;
  const std::string own_site = is_extra ? cluster_.roster().cluster() : "";
  const bool is_last = is_extra || course.spent + 1 == course.tries;
  const bool seeks_live_site = is_last && !is_extra && course.answer && is_not_live(course.reason);
  const bool goes_round = is_last && (course.spent > 0 || seeks_live_site);
  const bool wants_voter = goes_round && !is_extra && !seeks_live_site && !course.has_tried_voter;

  const std::lock_guard lock(mutex_);
  copy_roster();
  const Instant now = Clock::now();
  const auto rank = [&](const Node& node) {
    return std::tuple(has_two_sites && !seeks_live_site && now < node.lost_until,
                      is_extra ? 0 : node.passed_over, node.lacks(scratch.pattern, now),
                      wants_voter && !node.is_voter,
                      goes_round ? node.shunned_until : std::max(node.shunned_until, now));
  };
  const auto may_be_promoted = [&](const Node& node) {
    const bool is_here = own_site.empty() ? std::ranges::count(tried, node.cluster, &Node::cluster) > 0
                                          : node.cluster == own_site;
    return now >= node.shunned_until && (node.cluster.empty() || !is_here);
  };
  Node* best = nullptr;
  std::size_t untried = 0;
  for (Node& node : nodes_) {
    if (!node.is_ours || std::ranges::count(tried, &node) > 0 || (is_extra && !may_be_promoted(node)))
      continue;
    ++untried;
    if (!best || rank(node) < rank(*best)) best = &node;
  }
  if (!best) return std::nullopt;
  tried.push_back(best);
  Try attempt{.node = best, .is_last = is_last || untried == 1, .is_voter = best->is_voter, .began = now};
  if (!best->idle.empty()) {
    attempt.connection = std::move(best->idle.back());
    best->idle.pop_back();
  }
  return attempt;
}

Reading Replicas::ask(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason) {
  auto& connection = attempt.connection;
  if (connection) {
    try {
      Reading reading = exchange(attempt, timeout, scratch, reason);
      if (reading || !should_dial_again(attempt, reading)) return reading;
      connection.reset();
    } catch (const ConnectionLost&) {
      // Unless it was silent, it ended while it lay idle, and its node may have started again since.
      if (Clock::now() - attempt.began >= timeout) throw;
      connection.reset();
    }
  }
  connection = std::make_unique<Connection>(cluster_.connect(attempt.node->server, timeout));
  {
    const std::lock_guard lock(mutex_);
    attempt.node->address = connection->address();
  }
  connection->call({"CLIENT", "AGES"});
  if (options_.max_age != 0us)
    connection->call({"MAXAGE", std::to_string(std::max(options_.max_age, 1us).count())});
  if (options_.patience) connection->call({"PATIENCE", std::to_string(options_.patience->count())});
  return exchange(attempt, timeout, scratch, reason);
}

// Whether its name may lead to a better node, or to the other site.
bool Replicas::should_dial_again(const Try& attempt, const Reading& refused) {
  const Connection& connection = *attempt.connection;
  if (!cluster_.has_choice(connection.server())) return false;
  if (is_not_live(refused.reason) || !connection.site().is_open) return true;
  if (!is_lag(refused)) return false;
  {
    const std::lock_guard lock(mutex_);
    Node& node = *attempt.node;
    if (node.address != connection.address()) return true;  // Another thread has moved on.
    if (attempt.began < node.stays_until) return false;
    node.stays_until = attempt.began + kLeastStay;
  }
  cluster_.pass_over(connection);
  return true;
}

// A refusal's reason may lie in `reason`.
Reading Replicas::exchange(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason) {
  Connection& connection = *attempt.connection;
  connection.set_timeout(timeout + options_.patience.value_or(0us));
  Checkup checkup;
  checkup.queue_if_due(connection, 0, attempt.began);
  queue(connection, scratch);
  checkup.await(cluster_, connection);
  cluster_.find_voters(connection, attempt.began, options_.read_timeout);
  return hear(connection, scratch, reason, [&] {
    if (!cluster_.roster().is_bound_to(connection.cluster_id()) || connection.site().book.empty()) {
      connection.info();  // A node that was still joining may have had no id, or another.
      cluster_.on_info(connection);
    }
    cluster_.bind(connection);
  });
}

void Replicas::finish(Try& attempt, Duration shun) {
  const std::lock_guard lock(mutex_);
  Node& node = *attempt.node;
  node.shunned_until = shun > Duration{} ? Clock::now() + shun : Instant{};
  node.lost_until = attempt.connection ? Instant{} : node.shunned_until;
  // If one connection is lost, the others to that node are probably dead too.
  attempt.connection ? node.idle.push_back(std::move(attempt.connection)) : node.idle.clear();
}

}  // namespace tidecast::client
