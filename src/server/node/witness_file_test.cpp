#include "node/witness_file.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/fd.hpp"
#include "base/test_scratch.hpp"

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr off_t kSlotBytes = 72, kSecond = 4096, kThird = 8192;

log::Witness mark(std::uint64_t position) { return {{7}, {{3}, {10}, 99}, {position}, 55}; }

class WitnessFiles : public testing::Test {
 protected:
  void SetUp() override {
    config.cluster_file = folder / "cluster";
    config.storage.allow_volatile = true;
    path = WitnessFile::path_of(config);
  }
  log::Witness found() const { return WitnessFile(config).found(); }
  // Shows that mark as a node does, on every turn.
  static void until(WitnessFile& file, const log::Witness& witness, const std::function<bool()>& holds) {
    for (const Instant limit = Clock::now() + 60s; !holds(); std::this_thread::sleep_for(1ms)) {
      ASSERT_LT(Clock::now(), limit);
      file.show(witness);
    }
  }

  Scratch folder;
  config::Config config;
  fs::path path;
};

TEST_F(WitnessFiles, GiveTheNextStartTheLastMarkWithOrWithoutAStop) {
  EXPECT_FALSE(found());
  {
    WitnessFile file(config);
    EXPECT_EQ(file.trouble(Clock::now()), "");
    until(file, mark(100), [&] { return found() == mark(100); });
    fs::remove(path);
    until(file, mark(100), [&] { return found() == mark(100); });
    file.show(mark(200));
  }
  EXPECT_EQ(found(), mark(200));
}

TEST_F(WitnessFiles, NeverGiveAMarkThatWasNotShownWhicheverBitFlips) {
  {
    WitnessFile file(config);
    until(file, mark(100), [&] { return found() == mark(100) && fs::file_size(path) > kThird; });
    file.show(mark(200));
  }
  const Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  const auto flip = [&](off_t offset) {
    std::byte byte{};
    ASSERT_EQ(::pread(file.get(), &byte, 1, offset), 1);
    byte ^= std::byte{1} << offset % 8;
    ASSERT_EQ(::pwrite(file.get(), &byte, 1, offset), 1);
  };
  ASSERT_EQ(fs::file_size(path), kThird + kSlotBytes);
  for (off_t offset = 0; offset < kSlotBytes; offset++) {
    flip(kThird + offset);
    flip(kSecond + offset);
    EXPECT_EQ(found(), mark(100));
    flip(offset);
    EXPECT_FALSE(found());
    EXPECT_THAT(WitnessFile(config).trouble(Clock::now()), HasSubstr("is damaged"));
    flip(kSecond + offset);
    EXPECT_EQ(found(), mark(200));
    flip(offset);
    flip(kThird + offset);
  }
}

TEST_F(WitnessFiles, ReportAFileThatCannotBeWrittenUntilItCan) {
  WitnessFile file(config);
  fs::create_directory(path);
  until(file, mark(100), [&] { return !file.trouble(Clock::now()).empty(); });
  EXPECT_THAT(file.trouble(Clock::now()), HasSubstr("cannot be used"));
  fs::remove(path);
  until(file, mark(100), [&] { return file.trouble(Clock::now()).empty(); });
  EXPECT_EQ(found(), mark(100));
}

// Opening a pipe that nobody reads hangs, as a disk may.
TEST_F(WitnessFiles, HoldUpNeitherTheNodeNorItsStopOnADiskThatHangs) {
  {
    WitnessFile file(config);
    ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
    until(file, mark(100), [&] { return !file.trouble(Clock::now()).empty(); });
    EXPECT_THAT(file.trouble(Clock::now()), HasSubstr("does not answer"));
    file.show(mark(200));
  }
  const Fd reader(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));  // It lets that thread end.
  std::this_thread::sleep_for(100ms);
}

TEST_F(WitnessFiles, AreNoneInMemory) {
  const Scratch memory("/dev/shm");
  config.cluster_file = memory / "cluster";
  config.storage.allow_volatile = false;
  EXPECT_THAT(WitnessFile(config).trouble(Clock::now()), HasSubstr("is in memory"));
}

}  // namespace
}  // namespace tidecast::node
