#include "writes/evaluator.hpp"

#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

TEST(Evaluator, NeedsOnlyTheFindingsAndLeavesTheDraftAlone) {
  Buffer bytes;
  for (const std::int64_t delta : {3, 50, 4})
    encode_write(Clauses{add("k", 8, delta), at_most("k", 8, 110)}, bytes);
  Draft draft;
  draft.make(table::Table(4096), bytes);
  const Requests requests(bytes, draft);
  ASSERT_EQ(requests.draft.slots.size(), 1);
  const Buffer drafted(requests.draft.bytes.begin(), requests.draft.bytes.end());

  const std::array findings{Finding{.word = 100, .size = 16}};
  std::array<Sum, 6> sums;
  Evaluator evaluator;
  table::Arena lengthened;
  evaluator.start(requests, findings, 0, sums, lengthened);
  for (Draft::Index step = 0; step < 6; step += 2) {
    Attempt attempt{.by = {step + 1U}};
    const std::size_t kept = evaluator.changes().size();
    EXPECT_EQ(evaluator.run(step, attempt).reason, GuardReason::none);
    if (evaluator.run(step + 1, attempt).reason == GuardReason::limit) evaluator.take_back(kept);
  }
  EXPECT_TRUE(std::ranges::equal(evaluator.changes(), std::array{0, 4}));
  EXPECT_EQ(load<std::int64_t>(evaluator.effect(4).bytes), 107);
  EXPECT_TRUE(std::ranges::equal(requests.draft.bytes, drafted));
}

}  // namespace
}  // namespace tidecast::writes::test
