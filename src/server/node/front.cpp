#include "node/front.hpp"

#include <thread>

#include "disk/backup_stream.hpp"
#include "writes/room.hpp"

namespace tidecast::node {
namespace {

using replication::Report;

// For how long INFO holds out for a fresh state. A thread that is merely short of a core answers well within
// it.
constexpr Duration kPatience = 250ms;

[[noreturn]] void redirect(const Address& primary) {
  fail("NOTPRIMARY{}{}", primary ? " " : "", primary ? primary.to_string() : "");
}

void expect_primary(const replication::Peer& peer) {
  if (!peer.is_primary()) redirect(peer.primary_clients(Clock::now()));
}

}  // namespace

bool Front::refresh(Instant asked) {
  if (bulletin_.published() >= asked) return true;
  const Instant now = Clock::now();
  bulletin_.want(now);
  return now - asked > kPatience || bulletin_.overdue(now) > kPatience;
}

Vitals Front::vitals() const {
  Vitals vitals = bulletin_.read();
  const Instant now = Clock::now();
  if (now - vitals.taken > kPatience && bulletin_.overdue(now) > Duration{})
    vitals.age(now, machine_.table().publisher().deadline());
  return vitals;
}

resp::Fields Front::info() {
  const Vitals latest = vitals();
  resp::Fields fields = latest.info(config_.node);
  add(fields,
      {{"staleness_us", static_cast<std::uint64_t>(config_.timers.staleness / 1us)},
       {"unix_us", static_cast<std::uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us)},
       {"snapshots_running", machine_.donor().snapshots_running()},
       {"snapshots_given", machine_.donor().snapshots_given()},
       {"logs_given", machine_.donor().logs_given()}});
  const Secrets* const secrets = secrets_;
  if (secrets) add(fields, secrets->info());
  const writes::Room least = writes::Room(latest.capacity).leaving(secrets ? secrets->most_keep_free() : 0);
  add(fields, {{"memory_limit", least.values}});
  if (site_link_) add(fields, site_link_->info());
  if (latest.disk) {
    const disk::Disk::Statistics& statistics = *latest.disk;
    const disk::LogDuties& log = machine_.log_duties();
    add(fields, {{"log_busy_us", log.writing.microseconds()},
                 {"log_busy_turns", log.writing.turns()},
                 {"log_cpu_busy_us", log.writing.running_microseconds()},
                 {"waited_for_checkpoint_us", log.held.microseconds()}});
    add(fields, {{"syncs", statistics.syncs},
                 {"checkpoints", statistics.checkpoints},
                 {"log_bytes", statistics.log_bytes},
                 {"log_bound_bytes", statistics.log_bound_bytes},
                 {"log_lasts_ms", static_cast<std::uint64_t>(statistics.log_lasts.count())},
                 {"disk_free_bytes", statistics.free_bytes},
                 {"oldest_logged_seq", statistics.oldest.value}});
  }
  return fields;
}

resp::Series Front::series() {
  Vitals latest = vitals();
  latest.series.write_lag_at_least = std::move(latest.counters.lags.at_least);
  latest.series.write_lag_at_most = std::move(latest.counters.lags.at_most);
  return std::move(latest.series);
}

std::vector<resp::Fields> Front::nodes() {
  const Vitals latest = vitals();
  return latest.nodes(config_.node, Clock::now());
}

NodeId Front::hand_over(std::optional<NodeId> to, bool may_relay) {
  // This request came through the very port that the other voters cannot reach.
  if (to == config_.node && vitals().is_unreached) machine_.set_vouched(true);
  Duration patience = 10 * config_.timers.election;
  Epoch epoch;
  NodeId leader = config_.node;
  const auto begin = [&] {
    epoch = peer_.epoch();
    if (may_relay && config_.node < kVoters && !peer_.is_primary()) {
      leader = peer_.primary(Clock::now()).value_or(kEveryone);
      if (leader == kEveryone) redirect({});
      if (to != leader) peer_.plead_for_handover(to);
      patience += (health::kPleadingBeacons + 1) * config_.timers.beacon();
      return true;
    }
    expect_primary(peer_);
    return to == config_.node || peer_.hand_over(Clock::now(), to);
  };
  // A new primary has no successor until its epoch is open and that standby has confirmed it.
  for (const Instant limit = Clock::now() + patience; !mailbox_.ask(begin);) {
    if (Clock::now() >= limit) {
      if (to) {
        fail(
            "ERR node {} is not a joined standby in contact with the primary, or clients or the other site "
            "cannot use it",
            *to);
      }
      fail("ERR no joined standby is in contact with the primary");
    }
    std::this_thread::sleep_for(config_.timers.heartbeat);
  }
  if (to == leader) return leader;
  for (const Instant limit = Clock::now() + patience; Clock::now() < limit;) {
    const auto primary =
        mailbox_.ask([&] { return peer_.epoch() > epoch ? peer_.primary(Clock::now()) : std::nullopt; });
    if (primary && to && primary != to) fail("ERR node {} became primary instead", *primary);
    if (primary) return *primary;
    std::this_thread::sleep_for(config_.timers.heartbeat);
  }
  fail("ERR the standby did not take over in time");
}

void Front::raise_capacity(std::uint64_t bytes, const std::set<NodeId>& without) {
  const replication::Rise rise{bytes, without};
  mailbox_.ask([&] { expect_primary(peer_); });
  for (const Instant limit = Clock::now() + config_.timers.sync_overdue; Clock::now() < limit;) {
    if (mailbox_.ask([&] { return peer_.raise_capacity(Clock::now(), rise); })) return;
    std::this_thread::sleep_for(1ms);
  }
  fail("UNKNOWN the new capacity was not acknowledged in time: ask again");
}

void Front::finish_upgrade(Format format, const std::set<NodeId>& without) {
  const replication::Upgrade upgrade{format, without, Clock::now()};
  mailbox_.ask([&] { expect_primary(peer_); });
  const Instant limit = upgrade.asked + config_.timers.report_life() + config_.timers.sync_overdue;
  for (; Clock::now() < limit; std::this_thread::sleep_for(5ms)) {
    const bool is_done = mailbox_.ask([&] {
      if (!peer_.is_primary()) fail("UNKNOWN the primary has changed: ask again");
      return peer_.finish_upgrade(Clock::now(), upgrade);
    });
    if (is_done) return;
  }
  fail("UNKNOWN the new format was not acknowledged in time: ask again");
}

void Front::inquire(const std::shared_ptr<resp::Inquiry>& inquiry) {
  constexpr Duration kLongestInquiry = 500ms;  // The asker takes a longer silence for a cut link.
  if (site_link_) site_link_->on_question(inquiry->arrived, inquiry->question);
  mailbox_.post([this, inquiry, limit = inquiry->arrived + kLongestInquiry] {
    const Instant now = Clock::now();
    if (site::Liaison* liaison = peer_.site())
      inquiry->answer = liaison->answer(now, inquiry->question, inquiry->arrived);
    inquiry->has_met_primary = peer_.is_primary();
    if (!inquiry->answer && peer_.is_primary() && now < limit) return false;
    inquiry->is_done = true;
    inquiry->notify();
    return true;
  });
}

void Front::expect_to_lead_a_pair() {
  const Vitals latest = vitals();
  if (latest.closed) fail("NOTLIVE {}", table::name(*latest.closed));
  if (latest.primary != config_.node) redirect(latest.primary_clients);
  if (!latest.sites) return;  // Its epoch is opening.
  if (latest.sites->role == site::Role::alone) fail("ALONE this site has no partner");
  if (!site_link_) fail("ERR this primary has no site.partner setting, so it cannot hear the other site");
}

Sequence Front::order_site(const site::Order& order, const std::stop_token& stop) {
  constexpr Duration kLongestOrder = 8s;
  static constexpr const char* kAdvice = "`tidecast site status` shows whether the command took effect";
  std::optional<std::pair<Epoch, std::uint64_t>> begun;
  const auto advance = [&]() -> std::optional<Sequence> {
    site::Liaison* const liaison = peer_.site();
    if (!begun) {
      expect_primary(peer_);
      if (liaison) begun = {peer_.epoch(), liaison->begin(Clock::now(), order)};
      return std::nullopt;
    }
    if (!liaison || peer_.epoch() != begun->first) fail("UNKNOWN the primary has changed: {}", kAdvice);
    return liaison->result(begun->second);
  };
  for (const Instant limit = Clock::now() + kLongestOrder; Clock::now() < limit && !stop.stop_requested();) {
    if (const std::optional<Sequence> number = mailbox_.ask(advance)) return *number;
    std::this_thread::sleep_for(1ms);
  }
  fail("UNKNOWN it was not acknowledged in time, and may yet be: {}", kAdvice);
}

bool Front::retire_voters(std::bitset<kVoters> voters, std::optional<Tenures>& before) {
  return mailbox_.ask([&] { return peer_.retire_voters(Clock::now(), voters, before); });
}

void Front::send_snapshot(const Sink& sink, const std::stop_token& stop) { send_current(sink, stop, false); }

void Front::send_part(const Sink& sink, const std::stop_token& stop, const snapshot::Scan& scan) {
  send_current(sink, stop, false, scan);
}

void Front::send_warm_snapshot(const Sink& sink, const std::stop_token& stop) {
  send_current(sink, stop, true);
}

void Front::send_current(const Sink& sink, const std::stop_token& stop, bool may_be_warm,
                         const snapshot::Scan& scan) {
  // A node that serves holds every write acknowledged before the request, give or take the staleness bound.
  for (const Instant limit = Clock::now() + 10 * config_.timers.probe;; std::this_thread::sleep_for(1ms)) {
    const Report report = mailbox_.ask([&] { return peer_.report(Clock::now()); });
    const bool is_excused = may_be_warm && report.condition == table::Condition::warm;
    if (table::is_of_site(report.condition) && !is_excused) fail("STALE {} 0", table::name(report.condition));
    if (report.serving && !machine_.table().view().was_held()) break;
    if (Clock::now() > limit) fail("STALE {} 0", table::name(report.condition));
  }
  disk::send_backup(machine_.feed(), sink, stop, machine_.disk(), snapshot::Purpose::client, scan);
}

void Front::send_last_known(const Sink& sink, const std::stop_token& stop) {
  const Report report = mailbox_.ask([&] { return peer_.report(Clock::now()); });
  if (report.applied == Sequence{} || report.condition == table::Condition::damaged)
    fail("ERR this node's table is empty, half loaded or damaged");
  disk::send_backup(machine_.feed(), sink, stop, machine_.disk(), snapshot::Purpose::last_known);
}

}  // namespace tidecast::node
