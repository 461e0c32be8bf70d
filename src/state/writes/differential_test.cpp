// A crew against one thread, and several appliers against one, with the thresholds that real nodes have.
#include <gtest/gtest.h>

#include <thread>

#include "groups/finder.hpp"
#include "groups/groups.hpp"
#include "writes/applier_queue.hpp"
#include "writes/sequencer_queue.hpp"
#include "writes/test_mix.hpp"

namespace tidecast::writes::test {
namespace {

// What a sequencer has made of a batch.
struct Result {
  Draft draft;
  std::vector<Outcome> outcomes;
  Buffer explanations, body;
  Sequence decided_at;
  Decided decided;
};

struct Logged {
  log::RecordHeader header;
  Buffer body;
  table::Totals totals;

  log::Record view() const { return {header, body}; }
};

Logged record_of(log::RecordKind kind, Sequence previous, std::uint64_t count, Buffer body) {
  const auto size = static_cast<std::uint32_t>(sizeof(log::RecordHeader) + body.size());
  return {{.size = size, .kind = kind, .previous = previous, .count = count}, std::move(body)};
}

struct Shape {
  explicit Shape(Random& dice)
      : crew{any_of<std::size_t>(dice, {2, 2, 3, 3, 4, 6, 8})},
        appliers(any_of(dice, {2, 2, 3, 4, 8})),
        capacity(any_of(dice, {100'000, 400'000, 1 << 20, 3 << 20, 16 << 20})),
        ceiling(capacity * any_of(dice, {1, 1, 4})),
        has_groups(dice.chance(0.6)),
        rewinds(any_of(dice, {0., 0.0005, 0.005})) {
    if (dice.chance(0.3)) crew.least_slots = any_of(dice, {0, 8});
  }

  table::Table make_table() const {
    groups::Settings settings{.memory = 16 << 20};
    if (has_groups)
      for (const char* pattern : {"k:?:*", "k:*:?"}) settings.add_pattern(pattern);
    return table::Table({capacity, ceiling}, groups::Groups::make(settings));
  }

  Crew::Settings crew;
  std::size_t appliers;
  std::uint64_t capacity, ceiling;
  bool has_groups;
  double rewinds;
};

struct Node {
  explicit Node(const Shape& shape) : table(shape.make_table()) {}

  table::Table table;
  Applier applier{table};
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its tables are aligned.
struct Primary : Node {
  Primary(const Shape& shape, Crew::Settings crew) : Node(shape), queue(table, crew) {
    applier.keep_up(queue.forgets());
  }

  void send(const MixedBatch& batch, Result& result, std::uint64_t capacity) {
    result.draft.make(table, batch.requests);
    Requests requests(batch.requests, result.draft, nullptr, batch.origin, &result.decided_at,
                      Basis(*batch.layouts, batch.purpose), &result.explanations);
    requests.keep_free = batch.keep_free;
    requests.date = {[] { return Instant(); }, 300us};
    queue.push(requests, result.outcomes, capacity);
  }
  void take(Result& result) {
    result.decided = *queue.front();
    append(result.body, result.decided.changes);
    queue.pop();
    result.draft = {};  // So that a sanitizer sees any later use.
  }

  SequencerQueue queue;
};

// It throws at the first difference. Without real threads, the seed also chooses the interleaving.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its tables are aligned.
class Trial {
 public:
  Trial(std::uint64_t seed, bool has_threads) : dice_(~seed), shape_(dice_), mix_(seed, one_.table) {
    for (Node* node : nodes()) {
      node->table.set_secret({seed, ~seed * 77});
      node->table.serve_until(Instant::max(), {});
    }
    many_.queue.start();
    one_.queue.start();
    if (!has_threads) return;
    for (std::size_t thread = 0; thread < shape_.crew.threads; ++thread)
      spawn([this, thread] { return many_.queue.work(thread) && thread != 0; });
    for (std::size_t thread = 0; thread < shape_.appliers; ++thread)
      spawn([this, thread] { return appliers_.work(thread); });
  }
  Trial(const Trial&) = delete;
  ~Trial() { many_.queue.stop(); }

  void run(std::size_t batches) {
    while (made_ < batches || !sent_.empty()) {
      if (phases_ != mix_.phases()) change_pace();
      threads_.empty() ? step_crew() : std::this_thread::yield();
      require(many_.queue.is_sound(), "the crew finds no damage");
      while (made_ < batches && many_.queue.size() < depth_ && sent_.size() < 60 && push()) continue;
      while (many_.queue.front() && dice_.chance(0.8)) compare(sent_[compared_++]);
      while (compared_ > 0 && dice_.chance(commits_)) publish();
      upset();
      if (dice_.chance(0.2)) read(many_.table, replica_.table);
      follow();
    }
    compare_tables();
  }

 private:
  struct Sent {
    MixedBatch batch;
    Result by_many, by_one;
  };

  std::array<Node*, 5> nodes() { return {&many_, &one_, &replica_, &follower_, &lagging_}; }

  void spawn(auto work) {
    threads_.emplace_back([work](const std::stop_token& stop) {
      while (!stop.stop_requested())
        if (!work()) std::this_thread::yield();
    });
  }

  // A queue that is always full has an even number of batches announced, which hides a mix-up of two.
  void change_pace() {
    phases_ = mix_.phases();
    depth_ = mix_.is_calm() ? 2 + dice_.below(9) : any_of(dice_, {1, 2, 3, 4, 7, 32});
    steps_ = any_of(dice_, {2, 6, 30});
    slow_thread_ = dice_.below(2 * shape_.crew.threads);
    commits_ = any_of(dice_, {0.02, 0.3, 0.7});
  }

  void step_crew() {
    for (std::uint64_t left = dice_.below(steps_); left > 0; --left) {
      const std::size_t thread = dice_.below(shape_.crew.threads);
      if (thread != slow_thread_ || dice_.chance(0.05)) many_.queue.work(thread, 1);
    }
  }

  bool push() {
    if (!next_) next_ = mix_.next(last_);
    if (!many_.queue.has_room(next_->requests) || one_.table.rollback().log().bytes() > 40 << 20)
      return false;
    Sent& sent = sent_.emplace_back(*std::exchange(next_, std::nullopt));
    one_.send(sent.batch, sent.by_one, shape_.capacity);
    while (!one_.queue.front()) {
      one_.queue.work();
      one_.table.give_annex_a_turn(Clock::now());
      require(one_.queue.is_sound(), "one thread finds no damage");
    }
    one_.take(sent.by_one);
    last_ = sent.by_one.decided_at;
    many_.send(sent.batch, sent.by_many, shape_.capacity);
    ++made_;
    return true;
  }

  void compare(Sent& sent) {
    many_.take(sent.by_many);
    const Result &many = sent.by_many, &one = sent.by_one;
    require(many.outcomes == one.outcomes && many.decided_at == one.decided_at, "the outcomes are the same");
    require(many.body == one.body && many.explanations == one.explanations, "the logs are the same");
    require(many.decided.totals == one.decided.totals && many.decided.numbers == one.decided.numbers &&
                many.decided.freed == one.decided.freed,
            "the totals are the same");
  }

  void publish() {
    const Result& result = sent_.front().by_many;
    table::Table& truth = replica_.table;
    if (result.decided.numbers > 0) {
      Logged& record = log_.emplace_back(
          record_of(log::RecordKind::writes, truth.applied(), result.decided.numbers, result.body));
      require(replica_.applier.apply(record.view()), "a replica applies the log");
      require(truth.totals() == result.decided.totals, "a replica has the primary's totals");
      record.totals = truth.totals();
      for (Primary* primary : {&many_, &one_})
        primary->table.publisher().publish(truth.applied(), record.totals);
    }
    one_.table.rollback().log().retire(truth.applied());
    sent_.pop_front();
    --compared_;
  }

  void upset() {
    if (dice_.chance(0.3))
      for (Node* node : nodes()) node->table.give_annex_a_turn(Clock::now());
    if (dice_.chance(0.002)) many_.table.scrubber().run_for(20ms);
    if (dice_.chance(shape_.rewinds)) rewind();
    if (!dice_.chance(0.001)) return;
    shape_.capacity = std::min(shape_.ceiling, shape_.capacity + shape_.capacity / 2);
    for (Node* node : nodes())
      while (!node->table.grow_toward(shape_.capacity)) continue;
  }

  void rewind() {
    for (Primary* primary : {&many_, &one_})
      require(primary->queue.stop() && primary->applier.rewind(), "a primary takes its batches back");
    require(many_.table.totals() == replica_.table.totals(), "it is left with what was published");
    if (dice_.chance(0.3)) require(many_.table.verify(), "its table is sound");
    sent_.clear();
    next_.reset();
    compared_ = 0;
    if (dice_.chance(0.3)) discard_numbers();
    last_ = replica_.table.applied();
    many_.table.serve_until(Instant::max(), {});
    many_.queue.start();
    one_.queue.start();
  }

  void discard_numbers() {
    settle();
    const Logged opening = record_of(log::RecordKind::opening, replica_.table.applied(), 1 + dice_.below(50),
                                     Buffer(sizeof(log::Opening)));
    for (Node* node : nodes()) require(node->applier.apply(opening.view()), "an opening is applied");
  }

  void give_records() {
    for (; given_ < log_.size() && appliers_.has_room(); ++given_) appliers_.push(log_[given_].view());
  }

  void follow() {
    give_records();
    if (dice_.chance(0.3)) {
      const std::uint64_t bytes = dice_.below(300'000);
      appliers_.commit(bytes, 1 + dice_.below(100'000));
    }
    if (dice_.chance(0.01) || log_.size() > 200) appliers_.commit();
    for (std::uint64_t left = threads_.empty() ? dice_.below(40) : 0; left > 0; --left)
      appliers_.work(dice_.below(shape_.appliers));
    if (appliers_.threads() == 0) appliers_.finish_alone();
    collect();
    if (!appliers_.is_busy() || threads_.empty()) read(follower_.table, lagging_.table);
    if (!dice_.chance(0.005)) return;
    settle();
    appliers_.halt(Patience::kEndless);
    appliers_.use_threads(dice_.below(shape_.appliers + 1));
  }

  void collect() {
    require(!appliers_.has_failed(), "the appliers find no damage");
    for (; appliers_.pop(); log_.pop_front(), --given_) {
      require(follower_.table.totals() == log_.front().totals, "the appliers leave the primary's totals");
      require(lagging_.applier.apply(log_.front().view()), "one applier applies the log");
    }
  }

  void settle() {
    while (!log_.empty()) {
      give_records();
      appliers_.commit();
      appliers_.finish();
      collect();
    }
    appliers_.rest();
  }

  static bool may_refuse(std::string_view reason) {
    return reason == table::Viewer::kBusy || reason == "importing";
  }

  void read(table::Table& table, table::Table& truth) {
    std::vector<std::string> names(1 + dice_.below(4));
    for (std::string& name : names) name = mix_.key_to_read(dice_);
    const std::vector<std::string_view> keys(names.begin(), names.end());
    table::Viewer viewer(table.view());
    const Reading reading = viewer.read({}, 0, keys);
    require(reading || may_refuse(reading.reason), "a read is served");
    for (std::size_t at = 0; reading && reading.sequence == truth.applied().value && at < keys.size(); ++at) {
      const auto entry = truth.find({table::Space::user, keys[at]});
      require(entry ? reading.values[at] == to_text(entry->value) : !reading.values[at], "a read is right");
    }
    if (shape_.has_groups && dice_.chance(0.1)) find(table, truth);
  }

  void find(table::Table& table, table::Table& truth) {
    const groups::Search search{"k:?:*", {std::to_string(dice_.below(Mix::kGroups))}};
    groups::Finder finder(table.view()), true_finder(truth.view());
    const GroupPage page = finder.find({}, search), right = true_finder.find({}, search);
    require(page || may_refuse(page.reason), "a group is served");
    if (!page || !right || page.sequence != right.sequence) return;
    require(std::ranges::equal(page.keys, right.keys) && std::ranges::equal(page.values, right.values),
            "a group is right");
  }

  void compare_tables() {
    rewind();
    settle();
    many_.queue.pause();
    one_.queue.pause();
    for (Node* node : nodes()) {
      table::Table& table = node->table;
      require(table.rewind() && table.verify() && table.totals() == replica_.table.totals(),
              "all tables end the same");
      while (table.give_annex_a_turn(Clock::now())) continue;
    }
    for (int reads = 0; reads < 60; ++reads)
      for (table::Table* table : {&many_.table, &follower_.table}) read(*table, replica_.table);
  }

  Random dice_;
  Shape shape_;
  Primary many_{shape_, shape_.crew}, one_{shape_, {}};
  // The first has all that is published. The last has just what the appliers have given the follower.
  Node replica_{shape_}, follower_{shape_}, lagging_{shape_};
  ApplierQueue appliers_{follower_.applier, ApplierQueue::live(shape_.appliers)};
  Mix mix_;

  std::size_t phases_ = 0, depth_ = 0, steps_ = 0, slow_thread_ = 0;
  double commits_ = 0;

  Sequence last_;
  std::optional<MixedBatch> next_;
  std::deque<Sent> sent_;
  std::deque<Logged> log_;
  std::size_t made_ = 0, compared_ = 0, given_ = 0;
  std::vector<std::jthread> threads_;
};

// Few seeds gather the table at any one point of a batch, so it takes many.
#if defined(__SANITIZE_THREAD__)
constexpr std::uint64_t kSeeds = 1, kSeedsOnThreads = 8;
#elif defined(__SANITIZE_ADDRESS__)
constexpr std::uint64_t kSeeds = 40, kSeedsOnThreads = 4;
#else
constexpr std::uint64_t kSeeds = 200, kSeedsOnThreads = 12;
#endif

using Interleavings = testing::TestWithParam<std::uint64_t>;
using RealThreads = Interleavings;

TEST_P(Interleavings, GiveWhatOneThreadGives) {
  EXPECT_NO_THROW(std::make_unique<Trial>(GetParam(), false)->run(1500));
}

TEST_P(RealThreads, GiveWhatOneThreadGives) {
  EXPECT_NO_THROW(std::make_unique<Trial>(GetParam(), true)->run(500));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Interleavings, testing::Range<std::uint64_t>(0, kSeeds));
INSTANTIATE_TEST_SUITE_P(Seeds, RealThreads, testing::Range<std::uint64_t>(0, kSeedsOnThreads));

}  // namespace
}  // namespace tidecast::writes::test
