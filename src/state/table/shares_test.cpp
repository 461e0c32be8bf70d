#include <thread>

#include "table/scan.hpp"
#include "table/test_table.hpp"

namespace tidecast::table {
namespace {

TEST(Shares, NoStoreReachesAKeyOfAnotherOrOneWhoseSlotsAdjoinAnothers) {
  Table table(1 << 16);
  const Shares shares(table.view(), 2);
  const std::uint64_t border = shares.slots(1).first;
  int number = 0;
  const auto key_at_home = [&](std::uint64_t home) {
    while (table.view().home(hash_in(table, std::to_string(++number))) != home) continue;
    return std::to_string(number);
  };
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(table.put(user(key_at_home(border - 1)), {}, {1}));
  ASSERT_TRUE(table.share_out(shares, 0, {2}));
  for (std::uint64_t home = border - 2; home < border + 2; ++home) {
    const std::string key = key_at_home(home);
    EXPECT_EQ(table.store(0).reaches(table.view().key(user(key))), home == border - 2);
    EXPECT_EQ(table.store(1).reaches(table.view().key(user(key))), home == border + 1);
  }
}

TEST(Shares, NoScanEndsAfterAPutThatBelongsToNoWrite) {
  Table table(1 << 16);
  table.run_ahead();
  const Exposure exposure(table.storage());
  ASSERT_TRUE(table.share_out(Shares(table.view(), 1), 4096, {1}));
  ASSERT_TRUE(table.put(user("written"), {}, table.applied() + 1));
  EXPECT_NO_THROW(exposure.is_published());
  ASSERT_TRUE(table.put(user("stray"), {}, table.applied()));
  EXPECT_THROW(exposure.is_published(), Error);
}

TEST(Shares, ThreadsFillAndEmptyOneTableAtOnce) {
  constexpr std::size_t kThreads = 4, kKeys = 5000;
  Table table(2 << 20), alone(2 << 20);
  const Shares shares(table.view(), kThreads);
  for (std::uint64_t by = 1; by <= 12; ++by) {
    const Buffer value(100 + 20 * by);
    const auto change = [&](Store& store, const std::string& name) {
      const Key key = store.view().key(user(name));
      if ((name.back() + by) % 3 == 0) return store.remove(key, {by});
      EXPECT_TRUE(store.put(key, value, {by}));
    };
    ASSERT_TRUE(table.share_out(shares, kKeys * Table::cost(4, value.size()), {by}));
    std::array<std::vector<std::string>, kThreads> left;
    const auto change_share = [&](std::size_t share) {
      for (std::size_t number = 0; number < kKeys; ++number) {
        const std::string name = std::to_string(number);
        const Key key = table.view().key(user(name));
        if (shares.of(key.hash) != share) continue;
        table.store(share).reaches(key) ? change(table.store(share), name) : left[share].push_back(name);
      }
    };
    std::vector<std::jthread> threads(kThreads);
    for (std::size_t share = 0; share < kThreads; ++share) threads[share] = std::jthread(change_share, share);
    threads.clear();
    table.gather();
    for (const std::vector<std::string>& names : left)
      for (const std::string& name : names) change(table.store(), name);
    for (std::size_t number = 0; number < kKeys; ++number) change(alone.store(), std::to_string(number));
    ASSERT_EQ(table.totals(), alone.totals());
    ASSERT_TRUE(table.verify());
  }
  EXPECT_GT(table.store().compactions(), kKeys);
  EXPECT_FALSE(table.share_out(shares, Table::limit(table.capacity()), {13}));
}

}  // namespace
}  // namespace tidecast::table
