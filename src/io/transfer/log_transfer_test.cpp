#include "disk/test_voter.hpp"
#include "transfer/test_rig.hpp"

namespace tidecast::transfer {
namespace {

using Result = log::FetchEnd::Result;

constexpr Epoch kEpoch{1};

class LogTransfer : public testing::Test {
 protected:
  LogTransfer() {
    book.on_record = [&](Bytes record) {
      const Position end = book.applied.position;
      std::ranges::copy(record, ring.range(end - record.size(), end).begin());
      append(log, record);
      disk.write_to(end);
    };
    book.open_epoch(1);
  }

  void start(const Options& options = test_options()) {
    donor.emplace(options, std::move(listener.fd), book.feed, &disk);
  }

  // Returns the log's end, once synced.
  Position write(int records) {
    for (int i = 0; i < records; ++i) book.churn(100);
    wait_until([&] { return disk.progress().synced == book.applied.position; });
    return book.applied.position;
  }

  void expect_log(TestFetcher& replica, Position from, Position to) {
    wait_until([&] { return replica.take_log(), replica.log.size() >= to - from; });
    EXPECT_TRUE(std::ranges::equal(replica.log, std::span(log).subspan(from.value, to - from)));
  }

  Scratch folder;
  snapshot::TestBook book{kTestCapacity};
  log::Ring ring{16 << 20};
  Doorbell progressed;
  disk::Disk disk{{.folder = folder / "data"}, book.table, ring, book.feed, progressed};
  Buffer log;
  TestListener listener;
  std::optional<Donor> donor;
};

TEST_F(LogTransfer, FollowsTheCommittedEndAndNoFurther) {
  start();
  const Position from = write(10);
  const Position committed = write(10);
  const Position later = write(10);
  write(10);
  donor->offer(kEpoch, committed);
  TestFetcher replica;
  replica.fetcher.fetch_log(listener.address, kEpoch, from);
  EXPECT_EQ(replica.fetcher.peek().position, from);
  expect_log(replica, from, committed);
  donor->offer(kEpoch, later);
  expect_log(replica, from, later);

  donor->offer(kEpoch.next(), book.applied.position);
  expect_failure(replica.await_ending(), "does not offer the log of epoch 1");
  expect_log(replica, from, later);
  EXPECT_EQ(donor->logs_given(), 1);
}

TEST_F(LogTransfer, LargeValuesPassThroughAFullBuffer) {
  start();
  for (int i = 0; i < 40; ++i) book.put("large", book.text(kMaxValueBytes));
  donor->offer(kEpoch, write(1));
  TestFetcher replica;
  replica.fetcher.fetch_log(listener.address, kEpoch, {});
  wait_until([&] { return replica.fetcher.peek().bytes.size() > (4 << 20) - kMaxMessageBytes; });
  expect_log(replica, {}, book.applied.position);
}

TEST_F(LogTransfer, NothingIsGivenWithoutAnOffer) {
  start();
  donor->offer(kEpoch, write(10));
  donor->offer({}, book.applied.position);
  TestFetcher replica;
  for (const Epoch epoch : {Epoch{}, kEpoch}) {
    replica.fetcher.fetch_log(listener.address, epoch, {});
    expect_failure(replica.await_ending(), "does not offer");
  }
  EXPECT_TRUE(replica.log.empty());
}

TEST_F(LogTransfer, IdleTransferOutlivesTheIdleLimitAndWaitsForALaggingDonor) {
  start(test_options(400ms));
  donor->offer(kEpoch, write(1));
  const Position from = write(1);
  TestFetcher replica(test_options(1s));
  replica.fetcher.fetch_log(listener.address, kEpoch, from);
  std::this_thread::sleep_for(1200ms);
  EXPECT_FALSE(replica.fetcher.take_ending());
  donor->offer(kEpoch, write(1));
  expect_log(replica, from, book.applied.position);
}

TEST_F(LogTransfer, DonorWhoseDiskLagsGivesUp) {
  start(test_options(300ms));
  donor->offer(kEpoch, write(1) + 1000);
  TestFetcher replica;
  replica.fetcher.fetch_log(listener.address, kEpoch, {});
  expect_failure(replica.await_ending(), "disk");
}

TEST_F(LogTransfer, ReplacedAndCancelledTransfersShowNothing) {
  start();
  const Position middle = write(20);
  donor->offer(kEpoch, write(20));
  const TestListener silent;
  TestFetcher replica(test_options(1h));
  replica.fetcher.fetch_log(listener.address, kEpoch, {});
  wait_until([&] { return !replica.fetcher.peek().bytes.empty(); });
  replica.fetcher.fetch_log(silent.address, kEpoch, {});
  EXPECT_TRUE(replica.fetcher.peek().bytes.empty());
  std::this_thread::sleep_for(20ms);
  replica.fetcher.fetch_log(listener.address, kEpoch, middle);
  expect_log(replica, middle, book.applied.position);

  replica.fetcher.cancel_log();
  donor->offer(kEpoch, write(1));
  donor.reset();
  EXPECT_TRUE(replica.fetcher.peek().bytes.empty());
  EXPECT_FALSE(replica.fetcher.take_ending());
}

TEST_F(LogTransfer, SixtyFourAtOnce) {
  start();
  donor->offer(kEpoch, write(5));
  std::vector<std::unique_ptr<Inlet>> inlets(64);
  for (auto& inlet : inlets) {
    inlet = std::make_unique<Inlet>(test_options(), listener.address, MessageKind::want_log, Request{kEpoch},
                                    std::stop_token{});
  }
  Buffer received(log.size() + kMaxMessageBytes);
  for (const auto& inlet : inlets) {
    for (std::size_t size = 0; size < log.size();) size += inlet->receive(&received[size]).size;
    EXPECT_TRUE(std::ranges::equal(std::span(received).first(log.size()), log));
  }
  EXPECT_EQ(donor->logs_given(), 64);
}

TEST_F(LogTransfer, VoterInstallsASnapshotAndThenLacksTheLogBeforeIt) {
  start();
  const Position end = write(50);
  const auto node = book.run();
  const Scratch other;
  {
    snapshot::TestBook voter(kTestCapacity);
    log::Ring its_ring(16 << 20);
    disk::Disk its_disk({.folder = other / "data"}, voter.table, its_ring, voter.feed, progressed);
    Fetcher fetcher(test_options(), voter.table, &its_disk, progressed);
    fetcher.fetch_snapshot(listener.address, end);
    std::optional<log::FetchEnd> ending;
    wait_until([&] { return (ending = fetcher.take_ending()).has_value(); });
    ASSERT_EQ(ending->result, Result::loaded) << ending->cause;
    its_disk.install(ending->point);
    wait_until([&] { return its_disk.progress().commands_done == 1; });

    TestListener its_listener;
    Donor its_donor(test_options(), std::move(its_listener.fd), voter.feed, &its_disk);
    its_donor.offer(kEpoch, end);
    TestFetcher replica;
    replica.fetcher.fetch_log(its_listener.address, kEpoch, {});
    EXPECT_EQ(replica.await_ending().result, Result::log_gone);
  }
  snapshot::TestBook restarted(kTestCapacity);
  log::Ring its_ring(16 << 20);
  const disk::Disk its_disk({.folder = other / "data"}, restarted.table, its_ring, restarted.feed,
                            progressed);
  EXPECT_EQ(its_disk.recovered().applied.position, end);
  EXPECT_EQ(restarted.table.hash(), book.table.hash());
}

}  // namespace
}  // namespace tidecast::transfer
