#include "flow/control.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::flow {

Control::Control(const Timing& timing, Statistics& statistics, Instant now)
    : timing_(timing),
      statistics_(statistics),
      last_asked_(now),
      pace_(timing),
      reserve_(timing.staleness),
      repairs_(timing.heartbeat),
      askers_(kManyNodes, timing.loss_span()),
      round_began_(now) {
  capacities_.reserve(kMaxNodes);
  gaps_.reserve(kMaxNodes);
  space_frames(0);
}

Control::~Control() { statistics_ = {statistics_.waited, statistics_.reports}; }

Wait Control::admit(Instant now, const Demand& demand) {
  const Duration waited = std::max(now - std::exchange(last_asked_, now), Duration{});
  if (statistics_.waiting != Wait::none)
    statistics_.waited[static_cast<std::size_t>(statistics_.waiting)] += waited;
  return statistics_.waiting = judge(now, demand);
}

Wait Control::judge(Instant now, const Demand& demand) {
  if (demand.is_opening) return Wait::opening;
  if (demand.is_handing_over) return Wait::handover;
  if (demand.uncommitted + demand.most_bytes > kMostUncommitted) return Wait::standbys;
  if (demand.most_bytes > demand.room) return Wait::disks;
  if (demand.is_table_behind) return Wait::table;

  const Wait wait = judge_by_pace(now, demand);
  is_on_reserve_ =
      wait != Wait::none && demand.is_sparse && reserve_.allows(now) && demand.most_bytes <= kSmallWrite;
  if (!is_on_reserve_) return wait;
  reserve_.spend(now, time_for(demand.most_bytes, kReserve * pace_.bytes_per_second().value()));
  return Wait::none;
}

Wait Control::judge_by_pace(Instant now, const Demand& demand) {
  const auto rate = pace_.bytes_per_second();
  if (!rate) return Wait::none;
  // What piles up behind a stall of the standbys reaches the replicas all at once.
  const bool would_pile_up = time_for(demand.uncommitted, *rate) > 2 * timing_.late();
  if (pace_.allows(now) && !would_pile_up) return Wait::none;
  cover<"flow: a write waits for the pace">();
  pace_.on_reached(now);
  was_paced_ = true;
  return would_pile_up ? Wait::standbys : Wait::replicas;
}

void Control::on_written(Instant now, std::uint64_t bytes) { pace_.on_written(now, bytes); }

Instant Control::next_frame(Instant last_frame, Cargo cargo) const {
  Duration wait = statistics_.gap;
  if (cargo == Cargo::more_writes) wait = std::max(wait, timing_.batch_wait);
  if (cargo == Cargo::nothing) wait = std::max(wait, timing_.heartbeat);
  // Fewer frames mean fewer losses, and leave receivers the time for their repairs.
  if (askers_.is_reached(last_frame)) {
    cover<"flow: fewer frames while loss is widespread">();
    wait = std::max(wait, timing_.gap_in_loss());
  }
  return last_frame + wait;
}

bool Control::may_repair(Instant now) {
  if (!are_links_overrun_ || repairs_.allows(now)) return true;
  cover<"flow: a repair waits for the pace">();
  pace_.on_reached(now);
  return false;
}

void Control::on_repaired(Instant now, std::uint64_t bytes) {
  if (are_links_overrun_)
    repairs_.spend(now, time_for(bytes, kRepairShare * pace_.bytes_per_second().value()));
  pace_.on_repaired(now, bytes, are_links_overrun_);
}

void Control::on_report(NodeId node, const Report& report) {
  statistics_.reports++;
  if (has_reported_[node]) return;
  has_reported_[node] = true;
  if (report.is_late) capacities_.push_back(static_cast<double>(report.capacity));
  gaps_.push_back(report.is_late ? timing_.heartbeat : Duration(report.gap_ns));
  overrun_ += report.is_overrun != 0;
  far_behind_ += report.is_far_behind != 0;
}

void Control::poll(Instant now) {
  const Duration round = timing_.round(advice_.plain_replicas);
  if (now < round_began_ + round) return;
  const std::size_t few = tolerated(advice_.plain_replicas);
  std::ranges::sort(capacities_);
  pace_.end_round(round_began_, now, capacities_, few);
  if (capacities_.size() > few) are_links_overrun_ = overrun_ > few;
  are_links_overrun_ &= pace_.bytes_per_second().has_value();
  statistics_.pace = static_cast<std::uint64_t>(pace_.bytes_per_second().value_or(0));
  space_frames(few);
  if (far_behind_ > few) {
    cover<"flow: many replicas are far behind">();
    many_behind_until_ = now + timing_.loss_span() + round;
  }
  advice_.many_are_behind = now < many_behind_until_;

  round_began_ = now;
  has_reported_.reset();
  capacities_.clear();
  gaps_.clear();
  overrun_ = far_behind_ = 0;
  was_paced_ = false;
}

// Each frame costs every receiver some time, whatever it carries. Frames that wait for a replica, one behind
// another, could have been one at no cost in lag.
void Control::space_frames(std::size_t tolerated) {
  auto gap = std::chrono::duration_cast<Duration>(kGapKept * statistics_.gap);
  if (gaps_.size() > tolerated) {
    cover<"flow: replicas ask for a wider gap">();
    const auto needed = gaps_.begin() + static_cast<std::ptrdiff_t>(tolerated);
    std::ranges::nth_element(gaps_, needed, std::greater{});
    gap = std::max(gap, *needed);
  }
  // Writers should not wait while frames cost more than they must.
  if (was_paced_) gap = timing_.heartbeat;
  statistics_.gap = std::max(std::min(gap, timing_.heartbeat), timing_.frame_gap);
  advice_.gap_ns = static_cast<std::uint32_t>(std::min<std::int64_t>(statistics_.gap.count(), UINT32_MAX));
}

}  // namespace tidecast::flow
