#include "repair/scheduler.hpp"

#include <tuple>

#include "repair/pacer.hpp"

namespace tidecast::repair {
namespace {

constexpr int kBurstSlots = 8;            // How much unused budget can be saved up.
constexpr int kNodeShare = 3;             // One node gets at most a third of the budget.
constexpr int kNodeShareOfLimit = 16;     // Less under a limit, when it would come out of the writes.
constexpr std::size_t kSlotBytes = 4000;  // A larger frame takes more than one slot.
constexpr std::size_t kSmallFrames = 2;   // Up to this, gathering would cost more than sending twice.
// Among many receivers, a few lose the same frame by chance. A broadcast would wake all the rest for them.
constexpr int kUnicastsOfSmall = 12;
constexpr std::size_t kSmallFramesInStrain = 6;
constexpr std::size_t kManyNodes = 20;  // More than ask about a shared burst.
constexpr int kMostLingers = 8;

// A broadcast costs the healthy replicas too. If a few overloaded ones could keep drawing them, they would
// overload the rest, so beyond one large burst and a trickle, even shared loss is sent to each node alone.
constexpr std::uint64_t kSharedBurstBytes = 2 << 20;
constexpr std::uint64_t kSharedBytesPerSlot = 100;

}  // namespace

Scheduler::Scheduler(const Timing& timing, std::size_t frame_bytes)
    : timing_(timing),
      frame_bytes_(frame_bytes),
      linger_(timing.linger),
      askers_(kManyNodes, kMostLingers * timing.linger),
      spent_by_node_(kMaxNodes) {
  for (auto* jobs : {&jobs_, &sent_, &wanted_}) jobs->reserve(2 * kMostJobs);
}

template <class Filter>
void Scheduler::cut(std::vector<Job>& jobs, const Range& range, Filter filter) {
  for (std::size_t i = 0, count = jobs.size(); i < count; i++) {
    if (!jobs[i].range.overlaps(range) || !filter(jobs[i])) continue;
    Job above = jobs[i];
    above.range.from = range.to;
    jobs[i].range.to = range.from;
    if (!above.range.empty()) jobs.push_back(above);
  }
  std::erase_if(jobs, [](const Job& job) { return job.range.empty(); });
}

void Scheduler::on_round_trip(Duration round_trip) {
  linger_ = std::clamp(round_trip, timing_.linger, kMostLingers * timing_.linger);
}

void Scheduler::set_conditions(bool is_crowd_behind, std::optional<double> limit) {
  is_crowd_behind_ = is_crowd_behind;
  limit_ = limit;
}

void Scheduler::on_nack(Instant now, NodeId node, const Range& range, bool urgent, Instant heard) {
  askers_.add(now, node);
  // Requests cross repairs for longer in a crowd's full queues.
  const Instant recent = now - timing_.gather - linger_;
  if (!is_crowd_behind_)
    std::erase_if(sent_, [&](const Job& job) { return job.time < std::min(recent, heard); });
  const auto reaches_node = [&](const Job& job) { return job.to == node || job.to == kEveryone; };
  const auto all = [](const Job&) { return true; };

  // A strained network makes standbys late, so that more is urgent. Broadcasts would strain it further.
  const bool is_strained = is_loss_widespread(now) || linger_ > timing_.linger;
  const bool is_private =
      is_strained && !is_crowd_behind_ && range.size() <= kSmallFramesInStrain * frame_bytes_;

  wanted_.assign(1, {node, range, now, urgent});
  for (Job& job : jobs_) {
    if (urgent && job.range.overlaps(range) && reaches_node(job))
      job = {is_private ? job.to : kEveryone, job.range, now, true};
    if (reaches_node(job)) cut(wanted_, job.range, all);
  }
  for (const Job& job : sent_) {
    if (reaches_node(job) && job.time > std::min(now - linger_, heard)) cut(wanted_, job.range, all);
  }

  for (Job& job : wanted_) {
    const auto shares = [&](const Job& other) {
      return !reaches_node(other) && other.range.overlaps(job.range);
    };
    const bool is_small =
        is_private || (!is_crowd_behind_ && job.range.size() <= kSmallFrames * frame_bytes_);
    const auto others = std::ranges::count_if(jobs_, shares) + std::ranges::count_if(sent_, shares);
    const bool is_shared = others >= (is_small ? kUnicastsOfSmall : 1);
    if ((urgent && !is_private) || (is_shared && (is_crowd_behind_ || afford_broadcast(now, job.range)))) {
      job.to = kEveryone;
      cut(jobs_, job.range, [](const Job& other) { return other.to != kEveryone; });
    } else if (!is_small) {
      job.time += timing_.gather;
    }
    enqueue(job);
  }
}

bool Scheduler::afford_broadcast(Instant now, const Range& range) {
  const auto cost = [&](std::uint64_t bytes) -> Duration {
    return timing_.slot * bytes / kSharedBytesPerSlot;
  };
  const Instant spent = std::max(spent_on_shared_, now - cost(kSharedBurstBytes)) + cost(range.size());
  if (spent > now) return false;
  spent_on_shared_ = spent;
  return true;
}

void Scheduler::enqueue(const Job& job) {
  // What does not fit is asked for again.
  const std::size_t of_node = std::ranges::count(jobs_, job.to, &Job::to);
  const bool has_room =
      job.to == kEveryone ? of_node < kMostJobs : of_node < kMostJobsOfNode && jobs_.size() < kMostJobs;
  if (has_room) jobs_.push_back(job);
}

void Scheduler::remember(const Job& sent) {
  if (sent_.size() == kMostJobs) sent_.erase(sent_.begin());
  sent_.push_back(sent);
}

std::optional<Scheduler::Piece> Scheduler::next(Instant now, Position oldest) {
  if (jobs_.empty() || spent_ > now) return std::nullopt;
  cut(jobs_, {{}, oldest}, [](const Job&) { return true; });

  const auto rank = [](const Job& job) {
    return std::tuple(!job.urgent, job.to != kEveryone, job.range.from);
  };
  Job* best = nullptr;
  for (Job& job : jobs_) {
    const bool may_go = job.time <= now && (job.to == kEveryone || spent_by_node_[job.to] <= now);
    if (may_go && (!best || rank(job) < rank(*best))) best = &job;
  }
  if (!best) return std::nullopt;

  const Piece piece{best->to, best->range.within({{}, best->range.from + frame_bytes_})};
  const bool is_urgent = best->urgent;
  best->range.from = piece.range.to;
  if (best->range.empty()) jobs_.erase(jobs_.begin() + (best - jobs_.data()));
  remember({piece.to, piece.range, now});

  Duration cost = timing_.slot * std::max(piece.range.size(), kSlotBytes) / kSlotBytes;
  if (is_urgent) cost += urgent_surcharge_ * piece.range.size() / frame_bytes_;
  if (limit_) cost = std::max(cost, time_for(piece.range.size(), *limit_ / 2));
  const auto spend = [&](Instant& spent, int share) {
    spent = std::max(spent, now - share * kBurstSlots * timing_.slot) + share * cost;
  };
  spend(spent_, 1);
  if (piece.to != kEveryone) spend(spent_by_node_[piece.to], limit_ ? kNodeShareOfLimit : kNodeShare);
  return piece;
}

}  // namespace tidecast::repair
