#include "writes/crew.hpp"

#include <thread>

#include "base/coverage.hpp"
#include "base/error.hpp"
#include "base/prefetch.hpp"

namespace tidecast::writes {
namespace {

// Evaluating is about a quarter of the work, and a share has fixed costs. So the first thread has one only if
// it is one of two.
double first_weight(std::size_t threads) { return threads <= 2 ? 0.3 : 0; }

// With fewer threads the shards are the limit, so one more shard gains more than a closer.
constexpr std::size_t kFewestWithCloser = 6;

}  // namespace

Crew::Crew(table::Table& table, Settings settings)
    : table_(table),
      has_closer_(settings.threads >= kFewestWithCloser),
      shares_(table.view(), std::max<std::size_t>(settings.threads, 1) - has_closer_,
              first_weight(settings.threads)),
      least_slots_(settings.least_slots),
      first_(shares_.slots(0).end == 0 ? 1 : 0) {}

bool Crew::work(std::size_t thread, std::size_t most_steps) {
  const Latch::Stay stay = latches_[thread].enter();
  if (!stay) return false;
  std::size_t steps = 0;
  while (steps < most_steps && shards_[thread]->step()) ++steps;
  return steps > 0;
}

void Crew::adapt(std::size_t slots, std::optional<Sequence> last) {
  constexpr std::size_t kRecentBatches = 16;
  recent_slots_ += std::min(slots, 4 * least_slots_) - recent_slots_ / kRecentBatches;
  const std::size_t enough = least_slots_ * kRecentBatches;
  if (is_shared_out_ && recent_slots_ < enough * 2 / 3) gather();
  if (!is_shared_out_ && recent_slots_ >= enough && last) share_out(*last);
}

// Making room moves entries, so it asks for little more than the heap has.
void Crew::share_out(Sequence by) {
  constexpr std::uint64_t kMostMovedBytes = 16 * 1024, kMostRoom = 4 << 20;
  const table::Storage& storage = table_.storage();
  room_ = std::min({storage.room_beyond(storage.heap.total_cost()) + kMostMovedBytes,
                    storage.room_beyond(table_.store().totals().used), kMostRoom});
  is_shared_out_ = table_.share_out(shares_, room_, by);
  if (!is_shared_out_) return;
  while (shards_.size() < threads())
    shards_.push_back(std::make_unique<Shard>(table_, shares_, shards_.size(), notices_));
  for (std::size_t thread = 0; thread < threads(); ++thread) {
    shards_[thread]->restart(announced_);
    latches_[thread].open();
  }
}

bool Crew::halt(Patience& patience) {
  bool is_halted = true;
  for (Latch& latch : std::span(latches_).first(threads())) is_halted &= latch.close(patience);
  return is_halted;
}

void Crew::gather() {
  if (!std::exchange(is_shared_out_, false)) return;
  Patience endless(Patience::kEndless);
  halt(endless);
  table_.gather();
  for (const auto& shard : shards_) is_sound_ &= shard->finish_in(table_.store());
  totals_ = {};
  retire({});
  routed_ = ordered_ = changed_ = announced_;
  recent_slots_ /= 2;  // So the table stays gathered if that is often needed.
}

void Crew::retire(Sequence applied) {
  undo_bytes_ = 0;
  for (std::size_t share = 1; share < threads(); ++share) {
    table::UndoLog& log = table_.rollback().log(share);
    log.retire(applied);
    undo_bytes_ += log.bytes();
  }
}

void Crew::announce(const Draft::Keys& keys) {
  Notice& notice = notices_[announced_ % notices_.size()];
  notice.keys = keys;
  notice.keys.slots = keys.slots.first(keys.slots.size() - keys.receipts);
  notice.turn.store(++announced_, std::memory_order_release);
}

bool Crew::have_reached(std::atomic<std::uint64_t> Shard::Report::* stage, std::uint64_t batch) {
  if (!is_shared_out_) return true;
  std::uint64_t least = UINT64_MAX, most = 0;
  for (const auto& shard : shards()) {
    const std::uint64_t reached = (shard->report.*stage).load(std::memory_order_acquire);
    least = std::min(least, reached);
    most = std::max(most, reached);
  }
  if (most == Shard::Report::kStuck) {
    cover<"crew: a shard is stuck">();
    gather();
  }
  return least >= batch || !is_shared_out_;
}

void Crew::await_changes() {
  while (!has_changed()) {
    cover<"crew: a write waits for the batch before">();
    for (std::size_t thread = first_; thread < threads(); ++thread)
      if (shards_[thread]->report.changed < ordered_ && !work(thread, 1)) std::this_thread::yield();
  }
}

bool Crew::has_changed() {
  if (changed_ == ordered_) return true;
  if (!have_reached(&Shard::Report::changed, ordered_)) return false;
  if (!is_shared_out_) return true;
  totals_ = {};
  undo_bytes_ = 0;
  for (const auto& shard : std::span(shards_).subspan(1)) {
    const Shard::Report& report = shard->report;
    totals_ = totals_ + table::Totals{report.hash, report.used, report.keys};
    undo_bytes_ += report.undo_bytes;
  }
  ++changed_;
  return true;
}

std::uint64_t Crew::digest() const {
  std::uint64_t sum = 0;
  for (const auto& shard : shards()) sum += shard->report.digest;
  return sum;
}

void Crew::fetch_findings() {
  for (const auto& shard : shards()) {
    if (shard->report.found.load(std::memory_order_acquire) != routed_ + 1) continue;
    const std::span findings = shard->report.findings[routed_ % 2];
    prefetch_lines(findings.data(), findings.size_bytes());
  }
}

std::span<const Finding> Crew::findings(const Draft::Keys& keys) {
  require(is_shared_out_, "the shards' findings lapse once the table is gathered");
  const std::size_t side = routed_ % 2, slots = keys.slots.size();
  std::size_t found = 0;
  for (const auto& shard : shards()) {
    const std::span findings = shard->report.findings[side];
    prefetch_lines(findings.data(), findings.size_bytes());
    found += findings.size();
  }
  require(found + keys.receipts == slots, "the shards have a finding for each slot of the batch");
  if (findings_[side].size() < slots) findings_[side].resize(slots);
  if (routes_.size() < slots) routes_.resize(slots);
  Finding* const all = findings_[side].data();
  const Finding* const before = findings_[1 - side].data();
  Route* const routes = routes_.data();
  for (std::size_t share = first_; share < threads(); ++share) {
    const std::span findings = shards_[share]->report.findings[side];
    for (Route route{static_cast<Draft::Index>(share), 0}; const Finding& finding : findings) {
      all[finding.slot] = finding;
      if (finding.left_by != Draft::kNone) all[finding.slot].word = before[finding.left_by].word;
      routes[finding.slot] = route;
      ++route.slot;
    }
    prefetch_lines<Intent::write>(orders_[side][share].data(), findings.size() * sizeof(Order));
  }
  return findings_[side];
}

bool Crew::route(const Evaluator& evaluator, std::span<const Draft::Slot> slots) {
  if (evaluator.most_growth() > room_) return false;
  room_ -= evaluator.most_growth();
  for (std::size_t share = first_; share < threads(); ++share) {
    std::vector<Order>& orders = orders_[routed_ % 2][share];
    if (orders.size() < evaluator.changes().size()) orders.resize(evaluator.changes().size());
    ends_[share] = orders.data();
    prefetch_lines(&shards_[share]->report, sizeof(Shard::Report));
  }
  Finding* const findings = findings_[routed_ % 2].data();
  evaluator.for_each_order(evaluator.changes(), [&, routes = routes_.data()](const Order& order) {
    const Route route = routes[order.slot];
    std::construct_at(ends_[route.shard]++, order.by, order.bytes, route.slot, order.is_replaced);
    // Which orders are of one word cannot be predicted, and the others' bytes are in another core's cache.
    std::int64_t& word = findings[order.slot].word;
    const std::array<const std::byte*, 2> sources{bytes_of(word).data(), order.bytes};
    word = load<std::int64_t>(sources[slots[order.slot].size == sizeof word]);
  });
  ++routed_;
  return true;
}

void Crew::order(std::span<const Sum> sums, Sequence applied) {
  for (std::size_t share = first_; share < threads(); ++share) __builtin_prefetch(&shards_[share]->orders, 1);
  for (std::size_t share = first_; share < threads(); ++share) {
    Shard::Orders& orders = shards_[share]->orders;
    orders.changes = {orders_[ordered_ % 2][share].data(), ends_[share]};
    orders.sums = sums;
    orders.applied = applied;
    orders.turn.store(ordered_ + 1, std::memory_order_release);
  }
  ++ordered_;
}

}  // namespace tidecast::writes
