#include "node/vitals.hpp"

#include <fmt/ranges.h>

#include <map>
#include <numeric>

#include "base/cluster_id.hpp"
#include "node/troubles.hpp"
#include "table/import_marker.hpp"

namespace tidecast::node {
namespace {

using replication::Directory;
using replication::Report;

std::string to_text(const Address& address) { return address ? address.to_string() : ""; }

std::string to_text(const std::vector<Address>& addresses) {
  std::string text;
  for (const Address& address : addresses) text += (text.empty() ? "" : " and ") + address.to_string();
  return text;
}

std::string lossy_sender(const Report& report, std::size_t side) {
  return report.lossy_from[side] ? std::to_string(report.lossy_from[side] - 1) : "";
}

// The fields that INFO and NODES share.
resp::Fields describe(NodeId node, const Report& report, std::optional<NodeId> primary) {
  const bool serves = report.serving && !table::is_of_site(report.condition);
  const std::string_view reason = serves ? "" : table::name(report.condition);
  return {{"node", node},
          {"role", node == primary  ? "primary"
                   : node < kVoters ? "standby"
                                    : "replica"},
          {"address", to_text(report.clients)},
          {"epoch", report.epoch.value},
          {"applied_seq", report.applied.value},
          {"serving", std::uint64_t{serves}},
          {"current", report.serving},
          {"reason", std::string(reason)},
          {"joined", report.joined},
          {"newest_format", report.newest_format},
          {"uptime_ms", report.uptime_ms},
          {"troubles", static_cast<std::uint64_t>(std::popcount(report.troubles))},
          {"trouble", describe_troubles(report.troubles)},
          {"folder_lost", static_cast<std::uint64_t>((report.troubles & bit(Trouble::folder_lost)) != 0)},
          {"log_paused", static_cast<std::uint64_t>((report.troubles & bit(Trouble::log_paused)) != 0)},
          {"disk_failed", static_cast<std::uint64_t>((report.troubles & bit(Trouble::disk_failed)) != 0)},
          {"disk_full", static_cast<std::uint64_t>((report.troubles & bit(Trouble::disk_full)) != 0)},
          {"date_disputed", static_cast<std::uint64_t>((report.troubles & bit(Trouble::date_disputed)) != 0)},
          {"keys", report.keys},
          {"memory_used", report.memory_used},
          {"memory_reserved", report.memory},
          {"gaps", report.gaps},
          {"ring_drops", report.ring_drops},
          {"repair_requests_sent", report.repair_requests_sent},
          {"log_catchups", report.log_catchups},
          {"snapshot_catchups", report.snapshot_catchups},
          {"dead_networks", report.dead_networks},
          {"lossy_networks", (report.lossy_from[0] ? 1UL : 0UL) | (report.lossy_from[1] ? 2UL : 0UL)},
          {"catchup_bytes", report.catchup_bytes},
          {"mtu", report.mtu},
          {"path_mtu", report.hearing.mtu},
          {"sync_ms", report.sync_ms},
          {"writes_stalled_ms", report.writes_stalled_ms},
          {"missed_permille", report.missed_permille},
          {"refused_permille", report.refused_permille}};
}

resp::Fields describe(const flow::Statistics& flow) {
  resp::Fields fields{{"writes_wait_for", std::string(flow::name(flow.waiting))},
                      {"pace_bytes_per_second", flow.pace},
                      {"making_room", static_cast<std::uint64_t>(flow.makes_room)},
                      {"frame_gap_us", static_cast<std::uint64_t>(flow.gap / 1us)},
                      {"flow_reports", flow.reports}};
  for (std::size_t wait = 1; wait < flow.waited.size(); wait++) {
    fields.push_back({fmt::format("waited_for_{}_us", flow::kWaitNames[wait]),
                      static_cast<std::uint64_t>(flow.waited[wait] / 1us)});
  }
  return fields;
}

resp::Fields describe(const log::Site& site, ClusterId own, std::optional<table::Condition> closed) {
  const site::Role role = site::role_of(site, own);
  const bool is_warm = role == site::Role::warm;
  const bool is_outsider = is_warm && site.partner != own;
  return {{"site_role", std::string(site::name(role))},
          {"site_bond", std::string(log::name(is_outsider ? log::Bond::alone : site.bond))},
          {"site_closed", std::string(closed ? table::name(*closed) : "")},
          {"site_partner", to_string(is_warm ? site.live : site.partner)},
          {"site_strict", site.strict},
          {"site_moves", site.moves},
          {"site_kept_seq", site.kept.value}};
}

resp::Fields describe(const site::Status& status) {
  resp::Fields fields{{"site_confirmed_seq", status.confirmed.value},
                      {"site_needed_capacity", status.needed_capacity},
                      {"site_differs", std::uint64_t{status.differs}},
                      {"site_stranded", std::uint64_t{status.is_stranded}},
                      {"site_copy_ahead_seq", status.copy_ahead_to.value}};
  if (!status.other) return fields;
  add(fields, {{"site_heard", to_string(status.other->cluster)},
               {"site_silence_ms", static_cast<std::uint64_t>(status.other->silence / 1ms)},
               {"site_lacking_writes", status.lacking},
               {"site_lag_ms", static_cast<std::uint64_t>(status.lag / 1ms)}});
  return fields;
}

}  // namespace

void add(resp::Fields& fields, const resp::Fields& more) {
  fields.insert(fields.end(), more.begin(), more.end());
}

void Vitals::take(Instant now, replication::Peer& peer, const Machine& machine, const Meters& meters) {
  const replication::Log& log = peer.log();
  const table::Table& table = machine.table();
  taken = now;
  report = peer.report(now);
  primary = peer.primary(now);
  primary_clients = peer.primary_clients(now);
  cluster = peer.cluster();
  tenure = machine.tenure();
  book = peer.book();
  era = log.applied().cold_start.tag;
  followed_era = peer.witnessed_era().value_or(era);
  site = log.applied().site;
  closed = peer.closed();
  sites = peer.site() ? std::optional(peer.site()->status(now)) : std::nullopt;
  membership = peer.warnings(now);
  if (auto warning = machine.warning(now)) membership.push_back(std::move(*warning));
  capacity = peer.capacity();
  format = peer.format();
  ceiling = table.ceiling();
  counters = peer.counters();
  rejections = machine.rejections();
  last_ignored = machine.last_ignored();
  sending = machine.network().sending();
  acknowledged_bytes = peer.is_primary() ? log.acknowledged().value : 0;
  unacknowledged_bytes =
      peer.is_primary() && log.is_epoch_open() ? log.end().position - log.acknowledged() : 0;
  newest_logged = log.end().sequence;
  once_names = table.totals().once_names;
  once_bytes = table.totals().once_bytes;
  is_importing = peer.table_is_whole() &&
                 table::import_at(table.view(), report.applied.value) == table::Import::unfinished;
  state_hash.reset();
  if (peer.table_is_whole() && report.condition != table::Condition::damaged) {
    if (const auto hashed = peer.state_hash()) state_hash = {hashed->sequence, hashed->hash};
  }
  directory.assign(peer.directory().entries().begin(), peer.directory().entries().end());
  twins = machine.twins().found(now);
  voters = machine.voters();
  for (NodeId voter = 0; voter < kVoters; voter++) client_ports[voter] = peer.clients_of(voter);
  is_unreached = peer.handicaps().is_unreached(now);
  voters_lack_acknowledged = peer.voters_lack_acknowledged();
  is_witness_forgotten = peer.finding() == log::Witness::Finding::cannot_tell;
  is_table_held = log.is_table_held();
  if (machine.disk()) disk = machine.disk()->glance();
  series = meters.series();
  refusal_episodes = meters.episodes();
}

void Vitals::age(Instant now, Instant table_deadline) {
  report.troubles |= bit(Trouble::stuck);
  report.uptime_ms += (now - taken) / 1ms;
  primary.reset();
  primary_clients = {};
  if (now < table_deadline) return;
  report.serving = false;
  series.refusing.at(static_cast<std::size_t>(report.condition)) += now - std::max(taken, table_deadline);
}

resp::Fields Vitals::info(NodeId own) const {
  const auto ms_since = [&](Instant time) -> std::uint64_t {
    return time == Instant{} ? report.uptime_ms : (std::max(taken, time) - time) / 1ms;
  };
  resp::Fields fields = describe(own, report, primary);
  add(fields, {{"primary", to_text(primary_clients)},
               {"cluster_id", to_string(cluster)},
               {"book_id", to_string(book)},
               {"era", std::to_string(era)},
               {"membership", fmt::format("{}", fmt::join(membership, " | "))},
               {"memory_capacity", capacity},
               {"format", format},
               {"memory_ceiling", ceiling},
               {"once_names", once_names},
               {"once_bytes", once_bytes},
               {"importing", std::uint64_t{is_importing}},
               {"newest_logged_seq", newest_logged.value},
               {"acknowledged_bytes", acknowledged_bytes},
               {"unacknowledged_bytes", unacknowledged_bytes},
               {"frames_sent", counters.frames_sent},
               {"bytes_sent", counters.bytes_sent},
               {"stalls", counters.stalls},
               {"clock_faults", counters.clock_faults},
               {"health_handovers", counters.health_handovers},
               {"failovers", counters.failovers},
               {"send_drops", sending.drops},
               {"sender_busy_us", sending.sender.microseconds},
               {"sender_busy_turns", sending.sender.turns},
               {"sealer_busy_us", sending.sealer.microseconds},
               {"sealer_busy_turns", sending.sealer.turns},
               {"frames_retransmitted", counters.frames_retransmitted},
               {"parity_frames", counters.parity_frames},
               {"repair_requests_received", counters.repair_requests_received},
               {"probes_answered", counters.probes_answered},
               {"inquiries", counters.inquiries},
               {"proofs_by_voters", counters.proofs_by_voters},
               {"hash_mismatches", counters.hash_mismatches},
               {"old_epoch_frames", counters.old_epoch_frames},
               {"malformed_frames", rejections.malformed + counters.malformed_messages},
               {"unauthentic_frames", rejections.unauthentic},
               {"replayed_frames", rejections.replayed},
               {"other_version_frames", rejections.other_version},
               {"unauthentic_age_ms", ms_since(last_ignored[0])},
               {"other_version_age_ms", ms_since(last_ignored[1])},
               {"snapshot_catchup_bytes", counters.snapshot_bytes},
               {"snapshot_catchup_us", static_cast<std::uint64_t>(counters.snapshot_time / 1us)},
               {"refusing_us", static_cast<std::uint64_t>(
                                   std::reduce(series.refusing.begin(), series.refusing.end()) / 1us)},
               {"refusal_episodes", refusal_episodes}});
  add(fields, describe(counters.flow));
  add(fields, describe(site, cluster, closed));
  if (sites) add(fields, describe(*sites));
  return fields;
}

std::vector<resp::Fields> Vitals::nodes(NodeId own, Instant now) const {
  std::map<NodeId, Directory::Entry> sorted;
  for (const Directory::Entry& entry : directory) sorted[entry.node] = entry;
  sorted[own] = {report, now};
  std::vector<resp::Fields> nodes;
  for (const auto& [node, entry] : sorted) {
    if (entry.heard == Instant{}) continue;
    add(nodes.emplace_back(describe(node, entry.report, primary)),
        {{"heard_ms_ago", static_cast<std::uint64_t>((now - entry.heard) / 1ms)},
         {"version", fmt::format("{}", fmt::join(entry.report.release, "."))},
         {"raw_reader", to_text(entry.report.raw_reader.address)},
         {"raw_reader_format", entry.report.raw_reader.format},
         {"probe_us", entry.report.probe_us},
         {"lossy_from_a", lossy_sender(entry.report, 0)},
         {"lossy_from_b", lossy_sender(entry.report, 1)},
         {"held_seq", entry.report.held.sequence.value},
         {"held_epoch", entry.report.held.epoch.value},
         {"others_folder", entry.report.others_folder},
         {"tenure", entry.report.tenure},
         {"twins", twins.contains(node) ? to_text(twins.at(node)) : ""},
         {"lag_writes", entry.lag_writes},
         {"repair_requests_received", entry.repair_requests},
         {"frames_retransmitted", entry.frames_retransmitted}});
  }
  return nodes;
}

}  // namespace tidecast::node
