#include "writes/changes.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "writes/misfits.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

using log::RecordKind;

// One record with every kind of item.
OwnedRecord sample() {
  const std::string long_key(70, 'l');
  Buffer requests;
  for (const Clauses& write : std::vector<Clauses>{
           {once("c", 1), put("k", "hello"), patch("k", 1, "a"), put(long_key, "ab")},
           {once("c", 2), patch(long_key, 1, "c")},
           {once("c", 3), absent("k")},
           {},
           {remove(long_key), patch("k", 0, "y")},
           {once("d", 1), forget("c")},
       }) {
    encode_write(write, requests);
  }
  Primary primary;
  primary.sequence({requests});
  return primary.pending.front();
}

std::vector<std::string> describe(const log::Record& record) {
  std::vector<std::string> lines;
  for_each_write(record, [&](const Write& write) {
    std::string line = std::to_string(write.sequence.value);
    if (write.once)
      line += fmt::format(" {}#{} {}", write.once->client, write.once->request, name(write.once->reason));
    for (const Change& change : write.changes) {
      const auto kind =
          std::array{"put", "patch", "remove", "forget"}.at(static_cast<std::size_t>(change.kind));
      line +=
          fmt::format(" {}({},{},{})", kind, change.key.substr(0, 2), change.offset, to_text(change.bytes));
    }
    lines.push_back(line);
  });
  return lines;
}

TEST(Applier, DoesNotPublishARemovalThatADamagedTableSkips) {
  Primary primary;
  primary.write({put("k", "hello")});
  primary.apply_all();
  primary.write({remove("k")});
  const_cast<std::byte&>(primary.table.find({table::Space::user, "k"})->value.front()) ^= std::byte{1};
  ASSERT_FALSE(primary.table.verify());
  EXPECT_FALSE(primary.applier.apply(primary.pending.front().view()));
  EXPECT_EQ(primary.table.applied(), Sequence{1});
}

TEST(Changes, DecodeToWhatWasWritten) {
  const std::vector<std::string> expected{"1 c#1 none put(k,0,hello) patch(k,1,a) put(ll,0,ab)",
                                          "2 c#2 none patch(ll,1,c)",
                                          "3 c#3 exists",
                                          "4",
                                          "5 remove(ll,0,) patch(k,0,y)",
                                          "6 d#1 none forget(c,1,)"};
  EXPECT_EQ(describe(sample().view()), expected);
}

// Logs on disk hold these bytes, and a resent request must hash as it did then.
TEST(Changes, TheFormatPagesExampleHolds) {
  Primary primary;
  primary.write({put("acct", std::string(16, '\0'))});
  Buffer requests;
  encode_write(Clauses{once("c", 1), patch("acct", 2, "hi")}, requests);
  encode_write(Clauses{once("c", 2), add("acct", 8, 5)}, requests);
  primary.sequence({requests});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(primary.pending.back().body, "")),
            "42080800616363746869"
            "1d00000063010000000000000088464e61845f677803"
            "42202000616363740500000000000000"
            "2fb532337493278704");
}

TEST(Changes, ACutRecordIsThePrefixOfItsWrites) {
  const OwnedRecord record = sample();
  const std::vector<std::string> all = describe(record.view());
  for (std::uint64_t last = 1; last <= all.size(); ++last) {
    const log::Record cut = cut_after(record.view(), Sequence{last});
    EXPECT_EQ(cut.header.size, sizeof cut.header + cut.body.size());
    EXPECT_EQ(describe(cut), std::vector(all.begin(), all.begin() + last));
  }
  EXPECT_THROW(cut_after(record.view(), Sequence{0}), Error);
}

TEST(Changes, ARecordCannotBeCutAtADiscardedNumber) {
  const OwnedRecord opening = make_record(RecordKind::opening, Sequence{10}, 5);
  EXPECT_THROW(cut_after(opening.view(), Sequence{12}), Error);
  EXPECT_EQ(cut_after(opening.view(), Sequence{15}).header.count, 5);
  EXPECT_TRUE(describe(opening.view()).empty());
}

TEST(Applier, RefusesATruncatedOrMiscountedRecordBeforeChangingAnything) {
  const OwnedRecord good = sample();
  std::vector<OwnedRecord> bad{make_record(RecordKind::writes, {}, good.header.count - 1, good.body),
                               make_record(RecordKind::writes, {}, ~0ULL, good.body),
                               make_record(RecordKind::writes, {}, 1, Buffer(4))};
  for (auto end = good.body.begin(); end != good.body.end(); ++end) {
    bad.push_back(make_record(RecordKind::writes, {}, good.header.count, Buffer(good.body.begin(), end)));
  }
  Primary node;
  for (const OwnedRecord& record : bad) {
    EXPECT_FALSE(node.applier.apply(record.view()));
    EXPECT_FALSE(node.applier.replay(record.view()));
    EXPECT_THROW(describe(record.view()), Error);
  }
  EXPECT_EQ(node.table.used(), 0);
  EXPECT_EQ(node.table.applied(), Sequence{0});
}

TEST(Applier, ReplaysADamagedBodyExactlyIfItDecodes) {
  const OwnedRecord good = sample();
  Random random(7);
  Primary node;
  int refused = 0;
  for (int i = 0; i < 5000; ++i) {
    OwnedRecord record = good;
    for (std::uint64_t n = 1 + random.below(3); n != 0; --n) {
      record.body[random.below(record.body.size())] ^= static_cast<std::byte>(1 << random.below(8));
    }
    if (node.applier.replay(record.view())) {
      EXPECT_EQ(describe(record.view()).size(), good.header.count);
    } else {
      EXPECT_THROW(describe(record.view()), Error);
      ++refused;
    }
  }
  EXPECT_GT(refused, 500);
}

TEST(Applier, RefusesAReasonThatItDoesNotKnow) {
  Primary primary;
  primary.write({once("c", 1)});
  OwnedRecord record = primary.pending.front();
  store_at(record.body.data(), load<std::uint32_t>(record.body.data()) | format::kReason.with(32));
  Primary replica;
  EXPECT_FALSE(replica.applier.apply(record.view()));
  EXPECT_EQ(replica.table.used(), 0);
}

TEST(Applier, LeavesOutAllOfAMisfitAndOfTheWritesThatRestOnIt) {
  Primary primary;
  primary.write({put("ghost", "value")});
  std::vector<Buffer> batch(1);
  for (const Clauses& write :
       {Clauses{put("a", "first"), put("b", "first")},
        Clauses{once("c", 1), remove("a"), put("new", "value"), patch("ghost", 0, "x")},
        Clauses{patch("b", 0, "F"), patch("new", 0, "x")},
        Clauses{put("own", "value"), patch("own", 0, "V"), patch("b", 1, "I")}})
    encode_write(write, batch[0]);
  primary.sequence(batch);
  Primary sound;
  ASSERT_TRUE(Applier(sound.table, Applier::Misfits::leave_out).apply(primary.pending.back().view()));
  EXPECT_EQ(sound.value("a"), "first");
  EXPECT_EQ(sound.value("b"), "fIrst");
  EXPECT_EQ(sound.value("new"), std::nullopt);
  EXPECT_EQ(sound.value("own"), "Value");
  EXPECT_EQ(sound.table.totals().once_names, 1U);
  EXPECT_EQ(left_out_of(sound.table), (std::set{Sequence{3}, Sequence{4}}));
  table::Table only_the_list(1 << 20);
  ASSERT_TRUE(list_as_left_out(only_the_list, left_out_of(sound.table)));
  EXPECT_EQ(hash_of_left_out(sound.table), only_the_list.hash());
}

TEST(Applier, TheReceiptOfAMisfitSaysThatItWasDropped) {
  Primary primary;
  primary.write({put("ghost", "value")});
  const std::array writes{Clauses{once("c", 1), put("a", "1")}, Clauses{once("c", 2), patch("ghost", 0, "x")},
                          Clauses{once("c", 3), put("b", "1")}};
  std::vector<Buffer> batch(1);
  for (const Clauses& write : writes) encode_write(write, batch[0]);
  primary.sequence(batch);
  Primary sound;
  ASSERT_TRUE(Applier(sound.table, Applier::Misfits::leave_out).apply(primary.pending.back().view()));
  Primary copy;
  const Buffer applied = leave_out(primary.pending.back().view(), left_out_of(sound.table));
  Bytes rest = applied;
  ASSERT_TRUE(copy.applier.apply(log::take_record(rest).value()));
  const OnceRecord record("c", false);
  for (Primary* node : {&sound, &copy}) {
    EXPECT_EQ(record.receipt(node->table, 1).value().outcome, done(2));
    EXPECT_EQ(record.receipt(node->table, 2).value().outcome, guard(0, GuardReason::dropped));
    EXPECT_EQ(record.receipt(node->table, 3).value().outcome, done(4));
  }
  ASSERT_TRUE(list_as_left_out(copy.table, {Sequence{3}}));
  EXPECT_EQ(copy.table.hash(), sound.table.hash());
}

TEST(Applier, TellsAMisfitFromDamage) {
  Primary primary;
  primary.write({put("k", "value")});
  primary.write({patch("k", 1, "x")});
  Primary empty, damaged;
  EXPECT_FALSE(empty.applier.apply(primary.pending.back().view()));
  EXPECT_EQ(empty.applier.take_misfit(), Sequence{2});

  ASSERT_TRUE(damaged.applier.apply(primary.pending.front().view()));
  const std::uint64_t entry = damaged.table.view().locate({table::Space::user, "k"}).offset;
  damaged.table.memory().data()[entry + table::kKeyOffset] ^= std::byte{1};
  EXPECT_FALSE(damaged.applier.apply(primary.pending.back().view()));
  EXPECT_EQ(damaged.applier.take_misfit(), std::nullopt);
}

TEST(Applier, OnlyReplaySkipsAPatchThatDoesNotFit) {
  Primary primary;
  primary.write({put("k", "value")});
  primary.write({patch("k", 1, "x")});
  Primary empty;
  EXPECT_FALSE(empty.applier.apply(primary.pending.back().view()));
  EXPECT_TRUE(empty.applier.replay(primary.pending.back().view()));
  EXPECT_EQ(empty.table.applied(), Sequence{2});
}

}  // namespace
}  // namespace tidecast::writes::test
