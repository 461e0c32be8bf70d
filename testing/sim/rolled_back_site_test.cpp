// A live site starts from old copies of its folders, beside a partner that has confirmed later writes.
#include "sim/site.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

// A pair whose partner has confirmed some writes. One seed always gives the same.
struct Pair {
  explicit Pair(const Scenario& scenario) : live(world, scenario, oracle, 'A', nullptr) {
    await([&] { return (seed = live.make_seed()).has_value(); });
    live.connect(warm.emplace(world, scenario, oracle, 'B', &seed.value()));
    warm->connect(live);
    await([&] { return live.liaison() && live.liaison()->status({}).other; });
    live.liaison()->begin(now(), {site::Order::Kind::pair});
    await([&] { return confirmed() > Sequence{}; });
  }
  void await(const std::function<bool()>& holds) {
    for (const Instant limit = world.now() + 5s; !holds(); world.run_until(world.now() + 500us)) {
      if (world.now() > limit) fail("the scenario is stuck");
    }
  }
  Instant now() { return live.cluster.primary()->clock().now(); }
  Sequence confirmed() { return live.liaison() ? live.liaison()->confirmed() : Sequence{}; }

  World world{test_seed()};
  SitesOracle oracle{world};
  Site live;
  std::optional<Seed> seed;
  std::optional<Site> warm;
};

using RolledBackSite = Directed;

// The oracle lets no site lose a write. So the old folders are those of a twin that stopped earlier.
TEST_F(RolledBackSite, StaysHeldBesideItsPartnerHoweverOftenItStarts) {
  Pair old(scenario), real(scenario);
  const Sequence copied = old.live.cluster.primary()->peer().log().end().sequence;
  real.await([&] { return real.confirmed() > copied + 5 && real.warm->liaison(); });
  old.warm->destroy();
  old.live.cluster.has_three_old_folders = true;

  for (int starts = 0; starts < 3; starts++) {
    old.live.cut_power(kTimeout);
    old.await([&] { return old.live.liaison() && old.live.liaison()->role() == site::Role::held; });
    for (int asked = 0; asked < 10; asked++) {
      old.await([&] { return old.live.liaison(); });
      site::Liaison& liaison = *old.live.liaison();
      liaison.hear(old.now(), real.warm->liaison()->answer({}, liaison.ask(old.now()).value(), {}).value());
      old.world.run_until(old.world.now() + kTimeout);
    }
    old.await([&] { return old.live.liaison(); });
    const site::Status status = old.live.liaison()->status({});
    EXPECT_EQ(status.closed, table::Condition::held);
    EXPECT_GE(status.copy_ahead_to, real.confirmed());
  }
}

}  // namespace
}  // namespace tidecast::sim
