#include <thread>

#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

// A fixed history of transfers. An account is absent at zero, and otherwise holds a byte made from its
// balance, throughout a value whose size follows the balance, so transfers patch, create, resize and remove.
class Ledger {
 public:
  static constexpr std::size_t kAccounts = 12;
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
    if (table.applied().value == kLength) table.clear();
    const Sequence by = table.applied().next();
    for (std::size_t account = 0; account < kAccounts; ++account) {
      if (history_[by.value][account] == history_[by.value - 1][account]) continue;
      const Key key = user(names[account]);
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
  Table table(file, Ledger::kAccounts * 400);
  const std::jthread writer = repeat([&] { ledger.advance(table); });

  const auto check_reads = [&](std::uint64_t seed) {
    Random random(seed);
    Reader reader = Reader::open(file);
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

}  // namespace
}  // namespace tidecast::table
