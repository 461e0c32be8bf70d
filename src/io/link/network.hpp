#pragma once

#include <deque>

#include "link/arbiter.hpp"
#include "link/port.hpp"

namespace tidecast::link {

// Messages over a node's one or two interfaces, which it keeps open. The node's thread only.
class Network : public Arbiter {
 public:
  // One for each side. `most_skew` is the longest wait for the other side. Throws if none can be opened.
  Network(std::span<const Options> sides, Duration most_skew, std::span<const int> cores,
          const Port::Warn& warn, const frame::Keyring& keys, NodeId node, Incarnation incarnation);

  // Takes over the links that have been opened anew, first.
  template <class Deliver>
  int receive(Instant now, int most, Deliver deliver, const frame::Landing& landing) {
    refresh();
    return Arbiter::receive(now, most, deliver, landing);
  }

  std::uint64_t ring_drops() const;
  Sending sending() const;

 private:
  void refresh();

  std::deque<Port> ports_;
};

}  // namespace tidecast::link
