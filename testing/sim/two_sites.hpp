#pragma once

#include "sim/traveller.hpp"

namespace tidecast::sim {

// Two sites, clients that follow the live one, and an operator who gives commands at random. Every method
// throws at the first broken promise.
class TwoSites {
 public:
  // Leaves out the faults that two sites do not promise to survive, and lengthens the run.
  static void adapt(Dice& dice, Scenario& scenario);

  TwoSites(World& world, const Scenario& scenario);

  void run_faults();
  // Ends all faults, and demands that the runbook leads to a pair that serves, with equal tables.
  void settle();

 private:
  void act_at_random();
  void follow_runbook();
  void promote(Site& site, Site& other);
  void drop_partner(Site& site);
  // Ends the pairing while the partner is truly stopped, and then tries to promote that with no statement.
  void end_pairing_unheard(Site& site, Site& other);
  // False if it is refused.
  bool command(Site& site, const site::Order& order);
  // The site that the other should copy, if that is clear.
  Site* leader();
  Site& other_than(const Site& site) { return *ends_[ends_[0] == &site]; }
  void seed_from(Site& source);
  void match_capacity(Site& site);
  void match_buffers(const Site& live, Site& warm, Sequence copied) const;
  std::string obstacle(std::optional<Instant> answered_after);
  void await(std::optional<Instant> answered_after);

  World& world_;
  const Scenario& scenario_;
  SitesOracle oracle_{world_};
  std::deque<Site> sites_;  // Those that were given up too.
  std::array<Site*, 2> ends_{};
  std::deque<Traveller> travellers_;
  bool is_healed_ = false, is_writing_ = true;
  const double strict_chance_;
  const bool is_careless_;  // The operator may give a false word.
  // Where a command to end the present pairing was given. It may take effect at any later time.
  std::set<const Site*> ended_at_;
};

}  // namespace tidecast::sim
