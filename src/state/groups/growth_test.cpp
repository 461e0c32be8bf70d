// Groups whose memory follows the table's.
#include "groups/test_book.hpp"

namespace tidecast::groups {
namespace {

const table::Size kSize(8 << 20, 512 << 20);

std::unique_ptr<Groups> groups_beside(table::Size size) {
  Settings settings;
  settings.add_pattern(kByAccount);
  settings.memory = settings.usual_memory(size.capacity);
  settings.ceiling = settings.usual_memory(size.ceiling);
  return Groups::make(settings);
}

using GroupsGrowth = table::TableFileTest;

TEST_F(GroupsGrowth, TheyTakeMoreKeysOnceTheTableHasGrownAndAreKeptWithIt) {
  const table::Size kGrown(64 << 20, kSize.ceiling);
  auto table = std::make_unique<table::Table>(file, kSize, "", Bytes{}, groups_beside(kSize));
  const auto room = [&] { return Groups::room_of(table->shadow().annex()); };
  const Groups::Room first = room();
  EXPECT_GT(first.memory - first.used, 900'000) << "the ceiling's trees take nothing from `memory`";

  while (!table->grow_toward(kGrown.capacity)) continue;
  Random random(1);
  while (room().used < 2 * first.memory && room().overflows == 0) {
    const std::string key =
        position(random.below(1000), fmt::format("{:x}{:x}", random.next(), random.next()));
    ASSERT_TRUE(table->put(table::user(key), {}, {1}));
  }
  table->publish({1});
  EXPECT_EQ(room().overflows, 0);

  const Groups::Room grown = room();
  const Buffer kept = table->bookkeeping();
  table->keep();
  table.reset();
  table = std::make_unique<table::Table>(file, kGrown, "", kept, groups_beside(kGrown));
  ASSERT_TRUE(table->was_kept());
  EXPECT_EQ(room().memory, grown.memory);
  EXPECT_EQ(room().used, grown.used);
  EXPECT_TRUE(table->verify());
}

}  // namespace
}  // namespace tidecast::groups
