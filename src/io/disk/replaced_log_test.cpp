// What a start keeps of the logs that snapshots have replaced.
#include <set>

#include "disk/test_power_cuts.hpp"
#include "wal/errors.hpp"

namespace tidecast::disk::test {
namespace {

class ReplacedLog : public testing::Test {
 protected:
  ReplacedLog() { log.open(Epoch{1}); }
  void TearDown() override { set_hook({}); }

  void start() { voter.emplace(options); }
  void write(int batches = 1, std::size_t value_bytes = 10) {
    for (int batch = 0; batch < batches; ++batch) {
      log.write(2, value_bytes);
      voter->acknowledge(log);
    }
  }
  // Logs writes that the cluster then loses.
  void stray() {
    const log::Point kept = log.end();
    log.write(2, 10);
    voter->sync(log);
    log.cut(kept);
  }
  // The cluster goes on without the voter, which then loads its snapshot. Returns where their logs part.
  Position replace() {
    const Position shared = log.end().position;
    log.commit();
    log.open(epoch = epoch.next());
    log.write(2, 10);
    voter->install(log, shared);
    return shared;
  }
  Buffer history(Position from, Position to) const {
    const Bytes records = log.range(from, to);
    return {records.begin(), records.end()};
  }
  fs::path segment(std::uint64_t number) const { return wal::segment_path(options.folder, number); }

  Scratch scratch;
  Options options{.folder = scratch / "voter", .checkpoint_after = kNever, .retain_log = 4 << 20};
  Log log{1};
  Epoch epoch{1};
  std::optional<Voter> voter;
};

TEST_F(ReplacedLog, OutlastsStartsAndCheckpointsUntilItIsTrimmed) {
  options.checkpoint_after = 1 << 20;
  start();
  write();
  stray();
  const Position shared = replace();
  start();
  EXPECT_EQ(voter->read_log({1}), history({}, shared));
  write(8, 100'000);
  voter->until([&] { return voter->disk.statistics().checkpoints > 0; });
  start();
  voter->apply();
  EXPECT_EQ(voter->read_log({1}), history({}, shared));

  for (int i = 0; i < 200 && fs::exists(segment(1)); ++i) write(1, 100'000);
  start();
  EXPECT_EQ(voter->disk.read_from(Sequence{1}), nullptr);
}

// A consumer then gets the retained part or GONE, as after any trim, and no error of an unknown kind.
TEST_F(ReplacedLog, IsTrimmedForAReaderThatWasInIt) {
  start();
  write();
  const auto cursor = voter->disk.read_from(Sequence{1});
  const Position shared = replace();
  EXPECT_THROW(cursor->read(shared), wal::Trimmed);
  EXPECT_EQ(voter->read_log({1}), history({}, shared));
}

TEST_F(ReplacedLog, KeepsTheNewest64Parts) {
  start();
  std::vector<std::pair<log::Point, Position>> parts;
  while (parts.size() < 65) {
    const log::Point from = log.end();
    write();
    parts.emplace_back(from, replace());
  }
  start();
  EXPECT_FALSE(fs::exists(segment(1)));
  for (const auto& [from, to] : std::span(parts).subspan(1))
    EXPECT_EQ(voter->read_log(from.sequence.next()), history(from.position, to));
}

TEST_F(ReplacedLog, BeginsAfterADamagedSegmentWhichMayHaveCutTheOneBefore) {
  start();
  log::Point third;
  for (int cuts = 0; cuts < 2; ++cuts) {
    write();
    stray();
    third = log.end();
    voter->truncate(third.position);
  }
  write();
  const Position shared = replace();
  start();
  EXPECT_EQ(voter->read_log({1}), history({}, shared));
  voter.reset();
  flip_byte(segment(2), 20);
  start();
  EXPECT_EQ(voter->disk.read_from(Sequence{1}), nullptr);
  EXPECT_EQ(voter->read_log(third.sequence.next()), history(third.position, shared));
}

TEST_F(ReplacedLog, TakesNoOtherFoldersSegmentForItsLast) {
  const fs::path other = scratch / "other";
  Log others(2);
  others.open(Epoch{1});
  others.write(2, 10);
  Voter({.folder = other}).sync(others);
  start();
  write();
  replace();
  voter.reset();
  fs::copy(wal::segment_path(other, 1), segment(1), fs::copy_options::overwrite_existing);
  start();
  EXPECT_EQ(voter->disk.read_from(Sequence{1}), nullptr);
}

TEST_F(ReplacedLog, IsOfTheCheckpointsHistoryAfterAPowerCutAtAnyPoint) {
  PowerCuts cuts(options.folder, 1);
  std::vector<fs::path> images;
  std::atomic<bool> is_cutting{false};
  set_hook([&](const Call& call) {
    if (is_cutting && call.kind != Call::Kind::write)
      cuts.copy(images.emplace_back(scratch / std::to_string(images.size())));
    cuts.note(call);
    return 0;
  });
  start();
  write();
  const log::Point early = log.end();
  write();
  const log::Point late = log.end();
  write();
  // By the epoch of the checkpoint. The second snapshot undoes some of what the first one retained.
  const std::map<Epoch, Buffer> expected{{Epoch{1}, history({}, log.end().position)},
                                         {Epoch{2}, history({}, late.position)},
                                         {Epoch{3}, history({}, early.position)}};
  is_cutting = true;
  for (const log::Point& shared : {late, early}) {
    log.cut(shared);
    replace();
    write();
    start();
  }
  voter.reset();
  set_hook({});

  std::set<Epoch> seen;
  for (const fs::path& image : images) {
    Voter restarted({.folder = image, .checkpoint_after = kNever}, 1 << 16);
    seen.insert(restarted.applied.epoch);
    EXPECT_EQ(restarted.read_log({1}), expected.at(restarted.applied.epoch)) << image;
  }
  EXPECT_EQ(seen.size(), expected.size());
}

}  // namespace
}  // namespace tidecast::disk::test
