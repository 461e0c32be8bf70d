// Times each stage of a write on the primary by itself, on the benchmark's workloads: bench_benchmark [MIX]
#include <fmt/format.h>

#include <deque>
#include <thread>

#include "bench/plan_encoder.hpp"
#include "bench/record.hpp"
#include "resp/window.hpp"
#include "resp/write_builder.hpp"
#include "writes/applier.hpp"
#include "writes/sequencer_queue.hpp"

namespace tidecast::bench {
namespace {

constexpr std::uint64_t kCapacity = 768 << 20;
constexpr std::size_t kBatchWrites = 24;
constexpr std::size_t kBatchesPerSlice = 1024;
constexpr std::size_t kSlices = 41;
constexpr std::size_t kPendingBatches = 6;  // About a commit's round trip at the highest rates.

using Thread = writes::SequencerQueue::Thread;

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
    // Work that returns false has found nothing to do.
    if constexpr (std::is_void_v<decltype(work())>) {
      work();
    } else if (!work()) {
      return;
    }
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

// A workload's batches, as the client threads make them.
class Source {
 public:
  explicit Source(const Plan& plan) {
    for (std::size_t lane = 0; lane < plan.shape().lanes; ++lane)
      encoders_.emplace_back(plan, lane, plan.day() ? fmt::format("bench-{:010}", lane) : "");
  }

  void generate(std::size_t batch) {
    const std::uint64_t before = batch / encoders_.size() * kBatchWrites;
    commands_.clear();
    encoders_[batch % encoders_.size()].encode(commands_, before + 1, before + kBatchWrites);
  }

  void parse(Buffer& requests) {
    requests.clear();
    for (std::string_view input = commands_.queued(); !input.empty();) {
      window_.fill(input);
      for (std::size_t index = 0; index < window_.requests(); ++index) {
        const resp::Words words = window_.words(index);
        resp::WriteBuilder::Tally tally;
        writes::encode_write(builder_.parse(words.subspan(resp::is(words[0], "WRITE")), tally, {}), requests);
        input.remove_prefix(window_.bytes(index));
      }
    }
  }

 private:
  std::deque<PlanEncoder> encoders_;
  Commands commands_;
  resp::Window window_;
  resp::WriteBuilder builder_;
};

// The node thread's part: it hands batches to the sequencer, and applies their changes a little later.
class Node {
 public:
  explicit Node(const Plan& plan) : table_(kCapacity), applier_(table_), queue(table_) {
    load(plan, table_);
    queue.reset();
  }

  void log_next() {
    Logged& logged = log_[logged_++ % log_.size()];
    const writes::SequencerQueue::Decided& decided = *queue.front();
    require(decided.numbers == kBatchWrites, "every write gets a number");
    logged.bytes.assign(decided.changes.begin(), decided.changes.end());
    logged.record = {{.kind = log::RecordKind::writes, .previous = last_, .count = decided.numbers},
                     logged.bytes};
    last_ = last_ + decided.numbers;
    queue.pop();
    if (logged_ >= log_.size())
      require(applier_.apply(log_[logged_ % log_.size()].record), "the record applies");
  }

 private:
  struct Logged {
    Buffer bytes;
    log::Record record;
  };

  table::Table table_;
  writes::Applier applier_;
  std::array<Logged, kPendingBatches> log_;
  std::size_t logged_ = 0;
  Sequence last_;

 public:
  writes::SequencerQueue queue;
};

struct Batch {
  Buffer requests;
  std::vector<writes::Outcome> outcomes;
};

// Returns the batches.
std::vector<Batch> time_on_one_core(const Plan& plan) {
  Source source(plan);
  Node node(plan);
  std::vector<Batch> batches(kSlices * kBatchesPerSlice);
  Batch batch;
  Stopwatch generating, parsing, deciding, applying;
  for (std::size_t index = 0; index < batches.size(); ++index) {
    if (index % kBatchesPerSlice == 0)
      for (Stopwatch* watch : {&generating, &parsing, &deciding, &applying}) watch->next_slice();
    generating.time([&] { source.generate(index); });
    parsing.time([&] { source.parse(batch.requests); });
    batch.outcomes.clear();
    node.queue.push(batch.requests, batch.outcomes);
    deciding.time([&] { node.queue.work(Thread::writer); });
    applying.time([&] { node.log_next(); });
    batches[index] = batch;
  }
  fmt::print("{:>10.0f}{:>8.0f}{:>8.0f}{:>8.0f}", generating.per_write(), parsing.per_write(),
             deciding.per_write(), applying.per_write());
  return batches;
}

void time_on_two_cores(const Plan& plan, std::vector<Batch> batches) {
  Node node(plan);
  Stopwatch deciding, applying, both;
  for (Batch& batch : batches) batch.outcomes.clear();
  std::jthread sequencer([&] {
    for (std::size_t index = 0; index < batches.size();) {
      if (index % kBatchesPerSlice == 0) deciding.next_slice();
      for (bool worked = false; !worked;)
        deciding.time([&] { return worked = node.queue.work(Thread::other); });
      ++index;
    }
  });
  for (std::size_t pushed = 0, index = 0; index < batches.size(); ++index) {
    if (index % kBatchesPerSlice == 0)
      for (Stopwatch* watch : {&applying, &both}) watch->next_slice();
    both.time([&] {
      for (;
           pushed < batches.size() && node.queue.has_room(batches[pushed].requests) && node.queue.size() < 4;
           ++pushed)
        node.queue.push(batches[pushed].requests, batches[pushed].outcomes);
      while (!node.queue.front()) _mm_pause();
      applying.time([&] { node.log_next(); });
    });
  }
  sequencer.join();
  fmt::print("{:>18.0f}{:>8.0f}{:>8.0f}\n", deciding.per_write(), applying.per_write(), both.per_write());
}

void run(std::string_view only) {
  const Case cases[] = {
      {"trading", trading({})},
      {"one-account", trading({}, 0.7)},
      {"ten-adds", trading({.fills = 1, .marks = 0, .records = 0, .turnover = 0, .width = 10})},
      {"turnover", trading({.fills = 0, .marks = 0, .records = 0, .turnover = 1, .width = 10})},
      {"fields", {}}};
  fmt::print(
      "per write     changes  generate   parse  decide   apply  two cores: decide   apply    both  (ns)\n");
  for (const Case& each : cases) {
    if (!only.empty() && each.name != only) continue;
    const Plan plan(each.shape);
    fmt::print("{:<12}{:>9.2f}", each.name, plan.averages().changes);
    time_on_two_cores(plan, time_on_one_core(plan));
  }
}

}  // namespace
}  // namespace tidecast::bench

int main(int argc, char** argv) { tidecast::bench::run(argc > 1 ? argv[1] : ""); }
