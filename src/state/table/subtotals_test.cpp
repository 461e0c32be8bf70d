#include <numeric>

#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

class LargeValue : public testing::Test {
 protected:
  static constexpr std::uint32_t kBytes = 9'001;

  void fill() {
    table.clear();
    value = random_text(random, kBytes);
    for (const char* key : {"before", "large", "after"})
      ASSERT_TRUE(table.put(user(key), to_bytes(value), {1}));
    table.publish({1});
    serve(table);
  }

  std::uint64_t entry() const { return table.view().locate(user("large")).offset; }
  void flip(std::uint64_t offset) { table.memory().data()[offset] ^= std::byte{1} << random.below(8); }
  Reading read(std::uint32_t offset, std::uint32_t size) {
    const Range range{"large", offset, size};
    const Query query{{&range, 1}};
    return viewer.read(Clock::now(), {&query, 1}).front();
  }
  bool is_right(const Reading& reading, std::uint32_t offset, std::uint32_t size) const {
    return reading && reading.values[0] == value.substr(std::min(offset, kBytes), size);
  }

  Random random{1};
  Table table{1 << 16};
  Viewer viewer{table.view()};
  std::string value;
};

TEST_F(LargeValue, AnyRangeIsServedAfterAnyPatchesAndAMove) {
  fill();
  const auto expect_sound = [&] {
    for (int reads = 0; reads < 20; ++reads) {
      const std::uint32_t offset = random.below(kBytes + 20), size = random.below(reads % 2 ? 40 : kBytes);
      ASSERT_TRUE(is_right(read(offset, size), offset, size)) << offset << ' ' << size;
    }
    ASSERT_TRUE(table.verify());
  };
  for (std::uint64_t by = 2; by < 300; ++by) {
    const std::size_t offset = random.below(kBytes) / (by % 2 ? 1 : 8) * (by % 2 ? 1 : 8);
    const std::string bytes = random_text(random, std::min(by % 2 ? random.below(3000) : 8, kBytes - offset));
    ASSERT_TRUE(table.patch(user("large"), offset, to_bytes(bytes), {by}));
    value.replace(offset, bytes.size(), bytes);
    table.publish({by});
    expect_sound();
  }
  const std::uint64_t before = entry();
  for (const char* key : {"before", "after"}) table.remove(user(key), {300});
  fill_to_limit(table, 100, {300});
  table.publish({300});
  ASSERT_NE(entry(), before);
  expect_sound();
}

TEST_F(LargeValue, NoDamagedByteIsServedEvenAfterAPatchBesideIt) {
  for (std::uint32_t byte = 0; byte < kBytes; byte += 7) {
    fill();
    flip(entry() + 2 * kBlock + byte);
    ASSERT_TRUE(table.patch(user("large"), (byte + 1) % kBytes, to_bytes("x"), {2}));
    table.publish({2});
    EXPECT_EQ(read(byte, 1).reason, "damaged") << byte;
    EXPECT_EQ(read(0, kBytes).reason, "damaged") << byte;
    EXPECT_FALSE(table.verify()) << byte;
  }
}

TEST_F(LargeValue, ADamagedSizeKeyOrSubtotalMisleadsNoReadAndIsFound) {
  fill();
  std::vector<std::uint64_t> bytes(2 * kBlock);
  std::iota(bytes.begin(), bytes.end(), entry());
  for (std::uint64_t stretch = 2; stretch < kBytes / kStretchBytes - 1; ++stretch)
    bytes.push_back(table.view().subtotal_offset(entry() + stretch * kStretchBytes));
  for (const std::uint64_t byte : bytes) {
    fill();
    flip(byte);
    EXPECT_EQ(read(0, 8).refusal, Refusal::stale) << byte;
    EXPECT_FALSE(table.verify()) << byte;
  }
}

TEST(LargestValue, ARangeIsVerifiedWithoutReadingTheRest) {
  Table table(1 << 20);
  ASSERT_TRUE(table.put(user("k"), Buffer(kMaxValueBytes), {1}));
  table.publish({1});
  serve(table);
  std::byte* const middle =
      table.memory().data() + round_up(table.view().first_entry(), kPageBytes) + kPageBytes;
  ASSERT_EQ(::mprotect(middle, kMaxValueBytes - 3 * kPageBytes, PROT_NONE), 0);
  const Range range{"k", 8, 8};
  const Query query{{&range, 1}};
  EXPECT_TRUE(Viewer(table.view()).read(Clock::now(), {&query, 1}).front());
}

// No pause between its patches is long enough to verify the whole value in.
TEST(HotLargeValue, IsReadWhileItIsPatchedEveryFewMicroseconds) {
  Table table(1 << 20);
  ASSERT_TRUE(table.put(user("hot"), Buffer(kMaxValueBytes), {1}));
  table.publish({1});
  serve(table);
  const std::jthread writer = repeat([&] {
    const Sequence by = table.applied().next();
    std::ignore = table.patch(user("hot"), 100'000, bytes_of(by), by);
    table.publish(by);
    for (const Instant end = Clock::now() + 3us; Clock::now() < end;) continue;
  });
  Viewer viewer(table.view());
  const Range range{"hot", 100'000, 8};
  const Query query{{&range, 1}};
  std::uint64_t last = 1;
  for (int changes = 0; changes < 100;) {
    const Reading reading = viewer.read(Clock::now(), {&query, 1}).front();
    ASSERT_TRUE(reading || reading.reason == Viewer::kBusy) << reading.reason;
    if (!reading || std::exchange(last, reading.sequence) == reading.sequence) continue;
    ASSERT_EQ(load<std::uint64_t>(to_bytes(reading.values[0].value()).data()), reading.sequence);
    ++changes;
  }
}

}  // namespace
}  // namespace tidecast::table
