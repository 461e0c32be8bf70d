// A table's file and its memory, as other programs can reach them.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/test_open_bug.hpp"
#include "table/files.hpp"
#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kCapacity = 4 << 20;

void fill(Table& table, std::string_view value) {
  table.clear();
  ASSERT_TRUE(table.put(user("key"), to_bytes(value), {1}));
  table.publish({1});
  serve(table);
}

// Returns the exit status of a child that runs `work`.
int in_child(const std::function<int()>& work) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(work());
  int status = 0;
  ::waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

bool comes_to_map_no_table() {
  for (const Instant end = Clock::now() + 20s; Clock::now() < end; std::this_thread::sleep_for(1ms)) {
    std::ifstream maps("/proc/self/maps");
    if (std::string(std::istreambuf_iterator(maps), {}).find("tidecast-table") == std::string::npos)
      return true;
  }
  return false;
}

TEST_F(TableFileTest, NoDescriptorCanChangeOrCutIt) {
  Table table(file, kCapacity);
  bool is_late = false;
  const Delivery delivery = Delivery::ask(file, 20s, is_late).value();
  std::vector<Fd> pieces;
  while (Fd piece = delivery.take_piece()) pieces.push_back(std::move(piece));
  ASSERT_GT(pieces.size(), 1U);
  for (const Fd& piece : pieces) {
    const Fd other(::open(path_of(piece).c_str(), O_RDWR));
    ASSERT_TRUE(other);
    EXPECT_EQ(::pwrite(other.get(), "x", 1, 0), -1);
    EXPECT_EQ(::ftruncate(other.get(), 0), -1);
    EXPECT_EQ(::fallocate(other.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPageBytes), -1);
    EXPECT_THROW(Mapping(kPageBytes, PROT_WRITE, MAP_SHARED, other.get()), Error);
    const Mapping readable(kPageBytes, PROT_READ, MAP_SHARED, other.get());
    EXPECT_EQ(::mprotect(readable.data(), kPageBytes, PROT_WRITE), -1);
    EXPECT_EQ(::madvise(readable.data(), kPageBytes, MADV_REMOVE), -1);
  }
}

TEST_F(TableFileTest, ATruncationHarmsNoReaderEvenIfItBlocksSignals) {
  Table table(file, kCapacity);
  fill(table, "value");
  Reader reader = Reader::open(file);
  std::thread([&] {
    ASSERT_TRUE(reader.read({}));
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::filesystem::resize_file(writable(file), 0);
    EXPECT_THAT(reader.read({"key"}).values, ElementsAre("value"));
  }).join();
  ASSERT_FALSE(table.memory().has_its_files());
  table.memory().remake_files();
  EXPECT_THAT(Reader::open(file).read({"key"}).sequence, reader.read({}).sequence);
}

TEST_F(TableFileTest, ItIsOpenedThroughALinkOrALongPath) {
  const std::filesystem::path deep = folder / std::string(200, 'f') / std::string(200, 't');
  create_directory(deep.parent_path());
  Table table(deep, kCapacity);
  fill(table, "value");
  create_symlink(deep, file);
  EXPECT_TRUE(Reader::open(file).read({"key"}));
}

TEST_F(TableFileTest, AReaderLeavesAloneTheFilesThatHaveTakenItsDescriptors) {
  Table table(file, kCapacity);
  fill(table, "value");
  std::optional reader = Reader::open(file);
  const auto as_daemon = [&] {
    constexpr int kFirst = 3, kEnd = 200;
    const int own = ::open((folder / "own").c_str(), O_WRONLY | O_CREAT, 0600);
    if (own < 0) return 2;
    for (int number = kFirst; number < kEnd; ++number) ::dup2(own, number);
    reader.reset();
    for (int number = kFirst; number < kEnd; ++number) {
      if (::lseek(number, 0, SEEK_END) != 0) return 1;
    }
    return 0;
  };
  EXPECT_EQ(in_child(as_daemon), 0);
}

TEST_F(TableFileTest, AReaderNeedsOnlyThreeFreeDescriptorsToFollowARestart) {
  std::optional<Table> table(std::in_place, file, 200 << 20);
  fill(*table, "old");
  Reader reader = Reader::open(file);
  table.reset();
  ASSERT_TRUE(comes_to_map_no_table());
  const auto with_three = [&] {
    const rlimit limit{256, 256};
    ::setrlimit(RLIMIT_NOFILE, &limit);
    std::vector<Fd> held;
    while (Fd fd{::open("/dev/null", O_RDONLY)}) held.push_back(std::move(fd));
    held.resize(held.size() - 3);
    std::raise(SIGSTOP);
    reader.set_patience(10s);
    const Reading reading = reader.read({"key"});
    return reading && reading.values[0] == "new" ? 0 : 1;
  };
  if (kThreadSanitizer) return;  // It allows no thread in a forked child.
  const pid_t child = ::fork();
  if (child == 0) ::_exit(with_three());
  int status = -1;
  ::waitpid(child, &status, WUNTRACED);
  fill(table.emplace(file, 200 << 20), "new");
  ::kill(child, SIGCONT);
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(TableFileTest, AStoppedReaderHoldsNoMemoryOfADeadNode) {
  std::optional<Table> table(std::in_place, file, kCapacity);
  fill(*table, "value");
  bool is_late = false;
  const Fd piece = Delivery::ask(file, 20s, is_late).value().take_piece();
  table.reset();
  // A piece that is open stands for a stopped reader's mapping, and can be measured.
  struct stat status{};
  ASSERT_EQ(::fstat(piece.get(), &status), 0);
  expect_open_bug("K1020", [&] { EXPECT_EQ(status.st_blocks, 0); });
}

TEST_F(TableFileTest, NoCoreDumpHoldsIt) {
  const Table table(file, kCapacity);
  std::ifstream mappings("/proc/self/smaps");
  std::string line;
  while (std::getline(mappings, line) && line.find("tidecast-table") == std::string::npos) continue;
  while (std::getline(mappings, line) && !line.starts_with("VmFlags:")) continue;
  EXPECT_THAT(line, testing::HasSubstr(" dd"));
}

TEST_F(TableFileTest, AReaderOfAPausedNodeRefusesAndThenFollowsIt) {
  const pid_t node = ::fork();
  if (node == 0) {
    Table table(file, kCapacity);
    fill(table, "value");
    std::raise(SIGSTOP);
    while (true) ::pause();
  }
  ::waitpid(node, nullptr, WUNTRACED);
  Reader reader = Reader::open(file);
  EXPECT_EQ(reader.read({"key"}).reason, "silent");
  ::kill(node, SIGCONT);
  reader.set_patience(20s);
  EXPECT_THAT(reader.read({"key"}).values, ElementsAre("value"));

  // Neither process reads again, and both must give the dead node's memory back.
  EXPECT_EQ(in_child([&] {
              return ::kill(node, SIGKILL) == 0 && (kThreadSanitizer || comes_to_map_no_table()) ? 0 : 1;
            }),
            0);
  EXPECT_TRUE(comes_to_map_no_table());
  ::waitpid(node, nullptr, 0);
}

// The link stands for the race: the late reader finds the label of a run that has ended, and no socket.
TEST_F(TableFileTest, AReaderThatOpensLateHidesTheNextRunFromNoOther) {
  const auto link_to = [&](const std::filesystem::path& target) {
    std::filesystem::create_symlink(target, folder / "next link");
    std::filesystem::rename(folder / "next link", folder / "link");
  };
  std::optional<Table> table(std::in_place, file, kCapacity);
  fill(*table, "old");
  std::filesystem::copy_file(file, folder / "ended");
  link_to(file);
  Reader idle = Reader::open(folder / "link");
  table.reset();
  ASSERT_TRUE(comes_to_map_no_table());
  fill(table.emplace(file, kCapacity), "new");
  const Reader busy = Reader::open(folder / "link");

  link_to(folder / "ended");
  Reader late = Reader::open(folder / "link");
  link_to(file);
  for (Reader* reader : {&idle, &late}) {
    reader->set_patience(20s);
    EXPECT_THAT(reader->read({"key"}).values, ElementsAre("new"));
  }
}

TEST_F(TableFileTest, EmptySlotsFromElsewhereInTheIndexHideNoKey) {
  Table table(file, kCapacity);
  Reader reader = Reader::open(file);
  reader.set_patience({});
  fill(table, "value");
  const std::uint64_t own = table.view().locate(user("key")).index;
  std::byte* const slot = table.memory().data() + View::slot_offset(own);
  for (std::uint64_t distance = 1; distance < table.view().slots(); distance *= 2) {
    poke(slot, table.view().slot((own + distance) % table.view().slots()).bits);
    EXPECT_EQ(reader.read({"key"}).reason, "damaged");
    Listing page = reader.list("", 0);
    while (page && page.cursor != 0) page = reader.list("", page.cursor);
    EXPECT_EQ(page.refusal, Refusal::stale);
  }
}

TEST_F(TableFileTest, ZerosInTheIndexAreNotTakenForMissingKeys) {
  Table table(file, kCapacity);
  Reader reader = Reader::open(file);
  const std::vector<std::function<void()>> uses{
      [&] { table.store().find_verified(table.view().key(user("key"))); },
      [&] { table.remove(user("key"), {2}); }, [&] { std::ignore = table.put(user("key"), {}, {2}); }};
  for (const auto& use : uses) {
    fill(table, "value");
    ASSERT_THAT(reader.read({"other"}).values, ElementsAre(std::nullopt));
    ASSERT_TRUE(table.verify());
    std::memset(table.memory().data() + kIndexOffset, 0, table.view().slots() * kSlotBytes);
    EXPECT_EQ(reader.read({"key"}).reason, "damaged");
    EXPECT_EQ(reader.list("", 0).refusal, Refusal::stale);
    use();
    EXPECT_TRUE(table.is_damaged());
  }
}

TEST_F(TableFileTest, AReaderLetsGoOfAKeptTableWhoseFileIsRemoved) {
  std::optional<Table> table(std::in_place, file, kCapacity);
  fill(*table, "old");
  Reader reader = Reader::open(file);
  table->keep();
  table.reset();
  std::filesystem::remove(file);
  EXPECT_EQ(reader.read({"key"}).reason, "stopped");
  EXPECT_TRUE(comes_to_map_no_table());

  fill(table.emplace(file, kCapacity), "new");
  reader.set_patience(10s);
  EXPECT_THAT(reader.read({"key"}).values, ElementsAre("new"));
}

TEST_F(TableFileTest, AKeptTableThatIsNotTakenIsFreed) {
  std::optional<Table> table(std::in_place, file, kCapacity);
  fill(*table, "old");
  table->keep();
  table.reset();
  const Fd old(::open(file.c_str(), O_RDONLY));
  table.emplace(file, kCapacity);
  EXPECT_EQ(::lseek(old.get(), kIndexOffset, SEEK_DATA), -1) << "it holds memory beyond its header";
}

constexpr std::uint64_t kLargeCapacity = 96 << 20;

void fill_up(Table& table) {
  const std::string value(100'000, 'v');
  for (int key = 0; table.put(user(std::to_string(key)), to_bytes(value), {1});) key++;
  table.publish({1});
}

std::uint64_t bytes_held(const std::filesystem::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
}

TEST_F(TableFileTest, AKeptTableThatIsCutWhileItIsTakenIsGivenUp) {
  std::optional<Table> table(std::in_place, file, kLargeCapacity);
  fill_up(*table);
  const Buffer kept = table->bookkeeping();
  table->keep();
  table.reset();
  permissions(file, std::filesystem::perms::owner_write, std::filesystem::perm_options::add);
  {
    const std::jthread cutter([&, full = bytes_held(file), cut = Fd(::open(file.c_str(), O_WRONLY))] {
      for (struct stat status{};
           ::fstat(cut.get(), &status) == 0 && std::cmp_greater_equal(status.st_blocks * S_BLKSIZE, full);)
        continue;
      EXPECT_EQ(::ftruncate(cut.get(), 0), 0);
    });
    table.emplace(file, kLargeCapacity, "", kept);
  }
  // The cut may have come too late.
  serve(*table);
  Reader reader = Reader::open(file);
  const Reading reading = reader.read({"0"});
  ASSERT_TRUE(reading);
  EXPECT_EQ(reading.values[0].has_value(), table->was_kept());
  fill(*table, "new");
  EXPECT_THAT(Reader::open(file).read({"key"}).values, ElementsAre("new"));
}

TEST_F(TableFileTest, KeepingItTakesOnePieceMoreOnAnyNumberOfCores) {
  Table table(file, kLargeCapacity);
  table.reserve_all();
  fill_up(table);
  std::vector<std::filesystem::path> pieces;
  for (const auto& fd : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code gone;
    if (read_symlink(fd, gone).string().find("tidecast-table") != std::string::npos) pieces.push_back(fd);
  }
  // In this order the sum is never too high, since the file only grows and the pieces only shrink.
  const auto held = [&] {
    std::uint64_t bytes = bytes_held(file.string() + ".new");
    for (const auto& piece : pieces) {
      std::error_code gone;
      if (read_symlink(piece, gone).string().find("tidecast-table") != std::string::npos)
        bytes += bytes_held(piece);
    }
    return bytes;
  };
  const std::uint64_t before = held();
  std::uint64_t peak = 0;
  {
    const std::jthread meter([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) peak = std::max(peak, held());
    });
    table.keep();
  }
  EXPECT_LE(peak, before + piece_bytes(table.view().size()) + kHugePageBytes);
}

TEST_F(TableFileTest, ItsOwnerCannotWriteItAndYetTakesItBackOrReplacesIt) {
  constexpr uid_t kNobody = 65534;
  permissions(folder, std::filesystem::perms::all);
  const auto expect_read_only = [&] {
    EXPECT_FALSE(Fd(::open(file.c_str(), O_WRONLY)));
    EXPECT_NE(::truncate(file.c_str(), 0), 0);
    EXPECT_NO_THROW(check_path(file, ""));
  };
  const int status = in_child([&]() noexcept {
    std::ignore = ::setuid(kNobody);
    std::optional<Table> table(std::in_place, file, kCapacity);
    fill(*table, "value");
    expect_read_only();
    const Buffer kept = table->bookkeeping();
    table->keep();
    table.reset();
    expect_read_only();
    EXPECT_TRUE(table.emplace(file, kCapacity, "", kept).was_kept());
    expect_read_only();
    table.emplace(file, kCapacity);
    expect_read_only();
    return HasFailure() ? 1 : 0;
  });
  EXPECT_EQ(status, 0);
}

constexpr int kNoNamespace = 2;

int in_time_namespace(const char* offset, const auto& check) {
  return in_child([&] {
    if (::unshare(CLONE_NEWTIME) != 0 ||
        !(std::ofstream("/proc/self/timens_offsets") << offset << std::flush))
      return kNoNamespace;
    return in_child([&] { return check() ? 0 : 1; });
  });
}

TEST_F(TableFileTest, AReaderThatIsForkedOntoAnotherClockRefuses) {
  Table table(file, kCapacity);
  fill(table, "value");
  Reader reader = Reader::open(file);
  EXPECT_EQ(in_child([&] { return reader.read({"key"}) ? 0 : 1; }), 0);
  for (const char* offset : {"monotonic -1 0", "boottime -1 0"}) {
    const int status =
        in_time_namespace(offset, [&] { return reader.read({"key"}).reason == "other_clock"; });
    if (status == kNoNamespace) GTEST_SKIP() << "it needs a time namespace";
    EXPECT_EQ(status, 0) << offset;
  }
}

// The namespace moves the kernel's clocks apart just as a suspend of an hour does.
TEST_F(TableFileTest, TheClockOfDeadlinesCountsASuspend) {
  const Instant before = Clock::now();
  const int status = in_time_namespace("boottime 3600 0", [&] {
    std::this_thread::sleep_for(20ms);  // A suspend moves the date too.
    const Duration passed = Clock::now() - before;
    return passed > 1h && passed < 1h + 1min;
  });
  if (status == kNoNamespace) GTEST_SKIP() << "it needs a time namespace";
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tidecast::table
