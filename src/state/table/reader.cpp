#include "tidecast/reader.hpp"

#include <immintrin.h>

#include <algorithm>
#include <thread>

#include "table/mapped_table.hpp"
#include "table/viewer.hpp"

namespace tidecast {
namespace {

// How long even an impatient read waits for a write that is being applied to its keys.
constexpr Duration kRideOut = 1ms;
// A write that takes longer than this has probably lost its core, perhaps to this very reader.
constexpr Duration kYieldAfter = 50us;
// A refused reader looks this often for a new file. Shorter silences, the usual kind, cost no system call.
constexpr Duration kFollowEvery = 2ms;

struct Announced {
  std::uint64_t hash;
  std::uint64_t guess;  // Of its entry.
};

}  // namespace

struct Reader::State {
  explicit State(const std::filesystem::path& path)
      : file(std::filesystem::absolute(path)), table(table::MappedTable::open(file)), viewer(table->view()) {}

  Reading first_try(Instant now, std::uint64_t sequence, Keys keys) {
    if (!table->shares_our_clock()) [[unlikely]]
      return {.refusal = Refusal::stale, .reason = "other_clock"};
    return viewer.read(now, sequence, keys);
  }

  // True if it moved to a new file.
  bool follow(Instant now) {
    const Instant deadline(Duration(table->view().header().deadline_ns.load(std::memory_order_relaxed)));
    if (now < next_look || (table->shares_our_clock() && now - kFollowEvery < deadline)) return false;
    next_look = now + kFollowEvery;
    try {
      auto latest = table::MappedTable::open(file);
      if (latest == table) return false;
      table = std::move(latest);
    } catch (const std::runtime_error&) {
      return false;  // The old table's refusal stands until there is a good new one.
    }
    viewer = table::Viewer(table->view());
    return true;
  }

  Reading persist(Reading reading, Instant start, std::uint64_t sequence, Keys keys) {
    std::optional<Instant> busy_since;
    while (reading.refusal == Refusal::stale || reading.refusal == Refusal::behind) {
      const Instant now = Clock::now();
      if (reading.refusal == Refusal::stale && follow(now)) {
        reading = first_try(now, sequence, keys);
        continue;
      }
      const bool busy = reading.reason == table::Viewer::kBusy;
      if (busy && !busy_since) busy_since = now;
      if (now - start >= patience && !(busy && now - *busy_since < kRideOut)) break;
      if (busy) await_publication(now - *busy_since);
      _mm_pause();
      if (table->shares_our_clock()) reading = viewer.retry(Clock::now());
    }
    return reading;
  }

  // Briefly. Copying again any sooner would only take cache lines from the writer.
  void await_publication(Duration waited) const {
    constexpr int kMostSpins = 256;
    const std::uint64_t seen = viewer.sequence();
    if (waited > kYieldAfter) std::this_thread::yield();
    const auto& applied = table->view().header().applied;
    for (int spin = 0; spin < kMostSpins && applied.load(std::memory_order_relaxed) == seen; ++spin)
      _mm_pause();
  }

  std::filesystem::path file;
  std::shared_ptr<const table::MappedTable> table;
  table::Viewer viewer;
  Duration patience = 1ms;
  Instant next_look;
  // Keys whose slots are on their way into the cache, and whose entries the next prefetch() will fetch.
  std::vector<Announced> announced;
};

Reader::Reader(std::unique_ptr<State> state) : state_(std::move(state)) {}
Reader::Reader(Reader&&) noexcept = default;
Reader& Reader::operator=(Reader&&) noexcept = default;
Reader::~Reader() = default;

Reader Reader::open(const std::filesystem::path& table) { return Reader(std::make_unique<State>(table)); }

Reading Reader::read_after(std::uint64_t sequence, Keys keys) {
  const Instant start = Clock::now();
  Reading reading = state_->first_try(start, sequence, keys);
  if (!reading) [[unlikely]]
    reading = state_->persist(reading, start, sequence, keys);
  return reading;
}

void Reader::prefetch(Keys keys) {
  const table::View& view = state_->table->view();
  __builtin_prefetch(&view.header().deadline_ns);
  // Loops this short let the processor translate many addresses at once.
  std::vector<Announced>& announced = state_->announced;
  for (Announced& key : announced) key.guess = view.guess(key.hash);
  for (const Announced& key : announced) view.prefetch_entry(key.guess);
  announced.clear();
  for (const std::string_view key : keys) {
    const std::uint64_t hash = table::hash_key(table::Space::user, key);
    announced.emplace_back().hash = hash;
    view.prefetch_slot(hash);
  }
}

void Reader::set_patience(std::chrono::microseconds patience) {
  state_->patience = std::clamp<std::chrono::microseconds>(patience, 0us, 24h);
}

}  // namespace tidecast
