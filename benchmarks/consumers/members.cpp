// A book of 100 members, and one member's consumer, which checks each write and may be killed at any time.
//
// A write moves money between two of a member's accounts, opens or closes an order, and counts itself.
#include <array>
#include <cmath>
#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "common.hpp"

namespace {

constexpr int kMembers = 100, kAccounts = 10'000;

// usage: write NAME RATE SERVER... At the end of its input, it prints how many writes each member got.
void write(const std::string& name, double rate, const Arguments& servers) {
  tidecast::Client client({.servers = servers, .name = name, .timeout = 2min});
  client.declare("member:?:sum:?", "INT");
  std::mt19937_64 random(std::hash<std::string>()(name));
  // Nearly Zipf's law.
  const auto skewed = [&](int count) {
    return static_cast<int>(std::pow(count + 1, std::uniform_real_distribution()(random))) - 1;
  };
  std::array<std::uint64_t, kMembers> counts{};
  const auto end = std::async(std::launch::async, [] { std::cin.get(); });
  tidecast::Write write;
  constexpr int kBatch = 128;
  for (auto due = std::chrono::steady_clock::now(); end.wait_until(due) == std::future_status::timeout;
       due += std::chrono::nanoseconds(std::llround(kBatch * 1e9 / rate))) {
    for (int each = 0; each < kBatch; ++each) {
      const int member = skewed(kMembers);
      const std::string prefix = "member:" + std::to_string(member) + ':',
                        order = prefix + "order:" + std::to_string(skewed(1000));
      const auto add = [&](const std::string& key, std::int64_t amount) {
        write.put_default_int(key, 0).add(key, "value", amount);
      };
      write.clear();
      add(prefix + "sum:count", 1);
      const std::int64_t amount = 1 + random() % 1000;
      for (const std::int64_t leg : {amount, -amount})
        add(prefix + "sum:a" + std::to_string(skewed(kAccounts)), leg);
      if (amount <= 50) write.put(order, std::string(100 + 4 * amount, static_cast<char>(amount)));
      if (amount > 950) write.remove(order);
      client.submit(write);
      ++counts.at(member);
    }
    while (const auto outcome = client.poll()) check(static_cast<bool>(*outcome), "a write failed");
  }
  while (client.pending() > 0) check(static_cast<bool>(client.next()), "a write failed");
  for (const std::uint64_t count : counts) std::cout << count << ' ';
}

// usage: follow PREFIX FOLDER SERVER... It keeps its cursor, and how many writes it has seen, in
// FOLDER/progress.
void follow(const std::string& prefix, const std::filesystem::path& folder, const Arguments& servers) {
  std::string cursor;
  std::int64_t count = 0;
  std::ifstream(folder / "progress") >> cursor >> count;
  tidecast::ValueFeed feed =
      tidecast::Client({.servers = servers, .timeout = 2min}).follow({{prefix}, folder / "mirror", cursor});
  const auto number = [&](std::string_view key, std::optional<std::string_view> value) {
    return value ? feed.record(key, value)["value"].integer() : 0;
  };
  const std::string accounts = prefix + "sum:a";
  if (cursor.empty()) {
    for_each_value(feed, [&](std::string_view key, std::string_view value) {
      if (key == prefix + "sum:count") count = number(key, value);
    });
  }
  for (int stores = 1;; ++stores) {
    std::ofstream(folder / "draft") << feed.cursor() << ' ' << count;
    rename(folder / "draft", folder / "progress");
    if (stores % 3 == 0) feed.mirror().save();
    for (const std::int64_t until = now_ns() + 100ms / 1ns; now_ns() < until;) {
      const auto write = feed.next(100ms);
      if (!write) continue;
      const tidecast::Update& counter = write->changes.front();
      check(number(counter.key, counter.before) == count && number(counter.key, counter.after) == count + 1,
            "a write is lost or doubled");
      ++count;
      std::int64_t moved = 0;
      for (const auto& [key, before, after] : write->changes)
        moved += key.starts_with(accounts) ? number(key, after) - number(key, before) : 0;
      check(moved == 0, "a write is not whole");
    }
  }
}

}  // namespace

int main(int count, char** words) {
  const Arguments given(words + 1, words + 4), servers(words + 4, words + count);
  given[0] == "write" ? write(given[1], std::stod(given[2]), servers) : follow(given[1], given[2], servers);
}
