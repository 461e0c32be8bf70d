#include "resp/ages.hpp"

#include <gtest/gtest.h>

#include "table/test_table.hpp"

namespace tidecast::resp {
namespace {

using AgesTest = table::TableFileTest;

// A new proof might let that try through, and its reply would then show the age of the old one.
TEST_F(AgesTest, AdmitsNoTryOnAProofThatHasExpired) {
  table::Table table(file, 1 << 16);
  table.serve_until(Clock::now() - 1s, Clock::now() - 1025ms);
  Ages ages;
  ages.show();
  EXPECT_FALSE(ages.admits(table.view()));
  table.serve_until(Clock::now() + 1h, Clock::now());
  EXPECT_TRUE(ages.admits(table.view()));
  EXPECT_EQ(ages.shown(), 0);
}

}  // namespace
}  // namespace tidecast::resp
