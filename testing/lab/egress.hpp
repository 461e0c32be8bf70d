// Where frames leave the switch.
#pragma once

#include <linux/if_packet.h>
#include <sys/socket.h>

#include <array>

#include "base/bytes.hpp"
#include "base/fd.hpp"

namespace tidecast::lab {

// Sends batches of frames on any interfaces of one network namespace. One thread only.
class Egress {
 public:
  enum class Path { direct, through_filters };  // Those that tc(8) has put on an interface.

  // Opens in the calling thread's network namespace.
  explicit Egress(Path path);

  // `frame` must stay valid until flush().
  void queue(int interface_index, Bytes frame);
  // A frame that its interface refuses is lost, as on the wire.
  void flush();

 private:
  static constexpr std::size_t kBatch = 64;

  Fd socket_;
  std::size_t queued_ = 0;
  std::array<mmsghdr, kBatch> messages_{};
  std::array<sockaddr_ll, kBatch> addresses_{};
  std::array<iovec, kBatch> frames_{};
};

}  // namespace tidecast::lab
