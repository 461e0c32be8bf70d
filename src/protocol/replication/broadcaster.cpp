#include "replication/broadcaster.hpp"

#include "replication/write_pace.hpp"

namespace tidecast::replication {
namespace {

// Bounds one turn, so that confirmations are read and repairs alternate with new frames.
constexpr int kDataFramesPerTurn = 8;
constexpr int kRepairFramesPerTurn = 4;
constexpr std::size_t kPacedFramesWaiting = 64;

}  // namespace

Broadcaster::Broadcaster(Context& context, Epoch epoch, const freshness::Stamper& stamper)
    : context_(context),
      stamper_(stamper),
      frame_bytes_(context.settings.max_body - sizeof(Marks)),
      repairs_({.slot = context.timers().repair_slot,
                .gather = context.timers().repair_holdoff,
                .linger = context.timers().repair_retry * 3 / 4},
               frame_bytes_),
      behind_(repair::kCrowd, 4 * context.timers().behind_notice()),
      pacer_(context.timers().gauge_window()),
      spacing_(context.timers()),
      marks_{.epoch = epoch},
      sent_(context.log.end().position),
      last_sequence_(context.log.end().sequence) {}

void Broadcaster::on_vouched(Instant now, freshness::Stamp vouched) {
  if (vouched <= marks_.vouched) return;
  marks_.vouched = vouched;
  round_trip_ = now - stamper_.when(vouched);
  repairs_.on_round_trip(round_trip_);
}

Instant Broadcaster::next_frame(Position end) const {
  const Timers& timers = context_.timers();
  const Position committed = context_.log.committed();
  const bool has_data = end > sent_;
  const Duration longest = std::max(gap_, 3 * timers.heartbeat);
  // Fewer frames mean fewer losses, and leave receivers the time for their repairs.
  if (repairs_.is_loss_widespread(last_frame_)) return last_frame_ + longest;
  if (has_backlog_) return last_frame_ + std::max(gap_, timers.heartbeat);
  if (has_data ? committed >= sent_whole_ : committed > announced_) return last_frame_ + gap_;
  // Slow round trips mean queues, which more frames would only lengthen.
  const Duration usual = has_data ? timers.batch_wait : hurried_ ? gap_ : timers.heartbeat;
  return last_frame_ + std::max({usual, gap_, std::min(round_trip_ / 2, longest)});
}

bool Broadcaster::is_backed_up(Position end) const {
  return pacer_.limit() && end - sent_ > kPacedFramesWaiting * frame_bytes_;
}

bool Broadcaster::wants(Instant now, Position end) const {
  return end > sent_ && now >= pacer_.free_at() && (end - sent_ >= frame_bytes_ || now >= next_frame(end));
}

bool Broadcaster::send(Instant now, Position last_record, Position tail) {
  const Log& log = context_.log;
  const Position end = log.end().position;
  int frames = 0;
  for (; frames < kDataFramesPerTurn && wants(now, end); frames++) {
    const repair::Range range{sent_, std::min(end, sent_ + frame_bytes_)};
    sent_ = range.to;
    if (sent_ >= last_record) sent_whole_ = sent_ == end ? end : last_record;
    transmit(now, kEveryone, frame::Kind::data, range);
    context_.counters.frames_sent++;
    context_.counters.bytes_sent += range.size();
  }

  if (frames == 0 && now >= next_frame(now < pacer_.free_at() ? sent_ : tail)) {
    transmit(now, kEveryone, frame::Kind::heartbeat, {sent_, sent_});
    frames++;
  }

  for (int repaired = 0; repaired < kRepairFramesPerTurn; repaired++, frames++) {
    const auto piece = repairs_.next(now, log.oldest());
    if (!piece) break;
    transmit(now, piece->to, frame::Kind::repair, piece->range);
    context_.counters.frames_retransmitted++;
    if (piece->to != kEveryone) context_.directory[piece->to].frames_retransmitted++;
  }
  return frames > 0;
}

void Broadcaster::transmit(Instant now, NodeId to, frame::Kind kind, const repair::Range& range) {
  const Log& log = context_.log;
  const Timers& timers = context_.timers();
  marks_.position = range.from;
  marks_.sent = sent_;
  marks_.oldest = log.oldest();
  marks_.committed = log.committed();
  marks_.acknowledged = log.acknowledged();
  marks_.stamp = stamper_.at(now);
  marks_.hashed = log.applied().position;
  marks_.hash = context_.table.hash();
  context_.send(to, kind, marks_, log.bytes(range));
  pacer_.on_sent(now, sizeof marks_ + range.size(), kind == frame::Kind::repair);
  if (kind == frame::Kind::repair) return;
  last_frame_ = now;
  gap_ = spacing_.gap(now);
  if (kind == frame::Kind::data) {
    const std::uint64_t writes = log.end().sequence - std::exchange(last_sequence_, log.end().sequence);
    // With all of write_gap, frames would grow without end while writes come at their pace.
    gap_ = std::min<Duration>(gap_ + writes * timers.write_gap * 3 / 4, std::max(gap_, 2 * timers.heartbeat));
  }
  announced_ = marks_.committed;
  hurried_ = false;
}

void Broadcaster::on_nack(Instant now, NodeId node, Bytes ranges) {
  if (ranges.size() >= sizeof(repair::Range)) {
    context_.counters.repair_requests_received++;
    context_.directory[node].repair_requests++;
  }
  Bytes last = ranges.last(ranges.size() % sizeof(repair::Range));
  const auto reception = take<Reception>(last);
  const Instant heard = reception ? on_reception(now, node, *reception) : now;
  if (const auto clumping = take<Clumping>(last))
    context_.counters.frame_gap_widenings += spacing_.on_clumping(now, node, *clumping);
  repairs_.set_conditions(is_crowd_behind(now), pacer_.limit());
  repairs_.set_urgent_surcharge(time_to_apply_frame());
  for (std::size_t count = 0; count < repair::kMostRanges; count++) {
    const auto asked = take<repair::Range>(ranges);
    if (!asked) break;
    const repair::Range range = asked->within({context_.log.oldest(), sent_});
    if (!range.empty())
      repairs_.on_nack(now, node, range, node < kVoters && range.to > context_.log.committed(), heard);
  }
}

Duration Broadcaster::time_to_apply_frame() const {
  const log::Point &from = context_.log.applied(), &to = context_.log.end();
  // An opening record spans numbers that are not writes.
  if (from.epoch != marks_.epoch || from.position == to.position) return {};
  const std::uint64_t writes = (to.sequence - from.sequence) * frame_bytes_ / (to.position - from.position);
  return std::min(time_to_apply(context_.timers(), writes, frame_bytes_), 2 * context_.timers().heartbeat);
}

Instant Broadcaster::on_reception(Instant now, NodeId node, const Reception& reception) {
  const std::uint32_t ticks = Reception::shorten(stamper_.at(now)) - reception.heard;
  const Instant heard = now - Duration(ticks * Reception::kTickNs);
  if (node < kVoters) return heard;
  if (reception.is_behind) behind_.add(now, node);
  if (reception.overrun_kb_s == 0) return heard;
  const bool was_paced = pacer_.limit().has_value();
  pacer_.on_overrun(now, node, heard, 1e3 * reception.overrun_kb_s);
  if (const auto limit = pacer_.limit(); limit && !was_paced) {
    context_.note(Host::Level::warning, "{} or more replicas are overrun: pacing frames, from {:.1f} MB/s",
                  repair::kCrowd, *limit / 1e6);
  }
  return heard;
}

Instant Broadcaster::next_wakeup(Instant now, Position end) const {
  const bool is_held = end > sent_ && now < pacer_.free_at();
  return std::min(is_held ? std::min(next_frame(sent_), pacer_.free_at()) : next_frame(end),
                  repairs_.idle() ? Instant::max() : now + context_.timers().repair_slot);
}

}  // namespace tidecast::replication
