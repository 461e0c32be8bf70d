#pragma once

#include <atomic>
#include <stop_token>

#include "base/doorbell.hpp"
#include "log/ring.hpp"
#include "transfer/lead.hpp"

namespace tidecast::transfer {

// One transfer's bytes on their way from one thread to one other. It borrows its memory and doorbells, so it
// costs no system call to make. Only the two that await block; they throw once `stop` is requested.
class Intake {
 public:
  Intake(const log::Ring& ring, Position start, Doorbell& filled, Doorbell& consumed)
      : ring_(ring), filled_(filled), consumed_(consumed), front_(start), back_(start) {}

  MutableBytes room() const { return ring_.range(back_, front_.load() + ring_.size()); }
  // It also waits while more than a Lead is waiting to be consumed, unless that is under `unit`, which is the
  // most that the other thread needs at once.
  MutableBytes await_room(std::size_t least, std::size_t unit, const std::stop_token& stop);
  // That many bytes of the room have been written.
  void fill(std::size_t bytes);
  // Nothing more will come.
  void close();
  bool is_closed() const { return is_closed_; }

  Position position() const { return front_; }
  Bytes peek() const { return ring_.range(front_, back_); }
  // Empty once it is closed and wholly consumed.
  Bytes await_bytes(const std::stop_token& stop);
  void consume(std::size_t bytes);

 private:
  const log::Ring& ring_;
  Doorbell& filled_;
  Doorbell& consumed_;
  std::atomic<Position> front_;
  std::atomic<Position> back_;
  std::atomic<bool> is_closed_{false};
  Lead lead_;
};

}  // namespace tidecast::transfer
