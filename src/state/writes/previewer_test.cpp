// When the sequencer believes a preview. A forged number shows which of the two it read.
#include "writes/previewer.hpp"

#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

constexpr std::int64_t kForged = 1000;

class Previews : public testing::Test {
 protected:
  Previews() { apply(decide({put("k", std::string(16, '\0'))})); }

  Buffer encode(const Clauses& clauses) const {
    Buffer requests;
    encode_write(clauses, requests);
    hash_keys(table.view(), requests);
    return requests;
  }

  Preview preview(const Clauses& clauses) {
    Preview taken;
    Previewer(table).take(encode(clauses), taken);
    return taken;
  }

  Preview forged() {
    Preview taken = preview({at_most("k", 0, 0)});
    EXPECT_EQ(+taken.keys.at(0).size, 16U);
    taken.keys.at(0).number = kForged;
    return taken;
  }

  OwnedRecord decide(const Clauses& clauses, const Preview& seen = {}) {
    const Buffer requests = encode(clauses);
    Buffer& out = outputs.emplace_back(requests.size());
    const Sequence before = sequencer.last();
    const Sequencer::Result result = sequencer.run_beside_writer({requests, seen}, out, outcomes);
    return make_record(log::RecordKind::writes, before, result.numbers,
                       Buffer(out.data(), out.data() + result.written));
  }

  void apply(const OwnedRecord& record) { ASSERT_TRUE(applier.apply(record.view())); }

  bool reads(std::int64_t number, const Preview& seen) {
    decide({at_most("k", 0, number)}, seen);
    decide({at_least("k", 0, number)}, seen);
    return outcomes.back().status == Status::done && outcomes.end()[-2].status == Status::done;
  }

  table::Table table{192 << 10};
  Applier applier{table};
  Sequencer sequencer{table};
  std::deque<Buffer> outputs;
  std::vector<Outcome> outcomes;
};

TEST_F(Previews, OneIsBelievedWhileNoChangeToItsKeyIsPending) {
  sequencer.retire();
  const Preview seen = forged();
  apply(decide({put("other", "v")}));
  sequencer.retire(table.applied(), seen.at);
  EXPECT_TRUE(reads(kForged, seen));
}

TEST_F(Previews, ALaterChangeWinsEvenAfterItIsApplied) {
  const Preview seen = forged();
  apply(decide({once("desk", 1), add("k", 0, 7)}));
  sequencer.retire(table.applied(), seen.at);
  EXPECT_TRUE(reads(7, seen));
}

TEST_F(Previews, OneIsIgnoredOnceALaterChangeIsForgotten) {
  const Preview seen = forged();
  apply(decide({once("desk", 1), add("k", 0, 7)}));
  sequencer.retire();
  EXPECT_TRUE(reads(7, seen));
}

TEST_F(Previews, OneFromBeforeThisReignIsIgnored) {
  const Preview seen = forged();
  sequencer.reset();
  EXPECT_TRUE(reads(0, seen));
}

TEST_F(Previews, AKeyThatIsBeingChangedIsLeftUnknown) {
  ASSERT_TRUE(table.patch({table::Space::user, "k"}, 8, to_bytes("x"), table.applied().next()));
  const Preview seen = preview({at_most("k", 0, 0), absent("never")});
  EXPECT_EQ(+seen.keys.at(0).size, Preview::Key::kUnknown);
  EXPECT_EQ(+seen.keys.at(1).size, Preview::Key::kMissing);
}

}  // namespace
}  // namespace tidecast::writes::test
