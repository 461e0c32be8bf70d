#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"
#include "feed/consumer.hpp"
#include "feed/test_log.hpp"

namespace tidecast::feed {
namespace {

using Step = Consumer::Step;

// Of a small alphabet, so that prefixes overlap, nest and repeat.
std::string draw_text(Random& random, std::size_t least, std::size_t most) {
  if (random.chance(0.03)) return random.chance(0.5) ? "tidecast:import" : "tidecast:layouts";
  if (random.chance(0.02)) return random.chance(0.5) ? "tidecast:important" : "tidecast:";
  std::string text = random.chance(0.2) ? "a long start that keys share:" : "";
  for (std::size_t left = least + random.below(most - least + 1); left > 0; --left)
    text += std::string_view("ab\0\xff", 4)[random.below(4)];
  return text;
}

TEST(PrefixMap, FindsWhatASearchOfAllPrefixesFinds) {
  Random random(1);
  PrefixMap<std::string> tree;
  std::set<std::string> all;
  for (int step = 0; step < 30'000; ++step) {
    // So that it grows.
    const std::string start = random.chance(0.1) ? std::string(1, static_cast<char>(random.next())) : "";
    const std::string prefix = start + draw_text(random, 0, start.empty() ? 4 : 0),
                      key = start + draw_text(random, 0, 6);
    if (all.erase(prefix) > 0) {
      tree.erase(prefix);
    } else if (random.chance(step % 10'000 < 5000 ? 0.9 : 0.02)) {
      tree[prefix] = *all.insert(prefix).first;
    }
    std::vector<std::string> found, expected;
    tree.match(key, [&](const std::string& each) { found.push_back(each); });
    std::ranges::copy_if(all, std::back_inserter(expected),
                         [&](auto& each) { return key.starts_with(each); });
    ASSERT_EQ(found, expected) << step;
  }
  for (const std::string& prefix : all) tree.erase(prefix);
  EXPECT_TRUE(tree.empty());
}

// Consumers that come, go, stall and change their prefixes, beside a log with discards, misfits and
// snapshots. Each reply must be what a plain scan of the whole log gives between the same two cursors.
class Crowd {
 public:
  explicit Crowd(std::uint64_t seed)
      : random_(seed), desk_(log_.service, [] {}, {500, 500 + random_.below(40'000), 100, 1 << 20}) {
    record([](TestLog& log) { log.open_epoch(0); });
  }

  void step() {
    if (random_.chance(0.3)) write();
    if (random_.chance(0.3)) acknowledge();
    if (random_.chance(0.002)) open_epoch();
    if (random_.chance(0.0005)) load_snapshot();
    if (random_.chance(0.3)) desk_.tail.look();
    if (random_.chance(0.3)) desk_.sorter.catch_up();
    if (random_.chance(0.005)) desk_.sorter.tidy();
    std::unique_ptr<Member>& member = members_[random_.below(1 + random_.below(members_.size()))];
    if (!member || random_.chance(0.01)) join(member);
    if (random_.chance(0.005)) return member.reset();
    serve(*member);
    if (!desk_.sorter.lags()) check_sleepers();
  }

  std::map<std::string, int> seen;

 private:
  struct Member {
    explicit Member(Desk& desk) : consumer(desk, [this] { is_asleep = false; }) {}

    Consumer consumer;
    std::vector<std::string> prefixes;
    bool imports = false, is_asleep = false;
    Sequence cursor;
  };

  void record(const auto& change) {
    change(log_);
    Page& page = pages_.emplace_back(written_.position, [&] {
      const Bytes added = log_.ring.range(written_.position, log_.end.position);
      return Buffer(added.begin(), added.end());
    }());
    written_ = page.end();
  }

  void write() {
    std::deque<std::string> keys;
    std::vector<std::vector<std::string_view>> writes(1 + random_.below(6));
    for (auto& write : writes) {
      for (std::size_t left = random_.below(5); left > 0; --left)
        write.push_back(keys.emplace_back(draw_text(random_, 0, 6)));
    }
    if (random_.chance(0.02)) left_out_.insert(log_.end.sequence + 1 + random_.below(writes.size()));
    const std::string value = "loading " + std::string(random_.below(random_.chance(0.02) ? 3000 : 20), 'v');
    record([&](TestLog& log) { log.write(writes, value, 1000 * std::ssize(pages_)); });
  }

  void open_epoch() {
    record([&](TestLog& log) { log.open_epoch(random_.below(3) * 20); });
  }

  void acknowledge() {
    log_.service.source().set_left_out(left_out_);
    log_.acknowledge();
  }

  void load_snapshot() {
    for (std::size_t left = random_.below(3); left > 0; --left) write();
    log_.ring.restart_at(log_.end.position);
  }

  void choose_prefixes(Member& member) {
    member.prefixes.clear();
    for (std::size_t left = 1 + random_.below(random_.chance(0.3) ? kMaxPrefixes : 2); left > 0; --left)
      member.prefixes.push_back(draw_text(random_, 1, 5));
    member.imports = random_.chance(0.3);
  }

  void join(std::unique_ptr<Member>& member) {
    member = std::make_unique<Member>(desk_);
    choose_prefixes(*member);
    member->cursor = log_.end.sequence - random_.below(std::min<std::uint64_t>(log_.end.sequence.value, 200));
  }

  // The writes after a member's cursor, up to `end`. Throws DISCARDED.
  Bytes plain(const Member& member, Sequence end) {
    expected_.reset(SIZE_MAX);
    Place place{member.cursor};
    const Filter filter(member.prefixes, member.imports);
    for (auto page = std::ranges::partition_point(
             pages_, [&](const Page& each) { return each.end().sequence < place.after; });
         page != pages_.end() && page->start().sequence <= end; ++page)
      scan(*page, left_out_, filter, place, expected_);
    Bytes rest = expected_.bytes();
    while (!rest.empty() && load<PackedWrite>(rest.data()).sequence <= end)
      rest = rest.subspan(sizeof(PackedWrite) + load<PackedWrite>(rest.data()).size);
    return expected_.bytes().first(expected_.bytes().size() - rest.size());
  }

  void serve(Member& member) try {
    if (!member.consumer.has_request()) {
      if (random_.chance(0.02)) choose_prefixes(member);
      member.consumer.begin({Cursor{TestLog::kBook, member.cursor},
                             {member.prefixes, member.imports},
                             random_.below(3) * 200ms},
                            now_);
    }
    const std::size_t room = random_.chance(0.3) ? 1 + random_.below(300) : 1 << 20;
    Step step{};
    // Loaders are waited for, so that a seed always takes the same course.
    while ((step = member.consumer.advance({now_ += 1ms, log_.end.sequence}, room)) == Step::delivery)
      std::this_thread::yield();
    member.is_asleep = step == Step::match;
    seen["sleeps"] += member.is_asleep ? 1 : 0;
    if (step != Step::reply || random_.chance(0.05)) return;  // As if there were no memory for it yet.
    const Sequence next = member.consumer.finish().sequence;
    ASSERT_GE(next, member.cursor);
    ASSERT_EQ(to_text(desk_.output.bytes()), to_text(plain(member, next))) << member.cursor.value;
    for (Bytes rest = desk_.output.bytes(); const auto write = take<PackedWrite>(rest); ++seen["writes"])
      rest = rest.subspan(write->size);
    member.cursor = next;
  } catch (const Error& error) {
    const std::string text = error.what(), code = text.substr(0, text.find(' '));
    ++seen[code];
    ASSERT_FALSE(member.consumer.has_request());
    ASSERT_TRUE(code == "GONE" || code == "BEHIND" || code == "STALE" || code == "DISCARDED") << text;
    if (code == "DISCARDED") {
      ASSERT_THROW(plain(member, member.cursor), Error);
    }
    member.is_asleep = false;
    member.cursor = log_.end.sequence;
  }

  // None may sleep on past a change of its own. One of the marker's neighbours may wake it in vain.
  void check_sleepers() {
    const auto page = std::ranges::partition_point(
        pages_, [&](const Page& each) { return each.end().position < desk_.tail.ends().sound; });
    const std::unique_ptr<Member>& member = members_[random_.below(members_.size())];
    if (!member || !member->is_asleep) return;
    ASSERT_TRUE(plain(*member, page->end().sequence).empty());
  }

  Random random_;
  TestLog log_{256 << 10};
  Desk desk_;
  Spot written_;
  std::deque<Page> pages_;
  std::set<Sequence> left_out_;
  std::array<std::unique_ptr<Member>, 24> members_;
  Output expected_;
  Instant now_;
};

TEST(Sorter, GivesEachOfACrowdWhatAPlainScanGives) {
  std::map<std::string, int> seen;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Crowd crowd(seed);
    for (int step = 0; step < 8000; ++step) ASSERT_NO_FATAL_FAILURE(crowd.step()) << seed << " " << step;
    for (const auto& [what, count] : crowd.seen) seen[what] += count;
  }
  for (const char* what : {"GONE", "DISCARDED"}) EXPECT_GT(seen[what], 0) << what;
  for (const char* what : {"writes", "sleeps"}) EXPECT_GT(seen[what], 5000) << what;
}

TEST(Sorter, AQuietConsumerIsNotAskedAndOutlastsManyLapsOfTheRing) {
  TestLog log(64 << 10);
  Desk desk(log.service, [] {});
  log.open_epoch(0);
  log.acknowledge();
  int wakes = 0;
  Consumer consumer(desk, [&] { ++wakes; });
  const auto advance_to = [&](Step wanted) {
    for (int tries = 0; tries < 10; std::this_thread::yield()) {
      const Step step = consumer.advance({{}, log.end.sequence}, 1000);
      if (step == wanted) return true;
      tries += step == Step::delivery ? 0 : 1;
    }
    return false;
  };
  const auto write = [&](std::string_view key) {
    log.write({{key}}, std::string(1000, 'v'));
    log.acknowledge();
    desk.tail.look();
    desk.sorter.catch_up();
  };
  desk.tail.look();
  consumer.begin({Cursor{TestLog::kBook, {}}, {{"mine"}, false}, 60s}, {});
  ASSERT_TRUE(advance_to(Step::match));
  for (int count = 0; count < 1000; ++count) write("min");
  EXPECT_EQ(wakes, 0);
  write("mine");
  for (int count = 0; count < 1000; ++count) write("other");
  EXPECT_EQ(wakes, 1);
  ASSERT_TRUE(advance_to(Step::reply));
  EXPECT_EQ(load<PackedWrite>(desk.output.bytes().data()).sequence, Sequence{1001});
  EXPECT_EQ(consumer.finish().sequence, Sequence{2001});
}

}  // namespace
}  // namespace tidecast::feed
