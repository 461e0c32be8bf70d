// Keys that were hashed before the table took another secret.
#include "writes/batch.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

TEST(NewSecret, ABatchIsHashedAgain) {
  table::Table table(1 << 20);
  ASSERT_TRUE(table.put({table::Space::user, "k"}, to_bytes("v"), {}));
  Batch batch;
  encode_write(Clauses{absent("k")}, batch.requests);
  batch.prepare(table);

  table.set_secret({1, 2});
  batch.prepare(table);
  Sequencer sequencer(table);
  sequencer.start();
  ASSERT_TRUE(sequencer.run({batch.requests, batch.draft}, batch.outcomes));
  EXPECT_EQ(batch.outcomes, std::vector{guard(0, GuardReason::exists)});
}

TEST(NewSecret, APreparedRecordIsHashedAgain) {
  Primary primary;
  primary.write({put("k", "v")});
  primary.applier.prepare(primary.pending.back().view());
  primary.table.set_secret({1, 2});
  primary.apply_all();
  EXPECT_TRUE(primary.table.find({table::Space::user, "k"}));
  EXPECT_TRUE(primary.table.verify());
}

}  // namespace
}  // namespace tidecast::writes::test
