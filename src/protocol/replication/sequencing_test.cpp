#include "replication/sequencing.hpp"

#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

constexpr std::uint64_t kCapacity = 16 << 20;

class Sequencing
    : public testing::Test {  // NOLINT(clang-analyzer-optin.performance.Padding): tables are aligned.
 protected:
  void SetUp() override {
    table_.set_secret({1, 2});
    ASSERT_TRUE(table_.put({table::Space::user, "ghost"}, to_bytes("value"), {}));
    sequencing_.start();
  }
  // False if it has to wait. Otherwise a table without the ghost replays it.
  bool write(const Clauses& clauses) {
    Buffer bytes;
    encode_write(clauses, bytes);
    Draft draft;
    draft.make(table_, bytes);
    if (!sequencing_.fits_any_replay({bytes, draft}, kCapacity)) return false;
    std::vector<Outcome> outcomes;
    sequencing_.admit({}, {bytes, draft}, outcomes, kCapacity);
    while (!sequencing_.is_all_logged()) {
      sequencing_.collect([&](const Sequencer::Decided& decided, Instant) {
        const Buffer body(decided.changes.begin(), decided.changes.end());
        EXPECT_TRUE(replay_.apply(
            make_record(log::RecordKind::writes, sound_.applied(), decided.numbers, body).view()));
        return replication::Sequencing::Logged{};
      });
    }
    EXPECT_EQ(outcomes.at(0).status, Status::done);
    return !HasFailure();
  }
  void settle() { sequencing_.settle({}, freshness::Stamp{1}); }

  table::Table table_{kCapacity}, sound_{kCapacity};
  Applier replay_{sound_, Applier::Misfits::leave_out};
  SequencerQueue queue_{table_};
  replication::Sequencing sequencing_{queue_, false};
};

TEST_F(Sequencing, NoWriteUsesTheRoomOfAMisfit) {
  constexpr int kValues = 200;
  const std::string value(64'000, 'x');
  std::deque<std::string> keys;
  Clauses misfit{patch("ghost", 0, "x")};
  for (int i = 0; i < kValues; i++) {
    ASSERT_TRUE(write({put(keys.emplace_back("old" + std::to_string(i)), value)}));
    misfit.push_back(remove(keys.back()));
  }
  ASSERT_TRUE(write(misfit));
  int added = 0;
  while (added < kValues && write({put("new" + std::to_string(added), value)})) ++added;
  EXPECT_EQ(replay_.left_out().size(), 1U);
  EXPECT_GT(added, 50);
  settle();  // As it would be if it were no misfit.
  EXPECT_TRUE(write({put("new0", value)}));
}

}  // namespace
}  // namespace tidecast::writes::test
