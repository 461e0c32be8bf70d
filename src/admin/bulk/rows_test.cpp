#include "bulk/rows.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <barrier>
#include <fstream>

#include "base/random.hpp"
#include "base/test_scratch.hpp"
#include "base/types.hpp"
#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "bulk/marker.hpp"
#include "bulk/row_source.hpp"
#include "bulk/row_writer.hpp"

namespace tidecast::bulk {
namespace {

using namespace std::string_literals;
using Pairs = std::vector<std::pair<std::string, std::string>>;

Pairs read_file(const std::filesystem::path& file, const ReadOptions& options = {}) {
  RowReader reader(file, options);
  Pairs pairs;
  while (const auto row = reader.next()) pairs.emplace_back(row->key, row->value);
  return pairs;
}

Pairs read(std::string_view text, const ReadOptions& options = {}) {
  const Fd file(::memfd_create("rows", 0));
  EXPECT_EQ(::write(file.get(), text.data(), text.size()), std::ssize(text));
  return read_file(fmt::format("/proc/self/fd/{}", file.get()), options);
}

Pairs read_pipe(std::string_view text, const ReadOptions& options = {}) {
  std::array<int, 2> ends{};
  EXPECT_EQ(::pipe(ends.data()), 0);
  const Fd out(ends[0]);
  EXPECT_EQ(::write(Fd(ends[1]).get(), text.data(), text.size()), std::ssize(text));
  return read_file(fmt::format("/proc/self/fd/{}", out.get()), options);
}

auto is_bad_row(const char* cause) { return testing::ThrowsMessage<BadRow>(testing::HasSubstr(cause)); }

Manifest manifest_of(const Pairs& pairs) {
  std::uint64_t digest = 0;
  for (const auto& [key, value] : pairs) digest += digest_of({key, value});
  return {.rows = pairs.size(), .digest = digest};
}

std::array<std::string, 2> exports_of(const Pairs& pairs) {
  std::string csv = CsvColumns().header(manifest_of(pairs));
  std::string json;
  for (const auto& [key, value] : pairs) {
    CsvColumns().append_row(csv, {key, value});
    json.empty() ? append_first_json_row(json, manifest_of(pairs), Row{key, value})
                 : append_json_row(json, {key, value});
  }
  return {csv, json};
}

TEST(Rows, KeysThatASpreadsheetHasDamagedAreRefusedUnlessMarked) {
  for (const std::string key :
       {"1.23457E+11", "1,5E-05", "-1E+20", "1-Mar", "12-Dec-26", "14 Mar 2027", "14.03.2027", "123456.0",
        "Sep-02", "3/1/2027", "01/03/27 10:31", "10:31:00 AM", "#NAME?", "#DIV/0!", "Err:502",
        "4111111111111110", "2027/03/01", "2027/3/1 10:31", "3月1日"}) {
    SCOPED_TRACE(key);
    for (const char* title : {"key", "key_escaped"})
      EXPECT_THAT([&] { read(fmt::format("{};value\n{};x\n", title, key)); }, is_bad_row("spreadsheet"));
    const Pairs pairs{{key, "x"}};
    EXPECT_EQ(read(fmt::format("key_escaped;value\n'{};x\n", key)), pairs);
    EXPECT_EQ(read(exports_of(pairs)[0], {.rows = 1}), pairs);
    // A digest shows that an export is whole, marks or no marks.
    if (key.find(',') == std::string::npos) {
      EXPECT_EQ(read(CsvColumns().header(manifest_of(pairs)) + key + ",x\n"), pairs);
    }
  }
  for (const std::string key : {"7", "007", "1e5", "12e34", "2027-01-05", "7:12", "1/2", "#general",
                                "1-Market", "USD-12", "1.0", "1.2.3", "10.0.0.1", "1.5", "123456789012340"})
    EXPECT_EQ(read("key,value\n" + key + ",x\n"), (Pairs{{key, "x"}}));
  EXPECT_EQ(read("key,value\n4111111111111110,x\n4111111111111111,x\n4111111111111112,x\n").size(), 3);
}

TEST(Rows, SoIsSuchTextThoughDatesAndDecimalsAreUsualThere) {
  for (const std::string text : {"1.23457E+11", "1,5E+15", "1-Mar", "#N/A", "12345678901234500000"}) {
    SCOPED_TRACE(text);
    const Pairs pairs{{"k", text}};
    EXPECT_THAT([&] { read(fmt::format("key;value\nk;{}\n", text)); }, is_bad_row("--no-spreadsheet"));
    EXPECT_EQ(read(fmt::format("key;value\nk;{}\n", text), {.suspects_spreadsheet = false}), pairs);
    EXPECT_EQ(read(fmt::format("key;value_escaped\nk;'{}\n", text)), pairs);
    EXPECT_EQ(read(exports_of(pairs)[0], {.rows = 1}), pairs);
  }
  for (const std::string text : {"3/1/2027", "2027/03/01", "Mar-27", "1500.0", "1.5e-05", "10:31 AM"})
    EXPECT_EQ(read("key,value\nk," + text + "\n"), (Pairs{{"k", text}}));
  EXPECT_THAT(exports_of({{"k", "007"}})[0], testing::HasSubstr("\nk,'007"));
}

TEST(Rows, AnExportMarksTheKeysThatASpreadsheetWouldAlter) {
  for (const std::string key : {"007", "123456789012", "1.50", "1e5", "2027-01-05", "7:12", "1/2"})
    EXPECT_THAT(exports_of({{key, "x"}})[0], testing::HasSubstr("\n'" + key + ",x"));
  for (const std::string key : {"0", "7", "account:007", "7:IBM"})
    EXPECT_THAT(exports_of({{key, "x"}})[0], testing::HasSubstr("\n" + key + ",x"));
}

// Strung together from pieces that mean something to one of the formats.
std::string awkward_text(Random& random) {
  const std::vector<std::string> pieces = {"\"",
                                           ",",
                                           ";",
                                           "'",
                                           "=",
                                           "-",
                                           " ",
                                           "\n",
                                           "\r",
                                           "\t",
                                           "\\",
                                           "a",
                                           "é",
                                           "\u00a0",
                                           "\u200b",
                                           "\xff",
                                           {'\0'},
                                           "base64:",
                                           "key_escaped",
                                           "value_escaped",
                                           "VALUE_ESCAPED",
                                           "key",
                                           "value",
                                           "\xef\xbb\xbf"};
  std::string text;
  for (auto left = random.below(4); left > 0; --left) text += pieces[random.below(pieces.size())];
  return text;
}

TEST(Rows, AnyBytesComeBackFromBothFormats) {
  Random random(1);
  Pairs pairs{{std::string(kMaxKeyBytes, '"'), std::string(kMaxValueBytes, '"')}};
  for (int i = 0; i < 50'000; ++i) pairs.emplace_back(awkward_text(random), awkward_text(random));
  for (const std::string& text : exports_of(pairs)) EXPECT_TRUE(read(text) == pairs);
}

TEST(Rows, NoCellIsAFormula) {
  std::string csv;
  CsvColumns().append_row(csv, {"=1+1", "@SUM(A1,A2)"});
  CsvColumns().append_row(csv, {"a;=1", "\t=1"});
  CsvColumns().append_row(csv, {" +1", "-5"});
  EXPECT_EQ(csv, "'=1+1,\"'@SUM(A1,A2)\"\nbase64:YTs9MQ==,base64:CT0x\n' +1,'-5\n");
}

TEST(Rows, NorIsOneWithAWideSignOrAnUnseenStart) {
  for (const std::string start : {"\uff1d", "\uff0b", "\uff0d", "\uff20", "\u00a0=", "\u3000=", "\ufeff="}) {
    std::string csv;
    CsvColumns().append_row(csv, {start + "1", "a;" + start + "1"});
    EXPECT_THAT(csv, testing::StartsWith("'" + start + "1,base64:"));
  }
}

TEST(Rows, UntidyFilesReadLikeCleanOnes) {
  for (const char* text : {
           "key,value\na,1\nb,2\n",
           "\xef\xbb\xbfKey,Value\r\na,1\r\nb,2",
           "\n\nkey;value\n\na;1\n;\n  \nb;2\n\n",
           "sep=:\r\nkey:value\r\na:1\r\nb:2\r\n",
           "key,value\ra,1\r\rb,2\r",
           "key, value\na, 1\nb , \"2\" \n",
           "key,value \r\na,1 \r\nb,2\t\r\n",
           "{\"key\":\"a\",\"value\":\"1\"}\r{\"key\":\"b\",\"value\":\"2\"}",
           "value\tkey\n1\ta\n2\tb\n",
           "key,\tvalue\na,\t1\nb, \t\"2\"\n",
           "key\t\tvalue\na\t\t\"1\"\nb\t\t2\n",
           "\"key\",\"value\",\n\"a\",\"1\",\n\"b\",\"2\",\r\n",
           "key,value_base64\na,MQ==\nb,Mg\n",
           "\xef\xbb\xbf{\"key\":\"a\",\"value\":\"1\"}\r\n\r\n{\"value\": \"2\", \"key_base64\": \"Yg==\"}",
       }) {
    EXPECT_EQ(read(text), (Pairs{{"a", "1"}, {"b", "2"}})) << text;
  }
}

TEST(Rows, PlainColumnsAreTakenAsTheyAre) {
  EXPECT_EQ(read("key,value\n'a,base64:x\nb,\"1\r\n\n\"\"2\"\"\"\n", {.rows = 2}),
            (Pairs{{"'a", "base64:x"}, {"b", "1\r\n\n\"2\""}}));
}

TEST(Rows, SpacesAreTrimmedOrKeptOnRequest) {
  const std::string_view text = "key,value\na, 1 \nb,\" 2\"\n";
  EXPECT_EQ(read(text, {.spaces = Spaces::trim}), (Pairs{{"a", "1"}, {"b", " 2"}}));
  EXPECT_EQ(read(text, {.spaces = Spaces::keep}), (Pairs{{"a", " 1 "}, {"b", " 2"}}));
}

TEST(Rows, AKeyWithAnUnseenEdgeIsRefusedUnlessItIsMeant) {
  for (const std::string unseen : {"\u00a0", "\u00ad", "\u0085", "\u2007", "\u200b", "\u200e", "\u202f",
                                   "\u2060", "\u3000", "\u3164", "\ufeff", "\U000e0020", "\x7f"}) {
    for (const std::string& key : {"limit:42" + unseen, unseen + "limit:42", "é" + unseen + " ", unseen}) {
      const std::string row = fmt::format(R"("key":"{}","value":"1"}})", key);
      for (const std::string& text : {"key,value\n\"" + key + "\",1\n", "{" + row}) {
        for (const Spaces spaces : {Spaces::as_header, Spaces::trim}) {
          EXPECT_THAT([&] { read(text, {.spaces = spaces}); },
                      testing::ThrowsMessage<BadRow>(testing::HasSubstr("starts or ends with U+")));
        }
        EXPECT_EQ(read(text, {.spaces = Spaces::keep}), (Pairs{{key, "1"}}));
      }
      // As earlier releases exported it.
      EXPECT_EQ(read(R"({"export":{"version":2,"rows":1,"seq":1},)" + row), (Pairs{{key, "1"}}));
      EXPECT_EQ(read("key_escaped,value_escaped\n\"" + key + "\",1\n"), (Pairs{{key, "1"}}));
    }
    EXPECT_EQ(read(fmt::format("key,value\né{0}語,1{0}", unseen)),
              (Pairs{{"é" + unseen + "語", "1" + unseen}}));
  }
}

TEST(Rows, AnEmptyValueMustBeSpelledOut) {
  for (const char* text : {"key,value,value_int64\na,,\n", "key,value,value_int64\n\"a\",\"\",\"\"\n",
                           "key,value,value_int64\na,,\"\"\n", "key,value,value_int64\na,\u00a0,\n",
                           "key, value, value_int64\na, , \n", "key,value\na,\n", "value;key\n;a",
                           "key,value_base64\na,\n", "key,value_base64\na, \n", "key,value_escaped\na,\n"}) {
    EXPECT_THAT([&] { read(text); },
                testing::ThrowsMessage<BadRow>(testing::HasSubstr(":2: the row has no value")))
        << text;
  }
  for (const char* text :
       {"key,value,value_int64\na,\"\",\n", "key,value\na,\"\"\n", "key,value_base64\na,\"\"\n",
        "key,value_escaped\na,'\n", R"({"key":"a","value":""})"})
    EXPECT_EQ(read(text), (Pairs{{"a", ""}})) << text;
}

ReadOptions with_numbers(ReadOptions options = {}) {
  options.layouts.emplace();
  for (const char* line : {"a INT", "b INT"}) add_declaration(*options.layouts, parse_declaration(line));
  return options;
}

TEST(Rows, IntegersBecomeEightBytes) {
  const Pairs expected{
      {"a", std::string("\xfa\0\0\0\0\0\0\0", 8)}, {"b", std::string(8, '\xff')}, {"c", "7"}};
  EXPECT_EQ(read("key,value,value_int64\na,,+0250\nb,, -1 \nc,7,\n", with_numbers()), expected);
  EXPECT_EQ(read(R"({"key":"a","value_int64":250}
                    {"key":"b","value_int64":"-1"}
                    {"key":"c","value":"7"})",
                 with_numbers()),
            expected);
}

// What a reader yields before it throws. Empty if it does not throw.
std::optional<Pairs> rows_before_failure(std::string_view text, const ReadOptions& options) {
  const Scratch scratch;
  std::ofstream(scratch / "rows") << text;
  Pairs pairs;
  try {
    RowReader reader(scratch / "rows", options);
    while (const auto row = reader.next()) pairs.emplace_back(row->key, row->value);
  } catch (const Error&) {
    return pairs;
  }
  return std::nullopt;
}

TEST(Rows, AnExportCutAtAnyByteFailsAndYieldsOnlyWholeRows) {
  const Pairs pairs{{"a", "9500000"}, {"b", "x,y"}, {"c", "\xff\xfe\xfd\xfc"}, {"d", "9500000"}};
  auto [csv, json] = exports_of(pairs);
  json.pop_back();  // A closing brace is proof enough.
  for (const std::string& text : {csv, json}) {
    EXPECT_EQ(read(text), pairs);
    for (std::size_t size = 0; size < text.size(); ++size) {
      const auto rows = rows_before_failure(text.substr(0, size), {});
      ASSERT_TRUE(rows) << text.substr(0, size);
      EXPECT_EQ(*rows, Pairs(pairs.begin(), pairs.begin() + rows->size()));
    }
  }
  EXPECT_TRUE(rows_before_failure(csv + "e,1\n", {}));
  EXPECT_EQ(read(csv + "e,1\n", {.rows = 5}).size(), 5);
}

TEST(Rows, AnExportWithAnyByteChangedFailsOrGivesItsRows) {
  const Pairs pairs{{"a", "9500000"}, {"b", "x,y"}, {"c", "\xff\xfe\xfd\xfc"}};
  for (const std::string& whole : exports_of(pairs)) {
    for (std::size_t at = 0; at < whole.size(); ++at) {
      std::string text = whole;
      text[at] ^= 1;
      EXPECT_TRUE(rows_before_failure(text, {}) || read(text) == pairs) << text;
    }
    std::string edited = whole;
    edited.replace(edited.find("9500000"), 1, "1");
    EXPECT_EQ(read(edited, {.rows = 3}).front().second, "1500000");
  }
  EXPECT_NE(manifest_of({{"a", "1"}, {"b", "2"}}).digest, manifest_of({{"a", "2"}, {"b", "1"}}).digest);
  // Stored exports depend on these.
  EXPECT_EQ(digest_of({"limit:7", "open"}, 0), 12002655212735499755U);
  EXPECT_EQ(digest_of({"limit:7", "open"}), 1880281590720287162U);
}

TEST(Rows, AnExportWhoseKeysAndValuesChangedPlacesFails) {
  const std::string header = CsvColumns().header(manifest_of({{"a", "b"}, {"b", "c"}, {"c", "a"}}));
  EXPECT_EQ(read(header + "c,a\na,b\nb,c\n").size(), 3);
  EXPECT_TRUE(rows_before_failure(header + "b,a\nb,c\nc,a\n", {}));
  EXPECT_TRUE(rows_before_failure(header + "b,a\nc,b\na,c\n", {}));
}

TEST(Rows, AnExportOfEitherVersionMayBeSorted) {
  for (const int version : {2, 3}) {
    const std::string last =
        fmt::format(R"({{"export":{{"version":{},"rows":2,"digest":"{:x}"}},"key":"b","value":"2"}})",
                    version, digest_of({"a", "1"}, version != 2) + digest_of({"b", "2"}, version != 2));
    EXPECT_EQ(read(R"({"key":"a","value":"1"})" + ("\n" + last)).size(), 2);
    EXPECT_TRUE(rows_before_failure(R"({"key":"a","value":"9"})" + ("\n" + last), {}));
  }
}

TEST(Rows, JoinedExportsNeedTheirCountAndKeepTheirDigests) {
  std::string joined = exports_of({{"limit", "1000"}})[1] + "\n" + exports_of({{"exposure", "900"}})[1];
  for (const auto reader : {read, read_pipe}) {
    EXPECT_THAT([&] { reader(joined, {}); }, is_bad_row("give the rows of all with --rows"));
    EXPECT_EQ(reader(joined, {.rows = 2}).size(), 2);
  }
  joined.replace(joined.find("\"900"), 2, "\"1");
  EXPECT_TRUE(rows_before_failure(joined, {.rows = 2}));
}

TEST(Rows, APipeThatEndsInsideARowIsRefused) {
  EXPECT_THAT([] { read_pipe("key,value_int64\na,950", with_numbers({.rows = 1})); },
              is_bad_row("add --bytes 21"));
  EXPECT_THAT([] { read_pipe("key,value_int64\na,950", with_numbers({.bytes = 25})); },
              is_bad_row("cut short"));
  EXPECT_EQ(read_pipe("key,value_int64\na,950", with_numbers({.bytes = 21})).size(), 1);
  EXPECT_EQ(read_pipe("key,value_int64\na,950\n", with_numbers({.rows = 1})).size(), 1);
  EXPECT_EQ(read_pipe(R"({"key":"a","value":"1"})", {.rows = 1}).size(), 1);
}

TEST(Rows, StrayQuotesSwallowNoRow) {
  for (const char* text :
       {"key,value\na,\"Big\nb,Fund\nc,20\"\n", "key\tvalue\r\na\t\"Big\r\n\r\nc\t20\"\r\n",
        "key,value\n\"Big,1\n\n20\",2\n", "value;key\r\"Big;a\r\r20\";c\r", "key, value\na, \"\nb, x\nc, \"",
        "key,value,value_int64\na,\"Big,\nb,,5\nc,20\",\n", "key,value\na,\"Big\nb,Smith, J\nc,Pipe, 20\"\n",
        "key,value\na,\"Big\nb\nc\"\n"}) {
    const auto names_lines = is_bad_row("quotes on lines 2 and 4");
    EXPECT_THAT([&] { read(text); }, names_lines) << text;
    EXPECT_THAT([&] { read(text, {.rows = 3}); }, names_lines) << text;
    EXPECT_THAT([&] { read_pipe(text + "\n"s, {.rows = 1}); }, names_lines) << text;
    EXPECT_EQ(read(text, {.rows = 1, .bytes = std::strlen(text)}).size(), 1);
  }
}

TEST(Rows, OrdinaryTextMaySpanLines) {
  for (const char* cell : {"one\ntwo", "12 Main St\nSpringfield, IL\nUSA", "Dear Sir,\nthanks,\nJo",
                           "{\n\"\"a\"\":1,\"\"b\"\":2\n}"}) {
    EXPECT_EQ(read(fmt::format("key,value\na,\"{}\"\n", cell), {.rows = 1}).size(), 1);
    EXPECT_EQ(read(fmt::format("key, value, value_int64\na, \"{}\",\n", cell), {.rows = 1}).size(), 1);
    EXPECT_EQ(read(fmt::format("value,key\n\"{}\",a\n", cell), {.rows = 1}).size(), 1);
  }
}

TEST(Rows, AnotherProgramsFileCutAtAnyByteFailsOrGivesAllItsRows) {
  const Pairs pairs{{"a", "9500000"}, {"b", "95\"0"}};
  for (const std::string text :
       {"key,value\na,9500000\nb,\"95\"\"0\"\n", "\xef\xbb\xbfvalue;key\r\n9500000;a\r\n\"95\"\"0\";b\r\n",
        "{\"key\":\"a\",\"value\":\"9500000\"}\n{\"key\":\"b\",\"value\":\"95\\\"0\"}\n"}) {
    for (const ReadOptions& word : {ReadOptions{.rows = 2}, ReadOptions{.bytes = text.size()}}) {
      EXPECT_EQ(read(text, word), pairs);
      for (std::size_t size = 0; size < text.size(); ++size) {
        const std::string cut = text.substr(0, size);
        const auto rows = rows_before_failure(cut, word);
        const Pairs expected(pairs.begin(), rows ? pairs.begin() + rows->size() : pairs.end());
        EXPECT_EQ(rows ? *rows : read(cut, word), expected) << cut;
      }
    }
  }
}

TEST(Rows, AnotherProgramsFileNeedsItsLengthAndTheAdvisedOptionIsEnough) {
  const Scratch scratch;
  const auto check = [&](const char* text, const ReadOptions& options) {
    std::ofstream(scratch / "rows") << text;
    RowReader reader(scratch / "rows", options);
    return RowSource(reader).least_rows();
  };
  for (const auto& [text, advice, options] : std::vector<std::tuple<const char*, const char*, ReadOptions>>{
           {"key,value\na,1\n", "add --rows 1", {.rows = 1}},
           {R"({"key":"a","value":"1"})", "add --rows 1", {.rows = 1}},
           {"key,value\na,1", "add --bytes 13", {.bytes = 13}}}) {
    const auto unstated = [&, text = text] { check(text, {}); };
    EXPECT_THAT(unstated, testing::ThrowsMessage<Error>(testing::EndsWith(advice)));
    EXPECT_EQ(check(text, options), 1);
  }
  EXPECT_THAT([] { read("key,value\na,9\0\0"s, {.bytes = 15}); }, is_bad_row("zero bytes"));
  EXPECT_THAT([] { read("key,value\na,1\nb,2\n", {.bytes = 14}); }, is_bad_row("too long"));
}

TEST(Rows, AFileThatIsWrittenAgainGivesNoByteOfItsNewVersion) {
  const Scratch scratch;
  const auto save = [&](int first) {
    std::ofstream file(scratch / "rows");
    file << "key,value\n";
    for (int row = first; row < 100'000; ++row) file << row << ',' << row << '\n';
  };
  save(0);
  RowReader reader(scratch / "rows");
  save(1);
  const auto read_all = [&] {
    for (int row = 0; const auto next = reader.next(); ++row) {
      ASSERT_EQ(next->key, std::to_string(row));
      ASSERT_EQ(next->value, next->key);
    }
  };
  EXPECT_THAT(read_all, testing::ThrowsMessage<Error>(testing::HasSubstr("changed while")));
}

TEST(Rows, TheHeaderOfAnyOtherFileIsNoRow) {
  const std::string exported = exports_of({{"a", "1"}})[0];
  for (const std::string& first : {"key,value\na,1\n"s, "key_escaped,value_escaped\na,1\n"s, exported}) {
    for (const char* second :
         {"key,value_int64\n", "Value_Base64,key_base64\n", "\xef\xbb\xbf\"value_int64\",\"key\"\n"})
      EXPECT_EQ(rows_before_failure(first + second + "b,2\n", {.rows = 3}), (Pairs{{"a", "1"}})) << second;
  }
  const std::string marked = "\xef\xbb\xbfkey_escaped,value_escaped\na,1\n";
  EXPECT_EQ(rows_before_failure(marked + marked, {}), (Pairs{{"a", "1"}}));
  EXPECT_EQ(rows_before_failure(CsvColumns().header({.rows = 3}) + "b,2\n" + marked, {}),
            (Pairs{{"b", "2"}}));
  // As an earlier release exported it.
  EXPECT_EQ(read(CsvColumns().header({.rows = 1}) + "key,value\n"), (Pairs{{"key", "value"}}));
}

TEST(Rows, AnyFileCanBeHeldToACountOfRows) {
  EXPECT_EQ(read("key,value\na,1\nb,2\n", {.rows = 2}).size(), 2);
  EXPECT_EQ(rows_before_failure("key,value\na,1\nb,950", {.rows = 3}), (Pairs{{"a", "1"}}));
  EXPECT_TRUE(rows_before_failure("key,value\na,1\nb,2\n", {.rows = 1}));
}

TEST(Rows, AKeyThatEndsLikeTheHeaderIsARow) {
  EXPECT_EQ(read("key,value\napi_key,value\n"), (Pairs{{"api_key", "value"}}));
}

TEST(Rows, AnOverlongLineIsOneBadRow) {
  const Scratch scratch;
  std::ofstream(scratch / "rows") << "key,value\na," << std::string(5 << 20, 'v') << "\nb,2\nc\n";
  RowReader reader(scratch / "rows");
  const auto next = [&] { return reader.next(); };
  EXPECT_THAT(next, testing::ThrowsMessage<BadRow>(testing::HasSubstr("rows:2: the line is longer")));
  EXPECT_EQ(next().value().key, "b");
  EXPECT_THAT(next, testing::ThrowsMessage<BadRow>(testing::HasSubstr("rows:4: ")));
}

TEST(Rows, ErrorsNameTheLineAndTheCause) {
  for (const auto& [text, message] : Pairs{
           {"\n", "is empty"},
           {"a,1\n", ":1: unexpected column \"a\""},
           {"Report\nkey,value\n", "no title or comment above it"},
           {"key,value,note\n", ":1: unexpected column \"note\": remove it"},
           {"sep=;\n", ":1: a column is missing"},
           {"key,value\na, 1\n", ":2: \" 1\" has spaces around it"},
           {"key,value\ra,1\nb\r", ":2: \"1\\x0ab\" holds another kind of line end"},
           {"key,value\na,1\nKEY,Value\n", ":3: the header is repeated"},
           {"key,value\na,1\nValue,Key\n", ":3: the header is repeated"},
           {"key,value,tidecast_export version=5 rows=0\n", "needs a later Tidecast"},
           {"\xff\xfek", ":1: this is UTF-16"},
           {"[{}]", ":1: this is a JSON array"},
           {"key,value\na,\"1\nb,2\n", ":2: a quote is never closed"},
           {"key,value\na,\"1\"2\n", ":2: \"2\" follows a closing quote"},
           {"key,value\na\u00a0,1\n", ":2: the key \"a\\xc2\\xa0\" starts or ends with U+00A0"},
           {"key,value\n,1\n", ":2: the key is empty"},
           {"key,value\na ,1\n", ":2: \"a \" has spaces"},
           {"key,value,\na,1,x\n", ":2: a column with no name"},
           {"key,value\na,1\nkey,value\n", ":3: the header is repeated"},
           {"key,value\na,1\n\xef\xbb\xbfkey,value\n", ":3: the header is repeated"},
           {"value,key\n1,a\n\xef\xbb\xbfvalue,key\n", ":3: the header is repeated"},
           {"\"key\",\"value\"\r\n\xef\xbb\xbf\"key\",\"value\"\r\n", ":2: the header is repeated"},
           {"key,value\na,\xe9\n", ":2: \"\\xe9\" is not UTF-8"},
           {"key,value_base64\na,MQ==MQ==\n", "is not base64"},
           {"key,value\ntidecast:import,done\n", ":2: the key tidecast:import is kept"},
           {"key,value\n" + std::string(1025, 'k') + ",1\n", ":2: the key has 1025 bytes"},
           {"key,value\n" + std::string(3 << 20, 'k'), ":2: the line is longer"},
           {R"({"key":"a","value":1})", ":1: \"value\" must be a string"},
           {R"({"key":"a","key_base64":"YQ=="})", "the key is given twice"},
           {R"({"key":"a"})", "the row has no value"},
           {R"({"key":"a","value":"1)", "not one JSON object"},
       }) {
    EXPECT_THAT([&text = text] { read(text); }, testing::ThrowsMessage<Error>(testing::HasSubstr(message)));
  }
  EXPECT_THAT([] { read("key,value\na,\"1\n2\"\n\nb,1,5\n", {.rows = 2}); },
              is_bad_row(":5: the row has 3 cells"));
}

TEST(Duplicates, AreCountedAcrossGrowthAndUpToTheLastRow) {
  Duplicates duplicates;
  for (int line = 0; line < 500'003; ++line) duplicates.add(std::to_string(line % 500'000), line);
  duplicates.finish();
  ASSERT_EQ(duplicates.count(), 3);
  EXPECT_EQ(duplicates.first_few().front().line, 500'000);
  EXPECT_EQ(duplicates.first_few().back().key, "2");
}

TEST(RowWriter, KeepsTheOrderOfManyChunks) {
  Pairs pairs;
  for (int i = 0; i < 1000; ++i) pairs.emplace_back(std::to_string(i), std::string(i * 20, 'v'));
  const Scratch scratch;
  OutputFile output(scratch / "rows", false);
  RowWriter writer(append_json_row, output);
  for (const auto& [key, value] : pairs) writer.add({key, value});
  writer.finish();
  output.commit();
  EXPECT_TRUE(read_file(scratch / "rows") == pairs);
}

TEST(RowWriter, ReportsTheFailureOfAnEarlierChunk) {
  const Scratch scratch;
  OutputFile output(scratch / "rows", false);
  RowWriter writer([](std::string&, const Row& row) { row.key == "bad" ? fail("no room") : void(); }, output);
  const std::string value(2 << 20, 'v');
  for (const char* key : {"bad", "good"}) writer.add({key, value});
  EXPECT_THROW(writer.finish(), Error);
}

TEST(OutputFile, LeavesAFileThatAppearedWhileItWasWritten) {
  const Scratch scratch;
  OutputFile slow(scratch / "rows", false);
  OutputFile quick(scratch / "rows", false);
  quick.write("key,value\na,1\n");
  quick.commit();
  EXPECT_THAT([&] { slow.commit(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("--force")));
  EXPECT_EQ(read_file(scratch / "rows"), (Pairs{{"a", "1"}}));
}

TEST(OutputFile, OneWhoseDraftWasCutReplacesNothing) {
  const Scratch scratch;
  std::ofstream(scratch / "rows") << "key,value\na,1\n";
  OutputFile output(scratch / "rows", true);
  output.write("key,value\n");
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::filesystem::read_symlink(open).parent_path() == std::filesystem::canonical(scratch.path()))
      std::filesystem::resize_file(open, 0);
  }
  output.write("b,2\n");
  EXPECT_THAT([&] { output.commit(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("cut")));
  EXPECT_EQ(read_file(scratch / "rows"), (Pairs{{"a", "1"}}));
}

TEST(OutputFile, RemovesOnlyTheDraftsThatNobodyIsWriting) {
  const Scratch scratch;
  for (const char* name :
       {"tidecast-partial-0123456789abcdef", "tidecast-partial-00000000000000b5", "book.partial-AbCdEf",
        "tidecast-partial-limits.csv", "tidecast-partial-limits-today.csv"})
    std::ofstream(scratch / name) << "some";
  const Fd busy(::open((scratch / "tidecast-partial-00000000000000b5").c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_EQ(::flock(busy.get(), LOCK_EX), 0);
  const OutputFile output(scratch / "rows", false);
  EXPECT_FALSE(std::filesystem::exists(scratch / "tidecast-partial-0123456789abcdef"));
  EXPECT_TRUE(std::filesystem::exists(scratch / "tidecast-partial-00000000000000b5"));
  EXPECT_TRUE(std::filesystem::exists(scratch / "tidecast-partial-limits.csv"));
  EXPECT_TRUE(std::filesystem::exists(scratch / "tidecast-partial-limits-today.csv"));
  EXPECT_THROW(OutputFile(scratch / "tidecast-partial-0123456789abcdef", false), Error);
  EXPECT_TRUE(std::filesystem::exists(scratch / "book.partial-AbCdEf"));
}

TEST(OutputFile, OfSeveralThatEndAtOnceOneGetsTheName) {
  constexpr int kRivals = 4;
  const Scratch scratch;
  for (int round = 0; round < 200; ++round) {
    std::barrier ready(kRivals);
    std::array<std::future<bool>, kRivals> rivals;
    for (auto& rival : rivals) {
      rival = std::async(std::launch::async, [&] {
        OutputFile output(scratch / std::to_string(round), false);
        ready.arrive_and_wait();
        try {
          output.commit();
          return true;
        } catch (const Error&) {
          return false;
        }
      });
    }
    ASSERT_EQ(std::ranges::count_if(rivals, [](auto& rival) { return rival.get(); }), 1);
  }
}

TEST(Marker, ItsDigestTellsRowsAndTheirOrderApart) {
  const auto digest = [](std::initializer_list<Row> rows) {
    Marker marker;
    for (const Row& row : rows) marker.loaded.count(row);
    return Marker::decode(marker.encode()).value().loaded.digest;
  };
  EXPECT_NE(digest({{"a", "1"}, {"b", "2"}}), digest({{"b", "2"}, {"a", "1"}}));
  EXPECT_NE(digest({{"a", "1"}, {"b", "2"}}), digest({{"a", "2"}, {"b", "1"}}));
  EXPECT_NE(digest({{"ab", "c"}}), digest({{"a", "bc"}}));
  EXPECT_EQ(Marker{.run = 0xc0ffee}.encode().substr(Marker::kRunOffset, 8), "00c0ffee");
  EXPECT_FALSE(Marker::decode("loading"));
}

TEST(Marker, ItNamesEachInputWithHowItEnded) {
  using enum EarlierInput::Kind;
  Marker marker{.prefix = "lim:",
                .loaded = {5, 6},
                .begun = Marker::Begun::with_restart,
                .earlier = {{{1, 2}}, {{3, 0xf1}, stopped, true}, {{4, 5}, first_rows}}};
  const auto expect_own = [&](const EarlierInput& own) {
    std::vector<EarlierInput> all = marker.earlier;
    all.insert(all.begin(), own);
    EXPECT_EQ(Marker::decode(marker.encode()).value().inputs(), all);
  };
  expect_own({{5, 6}, first_rows, true});
  marker.input = {7, 8};
  expect_own({{7, 8}, stopped, true});
  marker.done = true;
  marker.prefix.clear();
  marker.input = {};
  expect_own({{5, 6}, finished, false});
  marker.cluster.value = 1;
  expect_own({{5, 6}, finished, true});
  EXPECT_FALSE(Marker::decode(marker.encode() + " later=1"));
}

}  // namespace
}  // namespace tidecast::bulk
