// Times each stage of a write on the primary by itself, on the benchmark's workloads: bench_benchmark [MIX]
#include <fmt/format.h>

#include <deque>

#include "bench/plan_encoder.hpp"
#include "bench/record.hpp"
#include "resp/window.hpp"
#include "resp/write_builder.hpp"
#include "writes/applier.hpp"
#include "writes/sequencer.hpp"

namespace tidecast::bench {
namespace {

constexpr std::uint64_t kCapacity = 768 << 20;
constexpr std::size_t kBatchWrites = 24;
constexpr std::size_t kBatchesPerSlice = 1024;
constexpr std::size_t kSlices = 41;
constexpr std::size_t kPendingBatches = 6;  // About a commit's round trip at the highest rates.

struct Case {
  std::string_view name;
  Shape shape;
};

Shape trading(const Mix& mix, double hot_share = 0) {
  return {.workload = Workload::trading, .lanes = kMaxLanes, .hot_share = hot_share, .mix = mix};
}

// The median of many slices, since other programs disturb some.
class Stopwatch {
 public:
  template <class Work>
  void time(Work work) {
    const Instant start = Clock::now();
    work();
    slices_.back() += Clock::now() - start;
  }
  void next_slice() { slices_.emplace_back(); }
  double per_write() {
    std::ranges::sort(slices_);
    return static_cast<double>(slices_[slices_.size() / 2].count()) / (kBatchesPerSlice * kBatchWrites);
  }

 private:
  std::vector<Duration> slices_;
};

void load(const Plan& plan, table::Table& table) {
  TradingRecord record;
  for (KeyNumber key = 0; key < plan.shape().keys; ++key) {
    if (plan.day() && !plan.day()->starts_present(key)) continue;
    const Record simple(plan.shape().workload, key, {});
    const std::string_view value = plan.day() ? record.make(key, {}) : simple.view();
    require(table.put({table::Space::user, plan.name(key).view()}, to_bytes(value), {}), "the keys fit");
  }
}

class Stages {
 public:
  explicit Stages(const Shape& shape)
      : plan_(shape), table_(kCapacity), applier_(table_), sequencer_(table_) {
    load(plan_, table_);
    sequencer_.reset();
    for (std::size_t lane = 0; lane < shape.lanes; ++lane)
      encoders_.emplace_back(plan_, lane, plan_.day() ? fmt::format("bench-{:010}", lane) : "");
  }

  void run(std::string_view name) {
    for (std::size_t batch = 0; batch < kSlices * kBatchesPerSlice; ++batch) {
      if (batch % kBatchesPerSlice == 0)
        for (Stopwatch* watch : {&generating_, &parsing_, &deciding_, &applying_}) watch->next_slice();
      generating_.time([&] { generate(batch); });
      parsing_.time([&] { parse(); });
      Logged& logged = log_[batch % log_.size()];
      if (batch >= log_.size())
        applying_.time([&] { require(applier_.apply(logged.record), "the record applies"); });
      logged.bytes.resize(std::max(logged.bytes.size(), writes::Sequencer::most_written(requests_)));
      deciding_.time([&] { decide(logged); });
    }
    fmt::print("{:<12}{:>9.2f}{:>10.0f}{:>8.0f}{:>8.0f}{:>8.0f}\n", name, plan_.averages().changes,
               generating_.per_write(), parsing_.per_write(), deciding_.per_write(), applying_.per_write());
  }

 private:
  struct Logged {
    Buffer bytes;
    log::Record record;
  };

  void generate(std::size_t batch) {
    const std::uint64_t before = batch / encoders_.size() * kBatchWrites;
    commands_.clear();
    encoders_[batch % encoders_.size()].encode(commands_, before + 1, before + kBatchWrites);
  }

  void parse() {
    requests_.clear();
    for (std::string_view input = commands_.queued(); !input.empty();) {
      window_.fill(input);
      for (std::size_t index = 0; index < window_.requests(); ++index) {
        const resp::Words words = window_.words(index);
        resp::WriteBuilder::Tally tally;
        writes::encode_write(builder_.parse(words.subspan(resp::is(words[0], "WRITE")), tally), requests_);
        input.remove_prefix(window_.bytes(index));
      }
    }
  }

  void decide(Logged& logged) {
    outcomes_.clear();
    const auto result = sequencer_.run(requests_, logged.bytes, outcomes_);
    require(result.numbers == kBatchWrites, "every write gets a number");
    logged.record = {{.kind = log::RecordKind::writes, .previous = last_, .count = result.numbers},
                     std::span(logged.bytes).first(result.written)};
    last_ = last_ + result.numbers;
  }

  Plan plan_;
  table::Table table_;
  writes::Applier applier_;
  writes::Sequencer sequencer_;
  std::deque<PlanEncoder> encoders_;
  Commands commands_;
  resp::Window window_;
  resp::WriteBuilder builder_;
  Buffer requests_;
  std::vector<writes::Outcome> outcomes_;
  std::array<Logged, kPendingBatches> log_;
  Sequence last_;
  Stopwatch generating_, parsing_, deciding_, applying_;
};

void run(std::string_view only) {
  const Case cases[] = {
      {"trading", trading({})},
      {"one-account", trading({}, 0.7)},
      {"ten-adds", trading({.fills = 1, .marks = 0, .records = 0, .turnover = 0, .width = 10})},
      {"turnover", trading({.fills = 0, .marks = 0, .records = 0, .turnover = 1, .width = 10})},
      {"fields", {}}};
  fmt::print("per write     changes  generate   parse  decide   apply  (ns)\n");
  for (const Case& each : cases)
    if (only.empty() || each.name == only) Stages(each.shape).run(each.name);
}

}  // namespace
}  // namespace tidecast::bench

int main(int argc, char** argv) { tidecast::bench::run(argc > 1 ? argv[1] : ""); }
