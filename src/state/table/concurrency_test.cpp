#include <thread>

#include "table/own_reader.hpp"
#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

// A fixed history of transfers. An account is absent at zero, and otherwise holds a byte made from its
// balance, throughout a value whose size follows the balance, so transfers patch, create, resize and remove.
class Ledger {
 public:
  static constexpr std::size_t kAccounts = 12;
  static constexpr std::uint64_t kCapacity = 2400;  // So tight that puts keep closing holes.
  static constexpr std::uint64_t kLength = 50'000;

  Ledger() {
    Random random(1);
    history_.emplace_back();
    history_.emplace_back().fill(2);
    while (history_.size() <= kLength) {
      Balances balances = history_.back();
      for (int transfer = 0; transfer < 2; ++transfer) {
        std::uint64_t& from = balances[random.below(kAccounts)];
        const std::uint64_t amount = random.below(from + 1);
        from -= amount;
        balances[random.below(kAccounts)] += amount;
      }
      history_.push_back(balances);
    }
    for (std::size_t account = 0; account < kAccounts; ++account) names.push_back(std::to_string(account));
  }

  std::optional<std::string> value(std::uint64_t sequence, std::size_t account) const {
    const std::uint64_t balance = history_.at(sequence)[account];
    if (balance == 0) return std::nullopt;
    return std::string(200 + balance / 4 * 100, static_cast<char>(balance * kAccounts + account));
  }

  // Applies the next write, or starts again after the last.
  void advance(Table& table) const {
    if (table.applied().value == kLength) {
      EXPECT_GT(table.store().compactions(), kLength / 100);
      table.clear();
    }
    const Sequence by = table.applied().next();
    for (std::size_t account = 0; account < kAccounts; ++account) {
      if (history_[by.value][account] == history_[by.value - 1][account]) continue;
      const BareKey key = user(names[account]);
      const auto next = value(by.value, account);
      const auto old = table.find(key);
      if (!next) {
        table.remove(key, by);
      } else if (old && old->value.size() == next->size() && by.value % 4 != 0) {
        EXPECT_TRUE(table.patch(key, 0, to_bytes(*next), by));
      } else {
        EXPECT_TRUE(table.put(key, to_bytes(*next), by));
      }
    }
    table.publish(by);
    if (by.value == 1) serve(table);
  }

  std::vector<std::string> names;

 private:
  using Balances = std::array<std::uint64_t, kAccounts>;
  std::vector<Balances> history_;
};

TEST_F(TableFileTest, EveryReadIsTheStateAtItsNumber) {
  const Ledger ledger;
  Table table(file, Ledger::kCapacity);
  const std::jthread writer = repeat([&] { ledger.advance(table); });

  const auto check_reads = [&](std::uint64_t seed) {
    Random random(seed);
    Reader reader = seed == 1 ? Reader::open(file) : OwnReader::open(file, table.shadow());
    for (int served = 0; served < (kThreadSanitizer ? 5'000 : 100'000);) {
      std::vector<std::string_view> keys(1 + random.below(4));
      for (std::string_view& key : keys) key = ledger.names[random.below(Ledger::kAccounts)];
      const Reading reading = reader.read(keys);
      for (std::size_t i = 0; i < reading.values.size(); ++i)
        ASSERT_EQ(reading.values[i], ledger.value(reading.sequence, std::stoul(std::string(keys[i]))));
      if (reading) ++served;
    }
  };
  const std::jthread other(check_reads, 1);
  check_reads(2);
}

TEST_F(TableFileTest, EveryReadOfABatchIsTheStateAtItsNumber) {
  const Ledger ledger;
  Table table(file, Ledger::kCapacity);
  const std::jthread writer = repeat([&] { ledger.advance(table); });

  Random random(1);
  Reader reader = Reader::open(file);
  std::array<std::array<Range, 3>, 40> checks;
  for (int served = 0; served < (kThreadSanitizer ? 5'000 : 100'000);) {
    std::vector<Query> queries;
    for (auto& check : checks) {
      for (Range& range : check) {
        range = {ledger.names[random.below(Ledger::kAccounts)], static_cast<std::uint32_t>(random.below(200)),
                 static_cast<std::uint32_t>(random.below(200))};
      }
      queries.push_back({check});
    }
    const std::span<const Reading> readings = reader.read_batch(queries);
    for (std::size_t at = 0; at < readings.size(); ++at) {
      for (std::size_t i = 0; i < readings[at].values.size(); ++i) {
        const Range& range = checks[at][i];
        auto expected = ledger.value(readings[at].sequence, std::stoul(std::string(range.key)));
        if (expected) expected = expected->substr(range.offset, range.size);
        ASSERT_EQ(readings[at].values[i], expected);
      }
      if (readings[at]) ++served;
    }
  }
}

// Each write removes and puts back one key that stays, resizes another, and creates or removes a third.
TEST_F(TableFileTest, AListingHasEachKeyThatStaysExactlyOnce) {
  constexpr std::uint64_t kKeys = 1500;
  Table table(file, kKeys * 500);
  const auto name = [](std::string_view kind, std::uint64_t number) {
    return fmt::format("{}{}", kind, number);
  };
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_TRUE(table.put(user(name("stays", key)), {}, {}));
  serve(table);
  Random random(1);
  const std::jthread writer = repeat([&] {
    const Sequence by = table.applied().next();
    const std::string renewed = name("stays", random.below(kKeys));
    table.remove(user(renewed), by);
    const std::string passing = name("passes", random.below(kKeys));
    if (random.chance(0.5)) {
      table.remove(user(passing), by);
    } else {
      EXPECT_TRUE(table.put(user(passing), {}, by));
    }
    EXPECT_TRUE(table.put(user(name("stays", random.below(kKeys))), Buffer(random.below(300)), by));
    EXPECT_TRUE(table.put(user(renewed), {}, by));
    table.publish(by);
  });

  std::array readers{Reader::open(file), OwnReader::open(file, table.shadow())};
  for (int round = 0; round < (kThreadSanitizer ? 20 : 300); ++round) {
    Reader& reader = readers[round % 2];
    reader.set_patience(60s);
    std::vector<int> counts(kKeys);
    ListCursor cursor = 0;
    do {
      const Listing page = reader.list("stays", cursor);
      ASSERT_TRUE(page);
      for (const auto& key : page.values) ++counts.at(std::stoul(std::string(key.value().substr(5))));
      cursor = page.cursor;
    } while (cursor != 0);
    ASSERT_EQ(std::ranges::count(counts, 1), kKeys);
  }
}

// For the thread sanitizer.
TEST(Deadline, MayBeReadByAnyThread) {
  Table table(4096);
  const Instant last(1ms);
  const std::jthread asker([&] {
    while (table.publisher().deadline() != last) std::this_thread::yield();
  });
  table.clear();
  for (Instant deadline{}; deadline <= last; deadline += 1us) table.serve_until(deadline, {});
  EXPECT_EQ(table.publisher().deadline(), last);
}

}  // namespace
}  // namespace tidecast::table
