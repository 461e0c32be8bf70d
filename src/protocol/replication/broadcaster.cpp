#include "replication/broadcaster.hpp"

namespace tidecast::replication {
namespace {

// Bounds one turn, so that confirmations are read and repairs alternate with new frames.
constexpr int kDataFramesPerTurn = 8;

}  // namespace

Broadcaster::Broadcaster(Context& context, Epoch epoch, const freshness::Stamper& stamper,
                         flow::Control& flow)
    : context_(context),
      stamper_(stamper),
      flow_(flow),
      frame_bytes_(context.settings.max_body - sizeof(Marks)),
      repairs_({context.timers().repair_slot, context.timers().repair_holdoff}, frame_bytes_),
      redundancy_(context.timers().repair_retry),
      marks_{.epoch = epoch},
      sent_(context.log.end().position) {}

Instant Broadcaster::next_frame(Position end) const {
  using enum flow::Cargo;
  const Position committed = context_.log.committed();
  if (end > sent_) return flow_.next_frame(last_frame_, committed >= sent_whole_ ? news : more_writes);
  return flow_.next_frame(last_frame_, committed > commits_.announced() || hurried_ ? news : nothing);
}

bool Broadcaster::wants(Instant now, Position end) const {
  return end > sent_ && now >= flow_.links_free_at() &&
         (end - sent_ >= new_frame_bytes() || now >= next_frame(end)) && !context_.host.is_backed_up();
}

bool Broadcaster::send(Instant now, Position last_record, Position tail) {
  const Log& log = context_.log;
  const Position end = log.end().position;
  commits_.note(stamper_.at(now), log.committed());
  if (end > sent_) flow_.on_unsent(now, end - sent_);
  redundancy_.poll(now, flow::tolerated(flow_.advice().plain_replicas));
  if (context_.host.is_backed_up()) return false;
  // Repairs go first, or an overload would leave them no time on a full link.
  const bool has_repaired = !repairs_.idle() && send_repairs(now);
  int frames = redundancy_.is_on() ? send_parity(now) : 0;
  for (; frames < kDataFramesPerTurn && wants(now, end); frames++) {
    const repair::Range range{sent_, std::min(end, sent_ + new_frame_bytes())};
    sent_ = range.to;
    if (sent_ >= last_record) sent_whole_ = sent_ == end ? end : last_record;
    transmit(now, kEveryone, frame::Kind::data, range.from, log.bytes(range));
    context_.counters.frames_sent++;
    context_.counters.bytes_sent += range.size();
    if (!redundancy_.is_on()) continue;
    parity_.on_frame(range.from, log.bytes(range));
    redundancy_.on_frame(range.size(), parity_.cover().longest());
    send_parity(now);
  }

  if (frames == 0 && now >= next_frame(now >= flow_.links_free_at() ? tail : sent_)) {
    transmit(now, kEveryone, frame::Kind::heartbeat, sent_, {});
    frames++;
  }
  return frames > 0 || has_repaired;
}

bool Broadcaster::send_repairs(Instant now) {
  const Log& log = context_.log;
  bool has_sent = false;
  for (; !repairs_.idle() && flow_.may_repair(now); has_sent = true) {
    const auto piece = repairs_.next(now, log.oldest());
    if (!piece) break;
    transmit(now, piece->to, frame::Kind::repair, piece->range.from, log.bytes(piece->range));
    using enum flow::Repair;
    const flow::Repair if_broadcast = piece->is_urgent ? urgent : broadcast;
    flow_.on_repaired(now, piece->range.size(), piece->to == kEveryone ? if_broadcast : unicast);
    context_.counters.frames_retransmitted++;
    if (piece->to != kEveryone) context_.directory[piece->to].frames_retransmitted++;
  }
  return has_sent;
}

int Broadcaster::send_parity(Instant now) {
  const Log& log = context_.log;
  const repair::Cover& cover = parity_.cover();
  int frames = 0;
  while (now >= flow_.links_free_at() && redundancy_.take_frame()) {
    if (cover.from < log.oldest() || cover.longest() > new_frame_bytes()) continue;
    const Bytes sum = parity_.next_sum([&](const repair::Range& range) { return log.bytes(range); });
    parity_body_.clear();
    for (const Bytes part : {bytes_of(cover), sum}) append(parity_body_, part);
    transmit(now, kEveryone, frame::Kind::parity, sent_, parity_body_);
    flow_.on_repaired(now, sum.size(), flow::Repair::parity);
    context_.counters.parity_frames++;
    frames++;
  }
  return frames;
}

void Broadcaster::transmit(Instant now, NodeId to, frame::Kind kind, Position position, Bytes bytes) {
  const Log& log = context_.log;
  marks_.position = position;
  marks_.sent = sent_;
  marks_.oldest = log.oldest();
  marks_.committed = log.committed();
  marks_.acknowledged = log.acknowledged();
  marks_.stamp = stamper_.at(now);
  if (context_.catch_up.is_whole()) {
    marks_.hashed = log.applied().position;
    marks_.hash = context_.table.hash();
  }
  marks_.advice = flow_.advice();
  if (context_.closed) marks_.advice.closed = static_cast<std::uint8_t>(*context_.closed);
  marks_.commit_ages = commits_.ages(marks_.stamp);
  if (kind == frame::Kind::data) {
    context_.host.send_log(bytes_of(marks_), bytes);
  } else {
    context_.send(to, kind, marks_, bytes);
  }
  if (to == kEveryone) flow_.on_broadcast(now, bytes.size());
  if (kind == frame::Kind::repair) return;
  last_frame_ = now;
  commits_.on_announced();
  hurried_ = false;
}

void Broadcaster::on_nack(Instant now, NodeId node, const Nack& nack, Bytes ranges) {
  context_.counters.repair_requests_received++;
  context_.directory[node].repair_requests++;
  redundancy_.on_nack(now, node,
                      static_cast<double>(std::min<std::uint64_t>(nack.lost_permille, 1000)) / 1000);
  const Instant heard = stamper_.when(std::clamp(nack.heard, stamper_.at({}), stamper_.at(now)));
  for (std::size_t count = 0; count < repair::kMostRanges; count++) {
    const auto asked = take<repair::Range>(ranges);
    if (!asked) break;
    const repair::Range range = asked->within({context_.log.oldest(), sent_});
    const bool is_urgent = node < kVoters && range.to > context_.log.committed();
    if (!range.empty()) repairs_.on_nack(now, {node, range, heard, is_urgent, flow_.is_straggler(node)});
  }
}

Instant Broadcaster::next_wakeup(Instant now, Position end) const {
  if (context_.host.is_backed_up()) return now + context_.timers().heartbeat;
  if (now < flow_.links_free_at()) return std::min(next_frame(sent_), flow_.links_free_at());
  return std::min(next_frame(end), repairs_.idle() ? Instant::max() : now + context_.timers().repair_slot);
}

}  // namespace tidecast::replication
