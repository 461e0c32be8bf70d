// Rows whose keys have layouts.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/integer.hpp"
#include "base/random.hpp"
#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "layouts/record.hpp"

namespace tidecast::bulk {
namespace {

using namespace std::string_literals;
using Pairs = std::vector<std::pair<std::string, std::string>>;
using Lines = std::vector<std::string>;

Layouts layouts_of(const Lines& declarations) {
  Layouts layouts;
  for (const std::string& line : declarations) add_declaration(layouts, parse_declaration(line));
  return layouts;
}

const Lines kBook = {"account:? limit INT state TEXT 8",
                     "account:? limit INT state TEXT 8 used INT notes BYTES 4", "limit:? INT"};

std::string number(std::int64_t value) { return std::string(to_text(bytes_of(value))); }

struct Read {
  Pairs rows;
  Lines declared;
};

Read read(std::string_view text, const Lines& known = kBook) {
  const Fd file(::memfd_create("rows", 0));
  EXPECT_EQ(::write(file.get(), text.data(), text.size()), std::ssize(text));
  RowReader reader(fmt::format("/proc/self/fd/{}", file.get()), {.layouts = layouts_of(known)});
  Read found;
  while (const auto row = reader.next()) found.rows.emplace_back(row->key, row->value);
  for (const Layout& layout : reader.declared()) found.declared.push_back(declaration_of(layout));
  return found;
}

std::array<std::string, 2> exports_of(const Lines& declarations, const Pairs& pairs) {
  const Layouts layouts = layouts_of(declarations);
  std::uint64_t digest = 0;
  for (const std::string& line : declarations) digest += digest_of_layout(line);
  for (const auto& [key, value] : pairs) digest += digest_of({key, value});
  const Manifest manifest{.rows = pairs.size(), .digest = digest, .layouts = declarations};
  const CsvColumns columns(layouts);
  std::string csv = columns.header(manifest), json;
  for (const auto& [key, value] : pairs) {
    const Row row{key, value, layouts.of_key(key)};
    columns.append_row(csv, row);
    json.empty() ? append_first_json_row(json, manifest, row) : append_json_row(json, row);
  }
  if (pairs.empty()) append_first_json_row(json, manifest, std::nullopt);
  return {csv, json};
}

std::string awkward_word(const layouts::Field& field, Random& random) {
  if (field.type == layouts::Type::integer) {
    const std::array<std::int64_t, 6> numbers{0, -5, kMaxInteger, -kMaxInteger, 1'000'000'000'000'000, 999};
    return std::to_string(numbers.at(random.below(numbers.size())));
  }
  Lines pieces = {"\"", ",", ";",      "'",       "=",   " ",     "\n", "\r",
                  "\\", "é", "\u00a0", "base64:", "key", "value", "7"};
  if (field.type == layouts::Type::bytes) pieces.insert(pieces.end(), {"\xff", "\0"s});
  std::string word;
  for (auto left = random.below(3); left > 0; --left) word += pieces[random.below(pieces.size())];
  if (field.type == layouts::Type::bytes && !field.takes_rest()) word.resize(field.size);
  return word;
}

TEST(NamedRows, AnyLayoutsAndRecordsComeBackFromBothFormats) {
  const Lines declarations = {"a:? key TEXT 16 Value INT",
                              "a:? key TEXT 16 Value INT value TEXT 16 n INT rest TEXT 14",
                              "b:? value_int64 BYTES 3 key_escaped TEXT 14 export INT fields BYTES",
                              "c:? INT",
                              "d,\";=\xff:? N TEXT 14 n BYTES 1",
                              "e:? value INT",
                              "f:? rest TEXT"};
  const Layouts layouts = layouts_of(declarations);
  Random random(1);
  Pairs pairs{{"raw", "\xff"}, {"empty", ""}};
  layouts::RecordMaker maker;
  for (int row = 0; row < 20'000; ++row) {
    const Layout& layout = layouts.all()[random.below(layouts.all().size())];
    std::string record;
    const std::size_t count = layout.required + random.below(layout.fields().size() - layout.required + 1);
    for (const layouts::Field& field : layout.fields().first(count))
      record += maker.set(field, binary::Word(awkward_word(field, random)));
    pairs.emplace_back(fmt::format("{}{}", layout.pattern().prefix(), row), record);
  }
  for (const std::string& text : exports_of(declarations, pairs)) {
    const Read found = read(text, {});
    EXPECT_TRUE(found.rows == pairs);
    EXPECT_EQ(found.declared, declarations);
    EXPECT_THAT(read(text, declarations).declared, testing::IsEmpty());
  }
  for (const std::string& text : exports_of(declarations, {}))
    EXPECT_EQ(read(text, {}).declared, declarations);
}

TEST(NamedRows, AnExportThatIsCutOrChangedAnywhereFailsOrGivesItsRows) {
  const Pairs pairs{{"account:1", number(9500) + "open\0\0\0\0"s}, {"limit:1", number(-70)}, {"k", "v"}};
  for (const std::string& whole : exports_of(kBook, pairs)) {
    const auto is_harmless = [&](std::string_view text) {
      try {
        const Read found = read(text, {});
        return found.rows == pairs && found.declared == kBook;
      } catch (const Error&) {
        return true;
      }
    };
    for (std::size_t at = 0; at < whole.size(); ++at) {
      std::string text = whole;
      text[at] ^= 1;
      EXPECT_TRUE(is_harmless(text)) << text;
      EXPECT_TRUE(is_harmless(whole.substr(0, at))) << at;
    }
  }
}

TEST(NamedRows, FilesThatPeopleMakeLoadIntoDeclaredKeys) {
  const Pairs expected{{"account:1", number(1000) + "open\0\0\0\0"s},
                       {"account:2", number(-5) + std::string(8, '\0')}};
  for (const char* text : {
           "key,limit,state\naccount:1,1000,open\naccount:2,-5,\n",
           "\xef\xbb\xbfState;Key;LIMIT;;\r\nopen;account:1;+1000;;\r\n;;;;\r\n;account:2;-005;;\r\n",
           "key, limit, state, used, notes\naccount:1, 1000, open, ,\naccount:2, '-5, \"\", ,",
           R"("key","value","limit","state"
"account:1","","1000","open"
"account:2","","-5","")",
           R"({"key":"account:1","limit":1000,"state":"open","used":null}
              {"fields":{"state":"","limit":"-5"},"key":"account:2"})",
       })
    EXPECT_EQ(read(text).rows, expected) << text;
  for (const char* text : {"key,value\nlimit:1,250\nk,250\n", "key,value,value_int64\nlimit:1,,250\nk,250,\n",
                           "{\"key\":\"limit:1\",\"value\":250}\n{\"key\":\"k\",\"value\":\"250\"}"})
    EXPECT_EQ(read(text).rows, (Pairs{{"limit:1", number(250)}, {"k", "250"}})) << text;
  EXPECT_EQ(read("key,limit,state,used,notes\naccount:1,1,,2,base64:/wAAAA==\naccount:2,1,,2,abcd\n").rows,
            (Pairs{{"account:1", number(1) + number(0) + number(2) + "\xff\0\0\0"s},
                   {"account:2", number(1) + number(0) + number(2) + "abcd"}}));
}

TEST(NamedRows, NoNumberIsRoundedInSilence) {
  const auto [csv, json] =
      exports_of(kBook, {{"limit:1", number(kMaxInteger)}, {"limit:2", number(-999'999'999'999'999)}});
  EXPECT_THAT(csv, testing::HasSubstr(fmt::format(",'{}\nlimit:2,,,,,,-999999999999999\n", kMaxInteger)));
  EXPECT_EQ(read("key,value\nlimit:1,1234567890123450\nlimit:2,1234567890123451\nlimit:3,1234567890123452\n")
                .rows.size(),
            3);
  EXPECT_EQ(read("key,value\nlimit:1,1799612830474000\nlimit:2,1000000000000000\n").rows.size(), 2);
  EXPECT_EQ(read("key,value\nlimit:1,'1234567890123450\nlimit:2,123456789012340\n").rows.size(), 2);
}

TEST(NamedRows, APendingLayoutTakesNoRow) {
  RowMaker maker(Layouts().with(parse_declaration("limit:? INT")));
  EXPECT_THAT([&] { maker.begin("limit:1"); }, testing::ThrowsMessage<Error>(testing::HasSubstr("pending")));
}

TEST(NamedRows, ErrorsNameTheLineAndTheCause) {
  for (const auto& [text, message] : Pairs{
           {"key,value\naccount:1,open\n", ":2: \"account:1\" has the layout"},
           {"key,value_base64\nlimit:1,6AMAAAAAAAA=\n", "no raw bytes"},
           {"key_escaped,value_escaped\nlimit:1,1000\n", "no raw bytes"},
           {R"({"key":"limit:1","value_base64":"6AMAAAAAAAA="})", "no raw bytes"},
           {R"({"export":{"version":3,"rows":1},"key":"limit:1","value":"1000"})", "before you declare"},
           {R"({"key":"account:1","limit":1,"state":"","value":"x"})", "no raw bytes"},
           {"key,value\ntidecast:layouts,x\n", "is kept for the cluster's layouts"},
           {"key,value_int64\nk,5\n", "need a layout, and \"k\" has none"},
           {R"({"key":"k","value_int64":5})", "need a layout"},
           {R"({"key":"k","value":"v","fields":{"limit":5}})", "need a layout"},
           {"key,limit,state\nacount:1,5,x\n", "\"acount:1\" has none"},
           {"key,value_int64\naccount:1,5\n", "not one number"},
           {"key,limit,stat\n", ":1: unexpected column \"stat\""},
           {"key,limit,state,limit\n", ":1: unexpected column \"limit\""},
           {"key,limit\naccount:1,5\n", "needs its field state"},
           {"key,limit,state\naccount:1,,open\n", "needs its field limit"},
           {"key,limit,state,used,notes\naccount:1,1,open,,abcd\n", "needs its field used"},
           {"key,limit,state\nlimit:1,5,\n", "has no field \"limit\""},
           {"key,limit,state,\naccount:1,5,open,x\n", "a column with no name"},
           {"key,limit,state\naccount:1,5,suspended\n", "at most 8 bytes"},
           {"key,limit,state\naccount:1,5,open\nkey,limit,state\n", ":3: the header is repeated"},
           {"key,value,value_int64\nlimit:1,1,1\n", "both value columns are filled"},
           {"key,value_int64\nlimit:1,\n", "the row has no value"},
           {"key,value\nlimit:1,\"1,000\"\n", ":2: \"1,000\" is not an int64"},
           {"key,value\nlimit:1,1.23457E+15\n", "is not an int64"},
           {"key,value\nlimit:1,9223372036854775808\n", "is not an int64"},
           {"key,value\nlimit:1,9007199254740993\n", "too large for an INT"},
           {"key,value\nlimit:1,1234567890123450\n",
            "1234567890123450 on line 2, as it does if a spreadsheet"},
           {"key,value\nlimit:1,1234567890123450\nlimit:2,1234567890123457\n", "a spreadsheet has rounded"},
           {"key,limit,state,used\naccount:1,1234567890123450,,1234567890123457\n",
            "a spreadsheet has rounded"},
           {"key,limit,state\naccount:1,5,1.2E+11\n", "into a rounded number"},
           {R"({"key":"limit:1","value_int64":9007199254740992})", "too large for an INT"},
           {R"({"key":"limit:1","value_int64":1e3})", "no fraction or exponent"},
           {R"({"key":"account:1","limit":1,"state":7})", "state must be a string"},
           {R"({"key":"account:1","0":1,"state":""})", "is an offset"},
           {R"({"key":"account:1","limit":1,"fields":{"limit":2,"state":""}})", "given twice"},
           {R"({"export":{"version":4,"rows":0,"layouts":["limit:? n INT"]}})", "this one is: limit:? INT"},
           {R"({"export":{"version":4,"rows":0,"layouts":["limit:7 INT"]}})", "overlaps"},
       }) {
    EXPECT_THAT([&text = text] { read(text + "\n"); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(message)))
        << text;
  }
}

}  // namespace
}  // namespace tidecast::bulk
