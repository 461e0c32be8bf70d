#include "lab/numbers.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace tidecast::lab {
namespace {

TEST(Numbers, TakesRangesInAnyOrder) {
  EXPECT_THAT(parse_numbers("12,5-7,6", 13, "node"), testing::ElementsAre(5, 6, 7, 12));
}

TEST(Numbers, RefusesTheRest) {
  for (const char* text : {"", ",", "1,", "-1", "1-", "3-2", "1--2", "1 2", "x", "13", "99999999999"}) {
    EXPECT_THROW(parse_numbers(text, 13, "node"), Error) << text;
  }
}

}  // namespace
}  // namespace tidecast::lab
