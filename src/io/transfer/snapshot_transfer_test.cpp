#include <sys/socket.h>

#include "transfer/test_rig.hpp"

namespace tidecast::transfer {
namespace {

constexpr auto kSnapshot = log::Transfer::snapshot;
constexpr Request kNever{.position = {UINT64_MAX / 2}};

class SnapshotTransfer : public testing::Test {
 protected:
  SnapshotTransfer() {
    book.on_record = [&](Bytes record) { append(log, record); };
    book.open_epoch(1);
    for (int i = 0; i < 200; ++i) book.churn(2000);
  }

  void start(const Options& options = test_options()) {
    donor.emplace(options, *listener.sockets, book.feed, ring, nullptr);
  }

  void expect_loaded(TestFetcher& replica) {
    replica.fetch(listener.address);
    table::Table table(kTestCapacity);
    replica.splice(table);
    EXPECT_EQ(table.hash(), book.table.hash());
  }

  void begin(TestFetcher& replica, const Request& request) {
    const std::size_t before = donor->snapshots_running();
    replica.fetcher.fetch(listener.address, request);
    wait_until([&] { return replica.take(), donor->snapshots_running() > before; });
  }

  snapshot::TestBook book{kTestCapacity};
  log::Ring ring{kPageBytes};
  Buffer log;
  TestListener listener;
  std::optional<Donor> donor;
};

// Long enough for each end to start its second thread.
class LongSnapshotTransfer : public SnapshotTransfer {
 protected:
  LongSnapshotTransfer() {
    for (int key = 0; book.table.used() < kTestCapacity * 7 / 8; ++key)
      book.put(fmt::format("long {}", key), book.text(kMaxValueBytes / 3));
  }
  void take_most() {
    replica.fetcher.fetch(listener.address, {});
    wait_until([&] { return replica.take(), replica.bytes.size() > Pump::kWorthIt * 5 / 4; });
  }

  TestFetcher replica{kSnapshot, test_options(), allowed_cores()};
};

TEST_F(LongSnapshotTransfer, ArrivesExactlyAfterOneThatWasCancelled) {
  start();
  {
    const auto node = book.run([&] { book.churn(2000); });
    take_most();
    replica.fetcher.cancel();
    wait_until([&] { return donor->snapshots_running() == 0; });
    replica.fetch(listener.address);
  }
  table::Table table(kTestCapacity);
  const log::Point end = replica.splice(table, log);  // It compares the hashes.
  EXPECT_EQ(table.applied(), end.sequence);
  EXPECT_GT(table.used(), 3 * Pump::kWorthIt);
}

TEST_F(LongSnapshotTransfer, ArrivesThoughTheProcessHasLostItsSpareCores) {
  start();
  TestFetcher confined{kSnapshot, test_options(), {CPU_SETSIZE - 1}};
  {
    const auto node = book.run([&] { book.churn(2000); });
    confined.fetch(listener.address);
  }
  table::Table table(kTestCapacity);
  confined.splice(table, log);
  EXPECT_GT(table.used(), 3 * Pump::kWorthIt);
}

TEST_F(LongSnapshotTransfer, EndsWithTheDonorsCause) {
  Options options = test_options();
  options.bytes_per_second = 64 << 20;
  start(options);
  // The feed is polled no more once the snapshot has started, so that cannot end.
  replica.fetcher.fetch(listener.address, {});
  wait_until([&] { return book.feed.poll(book.applied), replica.take(), !replica.bytes.empty(); });
  wait_until([&] { return replica.take(), replica.bytes.size() > Pump::kWorthIt * 5 / 4; });
  book.feed.abort();
  expect_failure(replica.await_end(), "abandoned");
}

TEST_F(SnapshotTransfer, ChangingTableArrivesExactlyAndWithoutTheWrites) {
  for (int i = 0; i < 8; ++i) book.put(std::string(kMaxKeyBytes, 'a' + i), book.text(kMaxValueBytes - i));
  std::map<Position, std::uint64_t> hashes;
  book.on_record = [&](Bytes record) {
    append(log, record);
    hashes[book.applied.position] = book.table.hash();
  };
  const Position least_start = book.applied.position + 1'000'000;
  Options options = test_options();
  options.bytes_per_second = 32 << 20;
  start(options);
  TestFetcher replica(kSnapshot);
  {
    const auto node = book.run([&] {
      book.churn(2000, 32);
      book.put("large", book.text(kMaxValueBytes / 4));
    });
    replica.fetch(listener.address, {.position = least_start});
  }
  table::Table table(kTestCapacity);
  const log::Point end = replica.splice(table, log);
  EXPECT_GT(end.position, least_start);
  EXPECT_EQ(table.applied(), end.sequence);
  EXPECT_EQ(table.hash(), hashes.at(end.position));
  EXPECT_LT(replica.bytes.size(), table.used() * 5 / 4);
  wait_until([&] { return donor->snapshots_given() == 1; });
}

TEST_F(SnapshotTransfer, ThirdFetcherIsTurnedAwayUntilOneLeaves) {
  start();
  const auto node = book.run();
  std::array<std::optional<TestFetcher>, Donor::kMostSnapshots> holders;
  for (auto& holder : holders) begin(holder.emplace(kSnapshot), kNever);
  EXPECT_TRUE(donor->is_busy());
  TestFetcher third(kSnapshot);
  expect_failure(third.fetch(listener.address), "busy");
  holders[0].reset();
  wait_until([&] { return !donor->is_busy(); });
  expect_loaded(third);
}

TEST_F(SnapshotTransfer, AnotherClusterGetsNothing) {
  start();
  donor->set_cluster({1});
  const auto node = book.run();
  TestFetcher stranger(kSnapshot);
  expect_failure(stranger.fetch(listener.address, {.cluster = {2}}), "another cluster");
  EXPECT_TRUE(stranger.bytes.empty());
}

TEST_F(SnapshotTransfer, DonorDiesMidway) {
  start();
  const auto node = book.run();
  TestFetcher replica(kSnapshot);
  begin(replica, kNever);
  donor.reset();
  listener.sockets.reset();
  expect_failure(replica.await_end(), "closed the connection");
  expect_failure(replica.fetch(listener.address), "refused");
}

TEST_F(SnapshotTransfer, DonorStallsMidway) {
  start();
  const auto node = book.run();
  TestFetcher replica(kSnapshot, test_options(300ms));
  expect_failure(replica.fetch(listener.address, kNever), "nothing moved");
}

TEST_F(SnapshotTransfer, DonorThatReloadsSaysSo) {
  start();
  TestFetcher replica(kSnapshot);
  {
    const auto node = book.run();
    begin(replica, kNever);
  }
  wait_until([&] { return book.feed.abort(), donor->snapshots_running() == 0; });
  expect_failure(replica.await_end(), "abandoned");
}

TEST_F(SnapshotTransfer, DonorWithoutAWholeTableGivesUp) {
  start(test_options(300ms));
  expect_failure(TestFetcher(kSnapshot).fetch(listener.address), "not current");
}

TEST_F(SnapshotTransfer, StalledReceiversLoseTheirPlaces) {
  for (int i = 0; i < 64; ++i) book.put("large" + std::to_string(i), book.text(kMaxValueBytes));
  start(test_options(500ms));
  const auto node = book.run();
  TestFetcher first(kSnapshot), second(kSnapshot);
  for (TestFetcher* each : {&first, &second}) begin(*each, {});
  EXPECT_TRUE(donor->is_busy());
  wait_until([&] { return !donor->is_busy(); });
  EXPECT_EQ(donor->snapshots_given(), 0);
}

TEST_F(SnapshotTransfer, AnyKeyOfTheRingIsAcceptedAndNoOther) {
  start(test_options(kPatient, {1, 2}));
  const auto node = book.run();
  TestFetcher rotated(kSnapshot, test_options(kPatient, {2, 1}));
  expect_loaded(rotated);
  expect_failure(TestFetcher(kSnapshot, test_options(kPatient, {3})).fetch(listener.address), "cluster key");
  TestFetcher unknown(kSnapshot, test_options(kPatient, {3, 1}));
  expect_failure(unknown.fetch(listener.address), "closed the connection");
  EXPECT_EQ(unknown.fetcher.bytes_received(), 0);
}

TEST_F(SnapshotTransfer, SilentConnectionsDoNotKeepAFetcherOut) {
  start();
  const auto node = book.run();
  std::vector<Fd> silent(Acceptor::kMostWaiting + 8);
  for (Fd& fd : silent) fd = connect_to(listener.address, kPatient);
  TestFetcher replica(kSnapshot);
  expect_loaded(replica);
  std::array<std::byte, sizeof(Hello) + 1> received{};
  EXPECT_EQ(recv(silent[0].get(), received.data(), received.size(), MSG_WAITALL), sizeof(Hello));
}

// Passes one connection on to `donor`, and flips a bit of what the donor sends.
Buffer relay(const TestListener& listener, const Address& donor, std::size_t damaged_offset) {
  Socket near(listener.accept_one(), kPatient, {});
  Socket far(donor, kPatient, {});
  const auto pass = [](Socket& from, Socket& to, std::size_t size, std::byte flip = {}) {
    Buffer bytes(size);
    from.receive(bytes);
    bytes.back() ^= flip;
    to.send(bytes);
    return bytes;
  };
  pass(far, near, sizeof(Hello));
  Buffer approach = pass(near, far, sizeof(Approach));
  try {
    pass(far, near, damaged_offset + 1, std::byte{0x40});
    for (Buffer bytes(1024);;) near.send(std::span(bytes).first(far.receive_some(bytes)));
  } catch (const Error&) {
    return approach;
  }
}

TEST_F(SnapshotTransfer, DamageIsFoundAndARecordedRequestIsWorthless) {
  start();
  const auto node = book.run();
  TestFetcher replica(kSnapshot);
  const TestListener middle;
  Buffer recorded;
  for (const std::size_t offset : {0, 4, 7, 8, 5000}) {
    const std::jthread relaying([&, offset] { recorded = relay(middle, listener.address, offset); });
    expect_failure(replica.fetch(middle.address), "damaged");
    wait_until([&] { return !donor->is_busy(); });
  }
  Socket again(listener.address, kPatient, {});
  Buffer received(sizeof(Hello));
  again.receive(received);
  again.send(recorded);
  EXPECT_THROW(again.receive(std::span(received).first(1)), Error);
}

TEST_F(SnapshotTransfer, FetcherStopsWhileADonorSaysNothing) {
  std::optional<TestFetcher> replica(std::in_place, kSnapshot, test_options(1h));
  replica->fetcher.fetch(listener.address, {});
  const Fd accepted = listener.accept_one();
  replica.reset();
  char byte = 0;
  EXPECT_EQ(recv(accepted.get(), &byte, 1, 0), 0);
}

TEST_F(SnapshotTransfer, ThrottledTransferArrives) {
  Options options = test_options(2s);
  options.bytes_per_second = 1 << 20;
  start(options);
  const auto node = book.run();
  TestFetcher replica(kSnapshot);
  expect_loaded(replica);
}

TEST(Throttle, SharesItsRateAndBanksLittle) {
  Throttle throttle(1'000'000);
  const Instant start(1h);
  EXPECT_EQ(throttle.reserve(1000, start), 0ms);
  EXPECT_EQ(throttle.reserve(100'000, start), 99ms);
  EXPECT_EQ(throttle.reserve(100'000, start + 50ms), 149ms);
  EXPECT_EQ(throttle.reserve(100'000, start + 1h), 98ms);
}

}  // namespace
}  // namespace tidecast::transfer
