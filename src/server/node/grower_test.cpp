#include "node/grower.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/test_scratch.hpp"
#include "node/needs.hpp"

namespace tidecast::node {
namespace {

constexpr std::uint64_t kMiB = 1 << 20, kSmall = 4 * kMiB, kLarge = 128 * kMiB;

class GrowerTest : public testing::Test {
 protected:
  void await_end() const {
    while (grown == 0 && !grower.has_failed()) std::this_thread::sleep_for(1ms);
  }

  table::Table table{table::Size(kSmall, kLarge)};
  std::atomic<int> looks_with_room = INT_MAX;
  std::atomic<std::uint64_t> grown = 0;
  Grower grower{table,
                {},
                [this] { return looks_with_room-- > 0 ? 4 * kLarge : kMiB; },
                [this](std::uint64_t memory) { grown = memory; }};
};

TEST_F(GrowerTest, ItReservesNothingIfItCannotGrow) {
  const std::uint64_t lacking = table.lacks_for(kLarge);
  EXPECT_THROW(grower.grow_to(kLarge + 1), Error);
  looks_with_room = 0;
  EXPECT_THROW(grower.grow_to(kLarge), Error);
  EXPECT_EQ(table.lacks_for(kLarge), lacking);
  EXPECT_EQ(table.capacity(), kSmall);
}

TEST_F(GrowerTest, AFailureOnTheWayLeavesTheOldSizeAndTheNextTryGoesOn) {
  const std::uint64_t lacking = table.lacks_for(kLarge);
  looks_with_room = 2;
  grower.grow_to(kLarge);
  await_end();
  EXPECT_TRUE(grower.has_failed());
  EXPECT_EQ(table.capacity(), kSmall);
  EXPECT_LT(table.lacks_for(kLarge), lacking);

  looks_with_room = INT_MAX;
  grower.grow_to(kLarge);
  await_end();
  EXPECT_FALSE(grower.has_failed());
  EXPECT_EQ(grown, kLarge);
  EXPECT_EQ(table.capacity(), kLarge);
}

TEST(FreeMemory, IsTheLeastOfTheHostAndEachControlGroup) {
  const Scratch root;
  const auto write = [&](const std::string& name, const char* text) {
    create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text;
  };
  write("proc/meminfo", "MemTotal: 900 kB\nMemAvailable: 100 kB\n");
  write("proc/self/cgroup", "4:memory:/old\n3:cpu:/other\n0::/slice/unit\n");
  write("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  EXPECT_EQ(free_memory(root.path()), 102'400);
  write("sys/fs/cgroup/slice/memory.max", "90000\n");
  write("sys/fs/cgroup/slice/memory.current", "80000\n");
  write("sys/fs/cgroup/slice/memory.stat", "file 70000\ninactive_file 3000\nactive_file 500\n");
  EXPECT_EQ(free_memory(root.path()), 13'500);
  write("sys/fs/cgroup/slice/memory.high", "85000\n");
  EXPECT_EQ(free_memory(root.path()), 8'500);
  write("sys/fs/cgroup/slice/unit/memory.high", "700\n");
  EXPECT_EQ(free_memory(root.path()), 700);
  write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "5000\n");
  write("sys/fs/cgroup/memory/old/memory.usage_in_bytes", "6000\n");
  EXPECT_EQ(free_memory(root.path()), 0);
}

}  // namespace
}  // namespace tidecast::node
