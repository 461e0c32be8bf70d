#include "disk/test_power_cuts.hpp"

namespace tidecast::disk::test {
namespace {

TEST(SegmentKeeper, ASegmentWhoseEndIsFreedDuringAnInstallIsReservedBeforeItsNextUse) {
  const Scratch scratch;
  Log log(1);
  Voter voter({.folder = scratch / "voter", .checkpoint_after = kNever, .retain_log = 0});
  log.open(Epoch{1});
  log.write(2, 100);
  voter.acknowledge(log);
  const log::Point kept = log.end();
  const fs::path first = wal::segment_path(scratch / "voter", 1);
  fs::create_hard_link(first, scratch / "same");

  // The truncation leaves the first segment nearly empty, and the install retains it.
  freeing_has_hung = false;
  freeing_hangs = true;
  log.write(1, 100);
  voter.sync(log);
  log.cut(kept);
  voter.truncate(kept.position);
  voter.until([] { return freeing_has_hung.load(); });
  voter.install(log, kept.position);
  freeing_hangs = false;
  voter.until([&] { return !fs::exists(wal::segment_path(scratch / "voter", 2)); });

  log.write(1, 100);
  voter.acknowledge(log);
  const fs::path spare = wal::segment_path(scratch / "voter", 6);
  voter.until([&] { return fs::exists(spare); });
  ASSERT_TRUE(fs::equivalent(spare, scratch / "same"));
  struct stat status{};
  ASSERT_EQ(::stat(spare.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, status.st_size);
}

}  // namespace
}  // namespace tidecast::disk::test
