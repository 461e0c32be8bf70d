// A book of accounts with 30 positions each, and mirrors of it that start and are read while it is written.
//
// A write adds to one of an account's positions what it takes from the next. So each pair sums to zero.
#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstring>
#include <future>
#include <random>
#include <thread>
#include <utility>

#include "common.hpp"

namespace {

constexpr std::size_t kPositions = 30, kValueBytes = 400, kLoaders = 6;

std::string prefix_of(std::size_t account) { return "pos:" + std::to_string(10'000'000 + account) + ':'; }
std::string key_of(std::size_t position) {
  return prefix_of(position / kPositions) + std::to_string(10 + position % kPositions);
}

// The same in place of another key, since a table of all keys would cost each read a cache miss.
std::string_view spell(std::size_t position, std::string& key) {
  std::to_chars(&key[4], &key[12], 10'000'000 + position / kPositions);
  std::to_chars(&key[13], &key[15], 10 + position % kPositions);
  return key;
}

// A value is its quantity, and then its position's number.
using Head = std::array<std::int64_t, 2>;
std::string_view bytes_of(const auto& numbers) {
  return {reinterpret_cast<const char*>(&numbers), sizeof numbers};
}

std::int64_t quantity_of(const std::optional<std::string_view>& value, std::size_t position) {
  Head head;
  check(value && value->size() == kValueBytes, "a value is missing or cut");
  std::memcpy(&head, value->data(), sizeof head);
  check(head[1] == std::int64_t(position), "a value is another key's");
  return head[0];
}

// Runs `work` with each number on a thread of its own, and returns the sum of the results.
std::int64_t in_threads(std::size_t count, const auto& work) {
  std::vector<std::future<std::int64_t>> threads;
  threads.reserve(count);
  for (std::size_t each = 0; each < count; ++each)
    threads.push_back(std::async(std::launch::async, work, each));
  std::int64_t sum = 0;
  for (auto& each : threads) sum += each.get();
  return sum;
}

void settle(tidecast::Client& client, std::size_t most_pending) {
  while (client.pending() > most_pending) check(static_cast<bool>(client.next()), "a write failed");
}

// usage: load KEYS SERVER...
void load(std::size_t keys, const Arguments& servers) {
  in_threads(kLoaders, [&](std::size_t loader) -> std::int64_t {
    tidecast::Client client({.servers = servers, .name = "load-" + std::to_string(loader), .timeout = 2min});
    std::string value(kValueBytes, 'v');
    for (std::size_t account = loader; account < keys / kPositions; account += kLoaders) {
      tidecast::Write write;
      for (std::size_t position = account * kPositions; position < (account + 1) * kPositions; ++position)
        write.put(key_of(position),
                  value.replace(0, sizeof(Head), bytes_of(Head{0, std::int64_t(position)})));
      client.submit(write);
      settle(client, 100);
    }
    settle(client, 0);
    return 0;
  });
}

// usage: write KEYS RATE SERVER... Until the end of its input. The first accounts are far busier than the
// rest.
void write(std::size_t keys, double rate, const Arguments& servers) {
  constexpr int kBatch = 32;
  tidecast::Client client({.servers = servers, .name = "trader", .timeout = 2min});
  std::mt19937_64 random(std::random_device{}());
  const auto end = std::async(std::launch::async, [] { std::cin.get(); });
  for (auto due = std::chrono::steady_clock::now(); end.wait_until(due) == std::future_status::timeout;
       due += std::chrono::nanoseconds(std::llround(kBatch * 1e9 / rate))) {
    for (int each = 0; each < kBatch; ++each) {
      const std::size_t pair = std::pow(keys / 2, std::uniform_real_distribution()(random)) - 1;
      const auto quantity = static_cast<std::int64_t>(random() >> 2);
      client.submit(tidecast::Write()
                        .patch(key_of(2 * pair), 0, bytes_of(quantity))
                        .patch(key_of(2 * pair + 1), 0, bytes_of(-quantity)));
    }
    settle(client, 4000);
  }
  settle(client, 0);
}

// usage: covered|uncovered MIRRORS SERVER. It prints the microseconds until all have started, and for a lone
// one also those of a listing. A prefix without its last colon has the same keys, but no group covers it.
void start(std::size_t count, bool is_covered, const Arguments& servers) {
  const auto asked_for = [&](std::size_t account) {
    return prefix_of(account).substr(0, is_covered ? 13 : 12);
  };
  tidecast::Client client({.servers = servers, .timeout = 5min});
  const std::int64_t began = now_ns();
  std::vector<std::optional<tidecast::Mirror>> mirrors(count);
  in_threads(count, [&](std::size_t account) -> std::int64_t {
    mirrors[account] = client.mirror({.prefixes = {asked_for(account)}, .staleness = 2s});
    return 0;
  });
  const std::int64_t started = now_ns();
  for (std::size_t account = 0; account < count; ++account) {
    std::vector<std::string> keys;
    while (keys.size() < kPositions) keys.push_back(key_of(account * kPositions + keys.size()));
    const std::vector<std::string_view> views(keys.begin(), keys.end());
    tidecast::Reading reading;
    for (const std::int64_t deadline = now_ns() + 60s / 1ns; !(reading = mirrors[account]->read(views));)
      check(now_ns() < deadline, "a mirror refuses reads");
    for (std::size_t at = 0, first = account * kPositions; at < kPositions; at += 2) {
      check(
          quantity_of(reading.values[at], first + at) == -quantity_of(reading.values[at + 1], first + at + 1),
          "a mirror has half of a write");
    }
    check(mirrors[account]->list("", 0).values.size() == kPositions, "a mirror has other keys");
  }
  mirrors.clear();
  std::cout << (started - began) / 1000 << ' ';
  if (count > 1) return void(std::cout << "0\n");

  const std::int64_t asked = now_ns();
  std::vector<std::string> listed;
  for (tidecast::Listing page;;) {
    page = client.list(asked_for(0), page.cursor);
    check(page || page.refusal == tidecast::Refusal::stale, "a listing failed");
    for (const auto& key : page.values) listed.emplace_back(*key);
    if (page && page.cursor == 0) break;
  }
  std::cout << (now_ns() - asked) / 1000 << '\n';
  std::ranges::sort(listed);
  check(listed.size() == kPositions, "a listing is wrong");
  for (std::size_t at = 0; at < kPositions; ++at) check(listed[at] == key_of(at), "a listing is wrong");
}

// Reads of `width` keys each, `batch` at a time. Returns how many were served in a second. The template lets
// it time releases whose mirrors have no batches.
template <class Mirror>
std::int64_t read_for_a_second(Mirror& mirror, std::size_t count, std::size_t width, std::size_t batch) {
  std::minstd_rand random(std::random_device{}());
  std::vector<std::size_t> firsts(batch);
  std::vector<tidecast::Range> ranges(batch * width);
  std::vector<tidecast::Query> queries(batch);
  std::vector<std::string> keys(ranges.size(), key_of(0));
  std::int64_t served = 0;
  std::uint64_t newest = 0;
  for (const std::int64_t end = now_ns() + 1s / 1ns; served % 64 != 0 || now_ns() < end;) {
    for (std::size_t at = 0; at < batch; ++at) {
      firsts[at] = random() % (count / width) * width;
      for (std::size_t key = 0; key < width; ++key)
        ranges[at * width + key] = {spell(firsts[at] + key, keys[at * width + key])};
      queries[at] = {std::span(ranges).subspan(at * width, width)};
    }
    tidecast::Reading lone;
    std::span<const tidecast::Reading> readings(&lone, 1);
    if (batch == 1) {
      lone = mirror.read_ranges_after(0, ranges);
    } else if constexpr (requires { mirror.read_batch(queries); }) {
      readings = mirror.read_batch(queries);
    } else {
      return 0;
    }
    for (std::size_t at = 0; at < batch; ++at, ++served) {
      const tidecast::Reading& reading = readings[at];
      check(reading && reading.sequence >= std::exchange(newest, reading.sequence),
            "a read failed, or went back");
      std::int64_t sum = 0;
      for (std::size_t key = 0; key < width; ++key) sum += quantity_of(reading.values[key], firsts[at] + key);
      check(width == 1 || sum == 0, "a reading has half of a write");
    }
  }
  return served;
}

// usage: read KEYS SERVER. It prints the reads a second of one key on one thread and on four, of two keys on
// four, and of one key in batches of 64 on four.
void read(std::size_t count, const Arguments& servers) {
  tidecast::Mirror mirror =
      tidecast::Client({.servers = servers, .timeout = 5min}).mirror({.staleness = 20s});
  for (const auto& [threads, width, batch] : {std::array{1, 1, 1}, {4, 1, 1}, {4, 2, 1}, {4, 1, 64}})
    std::cout << in_threads(threads, [&](std::size_t) {
      return read_for_a_second(mirror, count, width, batch);
    }) << ' ';
}

}  // namespace

int main(int count, char** words) {
  const std::string verb = words[1];
  const std::size_t number = std::stoull(words[2]);
  const Arguments servers(words + (verb == "write" ? 4 : 3), words + count);
  if (verb == "write") write(number, std::stod(words[3]), servers);
  if (verb == "load") load(number, servers);
  if (verb.ends_with("covered")) start(number, verb == "covered", servers);
  if (verb == "read") read(number, servers);
}
