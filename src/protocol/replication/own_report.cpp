#include "replication/own_report.hpp"

namespace tidecast::replication {

Report own_report(const Context& context, Instant now, Epoch epoch, table::Condition condition,
                  bool is_matched) {
  const Log& log = context.log;
  const Counters& counters = context.counters;
  const bool is_whole = context.catch_up.is_whole();
  const bool is_serving = now < context.serves_until;
  // Even one that refuses reads, for a slow link's sake, has a table worth copying.
  const bool can_donate = is_whole && is_matched && !context.trust.is_suspect() &&
                          !context.catch_up.is_far_behind() && log.applied().position > Position{};
  Report report{.epoch = epoch,
                .applied = is_whole ? log.applied().sequence : Sequence{},
                .keys = is_whole ? context.table.keys() : 0,
                .memory_used = is_whole ? context.table.used() : 0,
                .gaps = counters.gaps,
                .repair_requests_sent = counters.repair_requests_sent,
                .log_catchups = counters.log_catchups,
                .snapshot_catchups = counters.snapshot_catchups,
                .memory = context.table.capacity(),
                .ring_size = log.ring_size(),
                .clients = context.settings.clients,
                .catchup = context.settings.catchup,
                .condition = condition,
                .serving = is_serving,
                .joined = log.joined(),
                .can_donate = can_donate ? kSnapshotPlaces : std::uint8_t{}};
  const log::Point& held = context.settings.is_voter() ? log.end() : log.applied();
  // The opening of a recovery outranks every log, and adds no write.
  if (context.settings.is_voter() ? !log.unopened_restore() : is_whole)
    report.held = {held.epoch, held.sequence};
  if (context.settings.is_voter()) report.tenure = context.succession.own();
  report.newest_format = context.host.newest_format();
  report.others_folder = context.succession.has_others_folder();
  return report;
}

}  // namespace tidecast::replication
