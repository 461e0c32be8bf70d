// Rounds of what operators do, on purpose and by mistake.
#pragma once

#include "torture/round.hpp"

namespace tidecast::torture {

class OperatorRound : public Round {
 public:
  using Round::Round;

  // One or two voters start with folders of a new cluster, in a running one or at a cold start.
  void wrong_folder();
  // Some nodes stop cleanly in turn, each for a short or a long while.
  void rolling_restart();
  // All nodes, or all voters, stop cleanly under load, and some were cut off just before.
  void clean_restart();
  // A node stops cleanly and keeps its table, but the cluster moves on, or its folder goes back.
  void stale_table();
  // Folders and tables are removed under running nodes, and then the voters are killed.
  void lost_files();
};

}  // namespace tidecast::torture
