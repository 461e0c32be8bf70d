#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <set>

#include "base/discard_gap.hpp"
#include "base/test_scratch.hpp"
#include "client/mirror_copy.hpp"
#include "client/test_node.hpp"
#include "layouts/layouts.hpp"
#include "table/spans.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using enum Change::Kind;
using Values = std::map<std::string, std::string>;

std::string cursor_at(std::uint64_t number) { return to_string(Cursor{{0xb00c}, {number}}); }
std::string bulk(Bytes bytes) { return fmt::format("${}\r\n{}", bytes.size(), to_text(bytes)); }

// A node whose snapshot is at number 10, and that gives the writes which the test adds.
class FeedsTest : public testing::Test {
 protected:
  FeedsTest() {
    node.override_with([this](const Reply& command) -> std::optional<std::string> {
      if (command.items[0] == "EXPORT") return export_reply();
      if (command.items[0] == "CHANGES") return changes_reply(*command.items[1]);
      if (command.items[0] == "READRANGEAFTER")
        return layouts_reply(command.items.size() > 4 && command.items[4] == "8");
      if (command.items[0] == "DISCARDS") return discards_reply();
      return std::nullopt;
    });
  }

  void add(std::uint64_t number, std::initializer_list<Change> changes) {
    Buffer body, write;
    for (const auto& [kind, offset, key, bytes] : changes) {
      append(body, bytes_of(PackedChange{static_cast<PackedChange::Kind>(kind),
                                         static_cast<std::uint16_t>(key.size()), offset,
                                         static_cast<std::uint32_t>(bytes.size())}));
      append(body, to_bytes(std::string(key).append(bytes)));
    }
    append(write, bytes_of(PackedWrite{{number},
                                       7,
                                       static_cast<std::uint32_t>(changes.size()),
                                       static_cast<std::uint32_t>(body.size())}));
    append(write, body);
    const std::lock_guard lock(mutex);
    log[number] = write;
    last = number;
  }

  // What the next write did, like "11 k:old>new".
  static std::string next(ValueFeed& feed) {
    const Event<Update> write = feed.next(30s).value();
    std::string text = std::to_string(write.sequence);
    for (const auto& [key, before, after] : write.changes)
      text += fmt::format(" {}:{}>{}", key, before.value_or("-"), after.value_or("-"));
    return text;
  }

  static std::string broken(auto call) try {
    (void)call();
    return "not broken";
  } catch (const FeedBroken& error) {
    return fmt::format("{}: {}", error.reason(), error.what());
  }

  static void await(auto condition) {
    for (const Instant deadline = Clock::now() + 30s; !condition(); std::this_thread::sleep_for(1ms))
      ASSERT_LT(Clock::now(), deadline);
  }

  ValueFeed follow(std::string cursor = "") { return client.follow({{"k"}, file, std::move(cursor), 30s}); }

  // Returns the entry, which the node's reads then give at that number.
  std::string declare(std::uint64_t number, std::vector<std::string_view> words) {
    words.insert(words.begin(), "k:?");
    layouts::Layout layout(words);
    layout.is_active = true;
    const layouts::Layouts made = layouts::Layouts().with(layout);
    const std::lock_guard lock(mutex);
    declared = {number, made.entry()};
    return made.entry();
  }

  std::pair<std::uint64_t, std::string> declared;
  std::function<void()> on_export = [] {};
  std::atomic<std::uint64_t> oldest = 0;  // A feed cannot begin before it.
  std::mutex mutex;
  std::map<std::uint64_t, Buffer> log;
  std::atomic<std::uint64_t> last = 10, unacknowledged = 0, discarded = 0;
  std::deque<std::pair<std::uint64_t, std::string>> snapshots{{10, "abc"}};  // Of k1. The last one stays.
  std::optional<std::vector<table::Span>> spans{std::in_place};  // Without any, it refuses to give them.
  const Scratch scratch{"/dev/shm"};
  const std::filesystem::path file = scratch.path() / "mirror";
  ScriptedNode node{{}, "node:7\r\nserving:1\r\ncluster_id:000000000000b00c"};
  Client client{options({node.server()})};

  std::string layouts_reply(bool is_version) {
    const std::lock_guard lock(mutex);
    return fmt::format("*2\r\n:{}\r\n{}", declared.first,
                       bulk(to_bytes(declared.second.substr(0, is_version ? 8 : SIZE_MAX))));
  }

  std::string discards_reply() {
    const std::lock_guard lock(mutex);
    if (!spans) return "-STALE no_primary 0";
    return fmt::format("*2\r\n:{}\r\n{}", last.load(), bulk(std::as_bytes(std::span(*spans))));
  }

  std::string export_reply() {
    on_export();
    const std::lock_guard lock(mutex);
    Buffer steps;
    append_step(steps, {patch, 0, "k1", "not yet scanned"});
    append_step(steps, {put, 0, "k1", snapshots.front().second});
    append_end(steps, {snapshots.front().first});
    if (snapshots.size() > 1) snapshots.pop_front();
    return bulk(Bytes(steps).first(20)) + "\r\n" + bulk(Bytes(steps).subspan(20)) + "\r\n+OK";
  }

  std::string changes_reply(std::string_view cursor) {
    thread_local std::uint64_t from = 0;  // Each connection has its own thread.
    std::this_thread::sleep_for(100us);
    const std::lock_guard lock(mutex);
    if (cursor != "NEXT") from = cursor == "NOW" ? last.load() : parse_cursor(cursor)->sequence.value;
    if (cursor != "NEXT" && from < oldest) return fmt::format("-GONE {} it has left the log", oldest.load());
    if (from == discarded) return "-DISCARDED 8 it was skipped";
    Buffer writes;
    for (auto write = log.upper_bound(from); write != log.end(); ++write) append(writes, write->second);
    from = last;
    return fmt::format("*3\r\n{}\r\n:{}\r\n{}", bulk(to_bytes(cursor_at(from))), from + unacknowledged,
                       bulk(writes));
  }
};

TEST(Feeds, ANodeThatWasStillJoiningIsAskedAgainWhichClusterItIsOf) {
  ScriptedNode node({}, "node:7\r\nserving:1\r\ncluster_id:000000000000b00c");
  node.override_with([has_joined = false](const Reply& command) mutable -> std::optional<std::string> {
    if (command.items[0] == "INFO" && !has_joined) return bulk(to_bytes("node:7\r\ncluster_id:"));
    if (command.items[0] != "CHANGES") return std::nullopt;
    has_joined = true;
    return fmt::format("*3\r\n{}\r\n:10\r\n$0\r\n", bulk(to_bytes(cursor_at(10))));
  });
  Client client(options({node.server()}));
  EXPECT_EQ(client.changes({}).cursor(), cursor_at(10));
  EXPECT_EQ(client.sequence().book, 0xb00c);
}

TEST_F(FeedsTest, AWriteThatIsLostBeforeItsLayoutsAreReadEndsTheFeed) {
  ChangeFeed feed =
      Client({.servers = {node.server()}, .timeout = 10s, .silence = 60s, .read_timeout = 60s}).changes({});
  add(11, {{put, 0, "k1", "lost"}});
  const Change change = feed.next(30s).value().changes.front();
  node.override_with([](const Reply& command) {
    return command.items[0] == "READRANGEAFTER" ? std::optional<std::string>("-ERR DISCARDED") : std::nullopt;
  });
  for (int calls = 0; calls < 2; ++calls)
    EXPECT_THAT(broken([&] { return feed.record(change); }), StartsWith("discarded"));
}

TEST_F(FeedsTest, LayoutsThatWereReadAtADiscardedNumberNameNoLaterWrite) {
  ChangeFeed feed = client.changes({{"k"}});
  const auto first_name = [&](std::uint64_t number) {
    add(number, {{put, 0, "k:1", "sixteen bytes ok"}});
    return std::string(feed.record(feed.next(30s).value().changes.front()).at(0).name);
  };
  declare(20, {"exposure", "INT", "limit", "INT"});
  EXPECT_EQ(first_name(11), "exposure");
  declare(21 + kLeastDiscardGap, {"limit", "INT", "exposure", "INT"});
  EXPECT_EQ(first_name(21 + kLeastDiscardGap), "limit");
}

TEST_F(FeedsTest, TheLastWriteAndItsRecordsOutlastPollsThatGiveNothing) {
  ChangeFeed changes = client.changes({{"k"}});
  ValueFeed values = follow();
  const std::string first = declare(11, {"limit", "INT", "exposure", "INT"}),
                    second = declare(14, {"other", "INT"});
  add(11, {{put, 0, layouts::kLayoutsKey, first}});
  add(12, {{put, 0, "tidecast:import", "done"}, {put, 0, "k:1", "sixteen bytes ok"}});
  ASSERT_TRUE(changes.next(30s) && values.next(30s));
  // It has a reply to itself, so the next lands on its bytes.
  add(13, {{put, 0, "tidecast:import", "DONE"}, {put, 0, "k:1", "SIXTEEN BYTES OK"}});
  const Event<Change> change = changes.next(30s).value();
  const Event<Update> update = values.next(30s).value();
  const Record named = changes.record(change.changes[0]),
               whole = values.record("k:1", update.changes[0].after);

  // The marker's entry was as large as the key's, which takes its place.
  for (const std::uint64_t number : {14, 15, 16}) {
    add(number, {{put, 0, number == 15 ? "tidecast:import" : layouts::kLayoutsKey, second}});
    await([&] { return !changes.next(1ms) && changes.sequence() == number; });
    await([&] { return !values.next(1ms) && values.sequence() == number; });
    (void)values.record("k:2", std::nullopt);
  }
  add(17, {{put, 0, "tidecast:import", "over"}});
  await([&] { return !values.next(1ms) && values.sequence() == 17; });
  EXPECT_THAT(change.changes, ElementsAre(testing::FieldsAre(put, 0, "k:1", "SIXTEEN BYTES OK")));
  EXPECT_THAT(update.changes, ElementsAre(testing::FieldsAre("k:1", "sixteen bytes ok", "SIXTEEN BYTES OK")));
  for (const Record& record : {named, whole, changes.record(change.changes[0])})
    EXPECT_EQ(record.at(1).name, "exposure");
}

TEST_F(FeedsTest, AMirrorsAgeAndBoundCountItsNodesOwnAge) {
  constexpr std::uint64_t kMinute = 60'000'000;
  for (const std::string age : {"", "\r\n:0\r\n:60000000"}) {
    // One that gives no age may be as old as its bound.
    ScriptedNode old({}, fmt::format("node:7\r\nserving:1\r\ncluster_id:000000000000b00c\r\nstaleness_us:{}",
                                     age.empty() ? kMinute : 60 * kMinute));
    old.override_with([&](const Reply& command) -> std::optional<std::string> {
      if (command.items[0] == "EXPORT") return export_reply();
      if (command.items[0] == "DISCARDS") return discards_reply();
      if (command.items[0] != "CHANGES") return std::nullopt;
      return (age.empty() ? "*3" : "*5") + changes_reply(*command.items[1]).substr(2) + age;
    });
    Client member(options({old.server()}));
    const Reading served = member.mirror({.prefixes = {"k"}, .staleness = 10min}).read({});
    EXPECT_TRUE(served);
    EXPECT_GE(served.age_us, kMinute);
    ValueFeed tight = member.follow({.prefixes = {"k"}, .staleness = 30s});
    add(last + 1, {{put, 0, "k1", "x"}});
    while (tight.sequence() < last) ASSERT_TRUE(tight.next(30s));
    EXPECT_EQ(tight.mirror().read({"k1"}).reason, "lagging");
  }
}

TEST(Feeds, LayoutsPassNoDiscardOffAsAnOutage) {
  ScriptedNode node({"*2\r\n:10\r\n$-1", "-ERR DISCARDED", "*2\r\n:9\r\n$-1"});
  Client client(options({node.server()}));
  ASSERT_EQ(client.read({"k"}).sequence, 10);
  EXPECT_THROW(client.layouts(), Discarded);
  EXPECT_TRUE(client.layouts().empty());
}

TEST_F(FeedsTest, AMirrorStartsThoughEverySnapshotOutlastsTheLog) {
  on_export = [&] {
    const std::uint64_t began = last;
    snapshots = {{began + 2, "abc"}};
    add(began + 1, {{put, 0, "k1", "old"}});
    add(began + 3, {{patch, 1, "k1", "B"}});
    oldest = began + 3;
  };
  ClientOptions impatient = options({node.server()});
  impatient.timeout = 10s;
  Mirror mirror = Client(impatient).mirror({.prefixes = {"k"}, .staleness = 30s});
  EXPECT_THAT(mirror.read({"k1"}).values, ElementsAre("aBc"));
}

TEST_F(FeedsTest, WhatAFeedOrAMirrorShowsRaisesItsClientsSequence) {
  ChangeFeed changes = client.changes({{"k"}});
  ValueFeed values = follow();
  await([&] { return !values.next(0s) && values.mirror().read({"k1"}); });
  EXPECT_EQ(client.sequence(), 10U);
  add(11, {{put, 0, "k1", "x"}});
  next(values);
  EXPECT_EQ(client.sequence(), 11U);
  add(12, {{put, 0, "k1", "y"}});
  ASSERT_TRUE(changes.next(30s) && changes.next(30s));
  EXPECT_EQ(client.sequence(), 12U);
}

TEST_F(FeedsTest, ACursorCoversOnlyTheWritesThatWereGiven) {
  add(11, {{put, 0, "k2", "x"}, {patch, 1, "k1", "y"}});
  add(13, {{remove, 0, "k2"}});
  last = 20;
  ChangeFeed feed = client.changes({.cursor = cursor_at(10)});
  EXPECT_EQ(feed.cursor(), cursor_at(10));
  EXPECT_THAT(feed.next()->changes,
              ElementsAre(testing::FieldsAre(put, 0, "k2", "x"), testing::FieldsAre(patch, 1, "k1", "y")));
  EXPECT_EQ(feed.cursor(), cursor_at(11));
  EXPECT_EQ(feed.next()->sequence, 13);
  EXPECT_FALSE(feed.next(2ms));
  EXPECT_EQ(feed.cursor(), cursor_at(20));
  EXPECT_THAT(broken([&] { return client.changes({.cursor = "20"}); }), StartsWith("bad_cursor"));
}

TEST_F(FeedsTest, AFeedNeverGoesOnPastAMalformedReply) {
  ChangeFeed feed = client.changes({});
  add(11, {{patch, UINT32_MAX, "k"}});
  EXPECT_THROW((void)feed.next(30s), Error);
  add(12, {{put, 0, "k"}});
  EXPECT_THROW((void)feed.next(30s), Error);
  EXPECT_EQ(feed.sequence(), 10);
}

TEST_F(FeedsTest, AWriteNamesEachKeyOnceAndTheMirrorStandsJustAfterIt) {
  add(11, {{patch, 0, "k1", "A"}, {put, 0, "k2", ""}, {patch, 2, "k1", "C"}});
  add(12, {{remove, 0, "k1"}, {remove, 0, "k2"}, {put, 0, "k1", "longer"}});
  ValueFeed feed = follow();
  EXPECT_THAT(feed.contents(0).values, ElementsAre("k1", "abc"));
  EXPECT_EQ(next(feed), "11 k1:abc>AbC k2:->");
  EXPECT_EQ(feed.mirror().read({"k1"}).refusal, Refusal::stale);  // It lacks a write that it knows of.
  EXPECT_EQ(next(feed), "12 k1:AbC>longer k2:>-");
  EXPECT_THAT(feed.mirror().read_ranges({{"k1", 4, 9}, {"k1", 9}, {"k2"}}).values,
              ElementsAre("er", "", std::nullopt));
  EXPECT_EQ(feed.mirror().read({"k1", "other"}).reason, "not_mirrored");
  EXPECT_EQ(feed.mirror().list("o", 0).reason, "not_mirrored");
}

TEST_F(FeedsTest, ASnapshotWhoseEndWasLostIsNeverShown) {
  snapshots.emplace_front(discarded = 9, "lost");
  EXPECT_THAT(follow().contents(0).values, ElementsAre("k1", "abc"));
}

TEST_F(FeedsTest, AMirrorRefusesWhileItLacksAWriteThatReadersSee) {
  Mirror mirror = client.mirror({.prefixes = {"k"}});
  await([&] { return mirror.read({"k1"}).sequence == 10; });
  unacknowledged = 1;
  std::this_thread::sleep_for(MirrorOptions().staleness + 1ms);
  EXPECT_EQ(mirror.read({"k1"}).reason, "lagging");
  EXPECT_EQ(mirror.list("k", 0).reason, "lagging");
  unacknowledged = 0;
  last = 11;
  await([&] { return mirror.read_after(12, {"k1"}).refusal == Refusal::behind; });
}

TEST_F(FeedsTest, AMirrorRefusesADiscardedNumberHoweverItCamePastIt) {
  constexpr std::uint64_t kOpening = 10 + table::kAllFiveNumbers;
  const auto set_spans = [&](decltype(spans) to) {
    const std::lock_guard lock(mutex);
    spans = std::move(to);
  };
  const auto expect_to_tell = [&](Mirror& mirror) {
    EXPECT_EQ(mirror.read_after(11, {"k1"}).refusal, Refusal::discarded);
    EXPECT_EQ(mirror.read_after(kOpening - 1, {"k1"}).refusal, Refusal::discarded);
    for (const std::uint64_t kept : {0UL, 10UL, kOpening}) EXPECT_TRUE(mirror.read_after(kept, {"k1"}));
  };
  Mirror running = client.mirror({.prefixes = {"k"}, .staleness = 30s});
  (void)follow();
  set_spans(std::nullopt);
  last = kOpening;
  await([&] { return running.read({"k1"}).sequence == kOpening; });
  const std::jthread late([&] {
    std::this_thread::sleep_for(20ms);
    set_spans({{table::Span{{11}, {kOpening - 1}}}});
  });
  expect_to_tell(running);
  expect_to_tell(follow().mirror());
  snapshots = {{kOpening, "abc"}};
  expect_to_tell(client.follow({.prefixes = {"k"}, .staleness = 30s}).mirror());
}

TEST_F(FeedsTest, NoKeyIsAbsentDuringAnImportEvenAfterARestart) {
  add(11, {{put, 0, "tidecast:import", "loading "}});
  {
    ValueFeed feed = follow();
    EXPECT_FALSE(feed.next(0s));
    feed.mirror().save();
  }
  ValueFeed feed = follow(cursor_at(10));
  EXPECT_TRUE(feed.mirror().read({"k1"}));
  EXPECT_EQ(feed.mirror().read({"k1", "k2"}).reason, kImporting);
  EXPECT_EQ(feed.mirror().list("", 0).reason, kImporting);
  add(12, {{put, 0, "k3", "x"}, {patch, 0, "tidecast:import", "done"}});
  EXPECT_EQ(next(feed), "12 k3:->x");
  EXPECT_THAT(feed.mirror().list("", 0).values, testing::UnorderedElementsAre("k1", "k3"));
}

TEST_F(FeedsTest, HalfAWriteIsNeitherReadNorSaved) {
  ValueFeed feed = follow();
  add(11, {{put, 0, "k2", "half"}, {patch, 2, "k1", "too long"}});
  add(12, {{put, 0, "k3", "x"}});
  for (int call = 0; call < 2; ++call)
    EXPECT_THAT(broken([&] { return feed.next(30s); }), StartsWith("misfit"));
  EXPECT_THAT(broken([&] { return feed.contents(0); }), StartsWith("misfit"));
  EXPECT_EQ(feed.mirror().read({"k2"}).reason, "damaged");
  EXPECT_THROW(feed.mirror().save(), Error);
  EXPECT_EQ(follow(cursor_at(10)).sequence(), 10);
}

TEST_F(FeedsTest, AMirrorForChecksStartsAgainByItself) {
  snapshots.emplace_back(11, "anew");
  Mirror mirror = client.mirror({.prefixes = {"k"}, .staleness = 30s});
  add(11, {{patch, 2, "k1", "too long"}});
  await([&] { return mirror.read({}).sequence == 11; });
  EXPECT_THAT(mirror.read({"k1"}).values, ElementsAre("anew"));
}

TEST_F(FeedsTest, AListingDoesNotGoOnInAnotherSnapshotOrMirror) {
  const auto load = [](MirrorCopy& copy) {
    MirrorImage image;
    for (int number = 0; number < 2000; ++number) {
      const std::string key = std::to_string(number);
      image.values->apply(image.values->hash(key), {put, 0, key});
    }
    MirrorCopy::Edit edit(copy);
    edit.replace(std::move(image));
    edit.advance({}, Clock::now());
  };
  MirrorCopy copy({.staleness = 1h}), other({.staleness = 1h});
  load(copy);
  load(other);
  ResultBlock block;
  const ListCursor cursor = copy.list(block, "", 0).cursor;
  std::multiset<std::string> keys;
  for (Listing page = copy.list(block, "", 0); page; page = copy.list(block, "", page.cursor)) {
    for (const auto& key : page.values) keys.emplace(key.value());
    if (page.cursor == 0) break;
  }
  EXPECT_EQ(keys.size(), 2000);
  EXPECT_EQ(std::ranges::adjacent_find(keys), keys.end());
  EXPECT_EQ(other.list(block, "", cursor).reason, "bad_cursor");
  load(copy);
  EXPECT_EQ(copy.list(block, "", cursor).reason, "bad_cursor");
}

TEST_F(FeedsTest, ItResumesAtTheProgramsCursorOrFails) {
  EXPECT_THAT(broken([&] { return follow(cursor_at(10)); }), StartsWith("bad_file"));
  add(11, {{patch, 0, "k1", "1"}});
  last = 15;
  {
    ValueFeed feed = follow();
    next(feed);
    feed.mirror().save();
  }
  add(16, {{patch, 1, "k1", "2"}});
  add(18, {{patch, 2, "k1", "3"}});
  const auto first_after = [&](std::string cursor) {
    ValueFeed feed = follow(std::move(cursor));
    return next(feed);
  };
  EXPECT_EQ(first_after(""), "16 k1:1bc>12c");
  EXPECT_EQ(first_after(cursor_at(11)), "16 k1:1bc>12c");
  EXPECT_EQ(first_after(cursor_at(16)), "18 k1:12c>123");
  EXPECT_EQ(first_after(cursor_at(17)), "18 k1:12c>123");
  EXPECT_THAT(broken([&] { return follow(cursor_at(10)); }), StartsWith("bad_cursor"));
  EXPECT_THAT(broken([&] { return follow("000000000000dead:16"); }), StartsWith("other_book"));
  discarded = 17;
  EXPECT_THAT(broken([&] { return follow(cursor_at(17)); }), StartsWith("discarded"));
}

TEST_F(FeedsTest, AFileThatIsCutChangedOrForeignIsRefusedAndKept) {
  (void)follow();
  std::ostringstream saved;
  saved << std::ifstream(file).rdbuf();
  EXPECT_THAT(broken([&] { return client.mirror({{"other"}, file}); }),
              HasSubstr(R"(prefixes ["k"], and not ["other"])"));
  EXPECT_EQ(broken([&] { return client.follow({{"k1", "k"}, file}); }), "not broken");
  const auto expect_refused = [&](const std::string& bytes) {
    std::ofstream(file) << bytes;
    EXPECT_THAT(broken([&] { return follow(); }), StartsWith("bad_file: cannot use the mirror in /"));
    EXPECT_EQ(file_size(file), bytes.size());
  };
  expect_refused(saved.str() + "x");
  for (std::size_t at = 0; at < saved.str().size(); ++at) {
    std::string changed = saved.str();
    changed[at] ^= 1;
    expect_refused(changed);
    expect_refused(changed.substr(0, at));
  }
}

TEST_F(FeedsTest, ASaveDuringWritesHoldsTheStateAtItsCursor) {
  constexpr std::uint64_t kKeys = 20'000;
  MirrorCopy copy({.file = file});
  MirrorCopy::Edit(copy).replace({});
  // After write n, the keys are the last kKeys numbers, and each but the last starts with a patch.
  const auto write = [&](std::uint64_t number) {
    MirrorCopy::Edit edit(copy);
    for (const auto& [kind, back, bytes] :
         {std::tuple(put, 0UL, "new"), {patch, 1, "old"}, {remove, kKeys, ""}}) {
      const std::string key = std::to_string(number - back);
      edit.apply(copy.values().hash(key), {kind, 0, key, bytes});
    }
    edit.advance({{0xb00c}, {number}}, {});
  };
  for (std::uint64_t number = 1; number <= kKeys; ++number) write(number);
  const std::jthread writer([&](const std::stop_token& stop) {
    for (std::uint64_t number = kKeys + 1; !stop.stop_requested(); ++number) {
      write(number);
      if (number % 16 == 0) std::this_thread::sleep_for(1us);
    }
  });
  for (int round = 0; round < 10; ++round) {
    copy.save();
    const auto [values, standing] = load_mirror(file, copy.prefixes()).value();
    const std::uint64_t end = standing.cursor.sequence.value;
    std::uint64_t keys = 0;
    const auto check = [&](const ValueMap::Entry& entry) {
      const std::uint64_t age = end - std::stoull(std::string(entry.key()));
      keys += age < kKeys && entry.value() == (age == 0 ? "new" : "old") ? 1 : kKeys;
    };
    for (std::uint64_t from = 0; (from = values->scan(from, check)) != 0;) continue;
    ASSERT_EQ(keys, kKeys);
  }
}

}  // namespace
}  // namespace tidecast::client
