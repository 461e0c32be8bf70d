#include "disk/test_power_cuts.hpp"

namespace tidecast::disk::test {
namespace {

struct Loss {
  std::vector<std::string> prefixes;  // Of the files that are removed.
  bool is_applied = true;
};

class RemakeTest : public testing::TestWithParam<Loss> {
 protected:
  void TearDown() override { set_hook({}); }

  void remove_files() {
    for (const fs::path& file : fs::directory_iterator(folder)) {
      for (const std::string& prefix : GetParam().prefixes) {
        if (file.filename().string().starts_with(prefix)) fs::remove(file);
      }
    }
  }

  void cut_power_at_every_call() {
    set_hook([this](const Call& call) {
      if (call.kind != Call::Kind::write)
        cuts.copy(images.emplace_back(scratch / std::to_string(images.size())));
      cuts.note(call);
      return 0;
    });
  }

  Scratch scratch;
  const fs::path folder = scratch / "voter";
  PowerCuts cuts{folder, 1};
  std::vector<fs::path> images;
};

TEST_P(RemakeTest, APowerCutLeavesAFolderThatIsWholeOrRefusedOrOfNoCluster) {
  Log log{1};
  {
    Voter voter({.folder = folder, .checkpoint_after = kNever});
    voter.save({.epoch = Epoch{1}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    log.open(Epoch{1});
    log.write(3, 100);
    GetParam().is_applied ? voter.acknowledge(log) : voter.sync(log);
    remove_files();
    voter.until([&] { return voter.progress.is_lost; });
    wal::sync_folder(folder);
    cut_power_at_every_call();
    voter.until([&] {
      voter.disk.remake(voter.applied, voter.end);
      return !voter.progress.is_lost;
    });
  }
  set_hook({});
  images.push_back(folder);
  std::size_t whole = 0;
  for (const fs::path& image : images) {
    const std::string error = error_of([&] {
      Voter voter({.folder = image, .checkpoint_after = kNever});
      if (!voter.disk.recovered().promise.cluster) return;
      voter.apply();
      EXPECT_EQ(voter.table.hash(), log.hash_at(log.end().position)) << image;
      ++whole;
    });
    EXPECT_THAT(error,
                testing::AnyOf("no error", testing::HasSubstr("start this voter with an empty folder")));
  }
  EXPECT_GT(whole, 0);
  EXPECT_LT(whole, images.size());
}

INSTANTIATE_TEST_SUITE_P(Losses, RemakeTest,
                         testing::Values(Loss{{""}}, Loss{{""}, false}, Loss{{"log"}}, Loss{{"log"}, false},
                                         Loss{{"promise", "log-000000000001"}}));

}  // namespace
}  // namespace tidecast::disk::test
