// The node's thread sends the heartbeats and renews the proof of freshness. So no writes may make one of its
// turns do much for the groups.
#include "groups/groups.hpp"
#include "writes/applier_queue.hpp"
#include "writes/sequencer_queue.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::node {
namespace {

using writes::Verb;

constexpr std::uint64_t kCeiling = 3000;  // In blocks: under a millisecond.
constexpr std::uint64_t kCapacity = 32 << 20;

// Its parameters are the number of patterns, the bytes of a key, and the clauses of a write.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its tables are aligned.
class GroupedWrites : public testing::TestWithParam<std::tuple<std::size_t, std::size_t, std::size_t>> {
 protected:
  static std::unique_ptr<groups::Groups> make_groups() {
    groups::Settings settings{.memory = 128 << 20};
    for (std::size_t number = 0; number < std::get<0>(GetParam()); ++number) {
      const auto part = [&](int bit) { return (number >> bit) % 2 == 0 ? '?' : '*'; };
      settings.add_pattern(fmt::format("{}:{}:{}:{}:*", part(0), part(1), part(2), part(3)));
    }
    return groups::Groups::make(settings);
  }

  // Until `turn` has nothing left to do, and nor have the groups.
  static void run_turns(table::Table& table, const std::function<bool()>& turn) {
    const groups::Groups* const groups = groups::Groups::of(table.shadow().annex());
    const auto work = [&] { return groups ? groups->work() : 0; };
    const std::uint64_t at_start = work();
    std::uint64_t most = 0;
    for (bool worked = true; worked;) {
      const std::uint64_t before = work();
      worked = table.give_annex_a_turn({});
      worked |= turn();
      most = std::max(most, work() - before);
    }
    EXPECT_LE(most, kCeiling);
    EXPECT_GE(work() - at_start, kMaxClauses * std::get<0>(GetParam()));
  }

  // Keys that differ only at their ends make the largest branches.
  writes::test::OwnedRecord decide(Verb verb) {
    const auto [patterns, key_bytes, each] = GetParam();
    std::deque<Buffer> batches;
    for (std::size_t first = 0; first < kMaxClauses; first += each) {
      std::deque<std::string> keys;
      writes::test::Clauses clauses;
      while (clauses.size() < each)
        clauses.push_back(
            {verb, keys.emplace_back(fmt::format("a:b:c:d:{:.>{}}", first + keys.size(), key_bytes - 8))});
      encode_write(clauses, batches.emplace_back());
    }
    std::deque<writes::Draft> drafts;
    std::vector<writes::Outcome> outcomes;
    Buffer body;
    run_turns(primary, [&] {
      while (drafts.size() < batches.size() && sequencer.has_room(batches[drafts.size()])) {
        const Bytes requests = batches[drafts.size()];
        drafts.emplace_back().make(primary, requests);
        sequencer.push({requests, drafts.back()}, outcomes);
      }
      if (sequencer.empty()) return false;
      const bool is_behind = primary.is_annex_behind();
      has_waited |= is_behind;
      while (sequencer.work() > 0) EXPECT_FALSE(is_behind);
      for (; const auto* decided = sequencer.front(); sequencer.pop()) append(body, decided->changes);
      return true;
    });
    return writes::test::make_record(log::RecordKind::writes, primary.applied(), batches.size(), body);
  }

  void commit(const writes::test::OwnedRecord& record) {
    primary.publisher().publish(record.header.last(), primary.store().totals());
    appliers.push(record.view());
    run_turns(replica, [&] {
      appliers.commit();
      appliers.finish();
      return appliers.pop();
    });
    appliers.rest();
    EXPECT_EQ(replica.totals(), primary.totals());
  }

  bool has_waited = false;
  table::Table primary{kCapacity, make_groups()}, replica{kCapacity, make_groups()};
  writes::SequencerQueue sequencer{primary};
  writes::Applier applier{replica};
  writes::ApplierQueue appliers{applier, {}};
};

TEST_P(GroupedWrites, TakeShortTurnsToDecideApplyAndTakeBack) {
  sequencer.start();
  for (const Verb verb : {Verb::put, Verb::remove, Verb::set_default}) commit(decide(verb));
  decide(Verb::remove);
  sequencer.stop();
  run_turns(primary, [&] { return primary.is_ahead() && primary.rewind(); });
  EXPECT_EQ(primary.keys(), kMaxClauses);
  EXPECT_TRUE(primary.verify());
}

using SmallGroupedWrites = GroupedWrites;

TEST_P(SmallGroupedWrites, WaitForTheGroupsOnceTheyHaveOutrunThemForLong) {
  sequencer.start();
  commit(decide(Verb::put));
  EXPECT_FALSE(has_waited);
  for (int round = 0; round < 8; ++round) commit(decide(round % 2 == 0 ? Verb::remove : Verb::put));
  EXPECT_TRUE(has_waited);
}

INSTANTIATE_TEST_SUITE_P(Many, SmallGroupedWrites,
                         testing::Values(std::tuple(groups::Pattern::kMostPatterns, 16, 8)));
INSTANTIATE_TEST_SUITE_P(Largest, GroupedWrites,
                         testing::Combine(testing::Values(0, groups::Pattern::kMostPatterns),
                                          testing::Values(16, kMaxKeyBytes),
                                          testing::Values(8, kMaxClauses)));

}  // namespace
}  // namespace tidecast::node
