#include "bulk/audit.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"

namespace tidecast::bulk {
namespace {

using namespace std::string_literals;
using layouts::Suspicion;
using layouts::suspicion_of;
using Kind = Suspicion::Kind;
using testing::HasSubstr;

std::string number(std::int64_t value) { return std::string(to_text(bytes_of(value))); }
std::string int32s(std::int32_t low, std::int32_t high) {
  return std::string(to_text(bytes_of(std::array{low, high})));
}

Audit audit_of(const char* declaration, const std::vector<std::string>& values) {
  Layouts layouts;
  add_declaration(layouts, parse_declaration(declaration));
  Audit audit(layouts, 2);
  for (std::size_t at = 0; at < values.size(); ++at) audit.take(fmt::format("k:{}", at), values[at]);
  return audit;
}

TEST(Audit, KnowsWhatAWriterMayHaveMeant) {
  for (const auto& [bytes, kind, reading] : std::vector<std::tuple<std::string, Kind, std::string>>{
           {"1000\0\0\0\0"s, Kind::padded_digits, "\"1000\""},
           {"-12.5\0\0\0"s, Kind::padded_digits, "\"-12.5\""},
           {"      50", Kind::padded_digits, "\"50\""},
           {"500k\0\0\0\0"s, Kind::text, "\"500k\""},
           {"$1000\0\0\0"s, Kind::text, "\"$1000\""},
           {"1e6\0\0\0\0\0"s, Kind::text, "\"1e6\""},
           {"$5m\0\0\0\0\0"s, Kind::text, "\"$5m\""},
           {"€50\0\0\0"s, Kind::text, "\"€50\""},
           {"none\0\0\0\0"s, Kind::text, "\"none\""},
           {"N/A\0\0\0\0\0"s, Kind::text, "\"N/A\""},
           {int32s(std::bit_cast<std::int32_t>(1000.0F), 0), Kind::float32, "the float 1000"},
           {int32s(std::bit_cast<std::int32_t>(-12.75F), 0), Kind::float32, "the float -12.75"},
           {"1\0005\0000\0\0\0"s, Kind::utf16, "\"150\""},
           {"\0001\0005\0000\0\0"s, Kind::utf16, "\"150\""},
           {"\0\0\0\0\0\0\x03\xe8"s, Kind::big_endian, "1000"},
           {"\0\0\0\0\0\0\x01\0"s, Kind::big_endian, "256"},
           {"\0\0\x03\xe8\0\0\0\0"s, Kind::big_endian, "the int32 1000"},
           {int32s(1000, 250), Kind::two_int32s, "1000 and 250"},
           {int32s(-5, 0), Kind::two_int32s, "-5 and 0"},
           {int32s(50'000'000, 7), Kind::two_int32s, "50000000 and 7"}}) {
    const Suspicion found = suspicion_of(load<std::int64_t>(to_bytes(bytes).data())).value();
    EXPECT_EQ(std::tuple(found.kind, found.reading, found.is_faint), std::tuple(kind, reading, false));
  }
}

TEST(Audit, SuspectsFewHonestNumbers) {
  Random random(1);
  int suspects = 0;
  for (int each = 0; each < 100'000; ++each) {
    const auto size = static_cast<std::int64_t>(random.below(std::uint64_t{1} << random.below(53)));
    const auto found = suspicion_of(each % 2 == 0 ? size : -size);
    suspects += found && !found->is_faint;
  }
  EXPECT_LT(suspects, 50);
  for (std::int64_t power = 1; power <= 1'000'000'000'000; power *= 10) {
    for (const std::int64_t times : {1, 2, 5, 25, -1, -75}) {
      const auto found = suspicion_of(times * power);
      EXPECT_TRUE(!found || found->is_faint) << times * power;
    }
  }
}

TEST(Audit, OneDigitIsSuspectOnlyAmongItsLike) {
  const std::string five = "5\0\0\0\0\0\0\0"s;
  EXPECT_EQ(audit_of("k:? INT", {five, number(7)}).suspects(), 0);
  EXPECT_THAT(audit_of("k:? INT", {five, number(7)}).report(), HasSubstr(R"("k:0" is 53, but may mean "5")"));
  EXPECT_EQ(audit_of("k:? INT", {five, number(0)}).suspects(), 1);
  EXPECT_EQ(audit_of("k:? INT", {five, number(7), "100\0\0\0\0\0"s}).suspects(), 2);
}

TEST(Audit, GivesRangesAndNamesTheFirstMisfits) {
  const Audit audit = audit_of(
      "k:? n INT t TEXT 2",
      {number(9) + "ab", number(-3) + "\0\0"s, number(1) + "\xff\0"s, number(INT64_MAX) + "ab", "short"});
  EXPECT_EQ(audit.misfits(), 3);
  for (const char* line :
       {"n: from -3 at \"k:1\" to 9223372036854775807 at \"k:3\"", "t: from 0 bytes at \"k:1\"",
        "\"k:2\": its field t is not UTF-8", "\"k:3\": its field n is", "and 1 more"})
    EXPECT_THAT(audit.report(), HasSubstr(line));
}

}  // namespace
}  // namespace tidecast::bulk
