#include "tidecast/reader.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <grp.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t kCapacity = 1 << 16;

void write(Table& table, std::string_view key, std::string_view value) {
  ASSERT_TRUE(table.put(user(key), to_bytes(value), table.applied().next()));
  table.publish(table.applied().next());
}

class ReaderTest : public TableFileTest {
 protected:
  void overwrite(std::size_t offset, std::uint64_t word) const {
    const Fd fd(::open(writable(file).c_str(), O_WRONLY));
    ASSERT_EQ(::pwrite(fd.get(), &word, sizeof word, offset), 8);
  }

  void expect_unreadable(const char* message) const {
    EXPECT_THAT([&] { Reader::open(file); }, ThrowsMessage<std::runtime_error>(HasSubstr(message)));
  }

  void expect_new_life_is_read(Reader& reader) const {
    Table table(file, 2 * kCapacity);
    write(table, "k", "new life");
    serve(table);
    reader.set_patience(10s);
    EXPECT_THAT(reader.read({"k"}).values, ElementsAre("new life"));
  }
};

TEST_F(ReaderTest, WaitsForAQuestionThatLeftAfterItBeganIfItsNodeConfirmsReads) {
  Table table(file, kCapacity);
  write(table, "k", "before the hold");
  Reader reader = Reader::open(file);
  reader.set_patience({});
  table.publisher().confirm_before(Clock::now());
  table.serve_until(Clock::now() + 1h, Clock::now() + 1h - 1ms);
  EXPECT_EQ(reader.read({"k"}).refusal, Refusal::stale);
  EXPECT_EQ(reader.read_ranges({{"k"}}).refusal, Refusal::stale);
  EXPECT_EQ(reader.list("", {}).refusal, Refusal::stale);

  serve(table);
  const std::jthread node = repeat([&] {
    const Instant asked = Clock::now();
    std::this_thread::sleep_for(10ms);
    if (table.applied() == Sequence{1}) write(table, "k", "during the hold");
    table.publisher().confirm_before(asked);
  });
  EXPECT_THAT(reader.read({"k"}).values, ElementsAre("during the hold"));
}

TEST_F(ReaderTest, WaitsUntilAKeyChangesOrItsReadIsRefused) {
  Table table(file, kCapacity);
  write(table, "halt", "no");
  serve(table);
  Reader reader = Reader::open(file);
  const std::array<std::string_view, 2> keys{"halt", "missing"};
  EXPECT_FALSE(reader.wait("halt", "no", 5ms).has_value());
  EXPECT_FALSE(reader.wait("missing", std::nullopt, -1s).has_value());
  EXPECT_THAT(reader.wait("missing", "", 0s).value().values, ElementsAre(std::nullopt));

  // The values that it is given lie in the last read, which its own reads overwrite.
  const auto wait_during = [&](auto act) {
    const Reading known = reader.read(keys);
    const std::jthread node([&] {
      std::this_thread::sleep_for(20ms);
      act();
    });
    return reader.wait(keys, known.values, 30s).value();
  };
  reader.set_patience(10s);
  EXPECT_THAT(wait_during([&] { write(table, "halt", "go"); }).values, ElementsAre("go", std::nullopt));
  EXPECT_THAT(wait_during([&] { write(table, "missing", ""); }).values, ElementsAre("go", ""));
  reader.set_patience(1ms);
  EXPECT_EQ(wait_during([&] { table.serve_until(Clock::now(), Clock::now()); }).refusal, Refusal::stale);
}

TEST_F(ReaderTest, ReadsValuesAndTheirNumber) {
  Table table(file, kCapacity);
  const std::string large(20'000, 'x');
  write(table, "a", "1");
  write(table, "empty", "");
  write(table, "large", large);
  serve(table);
  Reader reader = Reader::open(file);
  const std::array<std::string_view, 5> keys{"empty", "a", "missing", "large", "a"};
  reader.prefetch(keys);
  reader.prefetch(keys);
  const Reading reading = reader.read(keys);
  EXPECT_EQ(reading.sequence, 3U);
  EXPECT_THAT(reading.values, ElementsAre("", "1", std::nullopt, large, "1"));
  EXPECT_EQ(reader.read({}).sequence, 3U);
}

TEST_F(ReaderTest, ARangeIsThatPartOfTheValue) {
  Table table(file, kCapacity);
  Random random(1);
  const std::string value = random_text(random, 100);
  write(table, "k", value);
  serve(table);
  Reader reader = Reader::open(file);
  for (std::uint32_t offset = 0; offset < 120; ++offset) {
    for (const std::uint32_t size : {0U, 1U, 8U, 16U, 17U, 33U, 48U, 49U, 100U, UINT32_MAX}) {
      EXPECT_THAT(reader.read_ranges({{"k", offset, size}, {"missing", offset, size}}).values,
                  ElementsAre(value.substr(std::min(offset, 100U), size), std::nullopt));
    }
  }
  EXPECT_THAT(reader.read_ranges({{"k"}, {"k", UINT32_MAX, UINT32_MAX}}).values, ElementsAre(value, ""));
}

TEST_F(ReaderTest, EachReadOfABatchHasItsOwnFate) {
  Table table(file, kCapacity);
  table.discard({1}, {5});
  table.publish({6});
  write(table, "still", "value");
  write(table, "changing", "old");
  serve(table);
  ASSERT_TRUE(table.patch(user("changing"), 0, to_bytes("new"), {9}));
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  const std::vector<Range> still{{"still", 1, 3}}, changing{{"changing"}}, too_long{{"still"}, {long_key}};
  const std::vector<Range> too_many(kMaxReadKeys + 1);
  const std::vector<Query> round{{still}, {changing}, {still, 9}, {still, 5}, {too_long}, {too_many}, {}};
  std::vector<Query> queries;
  while (queries.size() < 700) queries.insert(queries.end(), round.begin(), round.end());

  Reader reader = Reader::open(file);
  reader.set_patience(0us);
  const std::span<const Reading> readings = reader.read_batch(queries);
  ASSERT_EQ(readings.size(), queries.size());
  const std::array reasons{"", "busy", "behind", "discarded", "key_too_long", "too_many_keys", ""};
  for (std::size_t at = 0; at < readings.size(); ++at) {
    EXPECT_EQ(readings[at].reason, reasons[at % round.size()]);
    if (at % round.size() != 0) continue;
    EXPECT_THAT(readings[at].values, ElementsAre("alu"));
  }
  table.publisher().withdraw(Condition::gap);
  EXPECT_EQ(reader.read_batch(round).front().reason, "gap");
  EXPECT_TRUE(reader.read_batch({}).empty());
}

TEST_F(ReaderTest, AListingGoesOnInATableOfAnotherSize) {
  Table small(file, 4 << 20);
  Table large(folder / "large", 64 << 20);
  large.set_secret(small.secret());
  std::vector<std::string> expected;
  for (int number = 0; number < 15'000; ++number) {
    const std::string key = fmt::format("{}:{}", number % 3, number);
    if (key.starts_with("1:")) expected.push_back(key);
    for (Table* table : {&small, &large}) write(*table, key, "v");
  }
  ASSERT_TRUE(small.put({Space::system, "1:hidden"}, {}, {1}));
  std::array readers{Reader::open(file), Reader::open(folder / "large")};
  EXPECT_EQ(readers[0].list("1:", 0).reason, "starting");
  serve(small);
  serve(large);
  EXPECT_EQ(readers[0].list("", UINT64_MAX).refusal, Refusal::invalid);

  std::vector<std::string> listed;
  std::size_t pages = 0;
  for (ListCursor cursor = 0; pages == 0 || cursor != 0; ++pages) {
    const Listing page = readers[pages % 2].list("1:", cursor);
    ASSERT_TRUE(page);
    for (const auto& key : page.values) listed.emplace_back(key.value());
    cursor = page.cursor;
  }
  EXPECT_GT(pages, 4U);
  std::ranges::sort(listed);
  std::ranges::sort(expected);
  EXPECT_EQ(listed, expected);
}

TEST_F(ReaderTest, NamesEachRefusal) {
  Table table(file, kCapacity);
  Reader reader = Reader::open(file);
  EXPECT_EQ(reader.read({"k"}).reason, "starting");

  table.discard({1}, {5});
  table.publish({6});
  serve(table);
  EXPECT_TRUE(reader.read_after(6, {"k"}));
  EXPECT_EQ(reader.read_after(5, {"k"}).refusal, Refusal::discarded);
  EXPECT_EQ(reader.read_after(7, {"k"}).refusal, Refusal::behind);
  EXPECT_EQ(reader.read({std::string(kMaxKeyBytes + 1, 'k')}).refusal, Refusal::invalid);
  EXPECT_EQ(reader.read(std::vector<std::string_view>(kMaxReadKeys + 1)).refusal, Refusal::invalid);
  EXPECT_TRUE(reader.read(std::vector<std::string_view>(kMaxReadKeys)));

  table.publisher().set_condition(Condition::gap);
  table.serve_until(Clock::now() - 4ms, Clock::now() - 5ms);
  const Reading reading = reader.read({"k"});
  EXPECT_EQ(reading.refusal, Refusal::stale);
  EXPECT_EQ(reading.reason, "gap");
  EXPECT_GE(reading.age_us, 5000U);
  EXPECT_TRUE(reading.values.empty());
}

TEST_F(ReaderTest, AReadThatANewProofLetsThroughDoesNotShowTheAgeOfOneThatHadExpired) {
  Table table(file, kCapacity);
  write(table, "k", "v");
  const Instant long_ago = Clock::now() - 1s, future = Clock::now() + 1h;
  std::atomic<int> asked = 0, expired = 0;
  const std::jthread node([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (asked == expired) continue;
      table.serve_until({}, long_ago);
      ++expired;
      for (int pause = expired % 64; pause > 0; pause--) std::ignore = Clock::now();
      table.serve_until(future, future);
    }
  });
  Reader reader = Reader::open(file);
  reader.set_patience(1min);
  for (const Instant end = Clock::now() + 300ms; Clock::now() < end;) {
    for (++asked; expired != asked;) std::this_thread::yield();
    const Reading reading = reader.read({"k"});
    ASSERT_TRUE(reading);
    ASSERT_EQ(reading.age_us, 0);
  }
}

TEST_F(ReaderTest, ShowsTheAgeOfThePrimarysProofAndRefusesBeyondItsOwnLimit) {
  Table table(file, kCapacity);
  write(table, "k", "v");
  table.serve_until(Clock::now() + 1h, Clock::now() - 20ms);
  Reader reader = Reader::open(file);
  const Range range{"k"};
  const std::array queries{Query{{&range, 1}}, Query{}};
  const auto read_each_way = [&] {
    return std::array<Reading, 4>{reader.read({"k"}), reader.read_batch(queries).back(), reader.list("", 0),
                                  reader.read_records({"k"})};
  };
  const auto expect = [&](std::string_view reason) {
    for (const Reading& reading : read_each_way()) {
      EXPECT_EQ(reading.reason, reason);
      EXPECT_EQ(reading.refusal, reason.empty() ? Refusal::none : Refusal::stale);
      EXPECT_THAT(reading.age_us * 1us, testing::AllOf(testing::Ge(20ms), testing::Lt(10min)));
    }
  };
  expect("");
  reader.set_max_age(10min);
  expect("");
  reader.set_max_age(19ms);
  expect(kMaxAge);
  reader.set_max_age(0us);
  expect("");
  reader.set_max_age(19ms);
  table.publisher().withdraw(Condition::gap);
  expect("gap");
}

TEST_F(ReaderTest, WaitsForItsNumberWithinItsPatience) {
  Table table(file, kCapacity);
  serve(table);
  Reader reader = Reader::open(file);
  reader.set_patience(10s);
  const std::jthread writer([&] {
    std::this_thread::sleep_for(5ms);
    write(table, "k", "v");
  });
  EXPECT_THAT(reader.read_after(1, {"k"}).values, ElementsAre("v"));
}

TEST_F(ReaderTest, RefusesOnlyTheKeysOfAWriteThatNeverEnds) {
  Table table(file, kCapacity);
  for (const char* key : {"patched", "resized", "untouched", "removed"}) write(table, key, "old");
  serve(table);
  ASSERT_TRUE(table.patch(user("patched"), 0, to_bytes("new"), {5}));
  table.remove(user("removed"), {5});
  ASSERT_TRUE(table.put(user("created"), to_bytes("new"), {5}));
  ASSERT_TRUE(table.put(user("resized"), to_bytes(std::string(999, 'n')), {5}));

  Reader reader = Reader::open(file);
  reader.set_patience(0us);
  for (const char* key : {"patched", "resized", "removed", "created"})
    EXPECT_EQ(reader.read({"untouched", key}).reason, "busy") << key;
  EXPECT_THAT(reader.read({"untouched"}).values, ElementsAre("old"));
  table.publish({5});
  EXPECT_THAT(reader.read({"patched", "removed"}).values, ElementsAre("new", std::nullopt));
}

TEST(Viewer, ServesUpToTheDeadlineOnEveryTry) {
  Table table(kCapacity);
  write(table, "k", "v");
  table.serve_until(Instant(2ms), Instant(1ms));
  Viewer viewer(table.view());
  const std::string_view key = "k";
  EXPECT_TRUE(viewer.read(table.publisher().deadline() - 1ns, 0, {&key, 1}));
  EXPECT_EQ(viewer.retry(table.publisher().deadline()).age_us, 1000U);
}

TEST(Viewer, ARetryDropsCopiesThatWentOutOfDate) {
  Table table(kCapacity);
  write(table, "a", "1");
  serve(table);
  ASSERT_TRUE(table.put(user("b"), to_bytes("2"), {2}));
  Viewer viewer(table.view());
  const std::array<std::string_view, 3> keys{"a", "b", "c"};
  EXPECT_EQ(viewer.read(Clock::now(), 0, keys).reason, Viewer::kBusy);
  table.publish({2});
  write(table, "a", "3");
  write(table, "c", "4");
  EXPECT_THAT(viewer.retry(Clock::now()).values, ElementsAre("3", "2", "4"));

  table.clear();
  write(table, "b", "5");
  serve(table);
  EXPECT_THAT(viewer.retry(Clock::now()).values, ElementsAre(std::nullopt, "5", std::nullopt));
}

TEST_F(ReaderTest, FollowsARestart) {
  auto table = std::make_unique<Table>(file, kCapacity);
  write(*table, "k", "old life");
  serve(*table);
  Reader reader = Reader::open(file);
  table.reset();
  EXPECT_EQ(reader.read({"k"}).reason, "stopped");
  expect_new_life_is_read(reader);
}

TEST_F(ReaderTest, AResultMayNameTheNextReadsKeys) {
  Table table(file, kCapacity);
  const std::string long_key(100, 'k');
  write(table, "short", "account:7");
  write(table, "long", long_key);
  write(table, "account:7", "seven");
  write(table, long_key, "hundred");
  const std::string filler(100, '.');
  write(table, "filler", filler);
  serve(table);
  Reader reader = Reader::open(file);
  for (int round = 0; round < 3; ++round) {
    const Reading names = reader.read({"short", "long"});
    EXPECT_THAT(reader.read({"account:7", "filler", *names.values[0], *names.values[1]}).values,
                ElementsAre("seven", filler, "seven", "hundred"));
  }
}

TEST_F(ReaderTest, AListedKeyMayBeReadOrListedAfterARestart) {
  auto table = std::make_unique<Table>(file, kCapacity);
  write(*table, "k", "old life");
  serve(*table);
  Reader reader = Reader::open(file);
  reader.set_patience(10s);
  const std::string_view listed = *reader.list("", 0).values.front();
  table.reset();
  table = std::make_unique<Table>(file, kCapacity);
  write(*table, "k", "new life");
  write(*table, "other", "");
  serve(*table);
  EXPECT_THAT(reader.read({listed}).values, ElementsAre("new life"));
  EXPECT_THAT(reader.list(*reader.list("k", 0).values.front(), 0).values, ElementsAre("k"));
}

TEST_F(ReaderTest, FollowsAKilledNode) {
  for (const bool file_deleted : {false, true}) {
    EXPECT_EXIT(
        {
          Table table(file, kCapacity);
          write(table, "k", "old life");
          table.serve_until(Clock::now() + (file_deleted ? 0h : 1h), Clock::now());
          std::raise(SIGKILL);
        },
        testing::KilledBySignal(SIGKILL), "");
    Reader reader = Reader::open(file);
    if (file_deleted) std::filesystem::remove(file);
    EXPECT_EQ(reader.read({"k"}).reason, "stopped");
    expect_new_life_is_read(reader);
  }
}

TEST_F(ReaderTest, ATableFromAnotherBootNeverServes) {
  auto table = std::make_unique<Table>(file, kCapacity);
  serve(*table);
  table.reset();
  overwrite(offsetof(Identity, clock), 1);
  Reader reader = Reader::open(file);
  EXPECT_EQ(reader.read({}).reason, "other_clock");
  EXPECT_EQ(reader.read_ranges({{"k"}}).reason, "other_clock");
  EXPECT_EQ(reader.list("", 0).reason, "other_clock");
  expect_new_life_is_read(reader);
}

TEST_F(ReaderTest, SaysThatATableHasAnotherLayoutAndFollowsItsNodeBack) {
  auto table = std::make_unique<Table>(file, kCapacity);
  Reader earlier = Reader::open(file);
  table.reset();
  overwrite(offsetof(Identity, version), Identity::kVersion + 1);
  std::filesystem::resize_file(writable(file), offsetof(Identity, slots));
  Reader later = Reader::open(file);
  later.set_patience({});
  EXPECT_EQ(later.read({"k"}).reason, "other_format");
  EXPECT_EQ(later.list("", 0).reason, "other_format");
  earlier.set_patience(100ms);
  EXPECT_EQ(earlier.read({"k"}).reason, "other_format");
  std::filesystem::remove(file);
  expect_new_life_is_read(later);
  expect_new_life_is_read(earlier);
}

TEST_F(ReaderTest, TakesTheClockAndTheSizeFromTheNodeAndNotFromItsFile) {
  Table table(file, kCapacity);
  serve(table);
  overwrite(offsetof(Identity, clock), 1);
  overwrite(offsetof(Identity, size), 1ULL << 40);
  EXPECT_TRUE(Reader::open(file).read({}));
}

TEST_F(ReaderTest, RejectsWhatIsNotAWholeTable) {
  expect_unreadable("No such file");
  const std::vector<std::tuple<std::size_t, std::uint64_t, const char*>> damages{
      {offsetof(Identity, version), 1, "format 1"},
      {offsetof(Identity, slots), 0, "damaged"},
      {offsetof(Identity, slots), 8, "damaged"},
      {offsetof(Identity, slots), UINT64_MAX, "damaged"},
      {offsetof(Identity, size), 1ULL << 42, "damaged"}};
  for (const auto& [offset, word, message] : damages) {
    const Table table(file, kCapacity);
    overwrite(offset, word);
    expect_unreadable(message);
  }
  std::filesystem::resize_file(writable(file), 8);
  expect_unreadable("not a Tidecast table");
}

TEST_F(TableFileTest, IsPrivateUnlessAGroupIsNamed) {
  for (const bool shared : {false, true}) {
    const Table table(file, kCapacity, shared ? ::getgrgid(::getegid())->gr_name : "");
    EXPECT_EQ(static_cast<int>(std::filesystem::status(file).permissions()), shared ? 0440 : 0400);
  }
  EXPECT_THAT([&] { Table(file, kCapacity, "no such group"); }, ThrowsMessage<Error>(HasSubstr("no group")));
}

TEST_F(TableFileTest, ASecondNodeIsRefusedAndHarmsNothing) {
  Table table(file, kCapacity);
  write(table, "k", "v");
  serve(table);
  EXPECT_THAT([&] { Table(file, kCapacity); }, ThrowsMessage<Error>(HasSubstr("already uses")));
  Reader reader = Reader::open(file);
  EXPECT_THAT(reader.read({"k"}).values, ElementsAre("v"));
}

TEST_F(TableFileTest, AnotherKindOfFileIsLeftAlone) {
  for (const std::string text : {"", "T", "a ledger that someone would like to keep"}) {
    std::ofstream(file) << text;
    EXPECT_THAT([&] { Table(file, kCapacity); }, ThrowsMessage<Error>(HasSubstr("not a Tidecast table")));
    EXPECT_EQ(std::filesystem::file_size(file), text.size());
  }
}

TEST_F(TableFileTest, LackOfRoomIsAClearErrorThatLeavesNoTable) {
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{1 << 20, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &small), 0);
  EXPECT_THAT([&] { Table(file, kCapacity); }, ThrowsMessage<Error>(HasSubstr("cannot reserve")));
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  EXPECT_THAT(std::vector(std::filesystem::directory_iterator(folder), {}),
              ElementsAre(std::filesystem::directory_entry(folder / "table.lock")));
}

}  // namespace
}  // namespace tidecast::table
