// Batches that were built with other layouts than are in force, for one thread and for crews.
#include "base/random.hpp"
#include "layouts/test_layouts.hpp"
#include "writes/sequencer_queue.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

using layouts::Layout;
using layouts::Layouts;
using layouts::test::layout;

Layout lengthened(std::string_view line, std::size_t required) {
  Layout made = layout(line);
  made.required = required;
  return made;
}

constexpr std::string_view kAccount = "a:? limit INT notes BYTES 8";
const std::string kRecord(16, '\0');

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its table is aligned.
class LayoutChecks : public testing::TestWithParam<std::size_t> {
 protected:
  LayoutChecks() { queue.start(); }
  ~LayoutChecks() override { queue.stop(); }

  void send(const Layouts& basis, const std::vector<Clauses>& writes, std::vector<Status> expected,
            Purpose purpose = Purpose::writes) {
    Sent& batch = sent_.emplace_back();
    for (const Clauses& write : writes) encode_write(write, batch.requests);
    batch.draft.make(table, batch.requests);
    batch.basis = Basis(basis, purpose);
    batch.expected = std::move(expected);
  }
  void declare(const Layouts& basis, const Layouts& next, Status expected = Status::confirmed) {
    send(basis, {{put(layouts::kLayoutsKey, next.entry())}}, {expected}, Purpose::declaration);
  }

  // As many batches as fit are in the queue together.
  void decide_all() {
    for (std::size_t pushed = 0, popped = 0; popped < sent_.size();) {
      for (; pushed < sent_.size() && queue.has_room(sent_[pushed].requests); ++pushed) {
        Sent& batch = sent_[pushed];
        queue.push({batch.requests, batch.draft, nullptr, 0, nullptr, batch.basis}, batch.outcomes);
      }
      queue.work(random_.below(threads), 1);
      ASSERT_TRUE(queue.is_sound());
      if (!queue.front()) continue;
      queue.pop();
      const Sent& batch = sent_[popped++];
      EXPECT_TRUE(std::ranges::equal(batch.outcomes, batch.expected, {}, &Outcome::status))
          << "batch " << popped << ": " << testing::PrintToString(batch.outcomes);
    }
    sent_.clear();
  }

  const Layouts none, pending = none.with(layout(kAccount, false)), active = none.with(layout(kAccount)),
                      longer = none.with(lengthened("a:? limit INT notes BYTES 8 fees INT", 2)),
                      more = longer.with(layout("b:? INT")),
                      other = none.with(layout("a:? notes BYTES 8 limit INT"));
  const std::size_t threads = 1 + GetParam() % 4;
  table::Table table{1 << 20};
  SequencerQueue queue{table, {threads, 0}};

 private:
  struct Sent {
    Buffer requests;
    Draft draft;
    Basis basis;
    std::vector<Outcome> outcomes;
    std::vector<Status> expected;
  };

  Random random_{GetParam()};
  std::deque<Sent> sent_;
};

constexpr Status kDone = Status::done, kChanged = Status::layout_changed;

TEST_P(LayoutChecks, RawBytesStopAtTheDeclaration) {
  send(none, {{put("a:1", kRecord)}}, {kDone});
  declare(none, pending);
  const auto send_raw = [&] {
    send(none,
         {{put("x", "1"), put("a:1", kRecord)},
          {set_default("a:2", "")},
          {patch("a:1", 7, "12")},
          {remove(layouts::kLayoutsKey)},
          {equals("a:1", 0, std::string_view(kRecord).substr(0, 1))},
          {patch("a:1", 8, "12"), equals("a:1", 8, "12"), put("y", "1")},
          {absent("a:3"), remove("a:3")}},
         {kChanged, kChanged, kChanged, kChanged, kChanged, kDone, kDone});
  };
  send_raw();
  declare(pending, active);
  send_raw();
  send(none, {{absent("x"), absent("a:2"), equals("y", 0, "1")}}, {kDone});
  decide_all();
}

TEST_P(LayoutChecks, AWriteOutlivesOnlyChangesThatKeepItsMeaning) {
  const std::vector<Clauses> writes{{put("a:1", kRecord), at_most("a:1", 0, 0)}, {put("x", "")}};
  const Layouts stricter = none.with(layout("a:? limit INT notes BYTES 8 fees INT"));
  const Layouts* in_force = &none;
  for (const auto& [next, status] :
       std::initializer_list<std::pair<const Layouts*, Status>>{{&active, kDone},
                                                                {&longer, kDone},
                                                                {&more, kDone},
                                                                {&pending, kChanged},
                                                                {&other, kChanged},
                                                                {&stricter, kChanged},
                                                                {&active, kDone}}) {
    declare(*std::exchange(in_force, next), *next);
    send(active, writes, {status, kDone});
  }
  send(longer, writes, {kChanged, kDone});
  decide_all();
}

TEST_P(LayoutChecks, OnlyOneOfTwoDeclarationsReplacesTheirBasis) {
  declare(none, active);
  declare(none, other, Status::other_layouts);
  send(active, {{}}, {Status::confirmed}, Purpose::question);
  send(other, {{}}, {Status::other_layouts}, Purpose::question);
  decide_all();
}

TEST_P(LayoutChecks, ARefusalTakesNoNumberAndACopyGetsItsOutcome) {
  const auto numbered = [](std::int64_t request, std::string_view key) {
    return Clauses{once("desk", request), put(key, kRecord)};
  };
  send(none, {numbered(1, "a:1"), numbered(2, "x")}, {kDone, kDone});
  declare(none, pending);
  send(none, {numbered(1, "a:1"), numbered(2, "x"), numbered(3, "x"), numbered(4, "a:1"), numbered(5, "x")},
       {kDone, kDone, kDone, kChanged, Status::out_of_order});
  send(pending, {{once("desk", 4)}}, {Status::confirmed}, Purpose::question);
  send(none, {numbered(4, "x")}, {kDone});
  decide_all();
}

TEST_P(LayoutChecks, ADeclarationThatIsTakenBackLeavesNoTrace) {
  declare(none, active);
  send(active, {{put("a:1", kRecord)}}, {kDone});
  decide_all();
  queue.stop();
  ASSERT_TRUE(table.rewind());
  queue.start();
  send(active, {{put("a:1", kRecord)}}, {kChanged});
  send(none, {{put("a:1", "raw")}}, {kDone});
  decide_all();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LayoutChecks, testing::Range<std::size_t>(0, 16));

}  // namespace
}  // namespace tidecast::writes::test
