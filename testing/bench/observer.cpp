#include "bench/observer.hpp"

#include <algorithm>
#include <ranges>
#include <thread>

namespace tidecast::bench {
namespace {

// Tables whose cache misses overlap. The primary is polled once for each group.
constexpr std::size_t kGroup = 16;

}  // namespace

Observer::Observer(const Target& target, std::span<const std::size_t> nodes, std::uint64_t stride,
                   const Schedule& schedule, Channel<Sighting>& sightings, Findings& findings)
    : stride_(stride), schedule_(schedule), sightings_(sightings), findings_(findings) {
  for (const std::size_t node : nodes) {
    Watch watch{node, Reader::open(target.nodes[node].table)};
    watch.reader.set_patience(0us);
    if (node == target.primary) {
      primary_ = std::move(watch);
    } else {
      watches_.push_back(std::move(watch));
    }
  }
}

void Observer::sweep() {
  std::span<Watch> rest = watches_;
  do {
    const std::span<Watch> group = rest.first(std::min(rest.size(), kGroup));
    rest = rest.subspan(group.size());
    now_ = Clock::now();
    for (Watch& watch : group) watch.reader.prefetch({});
    if (primary_) poll(*primary_);
    for (Watch& watch : group) poll(watch);
  } while (!rest.empty());
  now_ = Clock::now();
  if (schedule_.measured().holds(now_)) sweep_times_.record(now_ - swept_);
  swept_ = now_;
}

void Observer::doze() const {
  if (watches_.empty() || std::ranges::any_of(watches_, &std::string::empty, &Watch::refusal)) return;
  const Instant served = std::ranges::max(watches_ | std::views::transform(&Watch::last_served));
  std::this_thread::sleep_for(std::min<Duration>((now_ - served) / 100, 1ms));
}

void Observer::poll(Watch& watch) {
  const Instant before = now_;
  const Reading reading = watch.reader.read(Reader::Keys());
  if (!reading) {
    if (watch.refusal != reading.reason) watch.refusal = reading.reason;
    return;
  }
  const Sequence sequence{reading.sequence};
  if (sequence < watch.shown)
    findings_.add("reordered: node {} served {} after {}", watch.node, sequence.value, watch.shown.value);
  watch.shown = sequence;
  if (sequence >= watch.next_sample) {
    now_ = Clock::now();
    sightings_.send({watch.node, sequence, watch.last_served, now_});
    watch.next_sample = sequence + (stride_ - sequence.value % stride_);
  }
  if (!watch.refusal.empty()) {
    now_ = Clock::now();
    outages_.push_back({watch.node, {watch.last_served, now_}, watch.refusal});
    watch.refusal.clear();
  }
  watch.last_served = before;
}

void Observer::finish() {
  if (primary_) watches_.push_back(*std::exchange(primary_, std::nullopt));
  for (const Watch& watch : watches_) {
    sightings_.send({watch.node, Sighting::kNever, watch.last_served, Clock::now()});
    if (!watch.refusal.empty()) outages_.push_back({watch.node, {watch.last_served, now_}, watch.refusal});
  }
}

}  // namespace tidecast::bench
