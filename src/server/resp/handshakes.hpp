#pragma once

#include <list>

#include "resp/arrival.hpp"

namespace tidecast::resp {

// The TLS handshakes under way. Each costs as much as a thousand reads, so server threads do none of them.
class Handshakes {
 public:
  Handshakes();

  void begin(Arrival arrival);
  // Takes one step. Returns a client whose handshake is done, and closes those that failed or took too long.
  std::optional<Arrival> advance();
  // Closes those that are one too many, and have had time to learn so, for the sake of the next.
  void drop_slow_extras();
  // Readable while there is a step to take.
  int fd() const { return epoll_.get(); }
  bool empty() const { return pending_.empty(); }

 private:
  struct Pending {
    Arrival arrival;
    std::list<Pending>::iterator place;
  };

  Fd epoll_;
  std::list<Pending> pending_;  // Oldest first.
};

}  // namespace tidecast::resp
