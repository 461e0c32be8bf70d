#include "client/window.hpp"

#include <gmock/gmock.h>

#include "base/test_binary.hpp"

namespace tidecast::client {
namespace {

using Status = Outcome::Status;
using testing::ElementsAre;

class WindowTest : public testing::Test {
 protected:
  WindowTest() { window_.resume(2, 0); }

  void add(const std::shared_ptr<Lane>& lane, std::string_view word) {
    ASSERT_TRUE(window_.can_add(*lane));
    window_.add(lane, clauses_of(Write().remove(word)));
  }

  // The number and the last word of each write.
  std::vector<std::string> send() {
    std::vector<std::string> sent;
    Reply command;
    for (std::string_view bytes = window_.take_unsent(); !bytes.empty();) {
      const std::string resp = binary::take_as_resp(bytes);
      parse_reply(resp, command);
      sent.push_back(std::string(*command.items[3]) + std::string(*command.items.back()));
    }
    return sent;
  }

  void answer(std::initializer_list<std::string> lines) {
    for (std::string line : lines) {
      Reply reply;
      parse_reply(line += "\r\n", reply);
      window_.settle(Answer(reply));
    }
  }

  static std::vector<Status> take(Lane& lane) {
    std::vector<Status> statuses;
    while (lane.has_outcome()) statuses.push_back(lane.take().status);
    return statuses;
  }

  Window window_{"c"};
  std::shared_ptr<Lane> a_ = std::make_shared<Lane>(), b_ = std::make_shared<Lane>();
};

TEST_F(WindowTest, ARefusalSkipsOnlyItsOwnThreadsWrites) {
  add(a_, "a"), add(b_, "x"), add(a_, "b"), add(b_, "y");
  EXPECT_THAT(send(), ElementsAre("1a", "2x", "3b", "4y"));
  answer({"-FULL", "-OUTOFORDER 1", "-OUTOFORDER 1", "-ERR too long"});
  EXPECT_FALSE(window_.can_add(*b_));
  EXPECT_FALSE(window_.has_sent(window_.added()));
  add(a_, "c");
  window_.resume(2, 0);
  EXPECT_THAT(send(), ElementsAre("1x", "2y"));
  answer({":5", "-ERR too long"});
  EXPECT_THAT(take(*a_), ElementsAre(Status::full, Status::skipped, Status::skipped));
  EXPECT_THAT(take(*b_), ElementsAre(Status::applied, Status::rejected));
}

class LostConnection : public WindowTest {
 protected:
  LostConnection() {
    add(a_, "a"), add(b_, "x");
    send();
    window_.abandon();
    add(b_, "y"), add(std::make_shared<Lane>(), "z");
    EXPECT_THAT(send(), ElementsAre("1a", "2x", "3y", "4z"));
    answer({"-FULL", "-OUTOFORDER 1", "-OUTOFORDER 1", "-OUTOFORDER 1"});
  }

  void renew_claim(std::uint64_t last_request) {
    ASSERT_TRUE(window_.needs_new_claim());
    EXPECT_THAT(send(), ElementsAre());
    window_.on_claim_ended();
    window_.resume(3, last_request);
  }
};

TEST_F(LostConnection, AnotherThreadsWriteGetsANewNumberUnderANewClaim) {
  renew_claim(0);
  ASSERT_THAT(send(), ElementsAre("1x", "2y", "3z"));
  answer({":5", ":6", ":7"});
  EXPECT_THAT(take(*a_), ElementsAre(Status::unknown));
  EXPECT_THAT(take(*b_), ElementsAre(Status::applied, Status::applied));
}

TEST_F(LostConnection, AWriteThatItHasDeliveredKeepsItsNumber) {
  renew_claim(2);
  ASSERT_THAT(send(), ElementsAre("2x", "3y", "4z"));
  answer({"-NOPERM"});
  EXPECT_THAT(take(*b_), ElementsAre(Status::unknown));
}

TEST_F(LostConnection, ItsWriteStaysInDoubtIfTheNewClaimIsFenced) {
  window_.fence("FENCED 9 unknown");
  window_.resume(2, 0);
  EXPECT_THAT(take(*b_), ElementsAre(Status::unknown, Status::fenced));
}

TEST_F(LostConnection, ItsWriteStaysInDoubtIfTheNameIsForgottenAfterTheNewClaim) {
  renew_claim(0);
  ASSERT_EQ(send().size(), 3U);
  answer({"-FENCED 0 unknown", "-FENCED 0 unknown"});
  EXPECT_THAT(take(*b_), ElementsAre(Status::unknown, Status::fenced));
}

TEST_F(WindowTest, ADroppedWriteUsesItsNumberAsAFailedGuardDoes) {
  add(a_, "a"), add(a_, "b");
  send();
  answer({"-GUARD 0 dropped", ":5"});
  const Outcome dropped = a_->take();
  EXPECT_EQ(std::tuple(dropped.status, dropped.clause, dropped.reason),
            std::tuple(Status::guard_failed, 0U, "dropped"));
  EXPECT_THAT(take(*a_), ElementsAre(Status::applied));
}

TEST_F(WindowTest, AWriteThatAwaitsANewNumberIsNotBehindALaterOneThatHalts) {
  const auto c = std::make_shared<Lane>();
  add(a_, "a"), add(c, "c"), add(b_, "x"), add(b_, "y");
  send();
  answer({"-ERR too long", "-ERR too long", "-OUTOFORDER 1"});
  window_.abandon();
  EXPECT_THAT(send(), ElementsAre("4y"));
  answer({"-OUTOFORDER 1"});
  window_.on_claim_ended();
  window_.resume(3, 0);
  ASSERT_THAT(send(), ElementsAre("1c", "2x", "3y"));
  answer({"-ERR too long", "-OUTOFORDER 1", "-OUTOFORDER 1"});
  window_.resume(3, 0);
  EXPECT_THAT(send(), ElementsAre("1x", "2y"));
  answer({":5", "-FULL"});
  EXPECT_THAT(take(*b_), ElementsAre(Status::applied, Status::full));
}

TEST_F(WindowTest, WritesThatAwaitANewNumberAreFencedWithTheRest) {
  add(a_, "a"), add(b_, "x"), add(b_, "y");
  send();
  answer({"-FULL", "-OUTOFORDER 1", "-FENCED 9 unapplied"});
  window_.resume(2, 7);
  EXPECT_THAT(send(), ElementsAre());
  EXPECT_THAT(take(*b_), ElementsAre(Status::fenced, Status::fenced));
}

}  // namespace
}  // namespace tidecast::client
