#include "bench/stages.hpp"

#include <gtest/gtest.h>

namespace tidecast::bench {
namespace {

using Json = nlohmann::ordered_json;

Json busy(const std::map<std::string, double>& shares) {
  Json stages;
  for (const auto& [stage, share] : shares) stages[stage]["busy"] = share;
  return stages;
}

TEST(Limit, APrimaryThatWaitsForOthersIsNotTheLimitHoweverBusyItLooks) {
  const Json stages = busy({{"primary", 0.99}, {"replica", 0.7}, {"standby", 0.6}, {"switch", 0.95}});
  EXPECT_EQ(name_limit(stages, {{"replicas", 0.6}, {"disks", 0.3}}), "switch");
  EXPECT_EQ(name_limit(busy({{"standby", 0.55}}), {{"replicas", 0.6}}), "flow_control");
  EXPECT_EQ(name_limit(stages, {{"disks", 0.6}}), "log");
  EXPECT_EQ(name_limit(stages, {{"disks", 0.6}, {"checkpoint", 0.5}}), "checkpoint");
  EXPECT_EQ(name_limit(stages, {{"replicas", 0.01}, {"window", 1}}), "primary");
}

TEST(Limit, AFullWindowIsTheLimitOnlyWhileNoThreadIsSaturated) {
  EXPECT_EQ(name_limit(busy({{"primary", 0.5}, {"load", 0.97}}), {{"window", 0.9}}), "load");
  EXPECT_EQ(name_limit(busy({{"primary", 0.5}}), {{"window", 0.9}}), "window");
  EXPECT_EQ(name_limit(busy({{"primary", 0.5}}), {{"window", 0}}), "unknown");
}

}  // namespace
}  // namespace tidecast::bench
