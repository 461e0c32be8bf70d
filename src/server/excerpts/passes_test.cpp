#include "excerpts/passes.hpp"

#include <gmock/gmock.h>

#include <future>

#include "base/feed_format.hpp"
#include "excerpts/picker.hpp"
#include "groups/groups.hpp"
#include "snapshot/test_book.hpp"
#include "snapshot/writer.hpp"
#include "table/import_marker.hpp"
#include "table/test_table.hpp"

namespace tidecast::excerpts {
namespace {

using Prefixes = std::vector<std::string>;
using Values = std::map<std::string, std::string>;
using writes::Verb;

std::unique_ptr<groups::Groups> make_groups() {
  groups::Settings settings{.memory = 8 << 20};
  for (const char* pattern : {"pos:*:?", "pos:?:*", "all:*:*"}) settings.add_pattern(pattern);
  return groups::Groups::make(settings);
}

bool is_under(const Prefixes& prefixes, std::string_view key) {
  return std::ranges::any_of(prefixes, [&](const std::string& each) { return key.starts_with(each); });
}

void change_in(Values& values, int kind, std::string_view key, std::size_t offset, std::string_view bytes) {
  const auto known = values.find(std::string(key));
  if (kind == PackedChange::put) values[std::string(key)] = bytes;
  if (known == values.end()) return;
  if (kind == PackedChange::patch && offset + bytes.size() <= known->second.size())
    known->second.replace(offset, bytes.size(), bytes);
  if (kind == PackedChange::remove) values.erase(known);
}

// The state that some steps give, and its number.
std::pair<Values, Sequence> replay(Bytes steps) {
  Values values;
  while (const auto step = take<ExcerptStep>(steps)) {
    if (step->kind == ExcerptStep::kEnd) return {values, {step->number}};
    const std::string_view both = to_text(steps.first(step->key_size + step->size));
    change_in(values, step->kind, both.substr(0, step->key_size), step->number, both.substr(step->key_size));
    steps = steps.subspan(both.size());
  }
  fail("no end");
}

// A primary's table with groups, and the log of all its changes.
class Excerpts : public testing::Test {
 protected:
  Excerpts() {
    book.on_record = [this](Bytes record) { append(records, record); };
    book.open_epoch(0);
    table::serve(book.table);
  }

  std::string draw_key() {
    constexpr std::array kStarts{"pos:1:", "pos:12:", "pos:2:", "pos:1", "all:1:", "all:1", "other:1:"};
    const std::uint64_t member = random.below(1 + random.below(4000));
    return kStarts.at(random.below(kStarts.size())) + (member == 0 ? "" : std::to_string(member));
  }

  // Each write creates, resizes, patches or removes three keys.
  void churn() {
    Buffer requests;
    for (int count = 0; count < 8; ++count) {
      std::deque<std::string> texts;
      std::vector<writes::Clause> clauses;
      while (clauses.size() < 3) {
        const std::string& key = texts.emplace_back(draw_key());
        const std::string& bytes =
            texts.emplace_back(book.text(4 + random.below(random.chance(0.2) ? 600 : 8)));
        clauses.push_back({random.chance(0.25) ? Verb::remove : Verb::put, key, bytes});
        if (clauses.back().verb == Verb::put && random.chance(0.3))
          clauses.push_back({Verb::patch, key, "p", 1});
      }
      writes::encode_write(clauses, requests);
    }
    book.write_record(requests);
  }

  // Once the writes have stopped.
  Values state_at(Sequence end, const Prefixes& prefixes) {
    Values values;
    for (Bytes rest = records; const auto record = log::take_record(rest);) {
      if (record->header.last() > end) break;
      writes::for_each_write(*record, [&](const writes::Write& write) {
        for (const writes::Change& change : write.changes) {
          if (is_under(prefixes, change.key))
            change_in(values, static_cast<int>(change.kind), change.key, change.offset,
                      to_text(change.bytes));
        }
      });
    }
    return values;
  }

  void send(const Sink& sink, const std::stop_token& stop, const snapshot::Scan& scan) {
    ++snapshots;
    while (is_held && !stop.stop_requested()) std::this_thread::sleep_for(100us);
    using Step = snapshot::SnapshotWriter::Step;
    snapshot::SnapshotWriter writer(book.feed, {}, 2000, snapshot::Records::carried,
                                    snapshot::Purpose::client, scan);
    for (Step step{}; step != Step::done; std::this_thread::yield()) {
      if (stop.stop_requested()) fail("stopped");
      Buffer blocks;
      step = writer.step([&](Bytes bytes) { append(blocks, bytes); });
      if (!blocks.empty()) sink(blocks);
    }
  }

  std::future<Buffer> ask(Passes& passes, const Prefixes& prefixes, const std::stop_token& stop = {}) {
    return std::async(std::launch::async, [&, prefixes, stop] {
      Buffer steps;
      const Sink sink = [&](Bytes piece) { append(steps, piece); };
      if (passes.send_shared(prefixes, sink, stop)) return steps;
      ++lone_passes;
      passes.send_alone(prefixes, sink, stop);
      return steps;
    });
  }

  Passes make_passes(const Passes::Limits& limits = {}) {
    return {book.table, [this](auto&&... arguments) { send(arguments...); }, {}, limits};
  }

  snapshot::TestBook book{32 << 20, 1, make_groups()};
  Random random{1};
  Buffer records;
  std::atomic<int> snapshots = 0, lone_passes = 0;
  std::atomic<bool> is_held = false;
};

TEST_F(Excerpts, AGroupCoversOnlyAPrefixAllOfWhoseKeysItHas) {
  for (const char* prefix : {"pos:1:", "pos:1:2", "pos:1:2:", "pos::", "all:1:", "all:1:2"})
    EXPECT_TRUE(Picker::are_covered(book.table, Prefixes{prefix})) << prefix;
  for (const char* prefix : {"", "pos", "pos:", "pos:1", "all:", "all:1", "other:1:", "tidecast:import"})
    EXPECT_FALSE(Picker::are_covered(book.table, Prefixes{"pos:1:", prefix})) << prefix;
}

TEST_F(Excerpts, EachIsTheStateAtItsNumberWhileWritesGoOn) {
  for (int count = 0; count < 1500; ++count) churn();
  ASSERT_GT(state_at(book.applied.sequence, {"pos:1:"}).size(), groups::Finder::kMostKeys);
  const std::vector<Prefixes> wanted{
      {"pos:1:"},   {"pos:1:1"}, {"pos:1:10", "pos:1:1", "pos:2:"}, {"pos:3:"}, {"all:1:", "all:1:"},
      {"all:1:39"}, {"pos:1"},   {"other:1:2", "pos:2:7"},          {""}};
  std::vector<std::pair<Prefixes, Buffer>> excerpts;
  {
    book.holds_commits = true;
    const std::jthread node = book.run([&] {
      churn();
      book.commit(random.below(3));
    });
    for (const Passes::Limits limits : {Passes::Limits{}, {20'000, 1 << 20}, {1 << 20, 50'000}}) {
      Passes passes = make_passes(limits);
      std::vector<std::future<Buffer>> answers;
      answers.reserve(wanted.size());
      for (const Prefixes& prefixes : wanted) answers.push_back(ask(passes, prefixes));
      for (std::size_t at = 0; at < wanted.size(); ++at) excerpts.emplace_back(wanted[at], answers[at].get());
    }
  }
  for (const auto& [prefixes, steps] : excerpts) {
    const auto [values, end] = replay(steps);
    EXPECT_TRUE(values == state_at(end, prefixes)) << prefixes.front() << " at " << end.value;
  }
  EXPECT_GT(lone_passes, 3);
}

TEST_F(Excerpts, GroupsGiveWayToTheTableDuringAnImportAndEachExcerptShowsThat) {
  const std::string marker(table::kImportKey);
  book.put("pos:1:a", "v");
  for (const auto& [value, shown] : {std::pair("loading rows=7", "loading "), {"done rows=9", "done row"}}) {
    book.put(marker, value);
    const std::jthread node = book.run();
    Passes passes = make_passes();
    for (const char* prefix : {"pos:1:", "pos"})
      EXPECT_EQ(replay(ask(passes, {prefix}).get()).first, (Values{{"pos:1:a", "v"}, {marker, shown}}));
  }
}

TEST_F(Excerpts, ThoseWhoWaitShareOnePassAndOneWhoLeavesStopsNobody) {
  book.put("k1", "v");
  const std::jthread node = book.run();
  Passes passes = make_passes();
  is_held = true;
  std::stop_source first_leaves;
  std::future<Buffer> first = ask(passes, {"k"}, first_leaves.get_token());
  while (snapshots == 0) std::this_thread::yield();
  std::stop_source second_leaves;
  std::future<Buffer> second = ask(passes, {"k"}, second_leaves.get_token());
  std::vector<std::future<Buffer>> others;
  while (others.size() < 20) others.push_back(ask(passes, {"k"}));
  std::this_thread::sleep_for(200ms);
  first_leaves.request_stop();
  EXPECT_THROW(first.get(), Error);
  while (snapshots == 1) std::this_thread::yield();  // So the first pass has been given up.
  second_leaves.request_stop();
  EXPECT_THROW(second.get(), Error);
  is_held = false;
  for (auto& each : others) EXPECT_EQ(replay(each.get()).first, (Values{{"k1", "v"}}));
  EXPECT_LT(snapshots, 10);
}

TEST_F(Excerpts, AKeyThatDamageHasTakenOutOfItsPrefixFailsTheScan) {
  book.put("wanted", "v");
  const table::View& view = book.table.view();
  const std::uint64_t offset = view.locate(table::user("wanted")).offset;
  const_cast<std::byte&>(*view.at(offset + table::kKeyOffset)) ^= std::byte{1};
  const std::jthread node = book.run();
  Passes passes = make_passes();
  EXPECT_THAT([&] { ask(passes, {"w"}).get(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("damaged")));
}

}  // namespace
}  // namespace tidecast::excerpts
