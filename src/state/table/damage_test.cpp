#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

class Damage : public testing::Test {
 protected:
  static constexpr int kKeys = 40;

  void fill() {
    table.clear();
    for (int key = 0; key < kKeys; ++key)
      ASSERT_TRUE(table.put(user(name_of(key)), to_bytes(random_text(random, 32)), {1}));
    table.publish({1});
    serve(table);
  }

  static std::string name_of(int key) { return fmt::format("account:{:08}", key); }
  std::byte* at(std::uint64_t offset) const { return const_cast<std::byte*>(table.view().at(offset)); }
  View::Place place_of(int key) const { return table.view().locate(user(name_of(key))); }
  void flip(std::uint64_t offset, std::size_t bit) { *at(offset + bit / 8) ^= std::byte{1} << bit % 8; }

  Random random{1};
  Table table{kKeys * Table::cost(16, 32) * 2 / 3};
};

TEST_F(Damage, ScrubFindsAnyFlippedBitOfAnEntry) {
  for (std::size_t bit = 0; bit < 64 * 8; ++bit) {
    fill();
    ASSERT_TRUE(scrub_round(table));
    flip(place_of(bit % kKeys).offset, bit);
    EXPECT_FALSE(scrub_round(table)) << bit;
  }
}

TEST_F(Damage, ScrubFindsAnyFlippedBitOfTheIndex) {
  for (std::size_t bit = 0; bit < table.view().slots() * 64; ++bit) {
    fill();
    flip(kIndexOffset, bit);
    EXPECT_FALSE(scrub_round(table)) << bit;
  }
}

TEST_F(Damage, ScrubFindsALostOrRepeatedSlot) {
  fill();
  poke(at(View::slot_offset(place_of(3).index)), 0);
  EXPECT_FALSE(scrub_round(table));

  fill();
  const std::uint64_t empty = table.view().locate(user("missing")).index;
  poke(at(View::slot_offset(empty)), table.view().slot(place_of(3).index).bits);
  EXPECT_FALSE(scrub_round(table));
}

TEST_F(Damage, LaterWritesDoNotHideIt) {
  const std::string last = name_of(kKeys - 1);
  const std::vector<std::function<void()>> writes{
      [&] { EXPECT_TRUE(table.patch(user(last), 0, to_bytes("over the damage"), {2})); },
      [&] { EXPECT_FALSE(table.put(user(last), to_bytes("new"), {2})); },
      [&] { table.remove(user(last), {2}); }, [&] { table.remove(user(name_of(0)), {2}); }};
  for (const auto& write : writes) {
    fill();
    flip(place_of(kKeys - 1).offset + 32, 0);
    write();
    EXPECT_FALSE(scrub_round(table));
  }
}

TEST_F(Damage, AnOldHintDoesNotLeadToACellThatCouldNotBeFreed) {
  fill();
  const std::string name = name_of(0);
  const Table::Hint hint{table.guess(user(name).hash), table.cells_freed()};
  flip(place_of(kKeys - 1).offset + 32, 0);
  ASSERT_TRUE(table.put(user(name), to_bytes(std::string(300, 'o')), {2}));
  ASSERT_TRUE(table.patch(user(name), 0, to_bytes("new"), {3}, hint));
  EXPECT_EQ(to_text(table.find(user(name)).value().value.first(4)), "newo");
}

TEST_F(Damage, ScanHandsNoDamagedEntryOn) {
  fill();
  flip(place_of(7).offset + 32, 0);
  EXPECT_THROW(scan_all(table, [](const Key& key, const Entry&) { EXPECT_NE(key.bytes, name_of(7)); }),
               Error);
}

TEST_F(Damage, ReadersAndTheWriterStayInBounds) {
  Viewer viewer(table.view());
  for (int round = 0; round < 300; ++round) {
    fill();
    for (int key = 0; key < kKeys; ++key) {
      const View::Place place = place_of(key);
      if (!place) continue;
      const std::uint64_t key_hash = user(name_of(key)).hash;
      const std::uint64_t far = random.chance(0.5) ? table.view().size() - kBlock : random.below(1ULL << 40);
      if (random.chance(0.3)) poke(at(View::slot_offset(place.index)), Slot::of(key_hash, far).bits);
      if (random.chance(0.3)) poke(at(place.offset + kShapeOffset), place.shape.bits ^ random.next() << 12);
    }
    for (std::uint64_t index = 0; round % 2 == 0 && index < table.view().slots(); ++index)
      if (table.view().slot(index).empty()) poke(at(View::slot_offset(index)), random.next());

    for (int key = 0; key < kKeys; ++key) {
      const std::string name = name_of(key);
      const std::string_view wanted = name;
      EXPECT_TRUE(viewer.read(Clock::now(), 0, {&wanted, 1}));
    }
    for (int key = 0; key < kKeys; ++key) {
      std::ignore = table.put(user(name_of(key)), to_bytes(random_text(random, random.below(300))), {2});
      table.remove(user(name_of(random.below(kKeys))), {2});
    }
    EXPECT_FALSE(scrub_round(table));
  }
}

}  // namespace
}  // namespace tidecast::table
