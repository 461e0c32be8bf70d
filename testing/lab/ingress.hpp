// Where frames enter the switch: a packet ring that several threads read in place.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "base/types.hpp"

namespace tidecast::lab {

enum class Traffic { all, broadcast, unicast };

struct Arrival {
  Bytes frame;
  Instant when;  // By the wall clock, which is all that the kernel offers. The same for every reader.
};

// The ring never waits for a slow reader: the leading reader hands the slots that lie half a ring behind it
// back to the kernel. A reader that falls further behind loses frames, as a port of a real switch does. The
// frame that it was sending at that moment may go out torn, and its receiver then rejects it.
class Ingress {
 public:
  // One reader's place in the ring.
  struct Cursor {
    std::uint64_t next = 0;
    std::uint64_t lost = 0;
  };

  // Opens in the calling thread's network namespace. `slots` is a power of two, and 64 or more.
  Ingress(const std::string& interface, Traffic traffic, std::size_t mtu, std::size_t slots);

  // The frame at the cursor, if it has come, and then moves the cursor on. It stays valid until release().
  std::optional<Arrival> read(Cursor& cursor) const;
  // Call it after using what was read, and at least every kMostUnreleased frames.
  void release(const Cursor& cursor);
  static constexpr std::size_t kMostUnreleased = 8;

  int interface_index() const { return interface_index_; }
  // Signals each arrival to an edge-triggered epoll.
  int fd() const { return socket_.get(); }
  // Frames that found the ring full since the last call.
  std::uint64_t take_drops();

 private:
  std::byte* slot(std::uint64_t index) const;

  // Slots before `claimed_` are being handed back, and those before `freed_` have been.
  alignas(kCacheLine) std::atomic<std::uint64_t> claimed_{0};
  std::atomic<std::uint64_t> freed_{0};
  Fd socket_;
  int interface_index_;
  std::size_t slot_bytes_, slots_;
  Mapping ring_;
};

// The time base of Arrival::when.
Instant wall_clock();

}  // namespace tidecast::lab
