#pragma once

#include <memory>
#include <optional>

#include "base/formats.hpp"
#include "frame/keys.hpp"
#include "frame/message.hpp"
#include "frame/sealer.hpp"

namespace tidecast::frame {

struct Rejections {
  std::uint64_t malformed = 0;      // Truncated, or not shaped like a frame of ours.
  std::uint64_t other_version = 0;  // From a node that speaks another frame version.
  std::uint64_t unauthentic = 0;    // Damaged, or from another cluster.
  std::uint64_t replayed = 0;       // Seen before, or too old to tell.
  std::uint8_t last_version = 0;    // Of the last `other_version`.
  // The last plain replica that named this node's cluster under an unknown key, and how often in a row one
  // key was so named. Nothing vouches for either.
  NodeId other_key_sender = 0;
  std::uint16_t other_key = 0;
  std::uint64_t other_key_frames = 0;
};

// Seals one incarnation's frames and opens everyone else's. One thread only.
//
// It learns each node's MAC address from authentic frames. A frame to a node not yet heard from goes to the
// broadcast address, and only that node opens it.
class Envelope {
 public:
  Envelope(const Keyring& keys, NodeId node, Incarnation incarnation, Mac mac);
  ~Envelope();

  // Counters go on, and so do the replay windows: a change of key makes no frame new again.
  void set_keys(const Keyring& keys);
  // Seals with that Message::former_key, until it is called with none.
  void use_former_key(std::optional<std::uint16_t> id);
  void set_source(std::size_t side, const Mac& mac);
  // A multicast address, in place of the broadcast address.
  void set_group(const Mac& group);
  // For the frames that it seals from now on. It learns addresses only from those of the same cluster.
  void set_affiliation(const Affiliation& affiliation);
  // Likewise. It opens those of every format that this release runs.
  void set_format(Format format);

  // A frame for each side, whose body is `head` then `tail`. Each has a nonce that no other call gives.
  std::array<Letter, kSides> address(NodeId to, Kind kind, Bytes head, Bytes tail);
  // Before the keys change. Another thread can do the same, with a Sealer of secrets().
  void seal(const Letter& letter, MutableBytes out);
  const std::shared_ptr<const Secrets>& secrets() const;
  // Both steps, for the first side. Returns the frame's size.
  std::size_t seal(NodeId to, Kind kind, Bytes head, Bytes tail, MutableBytes out) {
    const Letter letter = address(to, kind, head, tail).front();
    seal(letter, out);
    return letter.frame_size();
  }
  // Empty if the frame is rejected, is for another node, is this incarnation's own, or came on the other side
  // already. The body is valid until the next call. `landing` is asked about long data frames.
  std::optional<Message> open(Bytes frame, std::size_t side = 0, const Landing& landing = {});
  // For a broadcast of a known sender: how many of that sender's are missing before it. Negative if it is
  // behind. The frame is not checked, so this may only decide when to open it.
  std::optional<std::int64_t> broadcasts_skipped(Bytes frame) const;
  // Leaves it to be opened later. Ends the validity of the last body.
  bool is_authentic(Bytes frame);
  // Authentic frames that the other side had brought first. Of data frames, only a sample is counted.
  std::uint64_t copies() const;

  const Rejections& rejections() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidecast::frame
