#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "frame/sealer.hpp"
#include "link/interface.hpp"

namespace tidecast::link {

// A welcome with the longest history fits.
constexpr std::size_t kLeastMtu = 1400;
// One sealer already keeps up with the sender, on the processors that were timed.
constexpr std::size_t kMostSenderCores = 4;

enum class Type { packet, xdp };

struct Options {
  Type type = Type::packet;
  std::string interface;
  std::size_t ring_frames = 1024;  // Frames that the receive ring holds, at least.
  std::optional<Group> multicast;  // In place of the broadcast address.
  std::vector<int> sender_cores;   // For a thread that makes the sending calls, and others that seal.
};

// Since a link was opened.
struct Sending {
  struct Busy {
    std::uint64_t microseconds = 0, turns = 0;
    Busy operator+(const Busy& other) const {
      return {microseconds + other.microseconds, turns + other.turns};
    }
  };
  Sending operator+(const Sending& other) const {
    return {drops + other.drops, sender + other.sender, sealer + other.sealer};
  }

  std::uint64_t drops = 0;  // Frames that the device refused.
  Busy sender, sealer;      // The threads on the first two `sender_cores`.
};

// Raw Ethernet frames of our EtherType on one interface. One thread may send while another receives.
// It allocates nothing once open.
class Link {
 public:
  virtual ~Link() = default;

  // The next whole frame, or empty. Makes no system call. Valid until the next receive().
  // One far over mtu() is cut short (packet) or counted in ring_drops() (xdp).
  virtual Bytes receive() = 0;

  // Room for one frame of mtu() plus an Ethernet header. queue() adds it to the batch that flush() sends.
  // A full batch is flushed by itself. Frames for which a busy device has no room yet are kept, up to a
  // limit. One that it refuses for another cause is lost, as on the wire.
  virtual MutableBytes reserve() = 0;
  virtual void queue(std::size_t size) = 0;
  virtual void flush() = 0;
  // Frames are left from the last flush(), so keep calling that.
  virtual bool has_unsent() const { return false; }
  // So many are, that frames which can wait should.
  virtual bool is_backed_up() const { return has_unsent(); }

  // In place of reserve() and queue(), if another thread can seal the frame now. Its tail must then stay as
  // it is until 32 more frames have been queued, or until recall().
  virtual bool lend(const frame::Letter&, const std::shared_ptr<const frame::Secrets>&) { return false; }
  virtual void recall() {}

  // Once receive() has returned empty, readable when it has a frame again.
  virtual int fd() const = 0;
  virtual frame::Mac mac() const = 0;
  // The interface's MTU, or less if this type of link cannot carry that.
  virtual std::size_t mtu() const = 0;
  // Frames that the kernel dropped for want of room in the ring, since opening. Makes a system call.
  virtual std::uint64_t ring_drops() = 0;
  virtual Sending sending() const { return {}; }
};

// Throws an Error that says what to do about an interface that is missing, down, or unfit for that link.
Interface find_interface(Type type, const std::string& name);
// Throws the same, or for a missing privilege.
std::unique_ptr<Link> open(const Options& options);

}  // namespace tidecast::link
