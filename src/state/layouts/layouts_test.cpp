#include "layouts/layouts.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "layouts/record.hpp"
#include "layouts/test_layouts.hpp"

namespace tidecast::layouts {
namespace {

using namespace std::literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string_view> words_of(std::string_view line) {
  std::vector<std::string_view> words;
  for (std::size_t start = 0, end = 0; start < line.size(); start = end + 1) {
    end = std::min(line.find(' ', start), line.size());
    words.push_back(line.substr(start, end - start));
  }
  return words;
}

Layout declared(std::string_view line) { return Layout(words_of(line)); }

std::string record_of(const Layout& layout, std::string_view line) {
  const auto words = words_of(line);
  std::vector<Given> values;
  for (std::size_t at = 0; at < words.size(); at += 2)
    values.push_back({words[at], binary::Word(words[at + 1])});
  return std::string(RecordMaker().make(layout, values));
}

constexpr std::string_view kAccount = "account:? limit INT state TEXT 4 tag BYTES 2";

TEST(Layouts, FindAKeysLayoutWhereverTheirPatternsDiffer) {
  const Layouts all =
      test::active({"risk:pos:? INT", "risk:limit:? INT", "risk:cash:? INT", "risk INT", "r:? INT"});
  for (const Layout& layout : all.all()) {
    std::string key = layout.pattern().text();
    std::ranges::replace(key, '?', 'k');
    EXPECT_EQ(all.of_key(key), &layout) << key;
  }
  for (const char* const key : {"", "r", "risk:", "risk:p", "disk:pos:k"})
    EXPECT_FALSE(all.of_key(key)) << key;
}

TEST(Layout, PacksItsFieldsAndPrintsItsWords) {
  const Layout layout = declared("account:? limit int state Text 4 body BYTES");
  EXPECT_THAT(layout.fields(),
              testing::ElementsAre(Field{"limit", Type::integer, 0, 8}, Field{"state", Type::text, 8, 4},
                                   Field{"body", Type::bytes, 12, Field::kRest}));
  EXPECT_EQ(fmt::to_string(fmt::join(layout.words(), " ")), "account:? limit INT state TEXT 4 body BYTES");
  EXPECT_THAT(declared("limit:? INT").words(), testing::ElementsAre("limit:?", "INT"));
}

TEST(Layout, SaysWhatIsWrongWithItsWords) {
  const std::map<std::string_view, std::string_view> complaints{{"a:?", "needs a pattern and fields"},
                                                                {"a? INT", "stand alone"},
                                                                {"a:? TEXT", "cannot name"},
                                                                {"a:? INT INT", "cannot name"},
                                                                {"a:? 8x INT", "cannot name"},
                                                                {"a:? x-y INT", "cannot name"},
                                                                {"a:? x", "needs a type"},
                                                                {"a:? x FLOAT", "needs a type"},
                                                                {"a:? x INT 4", "takes no size"},
                                                                {"a:? x INT x INT", "two fields"},
                                                                {"a:? x TEXT y INT", "needs a size"},
                                                                {"a:? x TEXT 0", "from 1 to"},
                                                                {"a:? x TEXT 4294967295", "from 1 to"},
                                                                {"a:? x BYTES 262144 y INT", "at most"}};
  for (const auto& each : complaints)
    EXPECT_THAT([&] { declared(each.first); }, ThrowsMessage<Error>(HasSubstr(each.second))) << each.first;
}

TEST(Layout, FindsAFieldOnlyByItsNameOrItsExactOffset) {
  const Layout layout = declared(kAccount);
  EXPECT_EQ(layout.find("state"), &layout.fields()[1]);
  EXPECT_EQ(layout.find("8"), &layout.fields()[1]);
  for (const char* const word : {"", "4", "14", "-0", "8x", "State", "99999999999"})
    EXPECT_EQ(layout.find(word), nullptr) << word;
}

TEST(Layout, GrowsOnlyAtItsEnd) {
  const Layout layout = declared("a:? x INT");
  EXPECT_TRUE(layout.is_start_of(layout));
  EXPECT_TRUE(layout.is_start_of(declared("a:? x INT y INT")));
  for (const char* const other : {"a:? y INT", "a:? y INT x INT", "b:? x INT", "a:? x BYTES 8"})
    EXPECT_FALSE(layout.is_start_of(declared(other))) << other;
  EXPECT_FALSE(declared("a:? INT").is_start_of(declared("a:? value INT y INT")));
}

TEST(Record, IsMadeFromNamesInAnyOrder) {
  const Layout layout = declared(kAccount);
  const std::string record = record_of(layout, "tag ab limit -2 state ok");
  EXPECT_EQ(record, "\xfe\xff\xff\xff\xff\xff\xff\xffok\0\0ab"sv);
  EXPECT_EQ(layout.fields()[0].in_record(record), (Value{Type::integer, -2}));
  EXPECT_EQ(layout.fields()[1].in_record(record), (Value{Type::text, 0, "ok"}));
  EXPECT_EQ(why_unfit(layout, record), "");
}

TEST(Record, RefusesBadWords) {
  const std::map<std::string_view, std::string_view> complaints{{"limit 1 state a", "needs its field tag"},
                                                                {"limit 1 limit 2", "given twice"},
                                                                {"lim 1", "no field"},
                                                                {"limit 1.5", "whole number"},
                                                                {"limit 9007199254740993", "whole number"},
                                                                {"limit 1 state abcde", "at most 4"},
                                                                {"limit 1 state \xff", "UTF-8"},
                                                                {"limit 1 state a tag a", "exactly 2"}};
  for (const auto& each : complaints) {
    EXPECT_THAT([&] { record_of(declared(kAccount), each.first); },
                ThrowsMessage<Error>(HasSubstr(each.second)))
        << each.first;
  }
}

TEST(Record, MayEndBeforeAnAddedField) {
  Layout layout = declared("a:? x INT y INT z INT");
  layout.required = 1;
  const std::string record = record_of(layout, "x 1 y 2");
  EXPECT_EQ(layout.fields()[2].in_record(record), std::nullopt);
  EXPECT_EQ(why_unfit(layout, record), "");
  EXPECT_THAT([&] { record_of(layout, "x 1 z 3"); }, ThrowsMessage<Error>(HasSubstr("needs its field y")));
}

TEST(Record, SaysWhyAStoredValueDoesNotFit) {
  const Layout layout = declared(kAccount);
  const std::string zero(8, '\0');
  EXPECT_THAT(why_unfit(layout, "10000000ok\0\0ab"sv), HasSubstr("limit is beyond"));
  EXPECT_THAT(why_unfit(layout, zero + "o\0k\0ab"s), HasSubstr("state is not"));
  EXPECT_THAT(why_unfit(layout, zero + "okay"), HasSubstr("all of the field tag"));
  EXPECT_THAT(why_unfit(layout, zero + "okayabc"), HasSubstr("15 bytes, not 14"));
}

TEST(Layouts, ComeBackFromTheirEntry) {
  Layout account = declared(kAccount);
  account.is_active = true, account.since = 17, account.required = 2;
  const Layouts made = Layouts().with(account).with(declared("firm:total INT"));
  const Layouts read(made.entry());
  EXPECT_EQ(read.version(), version_of(made.entry()));
  EXPECT_NE(read.version(), made.without("firm:total").version());
  const Layout* const found = read.of_key("account:7");
  ASSERT_TRUE(found);
  EXPECT_EQ(std::tuple(found->is_active, found->since, found->required), std::tuple(true, 17, 2));
  EXPECT_FALSE(read.of_key("firm:total")->is_active);
  for (const char* const key : {"", "account", "firm:totals", "limit:7"})
    EXPECT_EQ(read.of_key(key), nullptr);
}

TEST(Layouts, RefuseAnEntryThatTheyDidNotWrite) {
  std::string entry = Layouts().with(declared(kAccount)).entry();
  entry[entry.size() - 2] = '3';
  for (const std::string_view value : {""sv, "hello"sv, std::string_view(entry)})
    EXPECT_THAT([&] { Layouts{value}; }, ThrowsMessage<Error>(HasSubstr("other than layouts")));
}

TEST(Layouts, LeaveTidecastsOwnKeysAlone) {
  for (const char* const line : {"? INT", "?:import INT", "tidecast:x INT", "*:* INT"})
    EXPECT_THAT([&] { Layouts().with(declared(line)); }, ThrowsMessage<Error>(HasSubstr("for itself")))
        << line;
}

TEST(Layouts, OverlapExactlyIfSomeKeyMatchesBoth) {
  const auto all_of = [](std::initializer_list<const char*> parts) {
    std::vector<std::string> texts(parts.begin(), parts.end());
    for (std::size_t at = 0; std::ranges::count(texts[at], ':') < 2; ++at)
      for (const char* const part : parts) texts.push_back(texts[at] + ':' + part);
    return texts;
  };
  const std::vector<std::string> patterns = all_of({"a", "b", "?"}), keys = all_of({"a", "b", ""});
  for (const std::string& first : patterns) {
    for (const std::string& second : patterns) {
      const KeyPattern left(first), right(second);
      const auto both = [&](const std::string& key) { return left.matches(key) && right.matches(key); };
      EXPECT_EQ(left.overlaps(right), std::ranges::any_of(keys, both)) << first << " " << second;
    }
  }
  EXPECT_THAT([] { Layouts().with(declared("a:? INT")).with(declared("a:b:? INT")); },
              ThrowsMessage<Error>(HasSubstr("overlaps")));
}

}  // namespace
}  // namespace tidecast::layouts
