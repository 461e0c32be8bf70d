// One bit flips anywhere in a crowded table, and its writer carries on against a model.
#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its table is aligned.
class StruckTable {
 public:
  void run(std::uint64_t seed) {
    random_ = Random(seed);
    table_.clear();
    table_.set_secret({seed, 1});
    model_.clear();
    for (int step = 0; step < 120; ++step) change();
    ASSERT_FALSE(table_.is_damaged());
    flip();
    for (int step = 0; step < 60 && !table_.is_damaged() && !testing::Test::HasFailure(); ++step) {
      change();
      expect_right_or_refused(any_key());
    }
    // What the table does not find by itself must have left nothing wrong.
    const bool is_sound = table_.verify();
    for (int key = 0; key < kKeys; ++key) expect_right_or_refused(name_of(key));
    if (is_sound) expect_hash_of_model();
  }

 private:
  static constexpr int kKeys = 48;

  static std::string name_of(std::uint64_t key) { return fmt::format("key:{}", key); }
  std::string any_key() { return name_of(random_.below(kKeys)); }

  void change() {
    const std::string key = any_key();
    const Sequence by = table_.applied().next();
    if (random_.chance(0.01)) {
      table_.set_secret({random_.next(), 2});
    } else if (random_.chance(0.25)) {
      table_.remove(user(key), by);
      if (!table_.is_damaged()) model_.erase(key);
    } else if (model_.contains(key) && random_.chance(0.3)) {
      if (!table_.patch(user(key), 0, bytes_of(by), by)) return table_.store().on_damage();
      model_[key].first.replace(0, sizeof by, to_text(bytes_of(by)));
      model_[key].second = by;
    } else {
      // Cells of 256 and 512 bytes lie one bit apart.
      const std::string value =
          random_text(random_, std::array{8, 8, 8, 224, 224, 480, 4200}[random_.below(7)]);
      if (table_.put(user(key), to_bytes(value), by)) model_[key] = {value, by};
    }
    if (!table_.is_damaged()) table_.publish(by);
    serve(table_);
  }

  // In a slot, or in the cell that one names or the cell after that, which may be a hole.
  void flip() {
    const View& view = table_.view();
    std::uint64_t index = random_.below(view.slots());
    while (view.slot(index).empty() && random_.chance(0.95)) index = view.after(index);
    std::uint64_t byte = View::slot_offset(index) + random_.below(kSlotBytes);
    if (const std::uint64_t entry = view.slot(index).offset(); entry != 0 && random_.chance(0.5)) {
      const std::uint64_t cell = Heap::stride(Heap::class_of(Shape::at(view.at(entry)).entry_size()));
      byte = entry + random_.below(2) * cell + random_.below(random_.chance(0.8) ? 32 : cell);
    }
    table_.memory().data()[byte] ^= std::byte{1} << random_.below(8);
  }

  void expect_right_or_refused(const std::string& key) {
    const std::string_view wanted = key;
    const Reading reading = viewer_.read(Clock::now(), 0, {&wanted, 1});
    const auto known = model_.find(key);
    if (reading) {
      EXPECT_EQ(reading.values[0], known == model_.end() ? std::nullopt : std::optional(known->second.first));
    }
  }

  void expect_hash_of_model() {
    fresh_.clear();
    for (const auto& [key, entry] : model_)
      ASSERT_TRUE(fresh_.put(user(key), to_bytes(entry.first), entry.second));
    EXPECT_EQ(table_.store().totals(), fresh_.totals());
  }

  Random random_{0};
  Table table_{5000}, fresh_{1 << 20};
  Viewer viewer_{table_.view()};
  std::map<std::string, std::pair<std::string, Sequence>> model_;
};

TEST(DamageProperty, NoFlippedBitGivesAWrongReadOrAWrongHashThatTheTableCannotFind) {
  StruckTable table;
  for (std::uint64_t seed = 0; seed < (kThreadSanitizer ? 500 : 10'000) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    table.run(seed);
  }
}

}  // namespace
}  // namespace tidecast::table
