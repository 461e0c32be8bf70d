#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

// Receipts on disk hold this hash, so with another a resend after an upgrade would look like a new write.
TEST(Request, TheBodyHashBeginsAsInEarlierReleases) {
  const Clauses clauses{once("c", 1),       put("k", "v"),  set_default("k", "v"), remove("k"),
                        patch("k", 1, "v"), add("k", 1, 2), at_most("k", 1, 2),    at_least("k", 1, 2),
                        unchanged("k", 2),  absent("k"),    equals("k", 1, "v"),   forget("d")};
  Buffer requests;
  encode_write(clauses, requests);
  EXPECT_EQ(BodyHash{EncodedClause(requests.data()).hash()}.stem(), 0xb5352e7);
}

}  // namespace
}  // namespace tidecast::writes::test
