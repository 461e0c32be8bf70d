#include "disk/test_voter.hpp"
#include "transfer/saver.hpp"
#include "transfer/test_rig.hpp"

namespace tidecast::transfer {
namespace {

constexpr auto kLog = log::Transfer::log;
constexpr Epoch kEpoch{1};

class LogTransfer : public testing::Test {
 protected:
  LogTransfer() {
    book.on_record = [&](Bytes record) {
      const Position end = book.applied.position;
      std::ranges::copy(record, ring.claim(end - record.size(), end).begin());
      append(log, record);
      disk.write_to(end);
    };
    book.open_epoch(1);
  }

  void start(const Options& options = test_options()) {
    donor.emplace(options, *listener.sockets, book.feed, ring, &disk);
  }

  // Returns the log's end, once synced.
  Position write(int records) {
    for (int i = 0; i < records; ++i) book.churn(100);
    wait_until([&] { return disk.progress().synced == book.applied.position; });
    return book.applied.position;
  }

  void expect_log(TestFetcher& replica, Position from, Position to) {
    wait_until([&] { return replica.take(), replica.bytes.size() >= to - from; });
    EXPECT_TRUE(std::ranges::equal(replica.bytes, std::span(log).subspan(from.value, to - from)));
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
  donor->offer({kEpoch, committed});
  TestFetcher replica(kLog);
  replica.fetcher.fetch(listener.address, {kEpoch, from});
  EXPECT_EQ(replica.fetcher.fetched().position, from);
  expect_log(replica, from, committed);
  donor->offer({kEpoch, later});
  expect_log(replica, from, later);

  donor->offer({kEpoch.next(), book.applied.position});
  expect_failure(replica.await_end(), "does not offer the log of epoch 1");
  expect_log(replica, from, later);
  EXPECT_EQ(donor->logs_given(), 1);
}

TEST_F(LogTransfer, AReplicasKeyFetchesFromAVoterButGivesNothingToOne) {
  Options replicas = test_options();
  replicas.keys = frame::Keyring(replicas.keys).for_replicas();
  start(test_options());
  const Position end = write(10);
  donor->offer({kEpoch, end});
  TestFetcher replica(kLog, replicas);
  replica.fetcher.fetch(listener.address, {kEpoch, {}});
  expect_log(replica, {}, end);

  const frame::SharedKeyring voters = test_options().keys;
  const Hellos hellos{Hello::draw(voters), Hello::draw(voters)};
  EXPECT_THROW(Messages(replicas.keys, hellos, Side::donor), Error);
  const MessageHeader header{MessageKind::keep_alive};
  Buffer tag(frame::kTagBytes);
  frame::Cipher(frame::derive(frame::Keyring(replicas.keys).keys[0], "transfer donor", bytes_of(hellos)))
      .seal(0, bytes_of(header), {}, {}, tag.data());
  EXPECT_THROW(Messages(voters, hellos, Side::donor).open(header, tag, nullptr), Error);
}

class KeyRotation : public LogTransfer {
 protected:
  // Follows a log, replaces the keys of one end, and expects that nothing written later arrives.
  void expect_end_once_revoked(const Options& donors, const Options& fetchers, const Options& rotated) {
    start(donors);
    const Position before = write(10);
    donor->offer({kEpoch, before});
    TestFetcher replica(kLog, fetchers);
    replica.fetcher.fetch(listener.address, {kEpoch, {}});
    expect_log(replica, {}, before);

    rotated.keys.shared().set(test_options(kPatient, {2}).keys.shared().get());
    donor->offer({kEpoch, write(10)});
    wait_until([&] { return replica.take() || replica.bytes.size() > before.value; });
    EXPECT_EQ(replica.bytes.size(), before.value);
  }
};

TEST_F(KeyRotation, ADonorStopsSealingWithTheOldKey) {
  const Options donors = test_options(kPatient, {1, 2});
  expect_end_once_revoked(donors, test_options(kPatient, {2, 1}), donors);
}

TEST_F(KeyRotation, ADonorStopsGivingToAFetcherThatShowedTheOldKey) {
  const Options donors = test_options(kPatient, {2, 1});
  expect_end_once_revoked(donors, test_options(kPatient, {1, 2}), donors);
}

TEST_F(KeyRotation, AFetcherStopsTrustingADonorWithTheOldKey) {
  const Options fetchers = test_options(kPatient, {1, 2});
  expect_end_once_revoked(test_options(kPatient, {1}), fetchers, fetchers);
}

TEST_F(LogTransfer, LargeValuesPassThroughAFullBuffer) {
  start();
  for (int i = 0; i < 40; ++i) book.put("large", book.text(kMaxValueBytes));
  donor->offer({kEpoch, write(1)});
  TestFetcher replica(kLog);
  replica.fetcher.fetch(listener.address, {kEpoch, {}});
  wait_until([&] { return replica.fetcher.fetched().bytes.size() > snapshot::kMaxBlockBytes; });
  expect_log(replica, {}, book.applied.position);
}

TEST_F(LogTransfer, GoesFromTheDiskToMemoryAndEndsWhenMemoryIsOverwritten) {
  start();
  const auto write_large = [&](int count) {
    for (int i = 0; i < count; ++i) {
      book.put("large", book.text(kMaxValueBytes - i % 2));
      write(0);
    }
    donor->offer({kEpoch, book.applied.position});
  };
  write_large(80);
  ASSERT_GT(ring.oldest(), Position{});
  TestFetcher replica(kLog);
  replica.fetcher.fetch(listener.address, {kEpoch});
  expect_log(replica, {}, book.applied.position);

  write_large(80);  // The offer moves only after the ring has gone round.
  expect_failure(replica.await_end(), "fell behind");
  EXPECT_TRUE(std::ranges::equal(replica.bytes, std::span(log).first(replica.bytes.size())));
}

TEST_F(LogTransfer, NothingIsGivenWithoutAnOffer) {
  start();
  donor->offer({kEpoch, write(10)});
  donor->offer({{}, book.applied.position});
  TestFetcher replica(kLog);
  for (const Epoch epoch : {Epoch{}, kEpoch}) {
    replica.fetcher.fetch(listener.address, {epoch, {}});
    expect_failure(replica.await_end(), "does not offer");
  }
  EXPECT_TRUE(replica.bytes.empty());
}

TEST_F(LogTransfer, IdleTransferOutlivesTheIdleLimitAndWaitsForALaggingDonor) {
  start(test_options(400ms));
  donor->offer({kEpoch, write(1)});
  const Position from = write(1);
  TestFetcher replica(kLog, test_options(1s));
  replica.fetcher.fetch(listener.address, {kEpoch, from});
  wait_until([&, end = Clock::now() + 1200ms] { return replica.take() || Clock::now() > end; });
  EXPECT_FALSE(replica.fetcher.fetched().end);
  donor->offer({kEpoch, write(1)});
  expect_log(replica, from, book.applied.position);
}

TEST_F(LogTransfer, DonorWhoseDiskLagsGivesUp) {
  start(test_options(300ms));
  const Position end = write(1) + 1000;
  ring.restart_at(end);
  donor->offer({kEpoch, end});
  TestFetcher replica(kLog);
  replica.fetcher.fetch(listener.address, {kEpoch, {}});
  expect_failure(replica.await_end(), "disk");
}

TEST_F(LogTransfer, ReplacedAndCancelledTransfersShowNothing) {
  start();
  const Position middle = write(20);
  donor->offer({kEpoch, write(20)});
  const TestListener silent;
  TestFetcher replica(kLog, test_options(1h));
  replica.fetcher.fetch(listener.address, {kEpoch, {}});
  wait_until([&] { return !replica.fetcher.fetched().bytes.empty(); });
  replica.fetcher.fetch(silent.address, {kEpoch, {}});
  EXPECT_TRUE(replica.fetcher.fetched().bytes.empty());
  std::this_thread::sleep_for(20ms);
  replica.fetcher.fetch(listener.address, {kEpoch, middle});
  expect_log(replica, middle, book.applied.position);

  replica.fetcher.cancel();
  donor->offer({kEpoch, write(1)});
  donor.reset();
  EXPECT_TRUE(replica.fetcher.fetched().bytes.empty());
  EXPECT_FALSE(replica.fetcher.fetched().end);
}

TEST_F(LogTransfer, SixtyFourAtOnce) {
  start();
  donor->offer({kEpoch, write(5)});
  std::list<TestFetcher> replicas;
  while (replicas.size() < 64) replicas.emplace_back(kLog).fetcher.fetch(listener.address, {kEpoch});
  for (TestFetcher& replica : replicas) expect_log(replica, {}, book.applied.position);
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
    TestFetcher fetcher(log::Transfer::snapshot);
    fetcher.fetch(listener.address, {.position = end});
    Saver saver(its_disk, {}, progressed);
    const auto begin = [&] {
      saver.begin();
      wait_until([&] { return saver.has_room(); });
    };
    begin();
    saver.append(to_bytes("a snapshot that is given up"));
    begin();
    const log::Point point = fetcher.splice(voter.table, {}, [&](Bytes bytes) { saver.append(bytes); });
    wait_until([&] { return saver.finish(); });
    its_ring.restart_at(point.position);
    its_disk.install(point);
    wait_until([&] { return its_disk.progress().commands_done == 1; });

    TestListener its_listener;
    Donor its_donor(test_options(), *its_listener.sockets, voter.feed, its_ring, &its_disk);
    its_donor.offer({kEpoch, end});
    TestFetcher replica(kLog);
    replica.fetcher.fetch(its_listener.address, {kEpoch, {}});
    EXPECT_TRUE(replica.await_end().is_log_gone);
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
