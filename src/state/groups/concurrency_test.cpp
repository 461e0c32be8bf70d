#include <barrier>

#include "groups/test_book.hpp"

namespace tidecast::groups {
namespace {

constexpr std::size_t kShares = 3;
constexpr std::uint64_t kWrites = table::kThreadSanitizer ? 1000 : 4000;
constexpr std::uint64_t kLeastAnswers = 2000;

struct Change {
  std::string key;
  std::optional<std::string> value;
};
struct Answer {
  Search search;
  Pairs pairs;
  bool has_more;
};

// The groups swell and shrink by turns, so nodes split and join.
std::vector<Change> draw_write(std::uint64_t number) {
  Random random(number);
  std::vector<Change> changes(1 + skewed(random, 40));
  for (auto& [key, value] : changes) {
    key = position(skewed(random, 6), random.below(1500));
    if (random.chance(number / 1000 % 2 == 0 ? 0.9 : 0.1))
      value = table::random_text(random, random.below(24));
  }
  return changes;
}

void make(table::Store& store, const Change& change, Sequence by) {
  const table::Key key = store.view().key(table::user(change.key));
  if (!change.value) return store.remove(key, by);
  require(store.put(key, to_bytes(*change.value), by), "a put succeeds");
}

class RacingGroups : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  void read(std::uint64_t seed, const std::stop_token& stop) {
    Random random(seed);
    Finder finder(table.view().with(seed % 2 == 0 ? &table.shadow() : nullptr));
    while (!stop.stop_requested()) {
      Search search = random.chance(0.5) ? positions_of(random.below(6)) : holders_of(random.below(1500));
      if (search.pattern == kByAccount && random.chance(0.9))
        search.cursor = position(search.parts[0], 900 + random.below(100));
      GroupPage page = finder.find(Clock::now(), search);
      for (; page.reason == table::Viewer::kBusy; std::this_thread::yield())
        page = finder.retry(Clock::now(), search);
      ++answered;
      EXPECT_TRUE(page) << page.reason;
      const std::scoped_lock lock(mutex);
      if (answers.count(page.sequence) < 4)
        answers.emplace(page.sequence, Answer{search, pairs_of(page), !page.cursor.empty()});
    }
  }

  void write(std::size_t share) {
    for (std::uint64_t number = 1; number <= kWrites; ++number) {
      if (share == 0) begin({number});
      barrier.arrive_and_wait();
      for (const Change& change : draw_write(number)) {
        const table::Key key = table.view().key(table::user(change.key));
        if (shares.of(key.hash) != share) continue;
        const bool can_now = left[share].empty() && table.store(share).reaches(key);
        can_now ? make(table.store(share), change, {number}) : left[share].push_back(change);
      }
      barrier.arrive_and_wait();
      if (share == 0) end({number});
    }
  }

  void begin(Sequence by) {
    while (answered < by.value * kLeastAnswers / kWrites) {
      table.publish({by.value - 1});
      std::this_thread::yield();
    }
    if (runs_ahead) table.rollback().begin_writes(by);
    if (by.value % 500 == 0) table.begin_run();  // So that many changes are put off, and many are not.
    require(table.share_out(shares, 1 << 20, by), "there is room");
  }

  void end(Sequence by) {
    table.gather();
    for (std::vector<Change>& changes : left)
      for (const Change& change : std::exchange(changes, {})) make(table.store(), change, by);
    if (runs_ahead) table.rollback().end_writes(by);
    const table::Annex& annex = *table.shadow().annex();
    for (std::uint64_t piece = 1; by.value % 16 == 0 && piece < annex.pieces(); ++piece)
      EXPECT_TRUE(annex.is_sound(piece));
    const std::uint64_t uncommitted =
        runs_ahead && by.value != kWrites ? std::min<std::uint64_t>(by.value, 3) : 0;
    table.publish(std::max(table.applied(), Sequence{by.value - uncommitted}));
  }

  const bool runs_ahead = std::get<0>(GetParam()), has_arrears = std::get<1>(GetParam());
  // With few trees, so that writers meet in them.
  Book book{make_groups(512 << 10)};
  table::Table& table = book.table;
  const table::Shares shares{table.view(), kShares};
  std::barrier<> barrier{kShares};
  std::array<std::vector<Change>, kShares> left;
  std::atomic<std::uint64_t> answered = 0;
  std::mutex mutex;
  std::multimap<std::uint64_t, Answer> answers;
};

TEST_P(RacingGroups, EachPageEqualsAPlainMapAtItsNumber) {
  if (runs_ahead) table.run_ahead();
  {
    const std::jthread turns([this](const std::stop_token& stop) {
      while (has_arrears && (table.give_annex_a_turn({}) || !stop.stop_requested()))
        std::this_thread::yield();
    });
    std::array<std::jthread, 2> readers;
    for (std::uint64_t seed = 0; seed < readers.size(); ++seed)
      readers[seed] = std::jthread([this, seed](const std::stop_token& stop) { read(seed, stop); });
    std::array<std::jthread, kShares> writers;
    for (std::size_t share = 0; share < kShares; ++share)
      writers[share] = std::jthread([this, share] { write(share); });
  }
  ASSERT_FALSE(table.is_damaged());

  Contents contents;
  std::uint64_t replayed = 0;
  for (const auto& [sequence, answer] : answers) {
    while (replayed < sequence) {
      for (const auto& [key, value] : draw_write(++replayed)) {
        contents.erase(key);
        if (value) contents.emplace(key, *value);
      }
    }
    Pairs wanted = expected(contents, answer.search);
    ASSERT_EQ(answer.has_more, wanted.size() > answer.pairs.size()) << "at " << sequence;
    if (answer.has_more) wanted.resize(answer.pairs.size());
    ASSERT_EQ(answer.pairs, wanted) << "at " << sequence;
  }
}

INSTANTIATE_TEST_SUITE_P(FollowerAndPrimary, RacingGroups,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace tidecast::groups
