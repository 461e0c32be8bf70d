#include "table/prefaulter.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/fd.hpp"
#include "base/mapping.hpp"

namespace tidecast::table {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;

// The share of these mebibytes that is in memory.
double resident(const Mapping& mapping, std::uint64_t from, std::uint64_t to) {
  std::vector<unsigned char> pages((to - from) * kMiB / kPageBytes);
  EXPECT_EQ(::mincore(mapping.data() + from * kMiB, (to - from) * kMiB, pages.data()), 0);
  const auto count = std::ranges::count_if(pages, [](unsigned char page) { return page & 1; });
  return static_cast<double>(count) / static_cast<double>(pages.size());
}

TEST(Prefaulter, TakesWhatIsAskedForAndLittleElseAndChangesNoByte) {
  const Mapping mapping(101 * kMiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  ::madvise(mapping.data(), mapping.size(), MADV_NOHUGEPAGE);
  mapping.data()[10 * kMiB] = std::byte{7};
  Prefaulter prefaulter({mapping.data(), mapping.size()}, 4 * kMiB);
  ASSERT_TRUE(prefaulter.reach(30 * kMiB));
  EXPECT_EQ(resident(mapping, 0, 4), 0);
  EXPECT_EQ(resident(mapping, 4, 30), 1);
  EXPECT_EQ(resident(mapping, 60, 101), 0);
  ASSERT_TRUE(prefaulter.reach(mapping.size()));
  EXPECT_EQ(resident(mapping, 4, 101), 1);
  EXPECT_EQ(mapping.data()[10 * kMiB], std::byte{7});
}

TEST(Prefaulter, ReportsMemoryWhereAStoreWouldBeASigbus) {
  const Fd file(::memfd_create("short", MFD_CLOEXEC));
  ASSERT_EQ(::ftruncate(file.get(), 20 * kMiB), 0);
  const Mapping mapping(64 * kMiB, PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
  Prefaulter prefaulter({mapping.data(), mapping.size()}, 0);
  EXPECT_TRUE(prefaulter.reach(15 * kMiB));
  EXPECT_FALSE(prefaulter.reach(21 * kMiB));
  EXPECT_FALSE(prefaulter.reach(mapping.size()));
}

}  // namespace
}  // namespace tidecast::table
