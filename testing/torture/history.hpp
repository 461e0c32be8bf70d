// Gathers what many threads see into one stream of operations, with horizons.
#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "torture/operation.hpp"

namespace tidecast::torture {

using OperationSink = std::function<void(Operation)>;

// One thread's share of the history.
class Lane {
 public:
  // Call it before sending. The horizon stays at the first such time until settle(). Waits while the
  // history's consumer is behind.
  Instant open();
  void add(Operation operation);
  // All that this thread sent before `time` has been added.
  void settle(Instant time = Instant::max());

 private:
  friend class History;

  std::mutex mutex_;
  std::vector<Operation> operations_;
  Instant open_since_ = Instant::max();
};

class History {
 public:
  Lane& new_lane();
  // Passes on what has been added, then a horizon. One thread at a time.
  void drain(const OperationSink& sink);

 private:
  std::mutex mutex_;
  std::list<Lane> lanes_;
};

}  // namespace tidecast::torture
