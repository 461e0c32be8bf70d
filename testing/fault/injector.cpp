#include "fault/injector.hpp"

#include <algorithm>

#include "frame/header.hpp"

namespace tidecast::fault {
namespace {

bool has_most_voters(const NodeSet& nodes) { return (nodes & voters()).count() > kVoters / 2; }

}  // namespace

void Fate::damage(MutableBytes first_copy) const {
  if (flipped_bit) first_copy[*flipped_bit / 8] ^= std::byte{1} << (*flipped_bit % 8);
}

Injector::Injector(std::uint64_t seed, std::uint64_t stream) : stream_(stream) { reseed(seed); }

void Injector::reseed(std::uint64_t seed) { random_ = Random(Random(seed).next() ^ Random(~stream_).next()); }

void Injector::apply(const Change& change) {
  if (const auto* rule = std::get_if<Rule>(&change)) {
    if (rule->seed) reseed(*rule->seed);
    rules_.push_back(*rule);
  } else if (const auto* burst = std::get_if<Burst>(&change)) {
    if (burst->frames > 0) bursts_.push_back({*burst});
  } else if (const auto* partition = std::get_if<Partition>(&change)) {
    partitions_.push_back(*partition);
  } else {
    rules_.clear();
    bursts_.clear();
    partitions_.clear();
  }
}

bool Injector::is_cut(NodeId from, NodeId to) const {
  return std::ranges::any_of(partitions_, [&](const Partition& partition) {
    return partition.nodes[from] != partition.nodes[to] && (partition.nodes[from] || !partition.one_way);
  });
}

std::uint64_t Injector::burst_frames_left() const {
  std::uint64_t most = 0;
  for (const PendingBurst& burst : bursts_) most = std::max(most, burst.frames);
  return most;
}

void Injector::arrive(Bytes frame, NodeId from, bool may_start_burst) {
  from_ = from;
  size_ = frame.size();
  in_burst_.reset();
  const auto header = take<frame::Header>(frame);
  if (!header || !frame::is_group(header->destination)) return;

  const bool is_data = header->kind == frame::Kind::data;
  for (PendingBurst& burst : bursts_) {
    if (is_data && may_start_burst) burst.primary = from;
    if (burst.primary == from && has_most_voters(burst.to)) {
      burst.idle_heartbeats = is_data ? 0 : burst.idle_heartbeats + (header->kind == frame::Kind::heartbeat);
      if (header->kind == frame::Kind::vote_request || burst.idle_heartbeats > Burst::kMostIdleHeartbeats)
        burst.frames = 0;
    }
    if (!burst.primary || burst.frames == 0) continue;
    in_burst_ |= burst.to;
    if (is_data) --burst.frames;
  }
  std::erase_if(bursts_, [](const PendingBurst& burst) { return burst.frames == 0; });
}

template <class T>
const Rule* Injector::deciding(std::optional<T> Rule::* kind, NodeId to) const {
  const auto rule = std::find_if(rules_.rbegin(), rules_.rend(), [&](const Rule& each) {
    return (each.*kind).has_value() && each.from[from_] && each.to[to];
  });
  return rule == rules_.rend() ? nullptr : &*rule;
}

bool Injector::strikes(std::optional<double> Rule::* kind, NodeId to) {
  const Rule* rule = deciding(kind, to);
  return rule && random_.chance(*(rule->*kind));
}

Fate Injector::fate(NodeId to) {
  const Rule* narrowing = deciding(&Rule::mtu, to);
  const bool is_too_large = narrowing && size_ > *narrowing->mtu + frame::kEthernetHeaderBytes;
  if (in_burst_[to] || is_cut(from_, to) || is_too_large || strikes(&Rule::drop, to)) return {.copies = 0};

  Fate result{.copies = strikes(&Rule::duplicate, to) ? 2 : 1};
  const Rule* delaying = deciding(&Rule::delay, to);
  for (Duration& delay : std::span(result.delays).first(result.copies)) {
    if (delaying) delay = *delaying->delay;
    if (strikes(&Rule::reorder, to)) {
      delay += Duration(1 + random_.below(deciding(&Rule::reorder, to)->reorder_by.count()));
    }
  }
  constexpr std::size_t kSpared = frame::kEthernetHeaderBytes;
  if (size_ > kSpared && strikes(&Rule::corrupt, to)) {
    result.flipped_bit = kSpared * 8 + random_.below((size_ - kSpared) * 8);
  }
  return result;
}

}  // namespace tidecast::fault
