// Rounds that catch the primary with writes in its table that are not yet committed.
#pragma once

#include "torture/round.hpp"

namespace tidecast::torture {

class PrimaryRound : public Round {
 public:
  using Round::Round;

  void stalls();
  // It hears of its successor while it holds writes that reached all of the standbys, some, or none.
  void lost_tail();
  // So many nodes want a snapshot at once that it must give one itself.
  void last_donor();

 private:
  // From far less than any wait for a silent primary to far more.
  Duration any_stall();
};

}  // namespace tidecast::torture
