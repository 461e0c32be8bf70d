#include "node/front.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "base/cluster_id.hpp"
#include "disk/backup_stream.hpp"

namespace tidecast::node {
namespace {

using replication::Directory;
using replication::Report;

std::string to_text(const Address& address) { return address ? address.to_string() : ""; }

// The fields that INFO and NODES share.
resp::Fields describe(NodeId node, const Report& report, std::optional<NodeId> primary) {
  const std::string_view reason = report.serving ? "" : table::name(report.condition);
  return {{"node", node},
          {"role", node == primary  ? "primary"
                   : node < kVoters ? "standby"
                                    : "replica"},
          {"address", to_text(report.clients)},
          {"epoch", report.epoch.value},
          {"applied_seq", report.applied.value},
          {"serving", report.serving},
          {"reason", std::string(reason)},
          {"joined", report.joined},
          {"keys", report.keys},
          {"memory_used", report.memory_used},
          {"gaps", report.gaps},
          {"ring_drops", report.ring_drops},
          {"repair_requests_sent", report.repair_requests_sent},
          {"log_catchups", report.log_catchups},
          {"snapshot_catchups", report.snapshot_catchups},
          {"catchup_bytes", report.catchup_bytes}};
}

resp::Fields describe(const flow::Statistics& flow) {
  resp::Fields fields{{"writes_wait_for", std::string(flow::name(flow.waiting))},
                      {"pace_bytes_per_second", flow.pace},
                      {"frame_gap_us", static_cast<std::uint64_t>(flow.gap / 1us)},
                      {"flow_reports", flow.reports}};
  for (std::size_t wait = 1; wait < flow.waited.size(); wait++) {
    fields.push_back({fmt::format("waited_for_{}_us", flow::kWaitNames[wait]),
                      static_cast<std::uint64_t>(flow.waited[wait] / 1us)});
  }
  return fields;
}

void add(resp::Fields& fields, const resp::Fields& more) {
  fields.insert(fields.end(), more.begin(), more.end());
}

}  // namespace

resp::Fields Front::info() {
  // Only plain copies are made on the node's thread.
  const auto [report, primary, primary_clients, counters, rejections, send_drops,
              unacknowledged] = mailbox_.ask([&] {
    const Instant now = Clock::now();
    const replication::Log& log = peer_.log();
    const std::uint64_t waiting =
        peer_.is_primary() && log.acknowledged() > Position{} ? log.end().position - log.acknowledged() : 0;
    return std::tuple(peer_.report(now), peer_.primary(now), peer_.primary_clients(now), peer_.counters(),
                      machine_.rejections(), machine_.send_drops(), waiting);
  });
  resp::Fields fields = describe(config_.node, report, primary);
  const auto [cluster, warnings, once_names, once_bytes] = mailbox_.ask([&] {
    return std::tuple(peer_.cluster(), peer_.warnings(Clock::now()), table().once_names(),
                      table().once_bytes());
  });
  add(fields, {{"primary", to_text(primary_clients)},
               {"cluster_id", to_string(cluster)},
               {"membership", fmt::format("{}", fmt::join(warnings, " | "))},
               {"memory_capacity", mailbox_.ask([&] { return peer_.capacity(); })},
               {"once_names", once_names},
               {"once_bytes", once_bytes},
               {"staleness_us", static_cast<std::uint64_t>(config_.timers.staleness / 1us)},
               {"unacknowledged_bytes", unacknowledged},
               {"frames_sent", counters.frames_sent},
               {"bytes_sent", counters.bytes_sent},
               {"stalls", counters.stalls},
               {"clock_faults", counters.clock_faults},
               {"send_drops", send_drops},
               {"frames_retransmitted", counters.frames_retransmitted},
               {"repair_requests_received", counters.repair_requests_received},
               {"probes_answered", counters.probes_answered},
               {"hash_mismatches", counters.hash_mismatches},
               {"old_epoch_frames", counters.old_epoch_frames},
               {"malformed_frames", rejections.malformed + counters.malformed_messages},
               {"unauthentic_frames", rejections.unauthentic},
               {"replayed_frames", rejections.replayed},
               {"other_version_frames", rejections.other_version},
               {"snapshot_catchup_bytes", counters.snapshot_bytes},
               {"snapshot_catchup_us", static_cast<std::uint64_t>(counters.snapshot_time / 1us)},
               {"snapshots_running", machine_.donor().snapshots_running()},
               {"snapshots_given", machine_.donor().snapshots_given()},
               {"logs_given", machine_.donor().logs_given()}});
  add(fields, describe(counters.flow));
  if (const disk::Disk* disk = machine_.disk()) {
    const auto statistics = disk->statistics();
    add(fields, {{"syncs", statistics.syncs},
                 {"checkpoints", statistics.checkpoints},
                 {"log_bytes", statistics.log_bytes},
                 {"oldest_logged_seq", statistics.oldest.value}});
  }
  return fields;
}

std::vector<resp::Fields> Front::nodes() {
  auto [now, entries, own, primary] = mailbox_.ask([&] {
    const Instant asked = Clock::now();
    const auto& known = peer_.directory().entries();
    return std::tuple(asked, std::vector<std::pair<NodeId, Directory::Entry>>(known.begin(), known.end()),
                      peer_.report(asked), peer_.primary(asked));
  });
  std::map<NodeId, Directory::Entry> sorted(entries.begin(), entries.end());
  sorted[config_.node] = {own, now};
  std::vector<resp::Fields> nodes;
  for (const auto& [node, entry] : sorted) {
    if (entry.heard == Instant{}) continue;
    add(nodes.emplace_back(describe(node, entry.report, primary)),
        {{"heard_ms_ago", static_cast<std::uint64_t>((now - entry.heard) / 1ms)},
         {"lag_writes", entry.lag_writes},
         {"repair_requests_received", entry.repair_requests},
         {"frames_retransmitted", entry.frames_retransmitted}});
  }
  return nodes;
}

std::optional<resp::Backend::StateHash> Front::state_hash() {
  return mailbox_.ask([&]() -> std::optional<StateHash> {
    if (!peer_.table_is_whole()) return std::nullopt;
    return StateHash{peer_.log().applied().sequence, machine_.table().hash()};
  });
}

NodeId Front::hand_over(std::optional<NodeId> to) {
  const Epoch epoch = mailbox_.ask([&] {
    const Instant now = Clock::now();
    if (!peer_.is_primary()) {
      const Address primary = peer_.primary_clients(now);
      fail("NOTPRIMARY{}{}", primary ? " " : "", to_text(primary));
    }
    if (to != config_.node && !peer_.hand_over(now, to)) {
      if (to) fail("ERR node {} is not a joined standby in contact with the primary", *to);
      fail("ERR no joined standby is in contact with the primary");
    }
    return peer_.epoch();
  });
  if (to == config_.node) return *to;
  for (const Instant limit = Clock::now() + 10 * config_.timers.election; Clock::now() < limit;) {
    const auto primary =
        mailbox_.ask([&] { return peer_.epoch() > epoch ? peer_.primary(Clock::now()) : std::nullopt; });
    if (primary && to && primary != to) fail("ERR node {} became primary instead", *primary);
    if (primary) return *primary;
    std::this_thread::sleep_for(config_.timers.heartbeat);
  }
  fail("ERR the standby did not take over in time");
}

void Front::send_snapshot(const Sink& sink, const std::stop_token& stop) {
  // A node that serves holds every write acknowledged before the request, give or take the staleness bound.
  for (const Instant limit = Clock::now() + 10 * config_.timers.probe;; std::this_thread::sleep_for(1ms)) {
    const Report report = mailbox_.ask([&] { return peer_.report(Clock::now()); });
    if (report.serving) break;
    if (Clock::now() > limit) fail("STALE {} 0", table::name(report.condition));
  }
  disk::send_backup(machine_.feed(), sink, stop);
}

void Front::send_log(Sequence from, bool follow, const Sink& sink, const std::stop_token& stop) {
  disk::Disk* disk = machine_.disk();
  if (!disk) fail("ERR only voters (nodes 0 to {}) keep a log", kVoters - 1);
  const Position end = machine_.acknowledged();
  if (end == Position{}) fail("STALE starting 0");
  const auto cursor = disk->read_from(from);
  if (!cursor) fail("ERR this node's log starts at write {}", disk->statistics().oldest.value);
  while (follow || cursor->position() < end) {
    if (stop.stop_requested()) fail("ERR this node is stopping");
    const Bytes records = cursor->read(follow ? machine_.acknowledged() : end);
    if (records.empty()) {
      std::this_thread::sleep_for(1ms);
    } else {
      sink(records);
    }
  }
}

}  // namespace tidecast::node
