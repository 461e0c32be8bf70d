// A table that is laid out for more than it has reserved.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

constexpr std::uint64_t kMiB = 1 << 20, kSmall = 4 * kMiB, kLarge = 64 * kMiB, kCeiling = 256 * kMiB;

std::uint64_t resident_bytes(Table& table) {
  std::vector<unsigned char> pages(table.view().size() / kPageBytes);
  EXPECT_EQ(::mincore(table.memory().data(), table.view().size(), pages.data()), 0);
  return std::ranges::count_if(pages, [](unsigned char page) { return page & 1; }) * kPageBytes;
}

std::uint64_t stored_bytes(const std::filesystem::path& file) {
  struct stat status{};
  ::stat(file.c_str(), &status);
  return status.st_blocks * S_BLKSIZE;
}

void grow(Table& table, std::uint64_t capacity) {
  while (!table.grow_toward(capacity)) continue;
}

// Every class gets a page, so the heap is as long as it can be.
void fill_with_all_sizes(Table& table) {
  for (std::size_t size = kMaxValueBytes; size > 0; size -= size / 16 + 1)
    std::ignore = table.put(user(std::to_string(size)), Buffer(size), {1});
  fill_to_limit(table, 400, {1});
  table.publish({1});
}

using TableGrowth = TableFileTest;

TEST_F(TableGrowth, TouchesOnlyWhatItHasReserved) {
  Table table(file, {kSmall, kCeiling});
  table.reserve_all();
  for (const std::uint64_t capacity : {kSmall, kLarge}) {
    grow(table, capacity);
    const std::uint64_t footprint = Table::footprint({capacity, kCeiling});
    EXPECT_EQ(resident_bytes(table), footprint);
    fill_with_all_sizes(table);
    EXPECT_GT(table.used(), capacity);
    EXPECT_LE(table.used(), Table::limit(capacity));
    EXPECT_TRUE(table.verify());
    EXPECT_EQ(resident_bytes(table), footprint);
  }
  EXPECT_LT(resident_bytes(table), kCeiling / 2);
}

TEST_F(TableGrowth, KeepsItsSizeUntilAllIsReserved) {
  Table table(file, {kSmall, kCeiling});
  table.reserve_all();
  while (table.lacks_for(kLarge) > 0) {
    ASSERT_FALSE(table.grow_toward(kLarge));
    ASSERT_EQ(table.capacity(), kSmall);
  }
  fill_to_limit(table, 400, {1});
  EXPECT_LE(table.used(), Table::limit(kSmall));
  EXPECT_TRUE(table.grow_toward(kLarge));
  EXPECT_TRUE(table.grow_toward(kSmall));
  EXPECT_EQ(table.capacity(), kLarge);
}

TEST_F(TableGrowth, AWriterAndAReaderGoOnMeanwhile) {
  Table table(file, {kSmall, kCeiling});
  table.reserve_all();
  serve(table);
  std::atomic<std::uint64_t> written = 0;
  const auto value_of = [](std::uint64_t key) { return std::string(1000 + key % 3000, 'a' + key % 26); };
  Reader reader = Reader::open(file);
  reader.set_patience(10s);
  const std::jthread reading = repeat([&] {
    const std::uint64_t key = written;
    if (key == 0) return;
    EXPECT_THAT(reader.read({std::to_string(key)}).values, testing::ElementsAre(value_of(key)));
  });
  const std::jthread growing([&] {
    for (std::uint64_t capacity = kSmall; capacity <= kLarge; capacity += kSmall) {
      while (written * 2500 < capacity / 2) std::this_thread::yield();
      grow(table, capacity);
    }
  });
  while (table.used() < kLarge) {
    const std::uint64_t key = written + 1;
    if (!table.put(user(std::to_string(key)), to_bytes(value_of(key)), {key})) continue;
    table.publish({key});
    written = key;
  }
  EXPECT_TRUE(table.verify());
}

TEST_F(TableGrowth, OnlyWhatIsUsedIsKept) {
  auto table = std::make_unique<Table>(file, Size(kCeiling));
  table->reserve_all();
  ASSERT_TRUE(table->put(user("key"), to_bytes("value"), {1}));
  const std::uint64_t index_bytes = table->view().first_entry();
  const Buffer kept = table->bookkeeping();
  table->keep();
  table.reset();
  EXPECT_LT(stored_bytes(file), index_bytes + 4 * kMiB);
  table = std::make_unique<Table>(file, kCeiling, "", kept);
  ASSERT_TRUE(table->was_kept());
  EXPECT_LE(stored_bytes(file), kMiB);
  table->reserve_all();
  EXPECT_EQ(resident_bytes(*table), Table::footprint(kCeiling));
  EXPECT_EQ(to_text(table->find(user("key")).value().value), "value");
}

TEST_F(TableGrowth, AGrownTableIsTakenBackOnlyWithItsCeilingAndRoomForIt) {
  const auto is_taken_back = [&](Size size) {
    auto table = std::make_unique<Table>(file, Size(kSmall, kCeiling));
    grow(*table, kLarge);
    fill_with_all_sizes(*table);
    const Totals totals = table->totals();
    const Buffer kept = table->bookkeeping();
    table->keep();
    table.reset();
    table = std::make_unique<Table>(file, size, "", kept);
    EXPECT_EQ(table->totals(), table->was_kept() ? totals : Totals{});
    fill_to_limit(*table, 400, {2});
    table->publish({2});
    EXPECT_TRUE(table->verify());
    EXPECT_LE(resident_bytes(*table), Table::footprint(size));
    return table->was_kept();
  };
  EXPECT_TRUE(is_taken_back({kLarge, kCeiling}));
  EXPECT_TRUE(is_taken_back({kLarge + kSmall, kCeiling}));
  EXPECT_FALSE(is_taken_back({kSmall, kCeiling}));
  EXPECT_FALSE(is_taken_back({kLarge, kCeiling / 2}));
}

}  // namespace
}  // namespace tidecast::table
