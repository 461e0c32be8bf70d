#include "client/mirror_file.hpp"

#include <gmock/gmock.h>

#include <future>

#include "base/error.hpp"
#include "base/test_scratch.hpp"

namespace tidecast::client {
namespace {

using namespace std::chrono_literals;

// Tries another save of one file in the middle of the first, which stalls for up to `stall`.
void expect_a_second_saver_to_give_up(std::chrono::seconds stall, const std::stop_token& stop) {
  const Scratch scratch{"/dev/shm"};
  const std::filesystem::path file = scratch.path() / "mirror";
  const Prefixes prefixes(std::vector<std::string>{"a"});
  std::future<void> second;
  save_mirror(file, prefixes, [&](const Sink&) {
    second = std::async(std::launch::async,
                        [&] { save_mirror(file, prefixes, [](const Sink&) { return Standing{}; }, stop); });
    second.wait_for(stall);
    return Standing{.unchanged_since = {7}};
  });
  EXPECT_THROW(second.get(), Error);
  EXPECT_EQ(load_mirror(file, prefixes)->standing.unchanged_since.value, 7U);
}

TEST(MirrorFile, ASaverThatWaitsForItsTurnCanBeStopped) {
  std::stop_source stop;
  stop.request_stop();
  expect_a_second_saver_to_give_up(8s, stop.get_token());
}

TEST(MirrorFile, ASaveWhoseDraftWasCutReplacesNothing) {
  const Scratch scratch{"/dev/shm"};
  const std::filesystem::path file = scratch.path() / "mirror";
  const Prefixes prefixes(std::vector<std::string>{"a"});
  save_mirror(file, prefixes, [](const Sink&) { return Standing{.unchanged_since = {7}}; });
  const auto cut = [&](const Sink&) {
    std::filesystem::resize_file(file.string() + ".new", 0);
    return Standing{};
  };
  EXPECT_THROW(save_mirror(file, prefixes, cut), Error);
  EXPECT_EQ(load_mirror(file, prefixes)->standing.unchanged_since.value, 7U);
}

TEST(MirrorFile, ASaveGoesThroughASymbolicLink) {
  const Scratch scratch{"/dev/shm"};
  const std::filesystem::path link = scratch.path() / "link";
  const Prefixes prefixes(std::vector<std::string>{"a"});
  create_symlink("mirror", link);
  save_mirror(link, prefixes, [](const Sink&) { return Standing{.unchanged_since = {7}}; });
  EXPECT_TRUE(is_symlink(link));
  EXPECT_EQ(load_mirror(scratch.path() / "mirror", prefixes).value().standing.unchanged_since.value, 7U);
}

TEST(MirrorFile, NoSaverWaitsForEverForOneThatHasStalled) { expect_a_second_saver_to_give_up(40s, {}); }

}  // namespace
}  // namespace tidecast::client
