// Old bytes come back into a table, and pass every check that the table itself holds.
#include "table/lister.hpp"
#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

class OldPages : public testing::Test {
 protected:
  static constexpr int kKeys = 300;
  using Contents = std::map<std::string, std::string>;

  static std::string name_of(std::uint64_t key) { return fmt::format("account:{:08}", key); }

  // False once the table has met damage. Until then each lookup must be right.
  bool write() {
    const std::string name = name_of(random.below(kKeys));
    const std::optional<Entry> found = table->store().find_verified(table->view().key(user(name)));
    if (table->is_damaged()) return false;
    EXPECT_EQ(found ? to_text(found->value) : "", contents.contains(name) ? contents[name] : "");
    last = last.next();
    const std::uint64_t kind = random.below(3);
    if (kind == 0) {
      table->remove(user(name), last);
      contents.erase(name);
    } else if (kind == 1 && found) {
      const std::string bytes = random_text(random, 8);
      EXPECT_TRUE(table->patch(user(name), 0, to_bytes(bytes), last));
      contents[name].replace(0, bytes.size(), bytes);
    } else if (const std::string value = random_text(random, 8 + 200 * random.below(3));
               table->put(user(name), to_bytes(value), last)) {
      contents[name] = value;
    }
    return !table->is_damaged();
  }

  // After some writes, puts back a share of the pieces that they changed. False if that is none.
  bool age(std::size_t piece, double share) {
    table->clear();
    contents.clear();
    for (int count = 0; count < 2 * kKeys; ++count) write();
    std::byte* const bytes = table->memory().data();
    const std::uint64_t end = table->view().first_entry() + 4 * Heap::kPageStride;
    const Buffer old(bytes, bytes + end + piece);
    for (std::uint64_t count = 1 << random.below(9); count > 0; --count) write();
    table->publish(last);
    bool has_aged = false;
    for (std::uint64_t at = kIndexOffset; at < end; at += piece) {
      if (std::memcmp(bytes + at, &old[at], piece) == 0 || !random.chance(share)) continue;
      std::memcpy(bytes + at, &old[at], piece);
      has_aged = true;
    }
    return has_aged;
  }

  void for_each_aging(const std::function<void()>& check) {
    for (int round = 0; round < 300 && !HasFailure(); ++round) {
      SCOPED_TRACE(round);
      if (age(round % 2 == 0 ? kPageBytes : kCacheLine, round % 3 == 0 ? 1 : 0.3)) check();
    }
  }

  void expect_right_scan() const {
    Contents found;
    table->scan(0, SIZE_MAX, [&](const BareKey& key, const Entry& entry) {
      EXPECT_TRUE(found.emplace(key.bytes, to_text(entry.value)).second);
    });
    EXPECT_TRUE(found == contents);
  }

  void SetUp() override {
    table->set_secret({1, 2});
    table->keep_to_one_thread();
  }

  Random random{1};
  std::optional<Table> table{std::in_place, kKeys* Table::cost(16, 32) / 2};
  Contents contents;
  Sequence last;
};

TEST_F(OldPages, DecideNoWrite) {
  for_each_aging([&] {
    for (int count = 0; count < 4 * kKeys && write();) ++count;
  });
}

TEST_F(OldPages, AreNotReadInTheWritersProcess) {
  Viewer viewer(table->view().with(&table->shadow()));
  int refused = 0;
  for_each_aging([&] {
    serve(*table);
    for (int key = 0; key < kKeys; ++key) {
      const std::string name = name_of(key);
      const std::string_view wanted = name;
      const Reading reading = viewer.read(Clock::now(), 0, {&wanted, 1});
      refused += !reading;
      ASSERT_TRUE(!reading ||
                  reading.values[0].value_or("") == (contents.contains(name) ? contents[name] : ""));
    }
  });
  EXPECT_GT(refused, 100);
}

TEST_F(OldPages, AreNotListedThere) {
  const View view = table->view().with(&table->shadow());
  for_each_aging([&] {
    serve(*table);
    Lister lister;
    std::size_t listed = 0;
    Listing page;
    do {
      page = lister.list(view, Clock::now(), "", page.cursor);
      for (const auto& key : page.values) ASSERT_TRUE(contents.contains(std::string(key.value())));
      listed += page.values.size();
    } while (page && page.cursor != 0);
    EXPECT_TRUE(!page || listed == contents.size());
  });
}

TEST_F(OldPages, AreInNoScanThatEnds) {
  int failed = 0;
  for_each_aging([&] {
    try {
      expect_right_scan();
    } catch (const Error&) {
      ++failed;
    }
  });
  EXPECT_GT(failed, 100);
}

TEST_F(OldPages, AreFoundByTheScrubUnlessNothingUsesThem) {
  for_each_aging([&] {
    if (!table->verify()) return;
    expect_right_scan();
    for (int count = 0; count < 4 * kKeys; ++count) ASSERT_TRUE(write());
  });
}

TEST_F(OldPages, TakeNoPatch) {
  ASSERT_TRUE(table->put(user(name_of(1)), to_bytes("first value"), {1}));
  const View::Place place = table->view().locate(user(name_of(1)));
  std::byte* const entry = table->memory().data() + place.offset;
  const Buffer old(entry, entry + place.shape.entry_size());
  ASSERT_TRUE(table->patch(user(name_of(1)), 0, to_bytes("later"), {2}));
  std::ranges::copy(old, entry);

  const std::string name = name_of(1);
  const Touch touch{hash_in(*table, name), 0, place.offset, name.data(), old.data(), 0, 4, 16};
  EXPECT_FALSE(touch.fits_guess(table->view(), table->shadow()));
  EXPECT_FALSE(table->patch(user(name), 0, to_bytes("last"), {3}));
}

TEST_F(OldPages, AreNotKeptForTheNextStart) {
  int dropped = 0;
  for_each_aging([&] {
    const Buffer bookkeeping = table->bookkeeping();
    const std::uint64_t capacity = table->capacity();
    table->keep();
    Memory memory = std::move(table->memory());
    table.emplace(std::move(memory), capacity, bookkeeping);
    table->keep_to_one_thread();
    if (table->was_kept() && !table->verify()) return;  // It has a torn entry.
    if (!table->was_kept()) contents.clear();
    dropped += !table->was_kept();
    expect_right_scan();
    EXPECT_TRUE(table->verify());
  });
  EXPECT_GT(dropped, 100);
}

}  // namespace
}  // namespace tidecast::table
