// For tests: a donor and fetchers on loopback.
#pragma once

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include "snapshot/splicer.hpp"
#include "snapshot/test_book.hpp"
#include "transfer/donor.hpp"
#include "transfer/fetcher.hpp"
#include "transfer/inlet.hpp"

namespace tidecast::transfer {

constexpr std::uint64_t kTestCapacity = 32 << 20;
// For tests in which a transfer must not be given up, however slow the machine.
constexpr Duration kPatient = 60s;

inline Options test_options(Duration idle_limit = kPatient, std::initializer_list<int> keys = {1}) {
  Options options{.idle_limit = idle_limit};
  frame::Keyring ring;
  for (const int key : keys) ring.keys.push_back({static_cast<std::byte>(key)});
  options.keys = ring;
  return options;
}

struct TestListener {
  // For a test that plays the donor itself.
  Fd accept_one() const {
    await_events(sockets->fds()[0], POLLIN, kPatient);
    return Fd(accept(sockets->fds()[0], nullptr, nullptr));
  }

  std::optional<Listeners> sockets{
      std::in_place, std::vector<Listeners::Locate>{[] { return Address::parse("127.0.0.1:0"); }}};
  Address address = sockets->addresses().get()->front();
};

inline void wait_until(const std::function<bool()>& holds) {
  for (const Instant deadline = Clock::now() + kPatient; !holds(); std::this_thread::sleep_for(200us)) {
    if (Clock::now() > deadline) fail("waited in vain");
  }
}

struct TestFetcher {
  explicit TestFetcher(log::Transfer kind, const Options& options = test_options(),
                       std::vector<int> spare_cores = {})
      : fetcher(options, kind, std::move(spare_cores)) {}

  // Takes what has arrived. Returns the end, if there will be no more.
  std::optional<log::FetchEnd> take() {
    const log::Fetched fetched = fetcher.fetched();
    append(bytes, fetched.bytes);
    fetcher.consume(fetched.bytes.size());
    return fetched.end ? std::optional(*fetched.end) : std::nullopt;
  }

  log::FetchEnd await_end() {
    std::optional<log::FetchEnd> end;
    wait_until([&] { return (end = take()).has_value(); });
    return *end;
  }

  log::FetchEnd fetch(const Address& donor, const Request& request = {}) {
    bytes.clear();
    fetcher.fetch(donor, request);
    return await_end();
  }

  // Loads the snapshot that has arrived. `log` starts at position 0.
  log::Point splice(table::Table& table, Bytes log = {}, const Sink& copy = {}) const {
    snapshot::Splicer splicer(table, copy);
    for (Bytes rest = bytes; !splicer.is_done();) {
      const std::size_t taken = splicer.take(rest);
      if (taken == 0) fail("the snapshot is cut short");
      rest = rest.subspan(taken);
      if (splicer.owed() > 0) splicer.replay(log.subspan(splicer.point()->position.value, splicer.owed()));
    }
    return *splicer.point();
  }

  Buffer bytes;
  Fetcher fetcher;
};

inline void expect_failure(const log::FetchEnd& end, const std::string& cause) {
  EXPECT_FALSE(end.is_log_gone);
  EXPECT_THAT(end.cause, testing::HasSubstr(cause));
}

}  // namespace tidecast::transfer
