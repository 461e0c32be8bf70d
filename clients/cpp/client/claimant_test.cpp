// How a client takes its name when answers are lost.
#include <gmock/gmock.h>

#include "client/test_node.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;

using Status = Outcome::Status;

// Gives these answers to the CLAIMs and RELEASEs that name claim 1 or a later one, and notes them.
class Claims : public testing::Test {
 protected:
  void answer_with(std::deque<std::string> answers) {
    node_.override_with([this, answers](const Reply& command) mutable -> std::optional<std::string> {
      if (command.items[0] != "CLAIM" && command.items[0] != "RELEASE") return std::nullopt;
      const std::uint64_t previous = parse_number(*command.items[2]);
      if (previous == 0 || previous > 99) return "-FENCED 1 unknown";
      named_.push_back(previous);
      tokens_.emplace_back(command.items.size() > 3 ? *command.items[3] : "");
      if (answers.empty()) return ":50";
      std::string answer = answers.front();
      answers.pop_front();
      return answer;
    });
  }

  std::vector<std::uint64_t> named_;
  std::vector<std::string> tokens_;
  ScriptedNode node_{{":0", ":60"}};
  Client client_{options({node_.server()})};
};

TEST_F(Claims, ACopyHasTheFirstOnesToken) {
  answer_with({ScriptedNode::kHangUp, ":2"});
  EXPECT_TRUE(client_.write(Write()));
  ASSERT_THAT(named_, ElementsAre(1, 1));
  EXPECT_NE(tokens_[0], "");
  EXPECT_EQ(tokens_[0], tokens_[1]);
}

TEST_F(Claims, AReleaseThatIsForbiddenWhenSentAgainIsFinishedBeforeTheNextWrite) {
  answer_with({":2", ScriptedNode::kHangUp, "-NOPERM this user may not use that name", ":3"});
  ASSERT_EQ(client_.last_request(), 0);
  EXPECT_THROW(client_.forget(), Rejected);
  client_.last_request();
  EXPECT_THAT(named_, ElementsAre(1, 2, 2, 2, 1));
}

TEST_F(Claims, AClientThatMayHaveHadTheNameLeavesItToItsReplacement) {
  answer_with({ScriptedNode::kHangUp, "-FENCED 7 unknown"});
  EXPECT_EQ(client_.write(Write()).status, Status::fenced);
  EXPECT_THROW(client_.last_outcome(), Rejected);
  EXPECT_THAT(named_, ElementsAre(1, 1));
}

TEST_F(Claims, ItStaysOutThoughItsReplacementHasForgottenTheName) {
  answer_with({ScriptedNode::kHangUp, "-FENCED 0 unknown"});
  EXPECT_EQ(client_.write(Write()).status, Status::fenced);
}

TEST_F(Claims, ItStaysOutOfAFreeNameThatHasBeenForgottenSince) {
  answer_with({ScriptedNode::kHangUp, "-OUTDATED 7 unknown"});
  EXPECT_EQ(client_.write(Write()).status, Status::fenced);
}

TEST_F(Claims, ItGoesOnIfTheHolderThatItNamedHasForgottenTheName) {
  answer_with({ScriptedNode::kHangUp, "-FENCED 0 unapplied"});
  EXPECT_TRUE(client_.write(Write()));
}

TEST_F(Claims, AClaimThatIsForbiddenWhenSentAgainStillLeavesTheNameToItsReplacement) {
  answer_with({ScriptedNode::kHangUp, "-NOPERM this user may not use that name", "-FENCED 7 unknown"});
  EXPECT_THROW(client_.last_request(), Rejected);
  EXPECT_EQ(client_.write(Write()).status, Status::fenced);
  EXPECT_THAT(named_, ElementsAre(1, 1, 1));
}

TEST_F(Claims, AForgetThatMayHaveBeenAppliedSparesTheNextHolder) {
  answer_with({ScriptedNode::kHangUp, "-FENCED 7 unknown"});
  EXPECT_THROW(client_.forget(), Rejected);
  EXPECT_THAT(named_, ElementsAre(1, 1));
}

TEST_F(Claims, AClientThatNeverHadTheNameGoesOnToTakeIt) {
  answer_with({"-FENCED 7 unknown", ScriptedNode::kHangUp, "-FENCED 8 unapplied", ":9"});
  EXPECT_TRUE(client_.write(Write()));
  EXPECT_THAT(named_, ElementsAre(1, 7, 7, 8));
  EXPECT_THAT(node_.heard(), ElementsAre("LASTONCE c", "WRITE ONCE c 1 CLAIM 9"));
}

TEST(Claimant, AFirstClaimNamesTheWriteAtWhichTheNameWasFree) {
  ScriptedNode node({":0", ":60"});
  node.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "CLAIM") return std::nullopt;
    if (command.items[2] != "0") return "-FENCED 0 unknown";
    return command.items.at(4) == "9" ? ":10" : command.items[4] == "7" ? "-OUTDATED 9" : "-OUTDATED 7";
  });
  EXPECT_TRUE(Client(options({node.server()})).write(Write()));
  EXPECT_THAT(node.heard(), ElementsAre("LASTONCE c", "WRITE ONCE c 1 CLAIM 10"));
}

TEST(Claimant, AForgetThatFoundNoPrimaryIsFinishedBeforeTheNextWrite) {
  ScriptedNode node({":0"});
  std::atomic<bool> is_back = false;
  Client client({.servers = {node.server()}, .name = "c", .timeout = 20ms, .silence = 60s});
  client.last_request();
  node.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] == "RELEASE") return is_back ? ":3" : ScriptedNode::kHangUp;
    if (command.items[0] == "CLAIM") return command.items[2] == "0" ? ":4" : "-FENCED 0 unknown";
    if (command.items[0] == "WRITE") return command.items[5] == "4" ? ":5" : "-FENCED 0 unknown";
    return command.items[0] == "LASTONCE" ? std::optional<std::string>(":0") : std::nullopt;
  });
  EXPECT_THROW(client.forget(), Unavailable);
  is_back = true;
  EXPECT_TRUE(client.write(Write()));
}

}  // namespace
}  // namespace tidecast::client
