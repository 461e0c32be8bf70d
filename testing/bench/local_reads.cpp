#include <tidecast/reader.hpp>

#include "bench/reads.hpp"
#include "bench/record.hpp"
#include "bench/risk_checks.hpp"

namespace tidecast::bench {
namespace {

// Reads that are already due are prefetched together, up to this many.
constexpr std::size_t kBatch = 16;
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
    Reader::Keys keys = draw(count);
    if (count > 1) {
      reader.prefetch(keys);
      reader.prefetch({});  // The second call fetches the entries that the first one found.
    }
    for (const RiskCheck& check : std::span(batch_).first(count)) {
      const Reading reading = until_timed == 0 ? timed(reader, keys) : reader.read(keys.first(check.count));
      keys = keys.subspan(check.count);
      if (reading) {
        job_.check.served(job_.nodes[turn], now, {reading.sequence}, check.keys(), reading.values);
      } else {
        job_.check.refused(job_.nodes[turn], now);
      }
    }
    done_ += count;
    return true;
  }

 private:
  // Fills batch_, and returns all its keys in a row.
  Reader::Keys draw(std::size_t count) {
    std::size_t keys = 0;
    for (RiskCheck& check : std::span(batch_).first(count)) {
      check = checks_.next();
      if (job_.plan.day()) {
        for (std::size_t at = 0; at < check.count; ++at)
          views_[keys + at] = (texts_[keys + at] = KeyText::varied(check.numbers[at])).view();
      } else {
        // All four, which is cheaper than a branch that cannot be predicted.
        for (std::size_t at = 0; at < RiskCheck::kMostSimpleKeys; ++at)
          views_[keys + at] = std::construct_at(&texts_[keys + at], check.numbers[at])->view();
      }
      keys += check.count;
    }
    return {views_.data(), keys};
  }

  Reading timed(Reader& reader, Reader::Keys keys) {
    const Instant before = Clock::now();
    const Reading reading = reader.read(keys);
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
  std::array<std::string_view, kBatch * RiskCheck::kMostKeys> views_;  // Of texts_.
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
