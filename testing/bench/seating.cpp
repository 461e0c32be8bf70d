#include "bench/seating.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidecast::bench {
namespace {

constexpr std::size_t kMostWriters = 4;  // A lab keeps no more cores clear for them.
// Left without a reader. On fewer, checkpoints fall behind and hold the logs back.
constexpr std::size_t kLeastBackgroundCores = 2;

// Reads a second that one thread should be able to make and check. Those of `trading` take twice the keys,
// and their checks miss the cache far more often.
double reads_per_thread(const Options& options) {
  if (options.shape.workload == Workload::trading) return 3.5e5;
  return options.via == Via::local ? 2.5e6 : 1e6;
}

std::size_t room_among(std::size_t cores, std::size_t taken) { return cores > taken ? cores - taken : 1; }

// Of `cores`, the last `background` are not for a writer: its waits there would count as lag, and as stalls.
std::size_t writing_threads(const Options& options, std::size_t cores, std::size_t background) {
  if (options.writes == 0) return 0;
  // Writes a second that one thread can make and send, with so much time to spare for its sockets that its
  // own turns add little to the lag.
  const double per_thread = options.shape.workload == Workload::trading ? 2e5 : 2e6;
  const std::size_t wanted = std::bit_ceil(static_cast<std::size_t>(std::ceil(options.writes / per_thread)));
  const bool readers_need_core = options.reads > 0 && options.reader_cores.empty();
  const std::size_t room =
      std::bit_floor(room_among(cores, std::max<std::size_t>(background, readers_need_core)));
  return std::min(options.writers.value_or(std::min({wanted, room, kMostWriters})), options.shape.lanes);
}

}  // namespace

Seating::Seating(const Options& options, const Target& target, bool observed) {
  const bool told = !options.cores.empty();
  std::span<const int> free = told ? options.cores : target.spare_cores;
  const Seat shared{told ? options.cores : target.shared_cores,
                    options.idle.value_or(told ? Idle::yield : target.idle)};
  const std::size_t observing = observed ? options.observers : 0;
  const auto is_background = [&](int core) { return std::ranges::count(target.background_cores, core) > 0; };
  const std::size_t background = told ? 0 : std::ranges::count_if(free, is_background);
  const std::size_t writing =
      writing_threads(options, free.size() - std::min(free.size(), observing), background);
  std::size_t reading = std::ceil(options.reads / reads_per_thread(options));
  const std::size_t room =
      room_among(free.size(), writing + observing + std::min(background, kLeastBackgroundCores));
  const bool joins_replicas = reading > room && options.via == Via::local && !told && !options.readers &&
                              options.reader_cores.empty();
  const std::vector<int>& reader_cores = joins_replicas ? target.crowded_cores : options.reader_cores;
  if (reading > 0)
    reading = options.readers.value_or(reader_cores.empty() ? std::min(reading, room) : reader_cores.size());

  const bool readers_need_core = reading > 0 && reader_cores.empty();
  if (free.size() < writing + observing + readers_need_core) free = {};
  // More readers than cores take turns on the readers' cores, and leave the others alone.
  const auto take = [&](std::vector<Seat>& seats, std::size_t count) {
    const std::span<const int> cores = free.first(std::min(count, free.size()));
    free = free.subspan(cores.size());
    for (std::size_t at = 0; at < count; ++at) {
      seats.push_back(cores.empty()
                          ? shared
                          : Seat{{cores[at % cores.size()]},
                                 count > cores.size() ? shared.idle : options.idle.value_or(Idle::spin)});
    }
  };
  take(writers, writing);
  take(observers, observing);
  if (reader_cores.empty()) take(readers, reading);
  // The lab's background threads share the readers' cores, and one that spins would starve them.
  if (options.reads < static_cast<double>(reading) * reads_per_thread(options) / 2) {
    for (Seat& seat : readers) seat.idle = shared.idle;
  }
  for (std::size_t at = readers.size(); at < reading; ++at)
    readers.push_back({{reader_cores[at % reader_cores.size()]}, options.idle.value_or(Idle::yield)});

  auditor.cores.assign(free.begin(), free.end());
  if (free.empty() && reader_cores.empty() && !readers.empty()) auditor.cores = readers.back().cores;
  if (auditor.cores.empty()) auditor.cores = shared.cores;
}

std::vector<std::vector<std::size_t>> Seating::share_out(std::span<const std::size_t> nodes,
                                                         const Target& target) const {
  if (readers.empty()) return {};
  std::vector<std::vector<std::size_t>> shares(readers.size());
  std::vector<std::size_t> others(nodes.begin(), nodes.end());
  for (std::size_t reader = 0; reader < readers.size(); ++reader) {
    for (const std::size_t node : nodes) {
      const std::optional<int> core = target.nodes[node].core;
      if (!core || readers[reader].cores != std::vector{*core}) continue;
      shares[reader].push_back(node);
      std::erase(others, node);
    }
  }
  for (const std::size_t node : others)
    std::ranges::min_element(shares, {}, std::ranges::size)->push_back(node);
  for (std::size_t reader = 0; reader < readers.size(); ++reader)
    if (shares[reader].empty()) shares[reader].push_back(nodes[reader % nodes.size()]);
  return shares;
}

}  // namespace tidecast::bench
