// What a client's record can tell apart: names, bodies and copies.
#include <map>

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

TEST(Twins, ANameCannotReadUseClaimOrForgetAnothersRecord) {
  const std::string owner = twin(1), other = twin(2);
  ASSERT_EQ(client_id(owner), client_id(other));
  Primary primary;
  const Clauses payment{once(owner, 1), put("paid", "100")};
  ASSERT_EQ(primary.write(payment), done(1));
  const table::Totals before = primary.own.table.store().totals();

  EXPECT_EQ(primary.last_once(other), done(0));
  EXPECT_EQ(primary.write({receipt(other, 1)}), out_of_order(1));
  EXPECT_EQ(primary.write({once(other, 2), put("other", "")}), out_of_order(1));
  primary.write({release(other, 0)});
  EXPECT_EQ(primary.write({once(other, 1), absent("paid")}), guard(1, GuardReason::exists));
  EXPECT_EQ(primary.write({claim(other)}), done(3));
  primary.write({forget(other)});
  table::Table only_the_mark(1 << 20);
  ASSERT_TRUE(only_the_mark.put(OnceRecord(other, false).mark_name().key(), {}, {4}));
  EXPECT_EQ(primary.own.table.store().totals(), before + only_the_mark.store().totals());
  EXPECT_EQ(primary.write(payment), done(1));
  primary.apply_all();
}

TEST(Twins, OneThatCameFirstDoesNotBlockTheOther) {
  Primary primary;
  ASSERT_EQ(primary.write({once(twin(2), 1), put("a", "")}), done(1));
  const std::string name = twin(1), third = twin(3);
  ASSERT_EQ(primary.write({claim(name, 0, 70)}), done(2));
  ASSERT_EQ(primary.write({once(third, 1), forget(twin(2))}), done(3));
  // Their records stay where they are, though their id is free again.
  Buffer requests;
  std::vector<Outcome> outcomes;
  for (std::int64_t request = 1; request <= 100; ++request) {
    encode_write(Clauses{once(name, request, 2), put("b", "")}, requests);
    outcomes.push_back(done(3 + request));
  }
  encode_write(Clauses{once(third, 2), remove("a"), remove("b")}, requests);
  outcomes.push_back(done(104));
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_EQ(primary.sequence({requests}), outcomes);
    primary.apply_all();
    primary.fail_over(0);
  }
  EXPECT_EQ(primary.write({once(name, 101, 2), forget(third)}), done(105));
  EXPECT_EQ(primary.write({release(name, 2)}), done(106));
  primary.apply_all();
  EXPECT_EQ(primary.table.used(), kMarkCost);
}

TEST(Twins, ARequestDoesNotContinueItsTwinsRun) {
  const std::string owner = twin(1), other = twin(2);
  Primary primary;
  Buffer requests;
  encode_write(Clauses{once(owner, 1), put("a", "")}, requests);
  encode_write(Clauses{once(other, 2), put("b", "")}, requests);
  EXPECT_EQ(primary.sequence({requests}), (std::vector{done(1), out_of_order(1)}));
}

Clauses body(const std::string& value) { return {once("desk", 1), put("key", value)}; }

BodyHash hash_of(const Clauses& clauses) {
  Buffer request;
  encode_write(clauses, request);
  return {EncodedClause(request.data()).hash()};
}

TEST(Once, AnotherBodyUnderOneNumberIsRefusedThoughItsHashHasTheSameStem) {
  std::map<std::uint64_t, std::string> by_stem;
  std::string first, second;
  for (int number = 0; first == second; ++number) {
    second = std::to_string(number);
    first = by_stem.emplace(hash_of(body(second)).stem(), second).first->second;
  }
  Primary primary;
  ASSERT_EQ(primary.write(body(first)), done(1));
  EXPECT_EQ(primary.write(body(second)).status, Status::different_body);
  EXPECT_EQ(primary.write(body(first)), done(1));
}

// The first two of these bodies whose narrow hashes are equal.
TEST(Once, AnotherBodyUnderOneNumberIsRefusedThoughItsNarrowHashIsTheSame) {
  Primary primary;
  ASSERT_EQ(primary.write(body("548492")), done(1));
  ASSERT_EQ(hash_of(body("548492")).narrowed().bits, hash_of(body("2525790")).narrowed().bits);
  EXPECT_EQ(primary.write(body("2525790")).status, Status::different_body);
}

Clauses numbered(std::uint64_t request, std::string_view value = "v") {
  return {once("desk", static_cast<std::int64_t>(request)), put("key", value)};
}

// Its log has that many requests, as an earlier release wrote them.
void upgrade(Primary& primary, std::uint64_t requests, bool is_extended) {
  const BodyHash hash = hash_of(numbered(1)).narrowed();
  Buffer items(32 * requests);
  ChangeEncoder log(items.data());
  for (std::uint64_t request = 1; request <= requests; ++request) {
    log.once({"desk", request, is_extended ? hash : BodyHash::narrow(hash.stem(), 0)}, request > 1);
    log.end_write();
  }
  items.resize(log.end() - items.data());
  const OwnedRecord record = make_record(log::RecordKind::writes, {}, requests, items);
  ASSERT_TRUE(primary.applier.apply(record.view()));
  for (Deciding* each : {&primary.own, &primary.one_by_one}) {
    ASSERT_TRUE(each->applier.rewind() && each->applier.apply(record.view()));
    each->sequencer.start();
  }
}

TEST(Once, TheReceiptsOfAnEarlierReleaseAnswerTheirCopiesUntilNewOnesReplaceThem) {
  for (const std::uint64_t old : {std::uint64_t{1}, std::uint64_t{128}, kOnceWindow + 100}) {
    Primary primary;
    upgrade(primary, old, old > 1);
    for (std::uint64_t last = old + 1; last <= old + kOnceWindow + 200; ++last) {
      ASSERT_EQ(primary.write(numbered(last)), done(last));
      const std::uint64_t oldest = last - std::min(last, kOnceWindow) + 1, edge = std::max(old, oldest);
      ASSERT_EQ(primary.write_all({numbered(oldest), numbered(edge), numbered(edge, "other")}),
                (std::vector{done(oldest), done(edge), Outcome{.status = Status::different_body}}));
      primary.apply_all();
    }
    EXPECT_LE(primary.table.totals().once_bytes,
              OnceRecord::cost("desk", {kOnceWindow}) + 2 * OnceRecord::page_cost(sizeof(NarrowReceipt)));
  }
}

}  // namespace
}  // namespace tidecast::writes::test
