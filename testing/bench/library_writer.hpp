#pragma once

#include <tidecast/client.hpp>

#include "bench/schedule.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// Makes one small write after another through the shipped client library, with its defaults, to time what an
// application sees of a change of primary. The load's own connections share a thread, and wait for each
// other.
class LibraryWriter {
 public:
  explicit LibraryWriter(const Target& target);

  // Returns once the write is acknowledged.
  void write();
  // Between acknowledgements, if they are long enough to count.
  const std::vector<Window>& pauses() const { return pauses_; }

 private:
  Client client_;
  Instant acknowledged_ = Clock::now();
  std::vector<Window> pauses_;
};

}  // namespace tidecast::bench
