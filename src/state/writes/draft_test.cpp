// A draft's guessed entries may be wrong or out of date, and that must cost only time.
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

std::int64_t number_in(const table::Table& table, std::string_view key) {
  return load<std::int64_t>(table.find({table::Space::user, key}).value().value.data());
}

// The index holds only a part of each hash, so a guess may name any other key's entry.
void expect_own_entry_is_changed(const std::string& key, const std::string& guessed) {
  Deciding own(1 << 20, true);
  const std::string zero(8, 0);
  Buffer first, second, body;
  std::vector<Outcome> outcomes;
  encode_write(Clauses{put(key, zero), put(guessed, zero)}, first);
  own.run({first}, body, outcomes);

  encode_write(Clauses{add(key, 0, 1)}, second);
  Draft draft;
  draft.make(own.table, second);
  const Requests requests(second, draft);
  const table::View& view = own.table.view();
  requests.draft.slots[0].guess = view.locate(view.key({table::Space::user, guessed})).offset;
  ASSERT_TRUE(own.sequencer.run(requests, outcomes));
  EXPECT_EQ(number_in(own.table, key), 1) << guessed;
  EXPECT_EQ(number_in(own.table, guessed), 0) << guessed;
}

TEST(Draft, AGuessIsRejectedWhicheverByteOfItsKeyDiffers) {
  for (const std::size_t size : {1, 31, 32, 33, 63, 64, 65}) {
    const std::string key(size, 'a');
    expect_own_entry_is_changed(key, key + 'a');
    for (std::size_t at = 0; at < size; ++at)
      expect_own_entry_is_changed(key, std::string(key).replace(at, 1, "b"));
  }
}

// Larger values take the room of removed ones, so the counters move. Their old cells still hold their keys.
enum class Mover : std::uint8_t { clause, write, batch };
void count_through_compactions(Mover mover) {
  Primary primary;
  const std::string small(8000, 0), large(20'000, 'x');
  std::deque<std::string> keys;
  while (primary.write({put(keys.emplace_back(std::to_string(keys.size())), small)}) != kFull) {
  }
  keys.pop_back();
  for (; keys.size() > 40; keys.pop_front()) primary.write({remove(keys.front())});

  const std::uint64_t compactions = primary.own.table.store().compactions();
  for (std::int64_t round = 1;; ++round) {
    const std::string name = "large" + std::to_string(round);
    Buffer earlier, requests;
    Clauses clauses{put(name, large)};
    if (mover != Mover::clause)
      encode_write(std::exchange(clauses, {}), mover == Mover::batch ? earlier : requests);
    for (const std::string& key : keys) clauses.push_back(add(key, 0, 1));
    encode_write(clauses, requests);
    if (primary.sequence({earlier, requests}).front() == kFull) break;
    for (const std::string& key : keys) ASSERT_EQ(number_in(primary.own.table, key), round) << key;
  }
  EXPECT_GT(primary.own.table.store().compactions(), compactions);
  primary.apply_all();
}

TEST(Draft, FindsEntriesThatAnEarlierWriteOfItsBatchMoved) { count_through_compactions(Mover::write); }
TEST(Draft, FindsEntriesThatAnEarlierClauseOfItsWriteMoved) { count_through_compactions(Mover::clause); }
TEST(Draft, FindsEntriesThatAnEarlierBatchMoved) { count_through_compactions(Mover::batch); }

}  // namespace
}  // namespace tidecast::writes::test
