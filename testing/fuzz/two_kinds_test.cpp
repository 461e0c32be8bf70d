// Seeded random writes, made both by the library's calls and as words of RESP.
#include <gtest/gtest.h>

#include <map>

#include "base/books.hpp"
#include "base/random.hpp"
#include "client/wire.hpp"
#include "fuzz/input.hpp"
#include "layouts/test_layouts.hpp"
#include "resp/write_builder.hpp"
#include "tidecast/write.hpp"
#include "writes/draft.hpp"

namespace tidecast::fuzz {
namespace {

using namespace std::string_literals;
using std::to_string;

class Twins {
 public:
  explicit Twins(std::uint64_t seed) : random_(seed) {
    for (std::size_t left = 1 + random_.below(3); left > 0; --left) add_clause();
  }

  Write write;
  std::vector<std::string> words;

 private:
  // Mostly from the first list, so that most writes are taken.
  template <class T>
  T pick(std::initializer_list<T> usual, std::initializer_list<T> odd) {
    const std::initializer_list<T> list = random_.chance(0.9) ? usual : odd;
    return list.begin()[random_.below(list.size())];
  }
  std::string key(const char* usual) {
    return pick<std::string>({usual},
                             {"r:2", "n:2", "raw", "", "tidecast:layouts", "r:" + std::string(1030, 'k')});
  }
  std::string field() { return pick<std::string>({"a", "b", "0", "08"}, {"t", "none", "", "-1", "1x", "4"}); }
  std::uint32_t offset() { return pick<std::uint32_t>({0, 8}, {4, 16, 1U << 31}); }
  std::int64_t number() {
    return pick<std::int64_t>({0, 1, -7, 123456789012}, {1LL << 53, INT64_MIN, INT64_MAX});
  }
  std::string bytes() {
    return pick<std::string>({"", "x", "0", "-0", "12", "007", "-5", "1e3", "9007199254740993", "-", "ADD"},
                             {"\xfb\0"s, "-9223372036854775808", "9223372036854775808", std::string(191, 'v'),
                              std::string(192, 'v'), std::string(70'000, '1')});
  }
  void say(std::initializer_list<std::string> more) { words.insert(words.end(), more); }

  void add_clause() {
    const std::string record = key("r:1"), lone = key("n:1"), raw = key("k"), name = field(), other = field();
    const std::string value = bytes();
    const std::uint32_t at = offset();
    const std::int64_t n = number();
    const SequenceNumber seen =
        pick<SequenceNumber>({5, {5, 0xb00c}}, {1ULL << 50, 1ULL << 60, {1ULL << 50, 7}});
    switch (random_.below(27)) {
      case 0: write.put(raw, value); return say({"PUT", raw, value});
      case 1: write.put_default(raw, value); return say({"default", raw, value});
      case 2: write.remove(record); return say({"REMOVE", record});
      case 3: write.patch(raw, at, value); return say({"PATCH", raw, to_string(at), value});
      case 4: write.put_int(lone, n); return say({"PUTINT", lone, to_string(n)});
      case 5: write.put_default_int(lone, n); return say({"DEFAULTINT", lone, to_string(n)});
      case 6: write.patch_int(record, name, n); return say({"PATCHINT", record, name, to_string(n)});
      case 7: write.add(record, name, n); return say({"ADD", record, name, to_string(n)});
      case 8: write.add(record, at, n); return say({"add", record, to_string(at), to_string(n)});
      case 9: write.at_most(record, name, n); return say({"ATMOST", record, name, to_string(n)});
      case 10: write.at_least(record, at, n); return say({"ATLEAST", record, to_string(at), to_string(n)});
      case 11:
        write.at_most_key(record, name, lone, "value");
        return say({"ATMOSTKEY", record, name, lone, "value"});
      case 12:
        write.at_least_key(record, name, record, other);
        return say({"ATLEASTKEY", record, name, record, other});
      case 13: write.equals(record, name, n); return say({"EQUALS", record, name, to_string(n)});
      case 14: write.equals(record, "t", value); return say({"EQUALS", record, "t", value});
      case 15: write.equals(raw, at, value); return say({"EQUALS", raw, to_string(at), value});
      case 16: write.unchanged(record, seen); return say({"UNCHANGED", record, to_word(seen)});
      case 17: write.absent(record); return say({"ABSENT", record});
      case 18: write.clauses(std::array<std::string_view, 2>{"FORGET", raw}); return say({"FORGET", raw});
      case 19:
        write.put_fields(record, {{"b", n}, {"a", to_string(n)}, {"t", value}, {"z", n}});
        return say(
            {"PUTFIELDS", record, "4", "b", to_string(n), "a", to_string(n), "t", value, "z", to_string(n)});
      case 20:
        write.put_default_fields(record, {{"a", n}, {"b", "007"}, {"t", n}, {"z", value}});
        return say(
            {"DEFAULTFIELDS", record, "4", "a", to_string(n), "b", "007", "t", to_string(n), "z", value});
      case 21:
        write.patch_fields(record, {{name, n}});
        return say({"PATCHFIELDS", record, "1", name, to_string(n)});
      case 22:
        write.add_key(record, name, lone, "value", n);
        return say({"ADDKEY", record, name, lone, "value", to_string(n)});
      case 23:
        write.add_key(record, name, record, other, n, lone, "0");
        return say({"ADDKEY", record, name, record, other, to_string(n), "over", lone, "0"});
      case 24:
        write.only_if(1 + at / 8).exists(raw);
        return say({"IF", to_string(1 + at / 8), "EXISTS", raw});
      case 25:
        write.recent(record, name, std::chrono::microseconds(n));
        return say({"RECENT", record, name, to_string(n)});
      default:
        write.patch_fields(record, {{name, n}, {"t", value}});
        return say({"PATCHFIELDS", record, "2", name, to_string(n), "t", value});
    }
  }

  Random random_;
};

// The request, and all of its draft, or else the error and the question that comes with it.
std::string result_of(const auto& clauses, const table::Table& table, const layouts::Layouts& layouts) {
  static resp::WriteBuilder builder;
  resp::WriteTally tally;
  try {
    const Bytes request = builder.encode(clauses, tally, {}, layouts);
    writes::Draft draft;
    draft.make(table, request);
    return fmt::format("drafted {} {} {}", draft.view().checksum, tally.bytes, to_text(request));
  } catch (const resp::WriteBuilder::Refused& refused) {
    return fmt::format("refused {} {}", refused.what(), to_text(refused.question));
  } catch (const Error& error) {
    return fmt::format("invalid {}", error.what());
  }
}

TEST(TwoKinds, GiveTheSameDraftAndHashOrTheSameError) {
  const table::Table table(kCapacity);
  const layouts::Layouts layouts = layouts::test::active({"r:? a INT b INT t TEXT 80 z BYTES", "n:? INT"});
  std::map<std::string, int> counts;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    const Twins twins(seed);
    const client::Once once{"c", 1 + seed, {9, seed % 2}};
    const std::string number = to_string(once.request), claim = to_word(once.claim);
    std::vector<std::string_view> words{"ONCE", once.name, number, "CLAIM", claim};
    words.insert(words.end(), twins.words.begin(), twins.words.end());

    const std::string_view clauses = client::clauses_of(twins.write);
    std::string frame(client::most_write_bytes(once, clauses), 0);
    const char* const end = client::put_write(frame.data(), once, clauses);
    const resp::BinaryRequest request{load<binary::Head>(to_bytes(frame).data()),
                                      {&frame[sizeof(binary::Head)], end}};
    const std::string result = result_of(request, table, layouts);
    ASSERT_EQ(result, result_of(resp::Words(words), table, layouts)) << seed;
    ++counts[result.substr(0, result.find(' '))];
  }
  for (const char* const kind : {"drafted", "refused", "invalid"}) EXPECT_GT(counts[kind], 1000) << kind;
}

}  // namespace
}  // namespace tidecast::fuzz
