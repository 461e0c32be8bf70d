// A table's file loses its memory under its writer and its readers.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>

#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kCapacity = 4 << 20;

void fill(Table& table, std::string_view value) {
  table.clear();
  ASSERT_TRUE(table.put(user("key"), to_bytes(value), {1}));
  table.publish({1});
  serve(table);
}

TEST_F(TableFileTest, ATruncatedTableRefusesReadsUntilItIsLoadedAgain) {
  Table table(file, kCapacity);
  Reader reader = Reader::open(file);
  for (const std::uint64_t size : {0UL, 100UL, kIndexOffset}) {
    fill(table, std::to_string(size));
    reader.set_patience(10s);
    ASSERT_THAT(reader.read({"key"}).values, ElementsAre(std::to_string(size)));
    reader.set_patience({});
    std::filesystem::resize_file(file, size);
    EXPECT_EQ(reader.read({"key"}).refusal, Refusal::stale) << size;
    EXPECT_FALSE(table.verify()) << size;
    table.memory().mend_truncation();
    serve(table);
    EXPECT_EQ(Reader::open(file).read({"key"}).refusal, Refusal::stale) << size;
  }
}

TEST_F(TableFileTest, ABusErrorOfAnotherFileStillEndsTheProcess) {
  const Table table(file, kCapacity);
  const Fd empty(::open((folder / "other").c_str(), O_RDWR | O_CREAT, 0600));
  const Mapping other(kPageBytes, PROT_READ, MAP_SHARED, empty.get());
  EXPECT_DEATH(std::ignore = peek(other.data()), "");
}

}  // namespace
}  // namespace tidecast::table
