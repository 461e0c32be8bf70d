#include "replication/health_check.hpp"

#include "base/coverage.hpp"
#include "base/node_list.hpp"
#include "health/constants.hpp"

namespace tidecast::replication {
namespace {

std::uint32_t in_ms(Duration time) { return std::min<std::int64_t>(time / 1ms, UINT32_MAX); }

std::uint16_t in_permille(double share) { return static_cast<std::uint16_t>(1000 * share); }

}  // namespace

void HealthCheck::on_beacon(Instant now, NodeId sender, const health::Beacon& beacon, Bytes tail) {
  if (!beacon.is_copy) listener_.on_beacon(sender, beacon);
  if (beacon.trial_mtu != 0) return;
  voters_[sender] = {beacon, now};
  if (!context_.settings.is_voter()) return;
  context_.handicaps.on_beacon(now, sender, beacon.access);
  if (const auto present = take<health::Roll::Present>(tail)) roll_.on_present(now, *present);
  if (beacon.is_copy) return;
  context_.send(sender, frame::Kind::echo,
                health::Echo{beacon.epoch, beacon.number, context_.host.unix_ns()});
  if (beacon.primary != sender) return;
  wait_.inherit(beacon.epoch, beacon.waits);
  note_pace(beacon);
}

void HealthCheck::note_pace(const health::Beacon& primarys) {
  if (primarys.epoch >= last_pace_.first) last_pace_ = {primarys.epoch, primarys.pace};
}

void HealthCheck::on_take_over(Epoch epoch, const health::Waits& waits) {
  handed_ = epoch.next();
  if (waits != health::Waits{}) wait_.inherit(handed_, waits);
}

void HealthCheck::plead(Epoch epoch, std::optional<NodeId> successor) {
  plea_ = {1, static_cast<std::uint8_t>(successor ? *successor + 1 : 0)};
  plea_epoch_ = epoch;
  pleas_left_ = health::kPleadingBeacons;
}

void HealthCheck::on_submit(Instant now, const std::optional<Ticket>& ticket) {
  if (!write_) write_ = Write{now};
  if (!write_->ticket) write_ = Write{write_->offered, now, ticket};
}

writes::Date HealthCheck::date(Instant now) {
  const std::optional<Duration> lead = dates_.trusted_lead(now, context_.host.unix_ns());
  return lead ? writes::Date{Clock::now, *lead} : writes::Date{};
}

void HealthCheck::check_date(Instant now) {
  const std::int64_t unix_ns = context_.host.unix_ns();
  const bool is_doubted = !dates_.trusted_lead(now, unix_ns) && dates_.has_evidence(now);
  date_doubted_ = is_doubted ? std::min(date_doubted_, now) : Instant::max();
  context_.handicaps.set_wrong_dates(dates_.outliers(now, unix_ns));
  const bool is_disputed = now - context_.timers().lasting_handicap >= date_doubted_;
  if (std::exchange(is_date_disputed_, is_disputed) || !is_disputed) return;
  context_.note(
      Host::Level::warning,
      "this voter's date is not that of two others, or is before one that they had agreed on, so it "
      "fails every RECENT while it leads");
}

void HealthCheck::on_report(Instant now, const Report& report, Primary& primary) {
  if (report.hearing.mtu != 0 && (frame_mtu_ == 0 || report.hearing.mtu < frame_mtu_))
    fit_frames(now, primary);
}

void HealthCheck::measure(Instant now, const Primary* primary) {
  refusals_.on_turn(now, context_.serves_until);
  if (now < context_.serves_until) last_served_ = now;
  if (!context_.settings.is_voter()) return;
  const Log& log = context_.log;
  syncs_.on_turn(now, log.end().position, log.synced());
  if (log.disk().is_checkpointing()) {
    checkpoint_sync_ = std::max(checkpoint_sync_.value_or(1ns), syncs_.lag(now));
  } else if (checkpoint_sync_) {
    last_checkpoint_sync_ = *std::exchange(checkpoint_sync_, std::nullopt);
  }
  if (!write_) return;
  // One that waits is offered on every turn, until its client goes away.
  const bool is_abandoned = now - write_->last_offered > context_.timers().report_life();
  if (!primary || (write_->ticket ? primary->is_settled(*write_->ticket) : is_abandoned)) write_.reset();
}

Census HealthCheck::take_census(Instant now, NodeId primary) const {
  return {context_.directory, roll_, now - context_.timers().report_life(), primary};
}

health::Access HealthCheck::own_access() const {
  health::Access access = context_.host.access();
  const log::Site& record = context_.log.end().site;
  if (!record.is_bound() && site::role_of(record, context_.cluster) != site::Role::warm)
    access.lacks_other_site = 0;
  return access;
}

health::Beacon HealthCheck::make_beacon(Instant now, const Role& role, const Census& census) const {
  return {.epoch = role.epoch,
          .number = static_cast<std::uint64_t>(now.time_since_epoch() / context_.timers().beacon()),
          .sync_ns = syncs_.lag(now).count(),
          .primary = role.heard.value_or(kEveryone),
          .backers = census.backers[context_.settings.node],
          .doubts_clock = role.doubts_clock,
          .can_lead = role.can_lead,
          .catchup = context_.settings.catchup,
          .count = beacons_sent_,
          .missed_permille = in_permille(trial_commits_.missed_share(now)),
          .waits = role.primary ? wait_.current(now) : health::Waits{},
          .checkpoint_sync_ns = std::max(last_checkpoint_sync_, checkpoint_sync_.value_or(0ns)).count(),
          .catchup_b = context_.settings.catchup_b,
          .newest = context_.succession.synced(),
          .roster = context_.log.end().roster,
          .clients = context_.settings.clients,
          .access = own_access(),
          .plea = pleas_left_ > 0 && plea_epoch_ == role.epoch ? plea_ : health::Plea{},
          .retired_ns_ago = context_.succession.retired_ns_ago(),
          .pace = context_.counters.flow.pace};
}

void HealthCheck::send_copy(NodeId to, health::Beacon beacon, Bytes tail) {
  beacon.is_copy = 1;
  context_.send(to, frame::Kind::beacon, beacon, tail);
}

void HealthCheck::send_beacon(Instant now, const Role& role) {
  const Census census = take_census(now, role.heard.value_or(kEveryone));
  if (std::exchange(has_enrolled_, false) && role.is_member) {
    const health::Beacon early = make_beacon(now, role, census);
    const health::Roll::Present roll = roll_.saved();
    for (NodeId voter = 0; voter < kVoters; voter++) {
      if (voter != context_.settings.node) send_copy(voter, early, bytes_of(roll));
    }
  }
  if (now < next_beacon_) return;
  const Duration interval = context_.timers().beacon();
  const std::int64_t number = now.time_since_epoch() / interval;
  next_beacon_ = Instant((number + 1) * interval);
  if (!role.is_member) return;
  trial_commits_.on_sent(number);
  dates_.on_beacon_sent(now, number);
  check_date(now);
  if (role.primary) wait_.lead(now, role.epoch);
  if (role.heard) roll_.recount(now - context_.timers().report_life());
  beacons_sent_++;
  const health::Beacon beacon = make_beacon(now, role, census);
  if (pleas_left_ > 0) pleas_left_--;
  context_.handicaps.on_beacon(now, context_.settings.node, beacon.access);
  broadcast(beacon, health::kBaseMtu, bytes_of(role.primary ? census.present : roll_.saved()));
  if (!role.primary && beacon.primary < kVoters && ++unechoed_[beacon.primary] > health::kUnechoedBeacons)
    send_copy(beacon.primary, beacon);
  if (!role.primary) return;
  note_pace(beacon);
  if (beacons_sent_ % health::kBeaconsPerTrial == 0) try_sizes();
  fit_frames(now, *role.primary);
  hear_pleas(now, *role.primary);
  judge(now, *role.primary, census);
}

void HealthCheck::broadcast(const health::Beacon& beacon, std::size_t mtu, Bytes tail) {
  padded_.assign(tail.begin(), tail.end());
  padded_.resize(frame::max_body(mtu) - sizeof beacon);
  context_.send(kEveryone, frame::Kind::beacon, beacon, padded_);
}

health::Roll::Nodes HealthCheck::known_nodes() const {
  health::Roll::Nodes known = take_census({}, kEveryone).present.ever;
  for (NodeId voter = 0; voter < kVoters; voter++) known.add(voter);
  return known;
}

std::optional<std::string> HealthCheck::warning(Instant now) const {
  const std::vector<NodeId> missing = roll_.missing(now, context_.timers().report_life(), [&](NodeId node) {
    const Directory::Entry* entry = context_.directory.find(node);
    return entry && entry->heard != Instant{};
  });
  if (missing.empty()) return std::nullopt;
  return fmt::format("replicas that an earlier primary heard are stopped or cut off: {}", list_of(missing));
}

void HealthCheck::begin_reign(Epoch epoch) {
  context_.counters.failovers += epoch != handed_ && (reign_ != Epoch{} || listener_.has_heard_primary());
  judge_ = health::Judge(context_.timers().beacon());
  write_.reset();
  reign_ = epoch;
  frame_mtu_ = 0;
  try_sizes();
}

void HealthCheck::try_sizes() {
  const auto try_size = [&](std::size_t mtu) {
    broadcast(
        {.epoch = reign_, .primary = context_.settings.node, .trial_mtu = static_cast<std::uint16_t>(mtu)},
        mtu);
  };
  const std::size_t own = own_mtu();
  try_size(own);
  for (const std::size_t mtu : health::kTrialMtus) {
    if (mtu < own) try_size(mtu);
  }
}

void HealthCheck::fit_frames(Instant now, Primary& primary) {
  std::optional<std::pair<std::size_t, NodeId>> least;
  for (const Directory::Entry& entry : context_.directory.entries()) {
    const health::Hearing& hearing = entry.report.hearing;
    const bool is_known = entry.report.epoch == reign_ && hearing.mtu >= health::kBaseMtu &&
                          entry.heard >= now - context_.timers().bound_life();
    if (is_known && (!least || hearing.mtu < least->first)) least = {hearing.mtu, entry.node};
  }
  if (!least) return;
  const std::size_t own = own_mtu(), mtu = std::min(least->first, own);
  if (std::exchange(frame_mtu_, mtu) == mtu) return;
  primary.set_max_body(frame::max_body(mtu));
  if (mtu == own) return;
  cover<"health: smaller frames">();
  if (now < next_size_note_) return;
  next_size_note_ = now + 10s;
  context_.note(Host::Level::warning,
                "sending frames of {} bytes, though this node's MTU is {}: larger ones do not reach node {}",
                mtu, own, least->second);
}

void HealthCheck::hear_pleas(Instant now, Primary& primary) {
  for (auto& [beacon, when] : voters_) {
    const health::Plea plea = std::exchange(beacon.plea, {});
    if (!plea.is_made || beacon.epoch != reign_) continue;
    primary.hand_over(now, plea.successor > 0 ? std::optional<NodeId>(plea.successor - 1) : std::nullopt);
  }
}

void HealthCheck::judge(Instant now, Primary& primary, const Census& census) {
  if (primary.successor()) return;
  const Timers& timers = context_.timers();
  const NodeId self = context_.settings.node;
  std::array<health::Standby, kVoters> standbys;
  std::size_t count = 0;
  for (NodeId node = 0; node < kVoters; node++) {
    const auto& [beacon, when] = voters_[node];
    if (when < now - health::kCommitWindow * timers.beacon()) continue;
    const bool is_current = when >= now - timers.beacon_life() && beacon.primary == self;
    const auto received = is_current ? primary.received_by(node, now) : std::nullopt;
    standbys[count++] = {node,
                         beacon,
                         census.opponents[node],
                         received,
                         context_.handicaps.of(node),
                         std::is_lt(context_.handicaps.compare(now, node))};
  }
  const health::Self own{syncs_, trial_commits_.missed_share(now), census.plain_replicas,
                         checkpoint_sync_.has_value(), context_.handicaps.of(self)};
  const auto verdict = judge_.weigh(now, own, std::span(standbys).first(count));
  if (!verdict) return;
  // No node has a newer proof than the primary.
  const bool serves_none = last_served_ < now - health::kCommitWindow * timers.beacon();
  const bool hears_none = own.plain_replicas == 0 && census.present.ever.bits != health::Roll::Nodes{}.bits;
  if (!wait_.is_over(now, verdict->symptoms, verdict->stops_reads || serves_none || hears_none)) return;
  cover<"health: giving way">();
  context_.note(Host::Level::warning, "giving way to node {}: {}", verdict->successor, verdict->reason());
  context_.counters.health_handovers++;
  primary.give_way(now, verdict->successor, wait_.for_successor(now, verdict->symptoms));
}

void HealthCheck::complete(Instant now, Report& report) const {
  report.hearing = listener_.hearing();
  report.sync_ms = in_ms(syncs_.recent_lag(now, 1s));
  report.writes_stalled_ms = write_ ? in_ms(now - write_->offered) : 0;
  report.missed_permille = in_permille(trial_commits_.missed_share(now));
  report.refused_permille = in_permille(refusals_.share());
  report.mtu = own_mtu();
}

}  // namespace tidecast::replication
