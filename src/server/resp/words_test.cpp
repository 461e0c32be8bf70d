#include "resp/words.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "base/resp_framing.hpp"

namespace tidecast::resp {
namespace {

std::vector<std::int64_t> numbers_of_every_length() {
  std::vector<std::int64_t> numbers{INT64_MIN, INT64_MAX};
  Random random(1);
  for (std::int64_t power = 1; power <= INT64_MAX / 10;) {
    power *= 10;
    numbers.insert(numbers.end(), {power - 1, power, 1 - power, -power});
    for (int count = 0; count < 20; ++count)
      numbers.push_back(static_cast<std::int64_t>(random.below(2 * power)) - power);
  }
  return numbers;
}

TEST(Numbers, AreWrittenAndReadAsTheStandardLibraryDoes) {
  std::vector<std::int64_t> numbers = numbers_of_every_length();
  for (std::int64_t four = 0; four < 10'000; ++four)
    numbers.insert(numbers.end(), {four, four * 1'0001'0001'0001});
  for (const std::int64_t number : numbers) {
    const std::string digits = std::to_string(number);
    std::array<char, kMostRespDigits + kMostRespFraming> room{};
    ASSERT_EQ(std::string(room.data(), put_resp_header(room.data(), ':', number)),
              fmt::format(":{}\r\n", digits));
    ASSERT_EQ(std::string(room.data(), put_resp_digits(room.data(), number)),
              fmt::format("${}\r\n{}\r\n", digits.size(), digits));
    ASSERT_EQ(to_number(digits, "it", INT64_MIN, INT64_MAX), number);
  }
}

TEST(Numbers, AreRefusedWithAnyOtherByteInAnyPlace) {
  for (std::size_t size = 1; size <= 18; ++size) {
    for (std::size_t at = 0; at < size; ++at) {
      for (const char letter : {'\0', ' ', '+', '/', ':', '?', 'p', '\xb0', '\xff'}) {
        std::string word(size, '1');
        word[at] = letter;
        EXPECT_THROW(to_number(word, "it", INT64_MIN, INT64_MAX), Error) << word;
        EXPECT_THROW(to_number('-' + word, "it", INT64_MIN, INT64_MAX), Error) << word;
      }
    }
  }
}

}  // namespace
}  // namespace tidecast::resp
