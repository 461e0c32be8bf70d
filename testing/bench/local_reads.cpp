#include <algorithm>
#include <numeric>
#include <tidecast/reader.hpp>

#include "bench/reads.hpp"
#include "bench/record.hpp"
#include "bench/risk_checks.hpp"

namespace tidecast::bench {
namespace {

// Reads that are already due are made in one call, up to this many.
constexpr std::size_t kBatch = 64;
// Reads of one table before moving to the next.
constexpr std::uint64_t kTurn = 64;
// One read in this many is made alone, and timed.
constexpr std::uint64_t kTimedEvery = 251;

class LocalReads {
 public:
  explicit LocalReads(ReadJob& job) : job_(job), checks_(job.plan, job.seed) {
    for (const std::size_t node : job.nodes) {
      readers_.push_back(Reader::open(job.target.nodes[node].table));
      readers_.back().set_patience(0us);
    }
  }

  bool step(Instant now) {
    const std::uint64_t due = job_.schedule.due_by(now, job_.rate) - done_;
    if (due == 0) return false;
    const std::uint64_t until_timed = (kTimedEvery - done_ % kTimedEvery) % kTimedEvery;
    const std::size_t count = until_timed == 0 ? 1 : std::min({due, kBatch, until_timed});
    const std::size_t turn = done_ / kTurn % readers_.size();
    Reader& reader = readers_[turn];
    const std::span<const Query> queries = draw(count);
    judge(until_timed == 0 ? timed(reader, queries) : reader.read_batch(queries), job_.nodes[turn], now);
    done_ += count;
    return true;
  }

 private:
  // Also fills batch_.
  std::span<const Query> draw(std::size_t count) {
    const bool is_trading = job_.plan.day() != nullptr;
    std::size_t keys = 0;
    for (std::size_t query = 0; query < count; ++query) {
      const RiskCheck& check = batch_[query] = checks_.next();
      // All four simple keys, which is cheaper than a branch that cannot be predicted.
      for (std::size_t at = 0; at < (is_trading ? check.count : RiskCheck::kMostSimpleKeys); ++at) {
        const KeyNumber key = check.numbers[at];
        KeyText& text = texts_[keys + at];
        const std::string_view name =
            is_trading ? (text = KeyText::varied(key)).view() : std::construct_at(&text, key)->view();
        ranges_[keys + at] = job_.options.ranges ? range_of(job_.plan, key, name) : Range{name};
      }
      queries_[query].ranges = {&ranges_[keys], check.count};
      keys += check.count;
    }
    return std::span(queries_).first(count);
  }

  // In the order of their numbers, since a read that had to try again has a later one than those after it.
  void judge(std::span<const Reading> readings, std::size_t node, Instant began) {
    std::array<std::uint8_t, kBatch> places;
    const std::span order = std::span(places).first(readings.size());
    std::iota(order.begin(), order.end(), 0);
    const auto number = [&](std::size_t at) { return readings[at].sequence; };
    if (!std::ranges::is_sorted(order, {}, number)) std::ranges::sort(order, {}, number);
    for (const std::size_t at : order) {
      if (const Reading& reading = readings[at]) {
        job_.check.served(node, began, {reading.sequence}, batch_[at].keys(), reading.values);
      } else {
        job_.check.refused(node, began);
      }
    }
  }

  std::span<const Reading> timed(Reader& reader, std::span<const Query> queries) {
    const Instant before = Clock::now();
    const std::span<const Reading> reading = reader.read_batch(queries);
    const Instant after = Clock::now();
    if (job_.schedule.measured().holds(before)) {
      job_.alone.record(after - before);
      job_.from_schedule.record(after - job_.schedule.time_of(done_ + 1, job_.rate));
    }
    return reading;
  }

  ReadJob& job_;
  RiskChecks checks_;
  std::vector<Reader> readers_;
  std::array<RiskCheck, kBatch> batch_;
  std::array<KeyText, kBatch * RiskCheck::kMostKeys> texts_;
  std::array<Range, kBatch * RiskCheck::kMostKeys> ranges_;  // Of texts_.
  std::array<Query, kBatch> queries_;
  std::uint64_t done_ = 0;
};

}  // namespace

void read_locally(ReadJob& job, const std::stop_token& stop) {
  LocalReads reads(job);
  for (Instant now; (now = Clock::now()) < job.schedule.measured().to && !stop.stop_requested();)
    job.seat.rest(reads.step(now));
  job.check.flush();
}

}  // namespace tidecast::bench
