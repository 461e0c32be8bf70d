// Keys that were hashed before the table took another secret.
#include "writes/batch.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

TEST(NewSecret, ABatchIsHashedAgain) {
  Primary primary;
  primary.write({put("k", "v")});
  primary.apply_all();
  Batch batch;
  encode_write(Clauses{absent("k")}, batch.requests);
  batch.hash_keys(primary.table.view());
  batch.preview.keys = {{Preview::Key::kMissing}};

  primary.table.set_secret({1, 2});
  batch.hash_keys(primary.table.view());
  EXPECT_TRUE(batch.preview.keys.empty());
  Buffer body(Sequencer::most_written(batch.requests));
  primary.sequencer.run(batch.requests, body, batch.outcomes);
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
