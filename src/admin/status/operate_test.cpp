#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "status/advice.hpp"
#include "status/can_stop.hpp"
#include "status/roll_call.hpp"
#include "status/screen.hpp"

namespace tidecast::status {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

constexpr std::string_view kLeading = "node:0\r\nrole:primary\r\nprimary:10.0.0.1:7400\r\n";
constexpr std::string_view kFollowing = "node:6\r\nrole:replica\r\nprimary:10.0.0.1:7400\r\n";
constexpr std::string_view kAlone = "node:0\r\nrole:standby\r\n";
constexpr std::string_view kUnheard = "heard_ms_ago:9000\r\n";
constexpr std::string_view kJoining = "serving:0\r\njoined:0\r\nreason:joining\r\n";

// Healthy nodes, but for the fields in `unlike`.
Survey survey_of(std::string_view info, NodeId count, std::map<NodeId, std::string_view> unlike = {}) {
  std::vector<client::Fields> nodes;
  nodes.reserve(count);
  for (NodeId node = 0; node < count; ++node) {
    nodes.emplace_back(fmt::format("{}node:{}\r\naddress:192.168.100.{}:7400\r\nserving:1\r\njoined:1\r\n",
                                   unlike[node], node, node));
  }
  return make_survey(
      client::Fields(
          fmt::format("{}probe_us:100000\r\nmemory_capacity:1048576\r\nframes_retransmitted:100\r\n", info)),
      nodes);
}

bool may_stop(const Survey& survey, NodeId node) { return judge_stop(survey, survey, node, 200ms).allowed; }

TEST(Stop, NeedsThreeOtherSoundVoters) {
  EXPECT_TRUE(may_stop(survey_of(kLeading, 7), 0));
  EXPECT_TRUE(may_stop(survey_of(kLeading, 7, {{1, kUnheard}}), 2));
  for (const std::string_view unsound :
       {kUnheard, kJoining, std::string_view("serving:0\r\nreason:catching_up\r\n"),
        std::string_view("heard_ms_ago:250\r\n"), std::string_view("serving:0\r\nreason:gap\r\n"),
        std::string_view("folder_lost:1\r\n"), std::string_view("sync_ms:900\r\n"),
        std::string_view("disk_failed:1\r\n"), std::string_view("log_paused:1\r\n")}) {
    const Survey survey = survey_of(kLeading, 7, {{1, kUnheard}, {2, unsound}});
    EXPECT_FALSE(may_stop(survey, 3)) << unsound;
    EXPECT_TRUE(may_stop(survey, 2)) << unsound;
    EXPECT_TRUE(may_stop(survey, 6)) << unsound;
  }
}

TEST(Stop, NeedsVotersThatHaveAppliedWhatThePrimaryHad) {
  const std::string ahead = fmt::format("{}applied_seq:7\r\n", kLeading);
  constexpr std::string_view kCurrent = "applied_seq:7\r\n";
  EXPECT_FALSE(may_stop(survey_of(ahead, 5, {{0, kCurrent}, {1, kCurrent}, {2, kCurrent}}), 2));
  EXPECT_TRUE(may_stop(survey_of(ahead, 5, {{0, kCurrent}, {1, kCurrent}, {2, kCurrent}}), 3));
}

TEST(Warnings, SayThatWritersMakeRoom) {
  EXPECT_THAT(warnings(survey_of(fmt::format("{}making_room:1\r\n", kLeading), 9)),
              testing::ElementsAre(HasSubstr("Writers are slowed until a node has caught up")));
}

TEST(Warnings, NameEachCauseAndItsNodes) {
  EXPECT_THAT(warnings(survey_of(kLeading, 9)), testing::IsEmpty());
  constexpr std::string_view kTroubled = "trouble:one | two\r\n";
  EXPECT_THAT(warnings(survey_of(fmt::format("{}writes_stalled_ms:900\r\n", kLeading), 9,
                                 {{5, kTroubled},
                                  {6, kTroubled},
                                  {7, "refused_permille:200\r\n"},
                                  {8, "serving:0\r\nreason:gap\r\n"}})),
              testing::ElementsAre(HasSubstr("Writes have waited 900 ms"), "Nodes 5-6: one.",
                                   HasSubstr("Node 7: refused reads"),
                                   "Node 8: refusing reads, for the reason gap.", "Nodes 5-6: two."));
}

TEST(Stop, IsRefusedInDoubt) {
  EXPECT_FALSE(may_stop(survey_of(kAlone, 7), 1));
  EXPECT_FALSE(may_stop(survey_of(kFollowing, 7), 1));
  EXPECT_FALSE(may_stop(survey_of(kLeading, 7), 70));
}

TEST(Survey, AFollowerSpeaksOnlyForItself) {
  const Survey survey = survey_of(kFollowing, 7);
  ASSERT_EQ(survey.nodes.size(), 1);
  EXPECT_THAT(to_screen(survey), HasSubstr("cannot be reached at 10.0.0.1:7400"));
}

TEST(Survey, NamesTheVotersThatAnElectionWaitsFor) {
  EXPECT_THAT(to_screen(survey_of(kAlone, 3, {{1, kJoining}})), HasSubstr("Start or reconnect: 3, 4."));
}

TEST(Survey, OffersNoRetirementWhileANodeObjects) {
  constexpr std::string_view kWhole = "joined:0\r\nheld_epoch:2\r\nheld_seq:70\r\n";
  Survey survey = survey_of(kAlone, 4, {{0, kWhole}, {1, kWhole}, {2, kWhole}, {3, kWhole}});
  ASSERT_THAT(warnings(survey).front(), HasSubstr("tidecast retire"));
  survey.nodes.push_back({.node = 5,
                          .state = NodeStatus::State::refusing,
                          .troubles = {"it knows of acknowledged records that the voters lack"}});
  EXPECT_THAT(warnings(survey).front(), testing::Not(HasSubstr("retire")));
}

TEST(Survey, OffersToRetireOnlyBesideThreeVotersWithData) {
  constexpr std::string_view kWhole = "joined:0\r\nheld_epoch:2\r\nheld_seq:70\r\n", kEmpty = "joined:0\r\n";
  const std::string newcomer = fmt::format("{}tenure:{}\r\n", kWhole, kNewcomer);
  const Survey three = survey_of(kAlone, 4, {{0, kWhole}, {1, kWhole}, {2, kWhole}, {3, kEmpty}});
  EXPECT_THAT(warnings(three).front(), HasSubstr("`tidecast retire 4 --server"));
  EXPECT_THAT(to_screen(three),
              HasSubstr("Voter 2  holds up to write 70, in epoch 2\nVoter 3  holds no write\n"));
  EXPECT_THAT(to_screen(three), testing::Not(HasSubstr("keys")));
  for (const std::string_view third : {kEmpty, std::string_view(newcomer)}) {
    const Survey two = survey_of(kAlone, 4, {{0, kWhole}, {1, kWhole}, {2, third}, {3, kEmpty}});
    EXPECT_THAT(warnings(two).front(), testing::Not(HasSubstr("retire")));
  }
}

TEST(Survey, TellsNoVoterToSpareFromTooFew) {
  EXPECT_THAT(to_screen(survey_of(kLeading, 3)), HasSubstr("If one more voter stops"));
  EXPECT_THAT(to_screen(survey_of(kLeading, 2)), HasSubstr("Fewer than 3 voters"));
}

TEST(Survey, JudgesEachNodeByItsOwnTimer) {
  constexpr std::string_view kSlow = "probe_us:3000000\r\nheard_ms_ago:2500\r\n";
  const Survey survey = survey_of(kLeading, 5, {{1, kSlow}, {2, kSlow}, {3, kSlow}});
  EXPECT_THAT(warnings(survey), testing::IsEmpty());
  EXPECT_TRUE(judge_stop(survey, survey, 4, 2 * survey.report_interval).allowed);
}

TEST(Survey, ShowsNoVoterAsServingForOverTwoSecondsWithoutAPrimary) {
  const Survey survey =
      survey_of(kAlone, 3, {{1, "heard_ms_ago:2001\r\n"}, {2, "heard_ms_ago:2900\r\nserving:0\r\n"}});
  EXPECT_EQ(survey.find(1)->state, NodeStatus::State::unheard);
  EXPECT_EQ(survey.find(2)->state, NodeStatus::State::refusing);
}

TEST(Warnings, OfIgnoredFramesEndWithThem) {
  for (const char* kind : {"unauthentic", "other_version"}) {
    const auto after = [&](int ms) {
      return warnings(survey_of(fmt::format("{0}{1}_frames:3\r\n{1}_age_ms:{2}\r\n", kLeading, kind, ms), 5));
    };
    EXPECT_THAT(after(9000), testing::ElementsAre(HasSubstr("ignored 3 frames")));
    EXPECT_THAT(after(11'000), testing::IsEmpty());
  }
}

TEST(Repairs, AfterOneGapAreNotBlamedOnTheLink) {
  EXPECT_THAT(to_screen(survey_of(kLeading, 7, {{5, "frames_retransmitted:80\r\ngaps:1\r\n"}})),
              HasSubstr("node 5, which restarted or was cut off"));
  EXPECT_THAT(to_screen(survey_of(kLeading, 7, {{5, "frames_retransmitted:80\r\ngaps:60\r\n"}})),
              HasSubstr("node 5, whose link lost them"));
}

TEST(Repairs, AreBlamedOnlyOnANodeThatDrewMost) {
  EXPECT_EQ(repair_culprit(survey_of(kLeading, 7, {{5, "frames_retransmitted:50\r\n"}})), nullptr);
  EXPECT_THAT(to_screen(survey_of(kLeading, 65, {{50, "frames_retransmitted:80\r\nring_drops:3\r\n"}})),
              HasSubstr("80% for node 50, whose ring overflowed"));
}

TEST(Repairs, SentBetweenTheTwoQuestionsAreCounted) {
  const std::string info = fmt::format("{}frames_retransmitted:0\r\n", kLeading);
  EXPECT_THAT(to_screen(survey_of(info, 7, {{5, "frames_retransmitted:80\r\n"}})),
              HasSubstr("80 frames resent, 100% for node 5"));
}

TEST(RollCall, GoesByEpochFirstAndTakesNoSilentOrForeignNodeAtItsWord) {
  using State = NodeStatus::State;
  const auto verdict = [](const NodeStatus& replica, std::string cluster = "") -> std::string {
    try {
      RollCall roll(4, {ClusterId{7}, {Epoch{2}, Sequence{10}}});
      for (NodeId voter = 0; voter < 4; ++voter) roll.add_lost(voter);
      roll.add_running({.cluster = std::move(cluster), .nodes = {replica}});
      roll.expect_none_with_more();
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  };
  const auto heard = [](Epoch epoch, Sequence last) {
    return NodeStatus{.node = 9, .state = State::refusing, .held = {epoch, last}};
  };
  EXPECT_EQ(verdict(heard({1}, {99})), "");
  EXPECT_EQ(verdict(heard({2}, {10})), "");
  EXPECT_THAT(verdict(heard({2}, {11})), HasSubstr("node 9 holds up to write 11"));
  EXPECT_THAT(verdict(heard({3}, {5})), HasSubstr("node 9 holds up to write 5"));
  EXPECT_THAT(verdict(heard({1}, {1}), "0000000000000008"), HasSubstr("is of cluster"));
  EXPECT_THAT(verdict({.node = 9}), HasSubstr("lacks: 9."));
  EXPECT_THAT(verdict({.node = 9, .state = State::refusing, .troubles = {"its thread is stuck"}}),
              HasSubstr("lacks: 9."));
}

TEST(Screen, HoldsALargeClusterInTrouble) {
  std::map<NodeId, std::string_view> unlike{
      {2, kJoining},
      {9, "serving:0\r\nreason:loading\r\ncatchup_bytes:2147483648\r\nlag_writes:123456789\r\n"},
      {11, "serving:0\r\nreason:gap\r\n"}};
  for (NodeId node = 20; node < 60; node += 2) unlike[node] = kUnheard;
  const std::string screen = to_screen(survey_of(kLeading, 65, unlike));
  EXPECT_THAT(screen, HasSubstr("42 serving, 3 refusing, 20 not heard; 4 of 5 voters joined"));
  EXPECT_THAT(screen, ContainsRegex("9 replica REFUSING loading +123M .* 2.0 GiB fetched"));
  EXPECT_THAT(screen, ContainsRegex("20x replica NOT HEARD .* 20,22,24,"));
  EXPECT_THAT(screen, HasSubstr("5-8,10,12-19,"));
  EXPECT_LE(std::ranges::count(screen, '\n'), 23);
  EXPECT_THAT(screen, testing::Not(ContainsRegex("[^\n]{81}")));
}

}  // namespace
}  // namespace tidecast::status
