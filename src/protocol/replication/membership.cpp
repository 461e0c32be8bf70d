#include "replication/membership.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/cluster_id.hpp"
#include "base/error.hpp"
#include "election/messages.hpp"
#include "log/lineage.hpp"

namespace tidecast::replication {

using frame::Kind;
using frame::Stage;

constexpr int kBeaconsRemembered = 100;

constexpr std::string_view kOrElse =
    "Only if the named cluster is serving, and this voter is meant for it, move the folder away, keep it, "
    "and "
    "start with none";

void expect_named_cluster(ClusterId named, ClusterId own, bool is_empty) {
  if (named && own && named != own) {
    fail(
        "the `cluster` setting names {}, and this voter's folder belongs to cluster {}: correct the setting. "
        "{}",
        to_string(named), to_string(own), kOrElse);
  }
  if (named && !own && !is_empty) {
    fail(
        "the `cluster` setting names {}, and this voter's folder is for a new cluster: remove the setting. "
        "{}",
        to_string(named), kOrElse);
  }
}

Membership::Membership(Context& context, const log::Promise& promise, Instant now)
    : context_(context),
      cluster_(promise.cluster),
      is_member_(promise.is_member),
      was_founded_(promise.founded),
      restore_at_(promise.restore_at),
      // A primary that is silent for longer is replaced.
      listens_until_(context.settings.cluster ? now : now + context.timers().election),
      strangers_(context.timers()) {
  const ClusterId named = context.settings.cluster;
  if (!context.settings.is_voter() && named && named != cluster_) cluster_ = {};
  expect_named_cluster(named, cluster_, stage() == Stage::empty);
  announce();
}

void Membership::announce() {
  context_.cluster = cluster_;
  context_.host.set_affiliation({cluster_, stage(), context_.succession.own()});
}

Stage Membership::stage() const {
  if (is_member_) return Stage::member;
  // A plain replica is bound by its settings, and not by a kept table.
  const bool has_log = context_.settings.is_voter() && context_.log.end().position > Position{};
  return was_founded_ || has_log ? Stage::founding : Stage::empty;
}

log::Promise Membership::stamp(log::Promise promise) const {
  promise.cluster = cluster_;
  promise.is_member = is_member_;
  promise.restore_at = restore_at_;
  if (is_newcomer_) promise.founded = false;  // Or a start would take its log for lost.
  promise.secret = is_member_ ? context_.table.secret() : SlotSecret{};
  context_.succession.stamp(promise);
  return promise;
}

bool Membership::admits(Instant now, const frame::Message& message) {
  const auto [cluster, their_stage, tenure] = message.affiliation;
  if (!is_member_ && message.sender < kVoters) note_founder(now, message);
  if (cluster_ && cluster == cluster_) [[likely]] {
    if (their_stage != Stage::member || message.sender >= kVoters) return true;
    settle(cluster_, true);
    if (message.sender != context_.settings.node) strangers_.hear_member(now, message.sender);
    return true;
  }
  if (message.kind == Kind::vote_request || frame::is_primarys(message.kind)) on_called(now);
  note_offer(now, message);
  // A voter answers only a request that it admits, and takes the candidate's id only with a real vote.
  if (message.kind == Kind::vote)
    return message.head<election::Vote>().candidate == context_.settings.incarnation;
  if (message.kind == Kind::vote_request && may_vote_for(now, message)) return true;
  const bool is_running = frame::is_primarys(message.kind) && their_stage == Stage::member;
  if (is_running && adopts(now, cluster)) return true;

  // A probe does not show whether two folders without a cluster are related, nor does an empty log.
  const bool shows_log = message.kind == Kind::vote_request && !message.tail().empty();
  const bool may_be_related = !is_member_ && their_stage != Stage::member && !shows_log;
  if (!may_be_related) strangers_.hear(now, {cluster, their_stage}, message.sender, is_running);
  return false;
}

bool Membership::may_list(const frame::Message& message) const {
  const Stage theirs = message.affiliation.stage;
  return theirs == Stage::empty || stage() == Stage::empty || (theirs != Stage::member && !is_member_);
}

// Time in which it heard nobody does not count as listening: its link may have been down.
void Membership::on_called(Instant now) {
  const Timers& timers = context_.timers();
  if (std::exchange(called_, now) < now - timers.deaf_after()) listens_until_ = now + timers.election;
}

void Membership::note_founder(Instant now, const frame::Message& message) {
  founders_[message.sender] = {now, message.affiliation.stage};
  const bool shows_log = message.kind == Kind::vote_request && !message.tail().empty();
  if (shows_log || message.affiliation.stage == Stage::member) heard_log_ = now;
}

std::vector<NodeId> Membership::uninitialised(Instant now) const {
  const Instant since = now - context_.timers().lonely_report_life();
  if (is_member_ || context_.log.end().position > Position{} || heard_log_ > since) return {};
  std::vector<NodeId> found;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    const auto heard = founders_.find(voter);
    const bool is_own = voter == context_.settings.node;
    if (!is_own && (heard == founders_.end() || heard->second.first < since)) return {};
    if ((is_own ? stage() : heard->second.second) == Stage::empty) found.push_back(voter);
  }
  return found;
}

void Membership::note_offer(Instant now, const frame::Message& message) {
  const auto [cluster, their_stage, tenure] = message.affiliation;
  if (stage() != Stage::empty || !cluster || their_stage != Stage::member || message.sender >= kVoters)
    return;
  if (!fits_prefix(cluster)) return;
  Offer& offer = offers_[cluster];
  offer.voters[message.sender] = true;
  offer.has_primary |= frame::is_primarys(message.kind);
  offer.heard = now;
}

// One or two voters may be all that is up of its own cluster, or may only have wrong folders. So they count
// for as long as they run.
std::vector<ClusterId> Membership::offers(Instant now) const {
  const Instant since = now - kBeaconsRemembered * context_.timers().beacon();
  std::vector<ClusterId> found;
  for (const auto& [cluster, offer] : offers_) {
    if (offer.has_primary || offer.voters.count() >= kMajority || offer.heard > since)
      found.push_back(cluster);
  }
  return found;
}

bool Membership::fits_prefix(ClusterId cluster) const {
  return !cluster || to_string(cluster).starts_with(context_.settings.cluster_prefix);
}

std::optional<std::string> Membership::prefix_warning() const {
  if (!is_member_ || context_.settings.cluster || fits_prefix(cluster_)) return std::nullopt;
  return fmt::format(
      "this is cluster {0}, but `cluster_prefix` is {1}, so a new node with these settings would not join "
      "it. Unless this is a drill, run `tidecast configure` with `--cluster {0}`, deploy the settings, and "
      "restart "
      "the voters one at a time, since a node reads this setting only as it starts",
      to_string(cluster_), context_.settings.cluster_prefix);
}

bool Membership::is_free_to_choose(Instant now, ClusterId cluster) const {
  const ClusterId named = context_.settings.cluster;
  if (named) return cluster == named;
  // A drill that is founded from a copy of these settings has that half too.
  if (cluster && context_.settings.cluster_prefix.size() == kClusterPrefixDigits) return false;
  return now >= listens_until_ && fits_prefix(cluster) &&
         std::ranges::all_of(offers(now), [&](ClusterId offered) { return offered == cluster; });
}

bool Membership::awaits_restore() const {
  return restore_at_ > Position{} && context_.log.end().position <= restore_at_;
}

bool Membership::may_vote_for(Instant now, const frame::Message& message) const {
  const auto [cluster, their_stage, tenure] = message.affiliation;
  if (is_member_ || !context_.settings.is_voter()) return false;
  if (stage() == Stage::empty)
    return is_free_to_choose(now, cluster) && (!cluster_ || their_stage != Stage::member);
  if (their_stage == Stage::member) return false;
  const log::History own = lineage(), theirs = log::History::of(message.tail());
  if (awaits_restore()) {
    // Another restore may take that one's place, unless this folder may be the last to hold something.
    const log::Point& end = context_.log.end();
    if (log::restore_at(theirs) == Position{}) return false;
    if (own.size > 0) return log::shared_prefix(end, theirs) == end.position;
  }
  if (own.size > 0) return log::is_related(own, theirs);
  const auto request = message.head<election::VoteRequest>();
  // It has voted in a founding, and may have missed the opening record of a rival that won earlier.
  if (cluster_ && cluster) return log::is_unused_but_for_openings(theirs, request.end);
  // A folder from `init` says that nothing was lost with it, which can be true only of a new cluster.
  return log::is_unused(theirs) && (theirs.size == 0 || theirs.entries().back().epoch == request.last_epoch);
}

log::History Membership::lineage() const {
  return is_member_ ? log::History{}
                    : log::lineage(context_.log.epochs().entries(), context_.log.end().position);
}

bool Membership::adopts(Instant now, ClusterId cluster) {
  const bool has_voted = cluster_ && context_.settings.is_voter();
  if (has_voted || !cluster || stage() != Stage::empty) return false;
  if (!is_free_to_choose(now, cluster)) return false;
  settle(cluster, true);
  return true;
}

bool Membership::may_stand(Instant now) const {
  if (context_.succession.is_replaced() || awaits_restore()) return false;
  return cluster_ || stage() != Stage::empty || is_free_to_choose(now, {});
}

void Membership::on_standing() {
  if (cluster_) return;
  // Settings get copied and used again, so they never give the whole id, and give a restore none of it.
  const std::string prefix = context_.log.end().position == Position{}
                                 ? context_.settings.cluster_prefix.substr(0, kClusterPrefixDigits)
                                 : "";
  const std::string drawn = to_string(ClusterId{context_.random.next() | 1});
  settle(parse_cluster_id(prefix + drawn.substr(prefix.size())).value(), false);
}

void Membership::on_granted(const frame::Message& request) {
  if (!is_member_) restore_at_ = log::restore_at(log::History::of(request.tail()));
  settle(request.affiliation.cluster, is_member_);
}

void Membership::on_joined() {
  settle(cluster_, true);
  is_newcomer_ = false;
}

void Membership::seek_tenure() {
  const Tenure before = context_.succession.own();
  context_.succession.on_seat(context_.log.is_seated() ? std::optional(context_.settings.incarnation)
                                                       : std::nullopt);
  if (context_.succession.own() != before) announce();
}

void Membership::seek_pardon() {
  const Settings& own = context_.settings;
  const Tenure vacated = context_.log.vacated()[own.node], before = context_.succession.own();
  const log::Roster& roster = context_.log.end().roster;
  if (vacated == 0 || roster[own.node] != own.incarnation || std::ranges::none_of(roster, is_vacancy)) return;
  context_.succession.pardon(vacated);
  if (context_.succession.own() != before) announce();
}

void Membership::settle(ClusterId cluster, bool is_member) {
  if (cluster == cluster_ && is_member == is_member_) return;
  require(!is_member_, "a member keeps its cluster");
  cluster_ = cluster;
  is_member_ = is_member;
  if (is_member) context_.note(Host::Level::info, "this node is a member of cluster {}", to_string(cluster));
  if (is_member) restore_at_ = {};
  is_newcomer_ = is_member && (context_.log.end().position == Position{} || !context_.log.has_synced());
  announce();
}

std::vector<std::string> Membership::warnings(Instant now, bool hears_primary) const {
  const ClusterId named = context_.settings.cluster;
  if (const auto heard = offers(now); stage() == Stage::empty && !named && heard.size() > 1) {
    return {
        fmt::format("this node is empty, and has heard two clusters, {} and {}. Name one in its `cluster` "
                    "setting, or stop the other, and restart it",
                    to_string(heard[0]), to_string(heard[1]))};
  }
  if (awaits_restore() && !hears_primary && heard_log_ < now - context_.timers().lonely_report_life()) {
    return {
        "this voter has voted for a restore or a recovery that never reached it in full, so it cannot lead: "
        "start the voter that has it. If that one's folder is lost, keep these, and repeat the restore or "
        "the "
        "recovery"};
  }
  if (const std::vector<NodeId> empty = uninitialised(now); !empty.empty()) {
    return {
        fmt::format("no voter has a log, and these have no folder from `init` either: {}. If one should hold "
                    "a restore, stop it, move its folder aside, "
                    "and run `restore` there. Only for a new cluster with no keys, stop them, remove their "
                    "folders, and run `init`",
                    fmt::join(empty, ", "))};
  }
  const std::vector<std::string> replaced =
      context_.succession.warnings(now - kBeaconsRemembered * context_.timers().beacon());
  std::vector<std::string> found = strangers_.describe(now, {{cluster_ ? cluster_ : named, stage()},
                                                             context_.settings.is_voter(),
                                                             hears_primary,
                                                             context_.settings.cluster_prefix});
  found.insert(found.end(), replaced.begin(), replaced.end());
  if (const auto text = prefix_warning()) found.push_back(*text);
  return found;
}

void Membership::report(Instant now, bool hears_primary) {
  if (!strangers_.take_news() && now < next_report_) return;
  next_report_ = now + context_.timers().probe;
  const std::vector<std::string> last = std::exchange(reported_, warnings(now, hears_primary));
  for (const std::string& text : reported_) {
    if (std::ranges::find(last, text) == last.end()) context_.note(Host::Level::warning, "{}", text);
  }
}

}  // namespace tidecast::replication
