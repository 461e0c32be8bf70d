#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "fuzz/input.hpp"

namespace tidecast::fuzz {
namespace {

TEST(Fuzz, EverySeedGetsPastTheChecks) {
  for (const Target* target : kTargets) {
    for (const Buffer& seed : target->seeds()) EXPECT_TRUE(target->run(seed)) << target->name;
  }
}

// Each file's name starts with that of its target.
TEST(Fuzz, InputsThatOnceFoundFaultsFindNone) {
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(TIDECAST_REGRESSIONS)) {
    const auto target = std::ranges::find_if(
        kTargets, [&](const Target* each) { return file.filename().string().starts_with(each->name); });
    ASSERT_NE(target, kTargets.end()) << file;
    std::ostringstream input;
    input << std::ifstream(file).rdbuf();
    EXPECT_NO_THROW((*target)->run(buffer_of(input.str()))) << file;
  }
}

}  // namespace
}  // namespace tidecast::fuzz
