#include "log/record.hpp"

#include <gtest/gtest.h>

namespace tidecast::log {
namespace {

bool is_of_later_format(Bytes bytes) try {
  take_record(bytes);
  throw std::logic_error("the record was taken");
} catch (const Error& error) {
  return dynamic_cast<const LaterFormat*>(&error) != nullptr;
}

TEST(Record, OfAnUnknownKindIsOfALaterFormatOnlyIfItIsSound) {
  Buffer record(sizeof(RecordHeader) + 8);
  store_at(record.data(), RecordHeader{.size = sizeof(RecordHeader) + 8, .kind = RecordKind{200}});
  seal(record);
  EXPECT_TRUE(is_of_later_format(record));
  EXPECT_FALSE(is_of_later_format(Bytes(record).first(record.size() - 1)));
  record.back() ^= std::byte{1};
  EXPECT_FALSE(is_of_later_format(record));
}

}  // namespace
}  // namespace tidecast::log
