#pragma once

#include <memory>
#include <optional>

#include "frame/keys.hpp"
#include "frame/message.hpp"

namespace tidecast::frame {

struct Rejections {
  std::uint64_t malformed = 0;      // Truncated, or not shaped like a frame of ours.
  std::uint64_t other_version = 0;  // From a node that speaks another frame version.
  std::uint64_t unauthentic = 0;    // Damaged, or from another cluster.
  std::uint64_t replayed = 0;       // Seen before, or too old to tell.
};

// Seals one incarnation's frames and opens everyone else's. One thread only.
//
// It learns each node's MAC address from authentic frames. A frame to a node not yet heard from goes to the
// broadcast address, and only that node opens it.
class Envelope {
 public:
  Envelope(const Keyring& keys, NodeId node, Incarnation incarnation, Mac mac);
  ~Envelope();

  // Builds a frame whose body is `head` then `tail`, and returns its size.
  std::size_t seal(NodeId to, Kind kind, Bytes head, Bytes tail, MutableBytes out);
  // Empty if the frame is rejected, is for another node, or is this incarnation's own. The body is valid
  // until the next call.
  std::optional<Message> open(Bytes frame);

  const Rejections& rejections() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidecast::frame
