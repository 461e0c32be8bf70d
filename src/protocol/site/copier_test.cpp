#include "site/copier.hpp"

#include <gtest/gtest.h>

namespace tidecast::site {
namespace {

TEST(Copier, WaitsForItsFirstCapacityAndAsksNobodyForIt) {
  log::Point end;
  Copier copier(end);
  const std::uint64_t capacity = 2000;
  const log::Record rise{{.kind = log::RecordKind::capacity}, bytes_of(capacity)};
  EXPECT_TRUE(copier.lacks_capacity(rise));
  EXPECT_EQ(copier.needed_capacity(), 0);
  end.capacity = capacity - 1;
  EXPECT_EQ(copier.needed_capacity(), capacity);
  end.capacity = capacity;
  EXPECT_FALSE(copier.lacks_capacity(rise));
}

}  // namespace
}  // namespace tidecast::site
