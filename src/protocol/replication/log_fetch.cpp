#include "replication/log_fetch.hpp"

#include "base/coverage.hpp"
#include "replication/context.hpp"

namespace tidecast::replication {
namespace {

// A larger hole comes from a standby's log even if the primary still holds it: its time belongs to new
// writes.
constexpr std::uint64_t kMostRepaired = 2 << 20;
// A transfer runs until only this much is missing, so that it does not stop and start.
constexpr std::uint64_t kLeftToNacks = 128 << 10;
// One of a crowd gives up a transfer once it is past the first of this many parts of the primary's buffer.
constexpr std::uint64_t kBufferMargin = 4;
// A slow transfer goes on if it should end within this many of the spans that it is measured over.
constexpr int kSpansToFinish = 4;
// Standbys trim at different times, so one refusal does not mean that all lack the bytes.
constexpr int kLogDonorsTried = 3;

}  // namespace

void LogFetch::enter(State next, Instant due) {
  require(next != State::fetching || state_ == State::far, "only a node that is far behind fetches the log");
  if (state_ == State::fetching) context_.host.cancel_fetch(log::Transfer::log);
  if (next == State::near) {
    // A node that loses most frames needs it again at once, and the log may be gone before a welcome arrives.
    if (state_ == State::fetching) donor_.on_success();
    donor_.on_needless();
    tries_ = {};
    first_gap_.reset();
  }
  state_ = next;
  due_ = due;
}

LogFetch::Source LogFetch::choose(Instant now, const Log& log, const Backlog& backlog) {
  is_lossy_ = backlog.is_lossy;
  const bool is_fetching = state_ == State::fetching;
  const bool is_held = backlog.gaps.contiguous() >= backlog.oldest;
  const bool can_nack = !is_stuck(now, log, backlog.gaps) && is_held;
  const std::uint64_t most = std::min(kMostRepaired, log.ring_size() / 4);
  const std::uint64_t missing = backlog.gaps.missing_under(log.committed());
  const bool leaves_little = has_drawn_much(now, missing) || is_fetching;
  if (can_nack && !backlog.is_lossy && missing <= most / (leaves_little ? kMostRepaired / kLeftToNacks : 1)) {
    // A transfer also ends well when it reaches the frames that were kept.
    const bool has_fetched = tries_.has_begun && tries_.failures == 0 && !tries_.was_slow;
    context_.counters.log_catchups += is_fetching || (state_ == State::far && has_fetched);
    if (state_ != State::near) reset();
    return Source::nacks;
  }

  // The primary may be about to say that many are behind.
  if (state_ == State::near) enter(State::far, now + context_.timers().behind_notice());
  // The primary would hear of it too late: full queues would have slowed its writers by then.
  if (judge_supply(now, backlog) && can_nack) {
    cover<"catch-up: one of many stops a transfer that fills its link">();
    enter(State::far, now + context_.timers().behind_notice());
  }
  if (state_ == State::fetching && now >= due_) on_end(now, {.cause = "it sends nothing"});
  if (state_ == State::fetching && backlog.gaps.contiguous() > reached_ + log.ring_size() / 2) {
    cover<"catch-up: a transfer reaches the frames that were kept">();
    enter(State::far, now);
  }
  // Writers go on meanwhile. So at the very start of the buffer, repairs would be too late each time.
  const Position safely_held =
      backlog.oldest + (std::max(backlog.gaps.known(), backlog.oldest) - backlog.oldest) / kBufferMargin;
  if (can_nack && backlog.many_are_behind && (!is_fetching || backlog.gaps.contiguous() >= safely_held)) {
    if (state_ == State::fetching) enter(State::far, now);
    donor_.on_needless();
    return Source::nacks;
  }
  const bool drops_frames = backlog.gaps.known() > log.reach().to;
  // Each of a crowd now needs a transfer, and their links may be one. So the fewer bytes the better.
  const bool is_table_smaller = backlog.many_are_behind && backlog.is_link_narrow && !is_held &&
                                context_.catch_up.is_whole() && !context_.settings.is_voter() &&
                                missing > context_.table.used() + kMostRepaired;
  if (is_table_smaller || log.end().position == Position{} || tries_.logs_gone >= kLogDonorsTried ||
      ((!is_held || drops_frames) && is_outrun(log, backlog)))
    return Source::snapshot;
  // A donor gives only what is committed, and a commit may be waiting for a voter. So one that is merely
  // lossy sends NACKs too.
  const bool is_voter = context_.settings.is_voter();
  const Source source =
      is_voter && backlog.is_lossy && can_nack && missing <= most ? Source::nacks : Source::standby;
  if (state_ == State::fetching || (now < due_ && can_nack && !is_voter)) return source;
  // A transfer starts at the log's end, so it would bring what the node has kept beyond that.
  if (backlog.gaps.contiguous() > log.window().to) return source;

  if (const Address donor = donor_.take(now)) {
    context_.note(Host::Level::info, "fetching the log after write {} from {}", log.end().sequence.value,
                  donor.to_string());
    context_.host.fetch(log::Transfer::log, donor, backlog.epoch, log.end().position);
    enter(State::fetching, {});
    reached_ = log.end().position;
    on_progress(now, log.end().position);
  }
  return is_held && tries_.failures > 0 ? Source::nacks : source;
}

// A plain replica's gaps may be a crowd's, which one broadcast fills. Those that a voter has under the commit
// mark are its own.
bool LogFetch::has_drawn_much(Instant now, std::uint64_t missing) {
  const std::uint64_t more = missing - std::min(missing, std::exchange(last_missing_, missing));
  if (more > 0 && state_ == State::near && context_.settings.is_voter() && repairs_.allows(now))
    repairs_.spend(now, kRepairSpan * static_cast<std::int64_t>(std::min(more, kMostRepaired)) /
                            std::int64_t{kMostRepaired});
  return !repairs_.allows(now);
}

// One of a crowd has given its transfer up, and so could not tell if another would be quicker.
bool LogFetch::judge_supply(Instant now, const Backlog& backlog) {
  const flow::Timing timing = context_.timers().flow();
  const auto is_slow = [&](const Supply::Span& span) {
    return span.has_waited && span.bytes_per_second < timing.repair_rate;
  };
  const bool has_bytes = std::exchange(tries_.has_bytes, false);
  if (has_bytes && !std::exchange(tries_.has_begun, true)) tries_.supply = {};
  const bool waits = state_ == State::fetching ? !has_bytes : donor_.is_awaited();
  const auto span = tries_.supply.on_look(now, std::exchange(tries_.arrived, 0), waits, timing.patience());
  // Frames are late after any stall of this node's own, but not for long.
  tries_.congested_since =
      backlog.is_congested ? std::optional(tries_.congested_since.value_or(now)) : std::nullopt;
  const bool has_queue = now - tries_.congested_since.value_or(now) > timing.urgent();
  const bool fills_link = backlog.many_fetch && state_ == State::fetching && tries_.has_begun &&
                          !tries_.was_slow && has_queue && is_slow(tries_.supply.so_far());
  // Repairs start slowly, so they would not shorten a transfer that is near its end.
  const auto is_long = [&] {
    return static_cast<double>(backlog.gaps.missing_under(backlog.gaps.known())) >
           span->bytes_per_second * to_seconds(kSpansToFinish * timing.patience());
  };
  tries_.was_slow |= backlog.many_are_behind || backlog.is_link_narrow || fills_link ||
                     (span && is_slow(*span) && is_long());
  return fills_link;
}

// On a full link every donor seems stalled, and each new start wastes what was on its way.
void LogFetch::on_progress(Instant now, Position reached) {
  tries_.has_bytes = true;
  tries_.arrived += reached - std::exchange(reached_, reached);
  due_ = now + context_.timers().log_donor_idle() * (1 + std::min(tries_.failures, 7));
}

void LogFetch::on_end(Instant now, const log::FetchEnd& end) {
  if (tries_.failures++ < kLogDonorsTried && !end.is_log_gone) {
    context_.note(Host::Level::warning, "catch-up will try another donor: cannot fetch the log from {}: {}",
                  donor_.taken().to_string(), end.cause);
  }
  tries_.logs_gone += end.is_log_gone;
  donor_.on_failure(end.is_log_gone ? now : now + context_.timers().donor_retry());
  if (is_lossy_ && !end.is_log_gone) donor_.fall_back();
  enter(State::far, now);
}

// As on a path that drops large frames. Once stuck it stays so until no gap is left, since the next would be
// too.
bool LogFetch::is_stuck(Instant now, const Log& log, const repair::Gaps& gaps) {
  const Position first = gaps.contiguous();
  if (gaps.empty() || first >= std::min(log.committed(), log.reach().to)) {
    first_gap_.reset();
  } else if (first_gap_ && now - first_gap_->second > context_.timers().transfer_idle) {
    cover<"catch-up: a gap never fills">();
    return true;
  } else if (!first_gap_ || first_gap_->first != first) {
    first_gap_ = {first, now};
  }
  return false;
}

// It has lost more than a snapshot would cost: in ground, and in live frames that the transfer must bring
// again, where a snapshot uses them as they come. If it is this node that cannot apply as fast, a snapshot
// would not help.
bool LogFetch::is_outrun(const Log& log, const Backlog& backlog) {
  const std::uint64_t cost = backlog.gaps.missing_under(backlog.gaps.known()) + backlog.dropped;
  tries_.least_cost = std::min(tries_.least_cost, cost);
  return context_.catch_up.is_whole() && log.window().size() >= log.ring_size() / 2 &&
         cost - tries_.least_cost > context_.table.used() + log.ring_size();
}

}  // namespace tidecast::replication
