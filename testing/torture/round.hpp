// One round of faults. The parts are cast when it begins, in a healthy cluster.
#pragma once

#include "torture/faults.hpp"

namespace tidecast::torture {

class Round {
 public:
  Round(Run& run, Faults& faults, std::uint64_t seed);

  // Ends every fault, and waits for the cluster.
  void recover();

 protected:
  static constexpr Duration kLongestFailOver = 5s;

  int nodes() const { return static_cast<int>(run_.options.servers.size()); }
  int below(int bound) { return static_cast<int>(random_.below(bound)); }
  void linger(Duration longest);

  int any_node();
  Nodes some_nodes();
  static Nodes first_nodes(int count);
  std::string some_or_all();
  // The option that aims a fault at one of two networks.
  std::string one_network() { return random_.chance(0.5) ? "--network a" : "--network b"; }
  std::string one_or_all_networks();

  void add_noise();
  void drop_burst();
  // Any one fault, or the end of some.
  void strike();

  Run& run_;
  Faults& faults_;
  Random random_;
  const int primary_;
  std::vector<int> standbys_;
  int replica_ = 0;  // A standby, if the lab has only voters.
};

}  // namespace tidecast::torture
