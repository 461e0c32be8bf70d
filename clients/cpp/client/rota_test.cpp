#include "client/rota.hpp"

#include <gtest/gtest.h>

namespace tidecast::client {
namespace {

TEST(Rota, ARoundHasOneSilentNodeAndOneOfTheOtherSiteInTurn) {
  std::vector<Roster::Node> nodes{{.server = "near", .is_listed = true}};
  for (const std::string number : {"0", "1", "2", "3", "4"}) {
    nodes.push_back({.server = "silent" + number, .is_voter = true});
    nodes.push_back({.server = "warm" + number, .is_voter = true, .passed_over = 1});
  }
  Rota rota(7, {});
  const auto go_round = [&](bool everyone) {
    std::set<std::string> asked;
    for (rota.begin_round(); const auto node = rota.next(nodes, everyone);) {
      asked.insert(node->server);
      if (node->server.starts_with("silent")) rota.on_silence(node->server);
    }
    return asked;
  };
  EXPECT_EQ(go_round(false).size(), 7);
  std::set<std::string> all;
  for (int round = 0; round < 5; ++round) {
    std::set<std::string> asked = go_round(false);
    EXPECT_TRUE(asked.size() == 3 && asked.contains("near"));
    all.merge(asked);
  }
  EXPECT_EQ(all.size(), nodes.size());
  EXPECT_EQ(go_round(true), all);
}

}  // namespace
}  // namespace tidecast::client
