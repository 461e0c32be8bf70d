#include "replication/succession.hpp"

#include <fmt/format.h>

#include <bit>

#include "election/messages.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {
namespace {

using frame::Kind;

Duration as_age(std::int64_t ns) { return Duration(std::clamp<std::int64_t>(ns, 0, INT64_MAX / 2)); }

// Over half of it, in steps that double, so that a promise seldom changes.
std::int64_t rounded_down(Duration age) {
  if (age < 1s) return age > 0s;
  return static_cast<std::int64_t>(std::bit_floor(static_cast<std::uint64_t>(age / 1s))) * (1s / 1ns);
}

}  // namespace

Succession::Succession(NodeId node, const log::Promise& promise, Instant now)
    : node_(node),
      held_(promise.held),
      newest_(promise.newest),
      synced_(promise.newest),
      own_(node < kVoters && promise.founded ? held_[node] : kNewcomer),
      aged_(now),
      born_(promise.has_run_empty ? std::nullopt : std::optional(now)),
      served_as_(promise.voter) {
  std::ranges::transform(promise.retired_ns_ago, retired_ago_.begin(), as_age);
  if (node < kVoters) learn(node, own_);
}

void Succession::stamp(log::Promise& promise) const {
  promise.voter = served_as_;
  promise.held = held_;
  promise.newest = newest_;
  std::ranges::transform(retired_ago_, promise.retired_ns_ago.begin(), rounded_down);
  promise.has_run_empty |= started_empty_;
}

std::array<std::int64_t, kVoters> Succession::retired_ns_ago() const {
  std::array<std::int64_t, kVoters> ages{};
  for (NodeId seat = 0; seat < kVoters; seat++) {
    if (retiring(synced_[seat]) == retiring(newest_[seat])) ages[seat] = retired_ago_[seat] / 1ns;
  }
  return ages;
}

void Succession::age_retirements(Instant now) {
  const Duration passed = std::max(now - std::exchange(aged_, std::max(now, aged_)), Duration{});
  // A folder that no primary has answered expects no tenure. If it may be older than its seat's retirement,
  // it takes the least, and so knows that it was retired. A first run may still fill a vacant seat, since a
  // rightful one can begin before the retirement's epoch opens, or before the voters start again.
  if (node_ < kVoters && own_ == kNewcomer && retired_ago_[node_] == 0s && heard_ago_[node_] != 0s) {
    const bool is_filled = newest_[node_] % kTenuresPerRetirement != 0;
    if (was_unanswered_ || (is_filled && (!born_ || aged_ - *born_ > heard_ago_[node_]))) held_[node_] = 1;
  }
  for (NodeId seat = 0; seat < kVoters; seat++) {
    Duration& age = retired_ago_[seat];
    age = std::max(age == 0s ? age : age + passed, std::exchange(heard_ago_[seat], {}));
  }
}

void Succession::on_open(Instant now, const log::Roster& roster) {
  age_retirements(now);
  const Tenures vacancies = tenures_of_vacancies(roster);
  for (NodeId seat = 0; seat < kVoters; seat++) {
    if (vacancies[seat] <= newest_[seat]) continue;
    newest_[seat] = vacancies[seat];
    retired_ago_[seat] = 1ns;
    heard_ago_[seat] = {};
  }
}

void Succession::learn(NodeId voter, Tenure tenure) {
  if (tenure == kNewcomer || tenure <= newest_[voter]) return;
  if (tenure >= retiring(newest_[voter])) retired_ago_[voter] = heard_ago_[voter] = {};
  newest_[voter] = tenure;
  has_heard_of_seat_ &= voter != node_;
}

void Succession::learn(const Tenures& tenures) {
  for (NodeId voter = 0; voter < kVoters; voter++) learn(voter, tenures[voter]);
}

bool Succession::admits(Instant now, const frame::Message& message) {
  if (message.sender >= kVoters) return !is_replaced();
  // Not even its tenures: it alone may know of a retirement, which the others have since done without.
  if (message.affiliation.tenure < newest_[message.sender]) {
    heard_replaced_[message.sender] = now;
    return false;
  }
  if (node_ < kVoters) learn(message.sender, message.affiliation.tenure);
  if (message.kind == Kind::beacon) on_beacon(message.sender, message.head<health::Beacon>());
  // So a primary knows all that its voters did, and a newcomer all that its primary does of its seat.
  if (message.kind == Kind::vote) learn(message.head<election::Vote>().newest);
  if (message.kind == Kind::welcome && node_ < kVoters) on_welcome(message.head<Welcome>());
  // Nor is a newcomer heard while its seat's vacancy is only proposed, or it would expect a tenure below
  // that.
  return !is_replaced() && newest_[message.sender] >= proposed_[message.sender];
}

void Succession::on_welcome(const Welcome& welcome) {
  learn(node_, welcome.newest);
  const bool is_answer = welcome.nonce.incarnation != Incarnation{};  // One to all tells of no seat.
  if (is_answer && own_ == kNewcomer && held_[node_] == 0) held_[node_] = newest_[node_] + 1;
}

void Succession::on_beacon(NodeId voter, const health::Beacon& beacon) {
  // A plain replica tells nobody what it learns. So it takes no folder's word for its own seat, or it alone
  // could come to ignore a folder that the voters accept.
  for (NodeId seat = 0; seat < kVoters; seat++) {
    if (node_ < kVoters || seat != voter) learn(seat, beacon.newest[seat]);
    if (beacon.newest[seat] != newest_[seat]) continue;
    heard_ago_[seat] = std::max(heard_ago_[seat], as_age(beacon.retired_ns_ago[seat]));
    has_heard_of_seat_ |= seat == node_;
  }
  if (!seated_ || voter == node_ || beacon.roster[node_] != *seated_) return;
  consulted_[voter] = true;
  if (beacon.newest[node_] != own_) return;
  witnesses_[voter] = true;
  if (!is_witnessed()) return;
  held_ = {};
  held_[node_] = own_;
}

void Succession::pardon(Tenure vacated) {
  if (held_[node_] >= vacated || is_replaced()) return;
  is_pardon_unsynced_ = true;
  if (is_witnessed()) {
    own_ = held_[node_] = vacated;
    learn(node_, own_);
  } else {
    held_[node_] = vacated + 1;
    on_seat(std::nullopt);
  }
}

void Succession::on_seat(std::optional<Incarnation> seated) {
  if (is_retired()) {
    own_ = held_[node_];
    return;
  }
  seated_ = seated;
  if (!seated) {
    // Whoever has the seat now may take the same tenure.
    own_ = kNewcomer;
    consulted_ = witnesses_ = {};
  } else if (own_ == kNewcomer && consulted_.count() >= kMajority) {
    // Any three of the other four include a witness of the last tenure.
    own_ = std::max(newest_[node_] + 1, held_[node_]);
    learn(node_, own_);
  }
}

std::vector<std::string> Succession::warnings(Instant since) const {
  if (is_replaced()) {
    return {fmt::format(
        "this machine has been replaced as voter {}, or retired, and takes no part. Stop it for good. "
        "Only if it has no replacement, move its folder away, keep it, and start it with none",
        node_)};
  }
  std::vector<std::string> found;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (heard_replaced_[voter] < since) continue;
    found.push_back(fmt::format(
        "a machine that was retired or replaced as voter {} is running, and is ignored. Its own log says "
        "so: stop it for good",
        voter));
  }
  return found;
}

}  // namespace tidecast::replication
