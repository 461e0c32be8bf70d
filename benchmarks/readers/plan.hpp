// What the C++ programs of benchmarks/reads.py share. Their arguments are SERVERS TABLE PLAN SECONDS.
//
// The plan lists accounts. Account N has 400 bytes, which begin with `number`, N, and `limit`, 3N + 1. Writes
// add to `used`, which follows.
#pragma once

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>
#include <tidecast/client.hpp>

using namespace tidecast;
using Clock = std::chrono::steady_clock;

struct Account {
  std::int64_t number;
  std::string key;
};

struct Plan {
  explicit Plan(char** arguments) : table(arguments[2]), seconds(std::atof(arguments[4])) {
    std::istringstream servers(arguments[1]);
    for (std::string server; std::getline(servers, server, ',');) options.servers.push_back(server);
    std::ifstream file(arguments[3]);
    for (std::int64_t number = 0; file >> number;)
      accounts.push_back({number, "account:" + std::to_string(number)});
  }

  // `step` makes `size` checks, from that account on, and returns how many were refused.
  void time(const char* row, std::size_t size, auto step, std::size_t threads = 1) const {
    std::atomic<std::size_t> checks = 0, refused = 0;
    step(accounts.data());
    const auto began = Clock::now();
    const auto loop = [&](std::size_t at) {
      std::size_t own = 0, own_refused = 0;
      for (; own % 64 != 0 || Clock::now() - began < seconds; own += size, at += size) {
        if (at + size > accounts.size()) at = 0;
        own_refused += step(&accounts[at]);
      }
      checks += own, refused += own_refused;
    };
    std::vector<std::jthread> others;
    for (std::size_t each = 1; each < threads; ++each)
      others.emplace_back(loop, each * accounts.size() / threads);
    loop(0);
    others.clear();
    const std::chrono::duration<double, std::nano> took = Clock::now() - began;
    std::printf("C++ %s\t%.0f\t%zu\n", row, took.count() / (checks - refused), refused.load());
  }

  ClientOptions options;
  std::string table;
  std::chrono::duration<double> seconds;
  std::vector<Account> accounts;
};

inline void expect(bool holds) {
  if (!holds) std::fputs("a wrong answer\n", stderr), std::abort();
}

// Both return whether the read was refused.
inline bool judge(const Reading& reading, const Account& account) {
  const std::int64_t start[] = {account.number, 3 * account.number + 1};
  expect(!reading ||
         (reading.values[0]->size() == 400 && !std::memcmp(reading.values[0]->data(), start, sizeof start)));
  return !reading;
}

inline bool judge(const FieldReading& reading, const Account& account) {
  expect(!reading ||
         (reading.fields[0].integer() == 3 * account.number + 1 && reading.fields[1].integer() >= 0));
  return !reading;
}

inline bool check_one(auto& source, const Account& account) {
  return judge(source.read_fields({{account.key, "limit"}, {account.key, "used"}}), account);
}

inline void time_batches(const Plan& plan, const std::string& name, auto& source, std::size_t size,
                         SequenceNumber after = 0) {
  std::vector<Range> ranges(size);
  std::vector<Query> queries(size);
  std::vector<std::array<Field, 2>> fields(size);
  std::vector<FieldQuery> named(size);
  const auto judge_all = [](const auto& readings, const Account* account) {
    std::size_t refused = 0;
    for (const auto& reading : readings) refused += judge(reading, *account++);
    return refused;
  };
  const std::string row = name + " x" + std::to_string(size);
  plan.time((row + " value").c_str(), size, [&](const Account* first) {
    for (std::size_t at = 0; at < size; ++at) queries[at] = {{&(ranges[at] = {first[at].key}), 1}, after};
    return judge_all(source.read_batch(queries), first);
  });
  plan.time((row + " fields").c_str(), size, [&](const Account* first) {
    for (std::size_t at = 0; at < size; ++at)
      named[at] = {fields[at] = {{{first[at].key, "limit"}, {first[at].key, "used"}}}, after};
    return judge_all(source.read_fields_batch(named), first);
  });
}
