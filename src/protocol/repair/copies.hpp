#pragma once

#include <bitset>

#include "base/types.hpp"

namespace tidecast::repair {

// How many more times the primary sends each frame of its log, unasked.
//
// Where many replicas each lose frames of their own, nearly every frame is asked for and sent again anyway. A
// copy costs the network no more than that repair, and spares the primary the NACKs and the replicas the
// wait. So there are copies once new frames have drawn as many repairs, for many nodes. Copies hide
// whether they are still needed, so one is left out now and then.
class Copies {
 public:
  int count() const { return count_; }

  // That node's NACK has led to a repair.
  void on_repair(NodeId node);
  // After each new frame. Up to `few` nodes with bad links are no reason to send more to everyone.
  void on_frame(std::size_t few);

 private:
  int count_ = 0;
  bool was_busy_ = false;  // The last window. One alone may have held a burst, or a long silence.
  int quiet_windows_ = 0;  // Since the count last changed.

  int frames_ = 0, repairs_ = 0;  // In this window.
  std::bitset<kMaxNodes> askers_;
};

}  // namespace tidecast::repair
