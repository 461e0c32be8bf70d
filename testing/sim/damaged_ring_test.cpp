// A record that changes in one node's memory reaches no table.
#include <gmock/gmock.h>

#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

class DamagedRing : public Directed {
 protected:
  void SetUp() override {
    start();
    trial->stop_writing();
    run(5);
  }
  // It waits in node 0's log, and has reached no other.
  void write_unheard() {
    impose(fault::Rule{.from = nodes({0}), .drop = 1});
    submit({.steps = {{writes::Verb::put, 0, {.size = 64, .fill = 'a'}}}});
    run(0.3);
    ASSERT_EQ(waiting(), 1U);
  }
  void flip_value(NodeId node) {
    const Bytes record = log(node).bytes({log(node).applied().position, log(node).end().position});
    const_cast<std::byte&>(record[record.size() - 20]) ^= std::byte{1};
  }
};

TEST_F(DamagedRing, NoStandbyTakesThePrimarysDamagedRecord) {
  write_unheard();
  flip_value(0);
  const Sequence before = log(0).applied().sequence;
  cluster().network.heal();
  // The watcher ends a run in which any node refuses a record.
  EXPECT_THAT([&] { run(100); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("to be malformed")));
  for (NodeId standby = 1; standby < kVoters; ++standby) EXPECT_EQ(log(standby).end().sequence, before);
}

}  // namespace
}  // namespace tidecast::sim
