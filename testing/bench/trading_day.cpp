#include "bench/trading_day.hpp"

#include <algorithm>
#include <bit>
#include <thread>

#include "base/error.hpp"
#include "bench/trading_record.hpp"
#include "bench/zipf.hpp"

namespace tidecast::bench {
namespace {

constexpr std::uint32_t kMostBookKeys = 1 << 20;
// Enough for the widest write in each lane, from its accounts or from its orders.
constexpr std::uint32_t kFewestKeys = 2000;
constexpr std::uint32_t kKeysPerOrder = 10;
constexpr std::uint32_t kAccountsPerHot = 20;
constexpr std::uint32_t kHotSetsPerPeriod = 8;

}  // namespace

// One lane's writes.
class TradingDay::Draws {
 public:
  Draws(const Shape& shape, std::size_t lane, std::uint32_t book_keys, Lane& out)
      : shape_(shape),
        lane_(lane),
        first_(kVeryHot * kMaxLanes / shape.lanes),
        orders_(book_keys / shape.lanes / kKeysPerOrder),
        accounts_(book_keys / shape.lanes - first_ - orders_),
        random_(Random(shape.seed).next() + lane),
        hot_(accounts_ / kAccountsPerHot + 1, shape.skew),
        open_(orders_),
        out_(out) {
    std::generate(open_.begin(), open_.end(), [&] { return random_.chance(0.5); });
  }

  void draw(std::uint64_t period) {
    for (std::uint64_t write = 0; write < period; ++write) {
      if (write % (period / kHotSetsPerPeriod) == 0) hot_start_ = random_.below(accounts_);
      out_.starts.push_back(out_.legs.size());
      draw_write();
    }
    out_.starts.push_back(out_.legs.size());
  }

 private:
  void draw_write() {
    const Mix& mix = shape_.mix;
    const double kind = random_.fraction() * (mix.fills + mix.marks + mix.records + mix.turnover);
    const bool fill = kind < mix.fills;
    const Verb add = fill && random_.chance(mix.rejected) ? Verb::rejected_add : Verb::add;
    if (random_.chance(shape_.hot_share)) name(lane_, add);
    if (fill) {
      for (const std::size_t keys = width(2, 3.9); drawn() < keys;)
        name(random_.chance(mix.very_hot) ? very_hot_account() : account(), add);
    } else if (kind < mix.fills + mix.marks) {
      for (const std::size_t keys = drawn() + width(1, 2.3); drawn() < keys;) name(account(), Verb::patch);
    } else if (kind < mix.fills + mix.marks + mix.records) {
      for (const std::size_t keys = drawn() + width(1, 1); drawn() < keys;) name(account(), Verb::put);
    } else {
      for (const std::size_t keys = drawn() + width(1, 2.5); drawn() < keys;) turn_over();
    }
  }

  // Geometric, so that small writes are the most common.
  std::size_t width(std::size_t least, double mean) {
    if (shape_.mix.width > 0) return shape_.mix.width;
    const double more = 1 - 1 / (1 + mean - static_cast<double>(least));
    while (least < Mix::kMostKeys && random_.chance(more)) ++least;
    return least;
  }

  KeyNumber very_hot_account() { return random_.below(kVeryHot) * kMaxLanes + lane_; }

  // The cold tail is swept in a scattered order, so that it reaches every account.
  KeyNumber account() {
    const std::uint64_t rank = random_.chance(shape_.mix.cold) ? cold_++ : hot_start_ + hot_.draw(random_);
    return (first_ + rank * kScatter % accounts_) * shape_.lanes + lane_;
  }

  void turn_over() {
    const std::size_t order = random_.below(orders_);
    if (name((first_ + accounts_ + order) * shape_.lanes + lane_, open_[order] ? Verb::remove : Verb::put))
      open_[order].flip();
  }

  std::size_t drawn() const { return out_.legs.size() - out_.starts.back(); }

  // False if this write has the key already.
  bool name(KeyNumber key, Verb verb) {
    if (std::ranges::count(std::span(out_.legs).last(drawn()), key, &Leg::key) > 0) return false;
    out_.legs.push_back({.key = key, .verb = verb});
    return true;
  }

  const Shape& shape_;
  std::size_t lane_;
  // In this lane's keys of a book.
  std::uint32_t first_, orders_, accounts_;
  Random random_;
  Zipf hot_;
  std::uint64_t hot_start_ = 0;
  std::uint64_t cold_ = 0;
  std::vector<bool> open_;
  Lane& out_;
};

TradingDay::TradingDay(const Shape& shape)
    : keys_(shape.keys),
      books_((shape.keys + kMostBookKeys - 1) / kMostBookKeys),
      book_keys_(shape.keys / books_ / kMaxLanes * kMaxLanes),
      period_bits_(std::countr_zero(std::bit_ceil(2 * book_keys_) / shape.lanes)),
      lanes_(shape.lanes),
      histories_(book_keys_) {
  const Mix& mix = shape.mix;
  if (shape.keys < kFewestKeys) fail("trading needs at least {} keys", kFewestKeys);
  if (mix.fills + mix.marks + mix.records + mix.turnover == 0) fail("--mix needs a weight above 0");
  {
    std::vector<std::jthread> threads;
    threads.reserve(shape.lanes);
    for (std::size_t lane = 0; lane < shape.lanes; ++lane) {
      threads.emplace_back([&, lane] {
        Lane drawn;
        Draws(shape, lane, book_keys_, drawn).draw(period());
        lanes_[lane] = std::move(drawn);
        link(lane);
      });
    }
  }
  const auto writes = static_cast<double>(period() * shape.lanes);
  for (const Lane& lane : lanes_) {
    averages_.clauses += lane.totals.clauses / writes;
    averages_.changes += lane.totals.changes / writes;
    averages_.value_bytes += lane.totals.value_bytes / writes;
  }
}

// Goes through two periods. The first only learns what each key's writes wrap round to.
void TradingDay::link(std::size_t lane) {
  struct Seen {
    Leg* leg = nullptr;
    Version version;
  };
  std::vector<Seen> seen(book_keys_ / lanes_.size());
  Averages totals;
  for (std::uint64_t index = 1; index <= 2 * period(); ++index) {
    if (index == period() + 1) totals = {};
    const std::uint32_t* start = start_of(lane, index);
    const std::span<Leg> legs(lanes_[lane].legs.data() + start[0], start[1] - start[0]);
    totals.clauses += static_cast<double>(legs.size() + is_fill(legs));
    for (Leg& leg : legs) {
      if (leg.verb == Verb::rejected_add) continue;
      auto& [last, version] = seen[leg.key / lanes_.size()];
      if (!last) histories_[leg.key].first_write = index;
      leg.since = index - version.changed;
      if (last) last->until = leg.since;
      version.changed = index;
      if (leg.verb != Verb::add) version.patched = index;
      if (leg.verb == Verb::put) version.put = index;
      leg.since_patch = version.patched ? index - version.patched : Leg::kNone;
      leg.since_put = version.put ? index - version.put : Leg::kNone;
      totals.changes += leg.verb != Verb::remove || !last || last->verb != Verb::remove;
      totals.value_bytes += static_cast<double>(TradingRecord::bytes_sent(leg.verb, leg.key, index));
      last = &leg;
    }
  }
  for (const Seen& key : seen)
    if (key.leg) histories_[key.leg->key].ends_present = key.leg->verb != Verb::remove;
  lanes_[lane].totals = totals;
}

const TradingDay::Leg* TradingDay::find(KeyNumber key, std::uint64_t index) const {
  const KeyNumber shift = is_very_hot(key) ? 0 : ((index - 1) >> period_bits_) % books_ * book_keys_;
  for (const Leg& leg : write(lane_of(key), index))
    if (leg.key + shift == key && is_very_hot(leg.key) == is_very_hot(key) && leg.verb != Verb::rejected_add)
      return &leg;
  return nullptr;
}

KeyNumber TradingDay::some_key(std::uint64_t position) const {
  const std::vector<Leg>& legs = lanes_[lane_of(position)].legs;
  const std::uint64_t step = position / lanes_.size();
  const Leg& leg = legs[step % legs.size()];
  return is_very_hot(leg.key) ? leg.key : leg.key + step / legs.size() % books_ * book_keys_;
}

std::uint64_t TradingDay::next(const Leg& leg, std::uint64_t index) const {
  return index + leg.until + (place(index) + leg.until >= period() ? away(leg) : 0);
}

Version TradingDay::version(const Leg& leg, std::uint64_t index) const {
  return {index, leg.since_patch == Leg::kNone ? 0 : back(leg, index, leg.since_patch),
          leg.since_put == Leg::kNone ? 0 : back(leg, index, leg.since_put)};
}

bool TradingDay::starts_present(KeyNumber key) const {
  return !is_in_book(key) || histories_[key % book_keys_].ends_present;
}

std::uint64_t TradingDay::first_write(KeyNumber key) const {
  const std::uint64_t first = histories_[key % book_keys_].first_write;
  if (first == 0 || !is_in_book(key) || is_very_hot(key) != is_very_hot(key % book_keys_)) return kNever;
  return first + key / book_keys_ * period();
}

std::uint64_t TradingDay::next_missing(KeyNumber key, std::uint64_t done) const {
  const std::uint64_t cycle = books_ * period();
  std::uint64_t index = first_write(key);
  if (index == kNever) return kNever;
  if (done > index) index += (done - index) / cycle * cycle;
  bool missing = !starts_present(key);
  for (const std::uint64_t end = std::max(index, done) + cycle; index <= end;) {
    if (missing && index > done) return done;
    const Leg& leg = *find(key, index);
    missing = leg.verb == Verb::remove;
    if (missing && index >= done) return index;
    index = next(leg, index);
  }
  return kNever;
}

std::vector<std::int64_t> TradingDay::last_writes(std::span<const std::uint64_t> writes) const {
  std::vector<std::int64_t> last(keys_);
  for (std::size_t lane = 0; lane < writes.size(); ++lane) {
    // One round of the books writes every key that is ever written.
    const std::uint64_t skipped = writes[lane] - std::min(writes[lane], books_ * period());
    for (std::uint64_t index = skipped + 1; index <= writes[lane]; ++index)
      for (const Leg& leg : write(lane, index))
        if (leg.verb != Verb::rejected_add) last[key_of(leg, index)] = static_cast<std::int64_t>(index);
  }
  return last;
}

}  // namespace tidecast::bench
