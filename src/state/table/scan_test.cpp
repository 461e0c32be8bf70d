#include <csignal>
#include <set>
#include <thread>

#include "table/test_table.hpp"

namespace tidecast::table {
namespace {

// Creates, resizes, patches and removes keys, and remembers when each state of each key held. The table
// swells and drains in turn, and its cells are large, so pages keep passing from one class to another.
class Churn {
 public:
  static constexpr std::uint64_t kKeys = 96;
  static constexpr std::array<std::size_t, 4> kSizes{40, 300, 20'000, 60'000};

  struct State {
    std::uint64_t until = UINT64_MAX;  // The write that ended it.
    std::optional<std::size_t> size;   // Empty: absent.
  };
  using History = std::map<std::uint64_t, State>;  // By the write that began each state.

  explicit Churn(std::uint64_t seed) : random_(seed) {
    for (History& history : histories) history[0] = {};
    for (std::uint64_t steps = kKeys + random_.below(1000); steps > 0; --steps) step();
  }

  void step() {
    const std::uint64_t by = ++begun;
    const std::uint64_t index = random_.below(kKeys);
    const std::string name = std::to_string(index);
    State& state = histories[index].rbegin()->second;
    std::optional<std::size_t> size = state.size;
    if (size && random_.chance(0.3)) {
      EXPECT_TRUE(table.patch(user(name), 0, to_bytes(value(by, *size)), {by}));
    } else if (random_.chance(by / 300 % 2 == 0 ? 0.1 : 0.7)) {
      size.reset();
      table.remove(user(name), {by});
    } else {
      size = kSizes[random_.below(kSizes.size())];
      if (!table.put(user(name), to_bytes(value(by, *size)), {by})) {
        size.reset();
        table.remove(user(name), {by});
      }
    }
    state.until = by;
    histories[index][by] = {.size = size};
    done = by;
  }

  static std::string value(std::uint64_t by, std::size_t size) {
    return std::string(size, static_cast<char>(by));
  }

  Table table{700'000};  // Often full, so that puts keep closing holes.
  std::array<History, kKeys> histories;
  std::atomic<std::uint64_t> begun{0};
  std::atomic<std::uint64_t> done{0};

 private:
  Random random_;
};

// One whole scan, to be judged once the writer has stopped.
class Scanned {
 public:
  Scanned(const Churn& churn, std::size_t bytes, const std::function<void()>& after_each)
      : done_before_(churn.done) {
    for (std::optional<std::uint64_t> cursor = 0; cursor;) {
      const std::uint64_t done = churn.done;
      cursor = churn.table.scan(*cursor, bytes, [&](const BareKey& key, const Entry& entry) {
        EXPECT_TRUE(to_text(entry.value) == Churn::value(entry.written.value, entry.value.size()));
        visits_.push_back(
            {std::stoul(std::string(key.bytes)), entry.written.value, entry.value.size(), done});
        after_each();
      });
    }
    begun_after_ = churn.begun;
  }

  void judge(const Churn& churn) const {
    std::set<std::uint64_t> seen;
    for (const Visit& visit : visits_) {
      seen.insert(visit.key);
      const Churn::State& state = churn.histories[visit.key].at(visit.written);
      EXPECT_EQ(state.size, visit.size);
      EXPECT_GT(state.until, visit.done_before_call) << "key " << visit.key << " came from a freed cell";
    }
    for (std::uint64_t key = 0; key < Churn::kKeys; ++key)
      EXPECT_TRUE(seen.contains(key) || !must_be_seen(churn.histories[key]))
          << "key " << key << " was missed";
  }

 private:
  struct Visit {
    std::uint64_t key;
    std::uint64_t written;
    std::size_t size;
    std::uint64_t done_before_call;
  };

  bool must_be_seen(const Churn::History& history) const {
    std::size_t least = 0;
    for (auto each = std::prev(history.upper_bound(done_before_)); each != history.upper_bound(begun_after_);
         ++each) {
      const std::optional<std::size_t> size = each->second.size;
      if (!size || *size < std::exchange(least, *size)) return false;
    }
    return true;
  }

  std::vector<Visit> visits_;
  std::uint64_t done_before_;
  std::uint64_t begun_after_ = 0;
};

TEST(Scan, MissesNoKeyThatStaysAndRevivesNoneThatWent) {
  for (std::uint64_t seed = 0; seed < (kThreadSanitizer ? 6 : 30); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    for (const std::size_t bytes : {1, 1000, 100'000, 1 << 30}) {
      Scanned(churn, bytes, [&] {
        for (std::uint64_t step = 0; step <= seed % 6; ++step) churn.step();
      }).judge(churn);
    }
  }
}

TEST(Scan, TheSameWhileTheWriterRuns) {
  Churn churn(1);
  std::vector<Scanned> scans;
  {
    const std::jthread writer = repeat([&] { churn.step(); });
    for (int round = 0; round < (kThreadSanitizer ? 20 : 600); ++round)
      scans.emplace_back(churn, 1 << round % 20, [] {});
  }
  for (const Scanned& scan : scans) scan.judge(churn);
  EXPECT_GT(churn.table.store().compactions(), 0U);
}

TEST(Scan, VisitsEachKeyOfAStillTableOnce) {
  Table table(1 << 20);
  constexpr int kKeys = 4000;  // Three pages.
  for (int key = 0; key < kKeys; ++key) ASSERT_TRUE(table.put(user(std::to_string(key)), {}, {1}));
  std::set<std::string> seen;
  scan_all(table, [&](const BareKey& key, const Entry&) { EXPECT_TRUE(seen.emplace(key.bytes).second); });
  EXPECT_EQ(seen.size(), kKeys);
}

TEST(Scan, TakesNoValueForAnEntryWhenAPageChangesClass) {
  Table other(4096);
  ASSERT_TRUE(other.put(user("forged"), {}, {1}));
  const View::Place forged = other.view().locate(user("forged"));
  // Once this value opens the page, the image lies where one of its small cells was.
  Buffer value(4096);
  const std::size_t start = room_for_line_sums(Heap::cell_size(Heap::class_of(value.size() + 2 * kBlock)));
  const std::size_t first = room_for_line_sums(Heap::kLeastCell);
  const std::size_t value_start = start + Shape::of(Space::user, 1, 0).value_offset();
  const std::size_t before = (value_start - first) / Heap::kLeastStride + 1;
  const std::size_t at = first + before * Heap::kLeastStride - value_start;
  ASSERT_LT(at, value.size() - forged.shape.entry_size());
  std::memcpy(&value[at], other.view().at(forged.offset), forged.shape.entry_size());
  std::vector<std::string> keys(before);
  for (std::size_t key = 0; key < before; ++key) keys[key].assign(key + 1, 'a');
  keys.insert(keys.end(), {"b", "c"});

  // It holds that value only once it has no small cells.
  Table table(Table::cost(1, value.size()) * 4 / 9 + 10);
  for (const std::string& key : keys) ASSERT_TRUE(table.put(user(key), {}, {1}));
  const std::uint64_t page = table.view().locate(user("a")).offset - first;
  std::vector<std::string> seen;
  scan_all(table, [&](const BareKey& key, const Entry&) {
    seen.emplace_back(key.bytes);
    if (key.bytes != "c") return;
    for (; !keys.empty(); keys.pop_back()) table.remove(user(keys.back()), {2});
    EXPECT_TRUE(table.put(user("d"), value, {2}));
    EXPECT_EQ(table.view().locate(user("d")).offset, page + start);
  });
  EXPECT_EQ(seen, (std::vector<std::string>{"c", "d"}));
}

// Zeros whose first reader is held up while `action` runs on another thread. One at a time.
class Tripwire {
 public:
  explicit Tripwire(const std::function<void()>& action)
      : thread_([this, action](const std::stop_token& stop) {
          while (!is_held_ && !stop.stop_requested()) std::this_thread::yield();
          if (is_held_) action();
          mprotect(page_.data(), kPageBytes, PROT_READ);
          is_held_ = false;
        }) {
    struct sigaction tripped{};
    tripped.sa_handler = [](int) {
      for (is_held_ = true; is_held_;) std::this_thread::yield();
    };
    tripped.sa_flags = SA_RESETHAND;
    sigaction(SIGSEGV, &tripped, &before_);
  }
  ~Tripwire() { sigaction(SIGSEGV, &before_, nullptr); }

  Bytes bytes(std::size_t size) const { return {page_.data(), size}; }

 private:
  static inline std::atomic<bool> is_held_;
  Mapping page_{kPageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS};
  struct sigaction before_{};
  std::jthread thread_;
};

TEST(Scan, SeesNoCellThatIsStillBeingWritten) {
  Table table(1 << 20);
  for (const char* key : {"stays", "gone"}) ASSERT_TRUE(table.put(user(key), {}, {1}));
  table.remove(user("gone"), {2});
  std::vector<std::string> seen;
  const Tripwire value([&] {
    EXPECT_NO_THROW(scan_all(table, [&](const BareKey& key, const Entry&) { seen.emplace_back(key.bytes); }));
  });
  ASSERT_TRUE(table.put(user("new"), value.bytes(100), {3}));
  EXPECT_EQ(seen, std::vector<std::string>{"stays"});
}

TEST(Scan, ThrowsIfTheTableIsCleared) {
  Churn churn(1);
  EXPECT_THROW(scan_all(churn.table, [&](const BareKey&, const Entry&) { churn.table.clear(); }), Error);
}

}  // namespace
}  // namespace tidecast::table
