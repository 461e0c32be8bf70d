// Random writes, decided on several threads, against the model and the log of a sequencer that has one.
#include <set>
#include <thread>

#include "table/viewer.hpp"
#include "writes/sequencer_queue.hpp"
#include "writes/test_writer.hpp"

namespace tidecast::writes::test {
namespace {

// Plays the node's thread, and the sequencer's too unless they are started.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its tables are aligned.
class Node {
 public:
  Node(std::uint64_t seed, std::uint64_t capacity, Crew::Settings crew)
      : random(~seed),
        model(capacity),
        table(capacity),
        queue(table, crew),
        threads_(crew.threads),
        alone_(capacity, true),
        replica_(capacity) {
    table.set_secret({random.next(), random.next()});
    own_applier_.keep_up(queue.forgets());
    queue.start();
  }
  Node(const Node&) = delete;
  ~Node() { queue.stop(); }

  void add(const Clauses& write) {
    encode_write(write, open_.requests);
    open_.expected.push_back(model.write(write));
  }
  void end_batch() {
    alone_.run({open_.requests}, open_.body, open_.outcomes);
    batches_.push_back(std::exchange(open_, {}));
  }

  void start_threads() {
    for (std::size_t thread = 0; thread < threads_; ++thread) {
      started_.emplace_back([this, thread](const std::stop_token& stop) {
        while (!stop.stop_requested())
          if (!work(thread) || thread == 0) std::this_thread::yield();
      });
    }
  }

  std::size_t popped() const { return popped_; }
  bool has_outcomes_of_later_batches() const {
    return std::any_of(batches_.begin() + static_cast<std::ptrdiff_t>(popped_),
                       batches_.begin() + static_cast<std::ptrdiff_t>(pushed_),
                       [](const Batch& batch) { return !batch.outcomes.empty(); });
  }
  bool is_done() const { return published_ == batches_.size() || testing::Test::HasFailure(); }
  // One of the things that may happen next.
  void step() {
    if (started_.empty() && random.chance(0.8)) return void(work(random.below(threads_)));
    if (random.chance(0.2)) depth_ = 1 + random.below(12);
    while (pushed_ < std::min(batches_.size(), published_ + 16) && queue.size() < depth_ &&
           queue.has_room(batches_[pushed_].requests))
      push(batches_[pushed_++]);
    if (queue.front()) {
      pop(batches_[popped_++]);
    } else if (!started_.empty()) {
      std::this_thread::yield();
    }
    if (published_ < popped_ && random.chance(0.5)) publish(batches_[published_++]);
  }
  void finish() {
    while (!is_done()) {
      step();
      EXPECT_TRUE(queue.is_sound());
    }
  }

  // The batches that are taken back are sent again.
  void rewind() {
    queue.stop();
    ASSERT_TRUE(own_applier_.rewind());
    ASSERT_EQ(table.store().totals(), replica_.totals());
    pushed_ = popped_ = published_;
    queue.start();
  }

  Random random;
  Model model;
  table::Table table;
  SequencerQueue queue;
  std::atomic<std::size_t> shards_steps{0};
  std::function<void(const Draft::View&)> on_drafted;

 private:
  struct Batch {
    Buffer requests, body;
    Draft draft;
    std::vector<Outcome> outcomes, expected;
    SequencerQueue::Decided decided;
  };

  bool work(std::size_t thread) {
    const bool worked = queue.work(thread, 1);
    if (worked && thread != 0) shards_steps.fetch_add(1, std::memory_order_relaxed);
    return worked;
  }
  void push(Batch& batch) {
    batch.draft.make(table, batch.requests);
    if (on_drafted) on_drafted(batch.draft.view());
    batch.outcomes.clear();
    queue.push(dated({batch.requests, batch.draft}), batch.outcomes);
  }
  void pop(Batch& batch) {
    batch.decided = *queue.front();
    EXPECT_EQ(batch.outcomes, batch.expected);
    EXPECT_EQ(to_text(batch.decided.changes), to_text(batch.body));
    queue.pop();
    batch.draft = {};  // So that a sanitizer sees any later use.
  }
  void publish(const Batch& batch) {
    const OwnedRecord record =
        make_record(log::RecordKind::writes, table.applied(), batch.decided.numbers, batch.body);
    ASSERT_TRUE(applier_.apply(record.view()));
    table.publisher().publish(record.header.last(), batch.decided.totals);
    ASSERT_EQ(table.totals(), replica_.totals());
  }

  const std::size_t threads_;
  Deciding alone_;
  table::Table replica_;
  Applier applier_{replica_}, own_applier_{table};
  Batch open_;
  std::deque<Batch> batches_;
  std::size_t pushed_ = 0, popped_ = 0, published_ = 0, depth_ = 8;
  std::vector<std::jthread> started_;
};

class Crews : public testing::TestWithParam<std::size_t> {
 protected:
  const std::size_t seed = GetParam();
  const Crew::Settings crew{.threads = std::array<std::size_t, 7>{2, 3, 4, 5, 6, 8, 1}[seed % 7],
                            .least_slots = seed % 4 == 0 ? 8U : 0U};

  // Small tables are often full.
  void decide_at_random(bool has_threads) {
    Node node(seed, seed % 3 == 0 ? 20'000 : 4 << 20, crew);
    Writer writer(seed, seed % 2 == 0 ? 12 : 150, 0.004);
    const auto add_batches = [&] {
      for (int batch = 0; batch < 400; ++batch) {
        for (std::uint64_t writes = 1 + node.random.below(10); writes > 0; --writes)
          node.add(writer.next(node.model));
        node.end_batch();
      }
    };
    add_batches();
    if (has_threads) node.start_threads();
    int more_rounds = has_threads && crew.threads > 1 ? 100 : 0;
    for (int upsets = 40; !node.is_done();) {
      node.step();
      ASSERT_TRUE(node.queue.is_sound());
      if (upsets > 0 && node.random.chance(0.005)) --upsets % 2 == 0 ? node.rewind() : node.queue.hold([] {});
      // Until the upsets run out, one may gather the table before any shard's thread gets a core.
      if (node.is_done() && node.shards_steps == 0 && more_rounds-- > 0) add_batches();
    }
    node.queue.stop();
    ASSERT_TRUE(node.table.rewind());
    expect_state(node.table, node.model);
    EXPECT_TRUE(node.table.verify());
    // The first thread may do most of the work of one that gets no core.
    EXPECT_EQ(node.shards_steps >= (has_threads ? 1 : 50), crew.threads > 1);
  }

  static constexpr std::size_t kAccounts = 40;
  std::vector<std::string> open_accounts(Node& node) {
    std::vector<std::string> names;
    while (names.size() < kAccounts)
      node.add({put(names.emplace_back(fmt::format("account:{}", names.size())), std::string(16, '\0'))});
    node.end_batch();
    node.finish();
    return names;
  }
};

TEST_P(Crews, DecideAsOneThreadDoesInAnyInterleaving) { decide_at_random(false); }

TEST_P(Crews, AndOnRealThreads) { decide_at_random(true); }

TEST_P(Crews, DecideNothingFromADamagedEntry) {
  Node node(seed, 1 << 20, {crew.threads, 0});
  const std::vector<std::string> names = open_accounts(node);
  for (std::size_t batch = 0; batch < kAccounts; ++batch) {
    node.add({add(names[batch], 0, 1), at_most(names[batch], 0, 1)});
    node.end_batch();
  }
  const Bytes value = node.table.find({table::Space::user, names[node.random.below(kAccounts)]})->value;
  const_cast<std::byte&>(value[1]) ^= std::byte{1};
  while (!node.is_done() && node.queue.is_sound()) node.step();
  for (int steps = 0; steps < 1000; ++steps) node.step();
  EXPECT_FALSE(node.is_done());
}

TEST_P(Crews, HandOnNeitherADamagedBatchNorAnyAfterIt) {
  Node node(seed, 1 << 20, crew);
  const std::vector<std::string> names = open_accounts(node);
  for (const std::string& name : names) {
    for (int write = 0; write < 10; ++write) node.add({patch(name, 0, "sound")});
    node.end_batch();
  }
  const std::size_t sound = node.random.below(kAccounts);
  node.on_drafted = [&, drafts = std::size_t{0}](const Draft::View& draft) mutable {
    if (drafts++ == sound) draft.bytes[to_text(draft.bytes).find("sound")] ^= std::byte{1};
  };
  while (!node.is_done() && node.queue.is_sound()) node.step();
  for (int steps = 0; steps < 1000; ++steps) node.step();
  ASSERT_TRUE(node.queue.pause());
  EXPECT_FALSE(node.queue.front());
  EXPECT_EQ(node.popped(), 1 + sound);
  EXPECT_FALSE(node.has_outcomes_of_later_batches());
  node.rewind();
  node.finish();
}

// Neighbouring batches read and change the same few words, whole or in part.
TEST_P(Crews, SeeWhatTheBatchBeforeLeavesInAWord) {
  Node node(seed, 1 << 20, {crew.threads, 0});
  const std::vector<std::string> names = open_accounts(node);
  const std::string bytes = std::string("\3", 1) + std::string(15, '\0');
  const auto draw = [&] {
    const std::string& name = names[node.random.below(1 + seed % 4)];
    const auto offset = static_cast<std::uint32_t>(node.random.chance(0.05) ? 4 : 8 * node.random.below(2));
    const auto number = static_cast<std::int64_t>(node.random.below(9));
    if (node.random.chance(0.03)) return put(name, bytes);
    if (node.random.chance(0.2))
      return patch(name, offset, std::string_view(bytes).substr(0, std::max(number, 1L)));
    if (node.random.chance(0.1)) return patch(name, offset, std::string_view(bytes).substr(0, 8));
    return node.random.chance(0.6) ? add(name, offset, number - 3) : at_most(name, offset, number);
  };
  for (int batch = 0; batch < 1000; ++batch, node.end_batch())
    for (std::uint64_t writes = 1 + node.random.below(2); writes > 0; --writes) node.add({draw(), draw()});
  node.finish();
}

// Each write adds one to every account, and creates or removes a key.
TEST_P(Crews, LetAReaderOfHotKeysSeeWholeWrites) {
  Node node(seed, 1 << 20, {crew.threads, 0});
  node.table.serve_until(Instant::max(), {});
  const std::vector<std::string> names = open_accounts(node);
  for (int batch = 0; batch < 300; ++batch) {
    Clauses write{batch % 2 == 0 ? put("odd", "") : remove("odd")};
    for (const std::string& name : names) write.push_back(add(name, 0, 1));
    node.add(write);
    node.end_batch();
  }
  std::vector<std::string_view> keys(names.begin(), names.end());
  keys.emplace_back("odd");
  table::Viewer viewer(node.table.view());
  std::set<std::uint64_t> seen;
  for (Reading reading = viewer.read({}, 0, keys); !node.is_done(); node.step()) {
    reading = reading ? viewer.read({}, 0, keys) : viewer.retry({});
    if (!reading) continue;
    const std::uint64_t writes = *seen.insert(reading.sequence - kAccounts).first;
    for (const auto& value : reading.values.first(kAccounts))
      ASSERT_EQ(load<std::uint64_t>(to_bytes(*value).data()), writes);
    ASSERT_EQ(reading.values.back().has_value(), writes % 2 == 1);
  }
  EXPECT_GE(seen.size(), 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Crews, testing::Range<std::size_t>(0, 30));

class ComputingCrews : public Crews {};

TEST_P(ComputingCrews, DecideAsOneThreadDoesInAnyInterleaving) { decide_at_random(false); }

TEST_P(ComputingCrews, AndOnRealThreads) { decide_at_random(true); }

INSTANTIATE_TEST_SUITE_P(Seeds, ComputingCrews,
                         testing::Range<std::size_t>(Writer::kFirstComputingSeed,
                                                     Writer::kFirstComputingSeed + 14));

TEST(Crew, LeavesSmallBatchesToOneThread) {
  Node node(0, 1 << 20, {.threads = 3});
  const auto steps_for = [&](std::size_t writes) {
    for (int batch = 0; batch < 100; ++batch, node.end_batch())
      for (std::size_t write = 0; write < writes; ++write) node.add({put(std::to_string(write), "")});
    node.finish();
    return node.shards_steps.exchange(0);
  };
  EXPECT_EQ(steps_for(4), 0);
  EXPECT_GT(steps_for(80), 0);
  steps_for(4);
  EXPECT_EQ(steps_for(4), 0);
}

// All that is queued is decided before a lone write that comes next.
TEST(Crew, HasALongerQueueOnlyWithFourThreads) {
  const auto queued = [](std::size_t threads, std::size_t value_bytes) {
    Buffer requests;
    encode_write(Clauses{put("key", std::string(value_bytes, 'v'))}, requests);
    std::deque<std::pair<Draft, std::vector<Outcome>>> batches;
    Node node(0, 1 << 20, {.threads = threads});
    while (node.queue.has_room(requests)) {
      auto& [draft, outcomes] = batches.emplace_back();
      draft.make(node.table, requests);
      node.queue.push({requests, draft}, outcomes);
    }
    return batches.size();
  };
  EXPECT_EQ(queued(3, 1), 16);
  EXPECT_EQ(queued(4, 1), 32);
  EXPECT_EQ(queued(3, 15'000), 4);
  EXPECT_EQ(queued(4, 15'000), 8);
}

}  // namespace
}  // namespace tidecast::writes::test
