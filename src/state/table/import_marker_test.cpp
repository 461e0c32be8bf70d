#include "table/import_marker.hpp"

#include <gmock/gmock.h>

#include "base/test_open_bug.hpp"
#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

using testing::ElementsAre;

class ImportTest : public TableFileTest {  // NOLINT(clang-analyzer-optin.performance.Padding): aligned table.
 protected:
  ImportTest() {
    write("limit", "9");
    serve(table);
    reader.set_patience(1h);  // Which no refusal for an import may use.
  }

  void write(std::string_view key, std::string_view value) {
    ASSERT_TRUE(table.put(user(key), to_bytes(value), table.applied().next()));
    table.publish(table.applied().next());
  }

  Table table{file, 1 << 16};
  Reader reader = Reader::open(file);
};

TEST_F(ImportTest, OnlyMissingKeysAndListingsAreRefusedUntilItIsDone) {
  write(kImportKey, "loading run=1");
  EXPECT_EQ(reader.read({"limit", "exposure"}).reason, kImporting);
  EXPECT_EQ(reader.list("", 0).reason, kImporting);
  const Range limit{"limit"}, exposure{"exposure", 0, 8};
  const auto readings = reader.read_batch(std::array{Query{{&exposure, 1}}, Query{{&limit, 1}}, Query{}});
  EXPECT_EQ(readings[0].refusal, Refusal::stale);
  EXPECT_THAT(readings[1].values, ElementsAre("9"));
  EXPECT_TRUE(readings[2]);

  write(kImportKey, "done run=1");
  EXPECT_THAT(reader.read({"limit", "exposure"}).values, ElementsAre("9", std::nullopt));
  EXPECT_THAT(reader.list("l", 0).values, ElementsAre("limit"));
}

TEST_F(ImportTest, OneOfAPrefixHoldsUpNoOtherKey) {
  write(kImportKey, "loading run=00000001 prefix=6c69 rows=0");
  EXPECT_THAT(reader.read({"limit", "l", "exposure"}).values, ElementsAre("9", std::nullopt, std::nullopt));
  EXPECT_EQ(reader.read({"exposure", "lid"}).reason, kImporting);
  EXPECT_TRUE(reader.list("e", 0));
  for (const char* prefix : {"", "l", "lim"}) EXPECT_EQ(reader.list(prefix, 0).reason, kImporting);

  reader.set_patience(0s);
  const_cast<std::byte&>(table.find(user(kImportKey)).value().value[29]) ^= std::byte{1};
  EXPECT_EQ(reader.read({"lid"}).reason, "damaged");
}

TEST_F(ImportTest, TheNextWriteOfAPrefixsImportHoldsUpNoOtherKey) {
  reader.set_patience(0s);
  write(kImportKey, "loading run=00000001 prefix=6c69 rows=1");
  const std::string_view next = "loading run=00000001 prefix=6c69 rows=2";
  ASSERT_TRUE(table.put(user(kImportKey), to_bytes(next), table.applied().next()));
  EXPECT_TRUE(reader.read({"limit"}));
  expect_open_bug("K1903", [&] { EXPECT_TRUE(reader.read({"halt"})); });
}

TEST_F(ImportTest, APrefixThatCannotBeReadStandsForEveryKey) {
  for (const std::string& prefix :
       std::vector<std::string>{"6c", "6 ", "6x ", "-1 ", " ", std::string(200, '6') + " "}) {
    write(kImportKey, "loading run=00000001 prefix=" + prefix);
    EXPECT_EQ(reader.read({"exposure"}).reason, kImporting) << prefix;
  }
}

TEST_F(ImportTest, ItsEndCountsOnlyOnceItIsPublished) {
  reader.set_patience(0s);
  write(kImportKey, "loading run=1");
  ASSERT_TRUE(table.put(user(kImportKey), to_bytes("done run=1"), table.applied().next()));
  EXPECT_FALSE(reader.read({"exposure"}));
  EXPECT_FALSE(reader.list("", 0));
}

TEST_F(ImportTest, ADamagedMarkerDoesNotPassForDone) {
  reader.set_patience(0s);
  write(kImportKey, "loading run=1");
  const_cast<std::byte&>(table.find(user(kImportKey)).value().value.front()) ^= std::byte{1};
  EXPECT_EQ(reader.read({"exposure"}).reason, "damaged");
  EXPECT_EQ(reader.list("", 0).reason, "damaged");
}

// The key is missing only while an import is unfinished.
TEST_F(ImportTest, NoReadSlipsBetweenTheKeyAndTheMarker) {
  write("exposure", "9");
  const std::jthread importer = repeat([&] {
    table.remove(user("exposure"), table.applied().next());
    write(kImportKey, "loading run=1");
    std::this_thread::yield();
    ASSERT_TRUE(table.put(user(kImportKey), to_bytes("done run=1"), table.applied().next()));
    write("exposure", "9");
    std::this_thread::yield();
  });
  for (int reads = 0; reads < 200'000; ++reads) {
    const Reading reading = reader.read({"exposure"});
    ASSERT_TRUE(reading ? reading.values[0] == "9" : reading.reason == kImporting) << reading.reason;
  }
}

}  // namespace
}  // namespace tidecast::table
