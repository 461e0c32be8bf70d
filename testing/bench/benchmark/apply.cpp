// Times a follower's appliers on the benchmark's workloads: apply_benchmark [MIX [THREADS [KEYS]]]
// With no threads, the one that receives the records applies them too.
#include "base/team.hpp"
#include "base/threads.hpp"
#include "source.hpp"
#include "writes/applier_queue.hpp"

namespace tidecast::bench {
namespace {

constexpr std::size_t kBatchWrites = 24, kBatchesPerSlice = 1024, kSlices = 41;

struct Log {
  Buffer records;
  std::uint64_t hash = 0;
};

Log decide(const Plan& plan) {
  Source source(plan, kBatchWrites);
  Node node(plan);
  Log log;
  writes::Batch batch;
  for (std::size_t index = 0; index < kSlices * kBatchesPerSlice; ++index) {
    source.generate(index);
    source.parse(batch);
    batch.draft.make(node.table(), batch.requests);
    batch.outcomes.clear();
    node.queue.push(batch.to_decide(), batch.outcomes);
    while (node.queue.work() == 0) continue;
    log::Record record = node.log_next(kBatchWrites);
    record.header.size = sizeof record.header + record.body.size();
    append(log.records, bytes_of(record.header));
    append(log.records, record.body);
  }
  log.hash = node.table().store().totals().hash;
  return log;
}

void time(const Plan& plan, std::size_t threads) {
  constexpr std::size_t kWaiting = 16;
  const Log log = decide(plan);
  table::Table table(capacity_for(plan));
  load(plan, table);
  writes::Applier whole(table);
  writes::ApplierQueue queue(whole, writes::ApplierQueue::live(threads));
  const std::vector<int> cores = allowed_cores();
  Doorbell bell;
  Team team("applier", std::span(cores).subspan(1, threads), Idle::spin, bell,
            [&](std::size_t applier) { return queue.work(applier); });
  team.set_on_duty(true);
  place_thread("receiver", std::span(cores).first(1));

  Stopwatch applying;
  std::array<Buffer, kWaiting> received;
  Bytes rest = log.records;
  for (std::size_t pushed = 0, popped = 0, slice = 1; slice <= kSlices; ++slice) {
    applying.next_slice();
    applying.time([&] {
      while (popped < slice * kBatchesPerSlice) {
        while (!rest.empty() && pushed - popped < (threads == 0 ? kPendingBatches / 2 : kWaiting)) {
          const log::Record record = *log::take_record(rest);
          Buffer& body = received[pushed++ % kWaiting];
          body.assign(record.body.begin(), record.body.end());
          queue.push({record.header, body});
        }
        queue.commit();
        if (threads == 0) queue.work(0);
        require(!queue.has_failed(), "the records apply");
        while (queue.pop()) ++popped;
      }
    });
  }
  require(table.hash() == log.hash, "the follower ends as the primary did");
  fmt::print("{:.0f} ns a write\n", applying.ns_each(kBatchesPerSlice * kBatchWrites));
}

}  // namespace
}  // namespace tidecast::bench

int main(int argc, char** argv) {
  using namespace tidecast;
  const auto number = [&](int at, std::uint32_t usual) {
    return argc > at ? parse_whole<std::uint32_t>(argv[at]) : usual;
  };
  const auto* mix = std::ranges::find(bench::kCases, argc > 1 ? argv[1] : "trading", &bench::Case::name);
  const auto threads = number(2, 0), keys = number(3, 1'000'000);
  if (mix == bench::kCases.end() || !threads || keys < 10'000U ||
      threads > std::min(allowed_cores().size() - 1, table::Shares::kMost)) {
    fmt::print(stderr,
               "usage: apply_benchmark [MIX [THREADS [KEYS]]], with up to 8 threads, a core for each and one "
               "more, and at least 10000 keys\n");
    return 2;
  }
  bench::Shape shape = mix->shape;
  shape.keys = *keys;
  bench::time(bench::Plan(shape), *threads);
}
