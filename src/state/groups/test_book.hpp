// A table with groups, beside a plain map that says what they must hold.
#pragma once

#include <gmock/gmock.h>

#include "groups/finder.hpp"
#include "groups/groups.hpp"
#include "table/test_table.hpp"

namespace tidecast::groups {

using Contents = std::map<std::string, std::string>;
using Pairs = std::vector<std::pair<std::string, std::string>>;

constexpr std::string_view kByAccount = "pos:?:*", kByInstrument = "pos:*:?";
constexpr std::uint64_t kCapacity = 32 << 20;

inline std::unique_ptr<Groups> make_groups(std::uint64_t memory = 8 << 20,
                                           std::initializer_list<std::string_view> patterns = {
                                               kByAccount, kByInstrument}) {
  Settings settings{.memory = memory};
  for (const std::string_view pattern : patterns) settings.add_pattern(pattern);
  return Groups::make(settings);
}

inline std::string position(const auto& account, const auto& instrument) {
  return fmt::format("pos:{}:{}", account, instrument);
}
inline Search positions_of(std::uint64_t account) {
  return {std::string(kByAccount), {std::to_string(account)}};
}
inline Search holders_of(std::uint64_t instrument) {
  return {std::string(kByInstrument), {std::to_string(instrument)}};
}

// In [0, count), with odds that fall as 1 / rank.
inline std::uint64_t skewed(Random& random, std::uint64_t count) {
  return static_cast<std::uint64_t>(std::pow(count + 1, random.fraction())) - 1;
}

// All of the group after the cursor. It shares no logic with Pattern.
inline Pairs expected(const Contents& contents, const Search& search) {
  const bool is_account = search.pattern == kByAccount;
  const std::string start = is_account ? "pos:" + search.parts[0] + ":" : "pos:";
  const std::string end = is_account ? "" : ":" + search.parts[0];
  Pairs pairs;
  for (auto at = search.cursor.empty() ? contents.lower_bound(start) : contents.upper_bound(search.cursor);
       at != contents.end() && at->first.starts_with(start); ++at)
    if (at->first.ends_with(end)) pairs.emplace_back(*at);
  return pairs;
}

inline Pairs pairs_of(const GroupPage& page) {
  Pairs pairs;
  for (std::size_t at = 0; at < page.keys.size(); ++at)
    pairs.emplace_back(page.keys[at], page.values[at].value_or("?"));
  return pairs;
}

struct Book {
  explicit Book(std::unique_ptr<Groups> groups = make_groups()) : table(kCapacity, std::move(groups)) {
    table::serve(table);
  }
  explicit Book(const std::filesystem::path& file, Bytes kept = {},
                std::unique_ptr<Groups> groups = make_groups())
      : table(file, kCapacity, {}, kept, std::move(groups)), last(table.applied()) {
    table::serve(table);
  }

  // Both belong to the next write.
  void put(const std::string& key, const std::string& value = "v") {
    require(table.put(table::user(key), to_bytes(value), last.next()), "a put succeeds");
    contents[key] = value;
  }
  void remove(const std::string& key) {
    table.remove(table::user(key), last.next());
    contents.erase(key);
  }
  void publish() { table.publish(last = last.next()); }

  Groups::Room room() const { return Groups::room_of(table.shadow().annex()); }
  GroupPage find(const Search& search) { return finder.find(Clock::now(), search); }
  Pairs find_all(Search search) {
    for (Pairs all;;) {
      const GroupPage page = find(search);
      if (!page) fail("refused: {}", page.reason);
      std::ranges::move(pairs_of(page), std::back_inserter(all));
      if (page.cursor.empty()) return all;
      EXPECT_EQ(page.keys.size(), Finder::kMostKeys);
      search.cursor = page.cursor;
    }
  }

  table::Table table;
  Sequence last;
  Contents contents;
  Finder finder{table.view()};
};

}  // namespace tidecast::groups
