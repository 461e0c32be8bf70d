#include "replication/catch_up.hpp"

#include <utility>

namespace tidecast::replication {
namespace {

// A larger hole comes from a standby's log even if the primary still holds it: its time belongs to new
// writes.
constexpr std::uint64_t kMostRepaired = 2 << 20;
// Standbys trim at different times, so one refusal does not mean that all lack the bytes.
constexpr int kLogDonorsTried = 3;

}  // namespace

void CatchUp::on_welcome(const Welcome& welcome) {
  log_donor_ = welcome.log_donor;
  snapshot_donor_ = welcome.snapshot_donor;
}

void CatchUp::on_new_epoch() {
  cancel_log();
  log_donor_ = {};  // That standby may be the new primary.
}

// On a full link every donor seems stalled, and each new start wastes what was on its way.
void CatchUp::on_log_progress(Instant now) {
  give_up_ = now + context_.timers().transfer_idle / 4 * (1 + std::min(log_failures_, 7));
}

Address CatchUp::take_donor(Instant now, Address& donor) {
  if (now < retry_at_) return {};
  wants_donor_ = !donor;
  if (donor) last_donor_ = donor;
  return std::exchange(donor, {});
}

void CatchUp::cancel_log() {
  if (transfer_ != Transfer::log) return;
  context_.host.cancel_log_fetch();
  transfer_ = Transfer::none;
}

bool CatchUp::choose_source(Instant now, Epoch epoch, const repair::Gaps& gaps, Position oldest,
                            bool is_lossy) {
  const Log& log = context_.log;
  const std::uint64_t most = std::min(kMostRepaired, log.ring_size() / 4) / (is_fetching_log() ? 16 : 1);
  const bool is_held = gaps.contiguous() >= oldest;
  const bool is_near = is_held && !is_lossy && gaps.missing_under(log.committed()) <= most;
  far_since_ = is_near ? std::nullopt : std::optional(far_since_.value_or(now));
  // One broadcast serves a whole crowd, whose transfers would only take the network from each other.
  if (is_near || (is_held && many_are_behind_ && (was_held_ || !is_fetching_log()))) {
    if (is_near && is_fetching_log()) context_.counters.log_catchups++;
    cancel_log();
    wants_donor_ = false;
    log_failures_ = logs_gone_ = 0;
    last_donor_ = {};
    return true;
  }

  if (is_fetching_log()) {
    if (is_outrun(now) && !is_held) {
      logs_gone_ = kLogDonorsTried;
      snapshot_donor_ = {};
    } else if (now < give_up_) {
      return false;
    }
    cancel_log();
    log_donor_ = {};
    log_failures_++;
  }
  if (log.end().position == Position{} || logs_gone_ >= kLogDonorsTried) {
    context_.note(Host::Level::info, "too far behind for the log; loading a snapshot");
    context_.withdraw(table::Condition::loading);
    context_.needs_snapshot = true;
    return false;
  }
  // The primary may be about to say that this node is one of a crowd.
  if (is_held && !context_.settings.is_voter() && now < *far_since_ + context_.timers().behind_notice())
    return false;
  if (const Address donor = take_donor(now, log_donor_)) {
    context_.note(Host::Level::info, "fetching the log after write {} from {}", log.end().sequence.value,
                  donor.to_string());
    context_.host.fetch_log(donor, epoch, log.end().position);
    transfer_ = Transfer::log;
    on_log_progress(now);
    begin_lap(now);
    was_held_ = is_held;
  }
  return is_held && log_failures_ > 0;
}

void CatchUp::begin_lap(Instant now) {
  const Log& log = context_.log;
  lap_ends_ = now + context_.timers().transfer_idle;
  lag_at_lap_ = std::max(log.committed(), log.end().position) - log.end().position;
}

bool CatchUp::is_outrun(Instant now) {
  if (now < lap_ends_) return false;
  const Log& log = context_.log;
  const std::uint64_t before = lag_at_lap_;
  begin_lap(now);
  // If it is this node that cannot apply as fast, a snapshot would not help.
  if (lag_at_lap_ < before || log.window().size() < log.ring_size() / 2) return false;
  // Any replica gives snapshots, so each that finishes adds a donor. Those that stay get more of a standby.
  return lag_at_lap_ > context_.table.used() || (many_are_behind_ && context_.random.chance(0.5));
}

void CatchUp::reload(Instant now, const log::History& history, Position least_end) {
  cancel_log();
  if (is_loading()) return;
  if (const Address donor = take_donor(now, snapshot_donor_)) {
    context_.withdraw(table::Condition::loading);
    context_.host.fetch_snapshot(donor, least_end);
    transfer_ = Transfer::snapshot;
    wanted_ = history;
  }
}

bool CatchUp::on_fetch_ended(Instant now, const log::FetchEnd& end) {
  const Transfer ended = std::exchange(transfer_, Transfer::none);
  // A donor that has not yet heard of a power cut may give a history that was lost in it.
  if (end.result == log::FetchEnd::Result::loaded &&
      (end.point.epoch > wanted_.entries().back().epoch ||
       log::shared_prefix(end.point, wanted_) == end.point.position)) {
    context_.note(Host::Level::info, "loaded a snapshot at write {}", end.point.sequence.value);
    context_.log.restart_at(end.point);
    context_.needs_snapshot = false;
    context_.counters.snapshot_catchups++;
    last_donor_ = {};
    log_failures_ = logs_gone_ = 0;
    return true;
  }
  log_donor_ = snapshot_donor_ = {};
  log_failures_ += ended == Transfer::log;
  logs_gone_ += end.result == log::FetchEnd::Result::log_gone;
  if (end.result != log::FetchEnd::Result::log_gone) retry_at_ = now + context_.timers().probe / 10;
  return false;
}

}  // namespace tidecast::replication
