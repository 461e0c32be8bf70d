// This file defines the C library's calls that change files, so that the real code can be watched between any
// two of them, and made to fail.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include "disk/checkpoint_file.hpp"
#include "disk/promise_file.hpp"
#include "disk/test_power_cuts.hpp"
#include "wal/writer.hpp"

namespace tidecast::disk::test {
namespace {

// Delays writes to a checkpoint, and no other call.
std::atomic<bool> checkpoints_are_slow{false}, checkpoints_hang{false};
// Their thread does not wake.
std::atomic<bool> checkpoints_starve{false};
// What every file system says is free, unless zero.
std::atomic<std::uint64_t> claimed_free_bytes{0};
// The next call of this thread that can set a file's size finds the file cut to this size.
thread_local std::optional<off_t> next_cut;
// Runs before each look of this thread at a file's status.
thread_local const std::function<void()>* before_look = nullptr;
// Each reservation of this thread finds the disk full.
thread_local bool is_disk_full = false;

void cut_if_due(int fd) {
  if (next_cut) ::syscall(SYS_ftruncate, fd, *next_cut);
  next_cut.reset();
}

template <class... Arguments>
long hooked(const Call& call, long number, Arguments... arguments) {
  std::unique_lock lock(calls_mutex);
  if (!hook) lock.unlock();
  errno = lock ? hook(call) : 0;
  return errno != 0 ? -1 : ::syscall(number, arguments...);
}

fs::path path_of(int fd) { return fs::read_symlink(fmt::format("/proc/self/fd/{}", fd)); }

struct State {
  Position end;
  std::uint64_t hash = 0;
  log::Promise promise;
  bool operator==(const State&) const = default;
};

class CrashTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Image {
    fs::path folder;
    std::string step;
    std::vector<State> allowed;
  };

  void SetUp() override {
    set_hook([this](const Call& call) {
      if (call.kind != Call::Kind::write) {
        images.push_back(next);
        images.back().folder = scratch / std::to_string(images.size());
        cuts.copy(images.back().folder);
      }
      cuts.note(call);
      return 0;
    });
  }
  void TearDown() override { set_hook({}); }

  // A crash during `act` may leave the state before or after it, and a later crash only the latter.
  void step(const char* name, const std::function<void()>& act) {
    const State after{log.end().position, log.hash_at(log.end().position), promise};
    expect({.step = name, .allowed = {next.allowed.back(), after}});
    act();
    expect({.step = fmt::format("after {}", name), .allowed = {after}});
  }
  void expect(Image image) {
    const std::lock_guard lock(calls_mutex);
    next = std::move(image);
  }

  void live_through_epoch(Voter& voter, Epoch epoch) {
    promise = {epoch, Incarnation{epoch.value, 1}, true};
    step("save", [&] { voter.save(promise); });
    log.open(epoch);
    step("open", [&] { voter.acknowledge(log); });
    log.write(1 + random.below(3), random.below(2000));
    step("write", [&] { voter.acknowledge(log); });
    const log::Point kept = log.end();
    log.write(2, random.below(3000));
    step("write uncommitted", [&] { voter.sync(log); });
    log.cut(kept);
    step("truncate", [&] { voter.truncate(kept.position); });
  }

  void check(const Image& image) const {
    SCOPED_TRACE(fmt::format("{}: {}", image.folder.filename().string(), image.step));
    Voter voter({.folder = image.folder, .checkpoint_after = kNever}, 1 << 16);
    voter.apply();
    EXPECT_THAT(image.allowed,
                testing::Contains(State{voter.end, voter.table.hash(), voter.disk.recovered().promise}));
  }

  Scratch scratch;
  Options options{.folder = scratch / "voter", .checkpoint_after = 1, .retain_log = 0};
  Random random{GetParam()};
  Log log{GetParam()};
  log::Promise promise;
  PowerCuts cuts{options.folder, GetParam()};
  Image next{.step = "first start", .allowed = {{.hash = log.hash_at({})}}};
  std::vector<Image> images;
};

TEST_P(CrashTest, EveryStepLeavesTheStateBeforeOrAfter) {
  {
    Voter voter(options);
    live_through_epoch(voter, Epoch{1});
    live_through_epoch(voter, Epoch{2});
    step("checkpoint and trim",
         [&] { voter.until([&] { return !fs::exists(wal::segment_path(options.folder, 1)); }); });
    log = Log(~GetParam());  // Another history, which ends earlier or later.
    log.open(Epoch{2});
    log.write(2, GetParam() % 2 == 0 ? 10 : 9000);
    log.commit();
    step("install", [&] { voter.install(log); });
    live_through_epoch(voter, Epoch{3});
  }
  {
    Voter voter(options);
    live_through_epoch(voter, Epoch{4});
  }
  set_hook({});
  EXPECT_GT(images.size(), 60);
  // Side by side, since a start mostly waits.
  constexpr std::size_t kThreads = 4;
  std::vector<std::jthread> checkers;
  checkers.reserve(kThreads);
  for (std::size_t first = 0; first < kThreads; ++first) {
    checkers.emplace_back([this, first] {
      for (std::size_t i = first; i < images.size(); i += kThreads) EXPECT_NO_THROW(check(images[i]));
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashTest, testing::Range<std::uint64_t>(0, 4));

struct Fault {
  const char* file;
  Call::Kind kind;
  int error;
};

class FaultTest : public testing::TestWithParam<Fault> {
 protected:
  void TearDown() override { set_hook({}); }
};

TEST_P(FaultTest, AnErrorIsFinalAndLosesNothingThatWasSynced) {
  const Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = 1 << 20};
  Log log(1);
  log.open(Epoch{1});
  Position synced;
  int tries = 0;
  {
    Voter voter(options);
    voter.acknowledge(log);
    set_hook([&, fault = GetParam()](const Call& call) {
      const bool is_hit =
          call.kind == fault.kind && path_of(call.fd).filename().string().starts_with(fault.file);
      return is_hit && ++tries == 1 ? fault.error : 0;
    });
    const std::string error = error_of([&] {
      for (;; std::this_thread::sleep_for(1ms)) {
        log.write(1, 100'000);
        voter.acknowledge(log);
        voter.save({.epoch = Epoch{1}});
      }
    });
    EXPECT_THAT(error, testing::HasSubstr(GetParam().file));
    EXPECT_THAT(error, testing::HasSubstr(std::generic_category().message(GetParam().error)));
    EXPECT_EQ(error_of([&] { voter.disk.progress(); }), error);
    synced = voter.progress.synced;
  }
  set_hook({});
  EXPECT_EQ(tries, 1);
  Voter voter(options);
  EXPECT_GE(voter.end, synced);
  voter.apply();
  EXPECT_EQ(voter.table.hash(), log.hash_at(voter.end));
}

INSTANTIATE_TEST_SUITE_P(
    Files, FaultTest,
    testing::Values(Fault{"log-", Call::Kind::write, EIO}, Fault{"log-", Call::Kind::sync, EIO},
                    Fault{"spare", Call::Kind::write, EIO}, Fault{"promise", Call::Kind::sync, EIO},
                    Fault{"checkpoint", Call::Kind::write, EIO}, Fault{"checkpoint", Call::Kind::sync, EIO}),
    [](const auto& run) { return std::to_string(run.index); });

class NoRoomTest : public FaultTest {};

TEST_P(NoRoomTest, AWriteThatFindsNoRoomHasTheFolderMadeAgain) {
  const Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = 1 << 20};
  Log log(1);
  log.open(Epoch{1});
  {
    Voter voter(options);
    voter.acknowledge(log);
    set_hook([fault = GetParam(), tries = 0](const Call& call) mutable {
      const bool is_hit =
          call.kind == fault.kind && path_of(call.fd).filename().string().starts_with(fault.file);
      return is_hit && ++tries <= 2 ? fault.error : 0;
    });
    while (!voter.progress.is_lost) {
      log.write(1, 100'000);
      voter.disk.save({.epoch = Epoch{1}});
      voter.submit(log);
      voter.until([&] { return voter.progress.is_lost || voter.progress.synced == voter.end; });
      log.commit();
      voter.apply();
      voter.disk.set_acknowledged(voter.end);
    }
    voter.until([&] {
      voter.disk.remake(voter.applied, voter.end);
      return !voter.progress.is_lost;
    });
  }
  set_hook({});
  Voter voter(options);
  voter.apply();
  EXPECT_EQ(voter.table.hash(), log.hash_at(log.end().position));
}

INSTANTIATE_TEST_SUITE_P(Files, NoRoomTest,
                         testing::Values(Fault{"log-", Call::Kind::write, ENOSPC},
                                         Fault{"log-", Call::Kind::sync, EDQUOT},
                                         Fault{"spare", Call::Kind::write, ENOSPC},
                                         Fault{"promise", Call::Kind::write, ENOSPC},
                                         Fault{"checkpoint", Call::Kind::write, ENOSPC}),
                         [](const auto& run) { return std::to_string(run.index); });

// Each write to blocks that are only reserved adds the file's metadata to its sync.
TEST(NewSegments, AreZeroedAheadOfSmallBatchesOnly) {
  const auto first_writes = [](std::size_t value_bytes) {
    const Scratch scratch;
    Log log(1);
    log.open(Epoch{1});
    Voter voter({.folder = scratch / "voter", .checkpoint_after = kNever});
    int count = 0;
    std::uint64_t written = 0;
    set_hook([&](const Call& call) {
      if (call.kind != Call::Kind::write || !wal::segment_number(path_of(call.fd))) return 0;
      count += call.offset + call.size > written;
      written = std::max(written, call.offset + call.size);
      return 0;
    });
    for (int batch = 0; batch < 8; ++batch) {
      log.write(1, value_bytes);
      voter.acknowledge(log);
    }
    set_hook({});
    return count;
  };
  EXPECT_EQ(first_writes(10'000), 1);
  EXPECT_EQ(first_writes(200'000), 8);
}

TEST(SlowCheckpoints, HoldBackALogThatWouldOutgrowItsBound) {
  constexpr std::uint64_t kLead = 2 << 20;
  constexpr std::uint64_t kTable = 2 << 20;
  constexpr std::uint64_t kSegmentsOfSlack = 10 * wal::kLeastSegmentBytes;
  const Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = kLead, .retain_log = 0};
  Log log(1);
  log.open(Epoch{1});
  std::uint64_t most = 0;
  checkpoints_are_slow = true;
  {
    Voter voter(options);
    while (log.end().position.value < 64 << 20) {
      log.write(4, kTable / 8);
      voter.acknowledge(log);
      most = std::max(most, voter.disk.statistics().log_bytes);
    }
  }
  checkpoints_are_slow = false;
  EXPECT_LE(most, 2 * (kLead + kTable) + kSegmentsOfSlack);

  Voter voter(options);
  voter.apply();
  EXPECT_EQ(voter.table.hash(), log.hash_at(log.end().position));
}

bool syncs_within(Voter& voter, Duration limit) {
  voter.until(
      [&, end = Clock::now() + limit] { return voter.progress.synced == voter.end || Clock::now() > end; });
  return voter.progress.synced == voter.end;
}

bool is_starved() {
  std::array<char, 16> name{};
  return checkpoints_starve && pthread_getname_np(pthread_self(), name.data(), name.size()) == 0 &&
         std::string_view(name.data()) == "checkpoint";
}

// Writes until the log is held, and returns how much.
std::uint64_t write_until_held(Voter& voter, Log& log, std::uint64_t most) {
  for (voter.submit(log); syncs_within(voter, 1s) && log.end().position.value < most; voter.submit(log)) {
    voter.acknowledge(log);
    log.write(4, 256 << 10);
  }
  return log.end().position.value;
}

TEST(SlowCheckpoints, HoldBackTheLogThoughTheirThreadGetsNoCpu) {
  const Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = 2 << 20, .retain_log = 0};
  Log log(1);
  log.open(Epoch{1});
  checkpoints_starve = true;
  Voter voter(options);
  EXPECT_LT(write_until_held(voter, log, 32 << 20), 8U << 20);
  checkpoints_starve = false;
  EXPECT_TRUE(syncs_within(voter, 30s));
}

TEST(SlowCheckpoints, HoldNoLogThatAnElectionWaitsFor) {
  const Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = 2 << 20, .retain_log = 0};
  Log log(1);
  log.open(Epoch{1});
  Voter voter(options);
  checkpoints_hang = true;
  EXPECT_LT(write_until_held(voter, log, 256 << 20), 256U << 20) << "the log was never held";
  voter.disk.set_electing(true);
  EXPECT_TRUE(syncs_within(voter, 30s));
  checkpoints_hang = false;
}

TEST(SmallDisk, TakesNoSnapshotWhoseWritesLeaveNoRoomForTheNextCheckpoint) {
  const Scratch scratch;
  Voter voter({.folder = scratch / "voter"});
  voter.disk.set_loaded_bytes(8 << 20);
  const auto is_taken = [&](std::size_t bytes) {
    claimed_free_bytes = (32 << 20) - bytes;
    std::atomic<bool> is_saved{false};
    const std::jthread saver([&](const std::stop_token& stop) {
      error_of([&] {
        voter.disk.receive_snapshot([&](const Sink& sink) { sink(Buffer(bytes)); }, stop);
        is_saved = true;
      });
    });
    voter.until([&] { return is_saved || voter.disk.is_snapshot_blocked(); });
    return is_saved.load();
  };
  EXPECT_TRUE(is_taken(12 << 20));
  EXPECT_FALSE(is_taken(24 << 20));
  claimed_free_bytes = 0;
}

TEST(SmallDisk, KeepsACheckpointsRoomFromABacklogThatATruncationWaitsBehind) {
  const Scratch scratch;
  Log log(1);
  log.open(Epoch{1});
  checkpoints_starve = true;
  Voter voter({.folder = scratch / "voter"}, 32 << 20);
  voter.acknowledge(log);
  voter.disk.set_table_bytes(8 << 20);
  claimed_free_bytes = 9 << 20;
  for (int i = 0; i < 16; ++i) log.write(4, 256 << 10);
  const Position kept = log.end().position;
  log.write(1, 100);
  voter.submit(log);
  voter.disk.truncate(voter.end = kept);
  EXPECT_FALSE(syncs_within(voter, 1500ms));
  claimed_free_bytes = 0;
  checkpoints_starve = false;
  EXPECT_TRUE(syncs_within(voter, 30s));
}

// Its parameter is the size that is left.
class HiddenCut : public testing::TestWithParam<off_t> {
 protected:
  void TearDown() override {
    next_cut.reset();
    is_disk_full = false;
    set_hook({});
  }
  // It ends with zeros, which look the same after a cut.
  void begin(CheckpointWriter& checkpoint) const {
    checkpoint.append(Buffer(100'000, std::byte{1}));
    checkpoint.append(Buffer((1 << 20) - 100'000));
  }
  // Takes a segment of that size, and fills more of it than any cut leaves.
  wal::SegmentWriter begin_segment(std::uint64_t size) {
    wal::SegmentWriter writer(
        catalog, [this, size] { return wal::create_spare(locked.directory(), 1, size, 2 * size); });
    append(writer, 200'000);
    return writer;
  }
  void append(wal::SegmentWriter& writer, std::size_t bytes) {
    const Position from = log.end().position;
    log.write(1, bytes);
    writer.append(log.range(from, log.end().position));
    writer.sync();
  }

  Scratch scratch;
  Folder locked{scratch / "voter", Folder::Access::create};
  wal::Catalog catalog{locked.directory(), {}, {}};
  Log log{1};
};

TEST_P(HiddenCut, IsNoticedWhenACheckpointGrows) {
  for (const bool is_full : {false, true}) {
    CheckpointWriter checkpoint(locked.unfinished("checkpoint"));
    begin(checkpoint);
    next_cut = GetParam();
    is_disk_full = is_full;
    EXPECT_THROW(checkpoint.append(Buffer(1)), wal::Missing);
  }
}

TEST_P(HiddenCut, IsNoticedWhenACheckpointEnds) {
  CheckpointWriter checkpoint(locked.unfinished("checkpoint"));
  begin(checkpoint);
  next_cut = GetParam();
  EXPECT_THROW(checkpoint.finish(), wal::Missing);
}

TEST_P(HiddenCut, IsNoticedWhenASegmentGrows) {
  wal::SegmentWriter writer = begin_segment(1 << 20);
  next_cut = GetParam();
  EXPECT_THROW(writer.grow(), wal::Missing);
}

TEST_P(HiddenCut, IsNoticedWhenAWriteReachesASegmentsEnd) {
  wal::SegmentWriter writer = begin_segment(1 << 20);
  set_hook([](const Call& call) {
    if (call.kind == Call::Kind::write) ::syscall(SYS_ftruncate, call.fd, GetParam());
    return 0;
  });
  EXPECT_THROW(append(writer, 100), wal::Missing);  // The zeros after a small batch reach it.
}

INSTANTIATE_TEST_SUITE_P(Sizes, HiddenCut, testing::Values(0, 2 * wal::kBlock, wal::kBlock + 99'999));

// A table of small entries is several times the size of its stream.
TEST(CheckpointRoom, NeedBeNoMoreThanItsStreamsWhateverWasExpected) {
  const Scratch scratch;
  const Folder folder(scratch / "voter", Folder::Access::create);
  const Buffer piece(WriteBehind::kPieceBytes, std::byte{1});
  for (const std::uint64_t pieces : {30, 31, 32}) {
    const std::uint64_t size = pieces * piece.size();
    CheckpointWriter checkpoint(folder.unfinished("checkpoint"), 3 * size);
    quota_bytes = size + piece.size() / 2;
    EXPECT_NO_THROW(while (checkpoint.stream_bytes() < size) checkpoint.append(piece));
    EXPECT_THROW(checkpoint.append(piece), wal::Blocked);
    quota_bytes = 0;
  }
}

// Cuts the draft to nothing before each look that `publish` takes, in turn. `make` returns that call.
void expect_every_cut_noticed(const char* stem,
                              const std::function<std::function<void()>(const Folder&)>& make) {
  for (int cut_at = 0; true; ++cut_at) {
    const Scratch scratch;
    const Folder folder(scratch / "voter", Folder::Access::create);
    folder.guard();
    const std::string draft = folder.unfinished(stem).string();
    const std::function<void()> publish = make(folder);
    int looks = 0;
    bool is_cut = false;
    const std::function<void()> cut = [&] {
      if (looks++ == cut_at) is_cut = ::truncate(draft.c_str(), 0) == 0;
    };
    bool is_noticed = false;
    before_look = &cut;
    try {
      publish();
      folder.directory().check();
    } catch (const wal::Missing&) {
      is_noticed = true;
    }
    before_look = nullptr;
    EXPECT_EQ(is_noticed, is_cut) << "at look " << cut_at;
    if (looks <= cut_at) return;
  }
}

TEST(CutDraft, OfACheckpointIsNoticed) {
  expect_every_cut_noticed("checkpoint", [](const Folder& folder) {
    const auto checkpoint = std::make_shared<CheckpointWriter>(folder.unfinished("checkpoint"));
    checkpoint->append(Buffer(100'000, std::byte{1}));
    checkpoint->finish();
    return [checkpoint, &folder] { checkpoint->publish(folder.checkpoint(), {}); };
  });
}

TEST(CutDraft, OfASpareIsNoticed) {
  expect_every_cut_noticed("spare", [](const Folder& folder) {
    return [&folder] { wal::create_spare(folder.directory(), 1, 1 << 20, 1 << 20); };
  });
}

TEST(CutDraft, OfAPromiseIsNoticed) {
  expect_every_cut_noticed("promise", [](const Folder& folder) {
    const auto promise = std::make_shared<PromiseFile>(PromiseFile::draft(folder, {}, {}));
    return [promise, &folder] { promise->publish(folder); };
  });
}

}  // namespace

extern "C" {
int ftruncate(int fd, off_t size) noexcept {
  cut_if_due(fd);
  return static_cast<int>(::syscall(SYS_ftruncate, fd, size));
}
// The library's header defines a type of that name.
int watched_statx(int folder, const char* name, int flags, unsigned mask, void* status) __asm__("statx");
int watched_statx(int folder, const char* name, int flags, unsigned mask, void* status) {
  if (before_look) (*before_look)();
  return static_cast<int>(::syscall(SYS_statx, folder, name, flags, mask, status));
}
int fstatvfs(int fd, struct statvfs* system) noexcept {
  const int result = ::statvfs(fmt::format("/proc/self/fd/{}", fd).c_str(), system);
  if (const std::uint64_t free = claimed_free_bytes; free > 0) system->f_bavail = free / system->f_frsize;
  return result;
}
ssize_t pwrite(int fd, const void* data, std::size_t size, off_t offset) {
  if (checkpoints_are_slow && path_of(fd).filename() == "checkpoint.tmp") std::this_thread::sleep_for(40ms);
  while (checkpoints_hang && path_of(fd).filename() == "checkpoint.tmp") std::this_thread::sleep_for(1ms);
  return hooked({Call::Kind::write, fd, static_cast<std::uint64_t>(offset), size}, SYS_pwrite64, fd, data,
                size, offset);
}
// The library's header defines a function of that name.
ssize_t failing_pread(int fd, void* data, std::size_t size, off_t offset) __asm__("pread");
ssize_t failing_pread(int fd, void* data, std::size_t size, off_t offset) {
  struct stat status{};
  if (stalling_file != 0 && ::fstat(fd, &status) == 0 && status.st_ino == stalling_file) {
    stalling_file = 0;
    std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  }
  if (unreadable_file != 0 && ::fstat(fd, &status) == 0 && status.st_ino == unreadable_file &&
      offset <= unreadable_byte && std::cmp_less(unreadable_byte - offset, size)) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, fd, data, size, offset);
}
int posix_fallocate(int fd, off_t offset, off_t size) {
  cut_if_due(fd);
  if (is_disk_full) return ENOSPC;
  if (const std::uint64_t quota = quota_bytes; quota > 0) {
    std::uint64_t taken = size;
    for (const auto& file : std::filesystem::directory_iterator(path_of(fd).parent_path())) {
      if (struct stat status{}; ::stat(file.path().c_str(), &status) == 0) taken += status.st_size;
    }
    if (taken > quota) return EDQUOT;
  }
  return ::syscall(SYS_fallocate, fd, 0, offset, size) == 0 ? 0 : errno;
}
int fallocate(int fd, int mode, off_t offset, off_t size) {
  for (; freeing_hangs; std::this_thread::sleep_for(1ms)) freeing_has_hung = true;
  return static_cast<int>(::syscall(SYS_fallocate, fd, mode, offset, size));
}
int nanosleep(const timespec* time, timespec* left) {
  while (is_starved()) ::syscall(SYS_nanosleep, time, nullptr);
  return static_cast<int>(::syscall(SYS_nanosleep, time, left));
}
int fdatasync(int fd) { return hooked({Call::Kind::sync, fd}, SYS_fdatasync, fd); }
int fsync(int fd) { return hooked({Call::Kind::sync, fd}, SYS_fsync, fd); }
int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) noexcept {
  return hooked({Call::Kind::name}, SYS_renameat2, from_folder, from, to_folder, to, flags);
}
int unlinkat(int folder, const char* name, int flags) noexcept {
  return hooked({Call::Kind::name}, SYS_unlinkat, folder, name, flags);
}
}

}  // namespace tidecast::disk::test
