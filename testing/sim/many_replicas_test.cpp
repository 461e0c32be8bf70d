// Nothing that readers see may grow with the number of replicas. REPLICAS=1000 tries more, in a few minutes.
#include <gtest/gtest.h>

#include "base/test_open_bug.hpp"
#include "sim/load.hpp"
#include "sim/test_seed.hpp"

namespace tidecast::sim {
namespace {

NodeId replicas_or(NodeId usual) {
  const char* replicas = std::getenv("REPLICAS");
  return replicas ? static_cast<NodeId>(std::stoi(replicas)) : usual;
}

class ManyReplicas : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "it has one thread, and would take minutes";
#endif
    last = replicas_or(256);
    cluster.emplace(test_seed(), last).start();
  }

  NodeId last = 0;
  std::optional<LoadedCluster> cluster;
};

TEST_F(ManyReplicas, RefuseNothingInACalmOrAFailOver) {
  constexpr Duration kAllHaveProbed = 40ms;
  EXPECT_EQ(cluster->run(12ms).refusing, 0);
  const Load load = cluster->fail_over(&Cluster::kill, kAllHaveProbed);
  EXPECT_EQ(load.refusing, 0);
  EXPECT_LT(load.probes * to_seconds(kAllHaveProbed), 1.25 * last);
  cluster->settle();
}

TEST_F(ManyReplicas, SlowTheWritersToWhatTheSlowestOfThemTakes) {
  cluster->set_capacity(fault::everyone(), 10e6);
  cluster->run(12ms);
  cluster->write_at(20e6);
  EXPECT_LT(cluster->run(30ms).all_serve / 1us, 15'000);
  const Load lasting = cluster->run(20ms);
  EXPECT_EQ(lasting.refusing, 0);
  EXPECT_GT(lasting.written, 0.7 * 10e6);
  EXPECT_LT(lasting.flow_reports, 95'000);

  cluster->set_capacity(fault::NodeSet().set(last), 7e6);
  cluster->run(40ms);
  const Load slower = cluster->run(20ms);
  EXPECT_EQ(slower.refusing, 0);
  EXPECT_GT(slower.written, 0.7 * 7e6);
}

TEST(VeryManyReplicas, RefuseNothingInAFailOver) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "it has one thread, and would take minutes";
#endif
  LoadedCluster cluster(test_seed(), replicas_or(600));
  cluster.start();
  cluster.run(16ms);
  const Load load = cluster.fail_over(&Cluster::kill, 16ms);
  EXPECT_LT(load.busy_share, 0.75);
  expect_open_bug("K580", [&] { EXPECT_EQ(load.refusing, 0); });
}

// A ping that waited out the stall gives a bound that is soon too old, so the next must not wait its turn.
TEST(StalledPrimary, CausesNoSecondRefusal) {
  constexpr Duration kStall = 3ms;
  LoadedCluster cluster(test_seed(), 64);
  cluster.start();
  cluster.run(30ms);
  for (int stall = 0; stall < 8; stall++)
    EXPECT_LT(cluster.stall_primary(kStall, 31ms).all_serve / 1us, (kStall + 1ms) / 1us) << stall;
}

// The usual clients' guards, names and reads, which the steady writer lacks.
TEST(ManyReplicasWithClients, SettleAfterLossBurstsAndAFailOver) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "it has one thread, and would take minutes";
#endif
  constexpr Duration kPhase = 100ms, kBurstGap = 10ms;
  World world(test_seed());
  const Scenario scenario{.nodes = static_cast<NodeId>(replicas_or(64) + 1),
                          .ring_bytes = 512 * 1024,
                          .checkpoint_after = 1 << 20,
                          .retain_log = 16 << 20,
                          .send_gap = 200us,
                          .largest_value = 400};
  Trial trial(world, scenario);
  Network& network = trial.cluster.network;
  trial.await_answers();
  trial.run_for(2 * kPhase);
  for (const double share : {0.001, 0.01}) {
    network.impose(fault::Rule{.to = ~fault::voters(), .drop = share}, kPhase);
    trial.run_for(kPhase);
  }
  for (const fault::NodeSet& to : {fault::everyone(), ~fault::voters()}) {
    for (Duration done{}; done < kPhase; done += kBurstGap) {
      network.impose(fault::Burst{to, 20}, kBurstGap / 2);
      trial.run_for(kBurstGap);
    }
  }
  trial.cluster.kill(trial.cluster.machines[0], 1h);
  trial.run_for(kPhase);
  trial.settle();
  EXPECT_GT(world.coverage[index_of(Event::repair_frame)], 0U);
  EXPECT_GT(world.coverage[index_of(Event::majority_election)], 0U);
}

}  // namespace
}  // namespace tidecast::sim
