// Times deciding on each count of threads, in turns. It needs a core for each, and one more.
// usage: deciding_benchmark [MIX [BATCH [KEYS [THREADS...]]]]
#include <fmt/format.h>

#include "base/numbers.hpp"
#include "base/team.hpp"
#include "base/threads.hpp"
#include "source.hpp"

namespace tidecast::bench {
namespace {

constexpr std::size_t kSlices = 21, kRunsPerSlice = 24, kRunWrites = 1536;

// Drafts a run of batches, and then times their way through the queue.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its table is aligned.
class Primary {
 public:
  Primary(const Plan& plan, std::size_t batch_writes, std::span<const int> cores)
      : batch_writes_(batch_writes),
        source_(plan, batch_writes),
        node_(plan, {.threads = cores.size(), .least_slots = 0}),
        batches_(kRunWrites / batch_writes),
        team_("sequencer", cores, Idle::spin, bell_,
              [this](std::size_t thread) { return node_.queue.work(thread); }) {}

  void time_slice() {
    watch_.next_slice();
    team_.set_on_duty(true);
    for (std::size_t run = 0; run < kRunsPerSlice; ++run) {
      draft();
      watch_.time([&] { decide(SIZE_MAX); });
    }
    lone_watch_.next_slice();
    draft();
    lone_watch_.time([&] { decide(1); });
    team_.set_on_duty(false);
  }
  double ns_each() { return watch_.ns_each(kRunsPerSlice * batches_.size() * batch_writes_); }
  // From push() to front(), with nothing else in the queue.
  double lone_batch_ns() { return lone_watch_.ns_each(batches_.size()); }
  std::size_t threads() const { return team_.size(); }
  std::uint64_t hash() const { return node_.table().hash(); }

 private:
  void draft() {
    for (writes::Batch& batch : batches_) {
      batch.origin = &origins_[drafted_ % origins_.size()];
      batch.origin->id = 1 + drafted_ % origins_.size();
      source_.generate(drafted_++);
      source_.parse(batch);
      batch.draft.make(node_.table(), batch.requests);
      batch.outcomes.assign(batch_writes_, {});  // So that this core has its lines.
      batch.outcomes.clear();
    }
  }

  void decide(std::size_t depth) {
    for (std::size_t pushed = 0, logged = 0; logged < batches_.size();) {
      for (; pushed < batches_.size() && pushed - logged < depth &&
             node_.queue.has_room(batches_[pushed].requests);
           ++pushed)
        node_.queue.push(batches_[pushed].to_decide(), batches_[pushed].outcomes);
      for (; node_.queue.front(); ++logged) node_.log_next(batch_writes_);
      _mm_pause();
    }
  }

  const std::size_t batch_writes_;
  Source source_;
  Node node_;
  std::array<writes::Origin, kMaxLanes> origins_;
  std::vector<writes::Batch> batches_;
  std::size_t drafted_ = 0;
  Stopwatch watch_, lone_watch_;
  Doorbell bell_;
  Team team_;
};

void run(const Plan& plan, std::size_t batch_writes, std::span<const std::uint32_t> counts) {
  const std::vector<int> cores = allowed_cores();
  std::deque<Primary> primaries;
  for (const std::size_t threads : counts)
    if (threads < cores.size()) primaries.emplace_back(plan, batch_writes, std::span(cores).last(threads));
  place_thread("node", std::span(cores).first(1));
  for (std::size_t slice = 0; slice < kSlices; ++slice)
    std::ranges::for_each(primaries, &Primary::time_slice);
  fmt::print("threads: ns a write (ns for a lone batch)");
  for (Primary& primary : primaries) {
    require(primary.hash() == primaries.front().hash(), "every count of threads leaves the same state");
    fmt::print("  {}: {:.0f} ({:.0f})", primary.threads(), primary.ns_each(), primary.lone_batch_ns());
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace tidecast::bench

int main(int argc, char** argv) {
  using namespace tidecast;
  const auto* mix = std::ranges::find(bench::kCases, argc > 1 ? argv[1] : "trading", &bench::Case::name);
  std::vector<std::uint32_t> numbers{24, bench::Shape{}.keys, 1, 2, 3, 4, 6};
  if (argc > 4) numbers.resize(argc - 2);
  for (int at = 2; at < argc; ++at) numbers[at - 2] = parse_whole<std::uint32_t>(argv[at]).value_or(0);
  if (mix == bench::kCases.end() || std::ranges::count(numbers, 0) != 0 || numbers[0] > 256) {
    fmt::print(stderr,
               "usage: deciding_benchmark [MIX [BATCH [KEYS [THREADS...]]]], with a batch of 1 to 256\n");
    return 2;
  }
  bench::Shape shape = mix->shape;
  shape.keys = numbers[1];
  bench::run(bench::Plan(shape), numbers[0], std::span(numbers).subspan(2));
}
