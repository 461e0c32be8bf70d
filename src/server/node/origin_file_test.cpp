#include "node/origin_file.hpp"

#include <gtest/gtest.h>

#include "base/test_scratch.hpp"

namespace tidecast::node {
namespace {

TEST(OriginFile, ANodeThatIsEmptyStillNamesTheLastEraThatItFollowedInThatBook) {
  const Scratch folder;
  const std::filesystem::path table = folder / "table";
  const auto after_a_start_with = [&](const TableOrigin& origin) {
    OriginFile(table).keep(origin);
    return TableOrigin::read(TableOrigin::file_of(table)).value();
  };
  EXPECT_EQ(after_a_start_with({{7}, {8}, 3, 2ms, 0}).era, 0);
  EXPECT_EQ(after_a_start_with({{7}, {8}, 3, 2ms, 55}).era, 55);
  EXPECT_EQ(after_a_start_with({{7}, {8}, 3, 1ms, 0}), (TableOrigin{{7}, {8}, 3, 1ms, 55}));
  EXPECT_EQ(after_a_start_with({{7}, {8}, 3, 1ms, 56}).era, 56);
  EXPECT_EQ(after_a_start_with({{7}, {9}, 3, 1ms, 0}).era, 0);
  EXPECT_EQ(after_a_start_with({{7}, {9}, 3, 1ms, 57}).era, 57);
  EXPECT_EQ(after_a_start_with({{6}, {9}, 3, 1ms, 0}).era, 0);
}

}  // namespace
}  // namespace tidecast::node
