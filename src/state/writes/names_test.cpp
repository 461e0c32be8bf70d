// What a client's record can tell apart: names, bodies and copies.
#include <map>

#include "base/test_open_bug.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

// All have one XXH3 hash: each product is zero, and `variant` cancels itself out.
std::string twin(std::uint64_t variant) {
  const auto secret = [](std::size_t at) {
    return load<std::uint64_t>(&std::as_bytes(std::span(XXH3_kSecret))[at]);
  };
  const std::array<std::uint64_t, 8> words{
      secret(0), variant - secret(0), secret(32), variant - secret(32), secret(48), 0, secret(16), 0};
  return std::string(to_text(bytes_of(words)));
}

constexpr Outcome kShadowed{.status = Status::shadowed};

TEST(Twins, ANameCannotReadUseClaimOrForgetAnothersRecord) {
  const std::string owner = twin(1), other = twin(2);
  ASSERT_EQ(client_id(owner), client_id(other));
  Primary primary;
  const Clauses payment{once(owner, 1), put("paid", "100")};
  ASSERT_EQ(primary.write(payment), done(1));
  const table::Totals before = primary.own.table.latest();

  EXPECT_EQ(primary.last_once(other), done(0));
  EXPECT_EQ(primary.write({receipt(other, 1)}), out_of_order(1));
  EXPECT_EQ(primary.write({once(other, 1), put("paid", "100")}), kShadowed);
  EXPECT_EQ(primary.write({once(other, 1), absent("paid")}), kShadowed);
  EXPECT_EQ(primary.write({once(other, 2), put("other", "")}), out_of_order(1));
  EXPECT_EQ(primary.write({claim(other)}), kShadowed);
  primary.write({release(other, 0)});
  primary.write({forget(other)});
  EXPECT_EQ(primary.own.table.latest(), before);
  EXPECT_EQ(primary.write(payment), done(1));
  primary.apply_all();
}

TEST(Twins, OneThatCameFirstDoesNotBlockTheOther) {
  Primary primary;
  ASSERT_EQ(primary.write({once(twin(2), 1), put("a", "")}), done(1));
  expect_open_bug("K59", [&] { EXPECT_EQ(primary.write({once(twin(1), 1), put("b", "")}), done(2)); });
}

TEST(Twins, ARequestDoesNotContinueItsTwinsRun) {
  const std::string owner = twin(1), other = twin(2);
  Primary primary;
  Buffer requests;
  encode_write(Clauses{once(owner, 1), put("a", "")}, requests);
  encode_write(Clauses{once(other, 2), put("b", "")}, requests);
  EXPECT_EQ(primary.sequence({requests}), (std::vector{done(1), out_of_order(1)}));
}

TEST(Once, AnotherBodyUnderOneNumberIsRefusedWhateverItsHash) {
  const auto body = [](const std::string& value) { return Clauses{once("desk", 1), put("key", value)}; };
  std::map<std::uint64_t, std::string> by_hash;
  std::string first, second;
  for (int number = 0; number < 200'000 && first == second; ++number) {
    Buffer request;
    encode_write(body(second = std::to_string(number)), request);
    first = by_hash.emplace(EncodedClause(request.data()).hash(), second).first->second;
  }
  if (first == second) first = "another";
  Primary primary;
  ASSERT_EQ(primary.write(body(first)), done(1));
  expect_open_bug("K19", [&] { EXPECT_EQ(primary.write(body(second)).status, Status::different_body); });
}

TEST(Once, ALateCopyIsNotAppliedAgainAfterItsNameIsForgotten) {
  Primary primary;
  const Clauses request{once("desk", 1), put("order", "placed")};
  ASSERT_EQ(primary.write(request), done(1));
  ASSERT_EQ(primary.write({forget("desk"), remove("order")}), done(2));
  primary.write(request);
  primary.apply_all();
  expect_open_bug("K9", [&] { EXPECT_EQ(primary.value("order"), std::nullopt); });
}

}  // namespace
}  // namespace tidecast::writes::test
