// For tests: a donor and fetchers on loopback.
#pragma once

#include <gmock/gmock.h>

#include "snapshot/test_book.hpp"
#include "transfer/donor.hpp"
#include "transfer/fetcher.hpp"

namespace tidecast::transfer {

constexpr std::uint64_t kTestCapacity = 32 << 20;
// For tests in which a transfer must not be given up, however slow the machine.
constexpr Duration kPatient = 60s;

inline Options test_options(Duration idle_limit = kPatient, std::initializer_list<int> keys = {1}) {
  Options options{.idle_limit = idle_limit};
  for (const int key : keys) options.keys.keys.push_back({static_cast<std::byte>(key)});
  return options;
}

struct TestListener {
  Fd fd = listen_on(Address::parse("127.0.0.1:0"));
  Address address = local_address(fd.get());
};

inline void wait_until(const std::function<bool()>& holds) {
  for (const Instant deadline = Clock::now() + kPatient; !holds(); std::this_thread::sleep_for(200us)) {
    if (Clock::now() > deadline) fail("waited in vain");
  }
}

struct TestFetcher {
  explicit TestFetcher(const Options& options = test_options(), std::uint64_t capacity = kTestCapacity)
      : table(capacity), fetcher(options, table, nullptr, progressed) {}

  log::FetchEnd await_ending() {
    std::optional<log::FetchEnd> ending;
    wait_until([&] { return take_log(), (ending = fetcher.take_ending()).has_value(); });
    return *ending;
  }

  log::FetchEnd fetch_snapshot(const Address& donor, Position least_end = {}) {
    fetcher.fetch_snapshot(donor, least_end);
    return await_ending();
  }

  void take_log() {
    const Bytes bytes = fetcher.peek().bytes;
    append(log, bytes);
    fetcher.consume(bytes.size());
  }

  Doorbell progressed;
  table::Table table;
  Buffer log;
  Fetcher fetcher;
};

inline void expect_failure(const log::FetchEnd& ending, const std::string& cause) {
  EXPECT_EQ(ending.result, log::FetchEnd::Result::failed);
  EXPECT_THAT(ending.cause, testing::HasSubstr(cause));
}

}  // namespace tidecast::transfer
