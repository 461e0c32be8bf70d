// A batch that was decided on anything but what the table holds must never be handed on.
#include "writes/sequencer.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

enum class Gather { never, before_the_orders, after_the_orders };

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its table is aligned.
class Findings : public testing::TestWithParam<Gather> {
 protected:
  Findings() {
    sequencer_.start();
    const std::string zero(8, '\0');
    const Clauses opening{put("exposure", zero), put("limit", zero)};
    EXPECT_TRUE(sequencer_.run(draft(opening), outcomes_));
  }

  // `meanwhile` comes after the batch has been evaluated from the shards' findings.
  bool hands_on_a_reservation(const std::function<void()>& meanwhile) {
    Crew& crew = sequencer_.crew();
    const Requests requests = draft({add("exposure", 0, 1), at_least("limit", 0, 0)});
    EXPECT_TRUE(crew.is_shared_out());
    crew.announce(requests.draft);
    while (!crew.has_found())
      for (std::size_t thread = 1; thread < crew.threads(); ++thread) crew.work(thread, 1);
    sequencer_.evaluate(requests, outcomes_);
    EXPECT_TRUE(crew.is_shared_out());
    meanwhile();
    if (GetParam() == Gather::before_the_orders) crew.gather();
    sequencer_.order();
    if (GetParam() == Gather::after_the_orders) crew.gather();
    crew.await_changes();
    sequencer_.seal();
    return sequencer_.take().has_value();
  }

  // It leaves the table sound, as a mistake in the code would.
  void change_behind_its_back(std::string_view key) {
    const std::uint64_t place = table_.view().locate({table::Space::user, key}).offset;
    table_.store().patch_found(place, 0, bytes_of(std::int64_t{-5}), Sequence{2});
  }

 private:
  Requests draft(const Clauses& write) {
    auto& [bytes, drafted] = batches_.emplace_back();
    encode_write(write, bytes);
    drafted.make(table_, bytes);
    return {bytes, drafted};
  }

  table::Table table_{1 << 20};
  Sequencer sequencer_{table_, {.threads = 3, .least_slots = 0}};
  std::deque<std::pair<Buffer, Draft>> batches_;
  std::vector<Outcome> outcomes_;
};

TEST_P(Findings, ThatHoldLetTheBatchPass) {
  EXPECT_TRUE(hands_on_a_reservation([] {}));
}

TEST_P(Findings, OfAnotherSumStopIt) {
  EXPECT_FALSE(hands_on_a_reservation([&] { change_behind_its_back("exposure"); }));
}

TEST_P(Findings, OfAnotherLimitStopIt) {
  EXPECT_FALSE(hands_on_a_reservation([&] { change_behind_its_back("limit"); }));
}

INSTANTIATE_TEST_SUITE_P(WheneverTheTableIsGathered, Findings,
                         testing::Values(Gather::never, Gather::before_the_orders, Gather::after_the_orders));

}  // namespace
}  // namespace tidecast::writes::test
