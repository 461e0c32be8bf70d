#pragma once

#include <atomic>

#include "base/doorbell.hpp"
#include "log/ring.hpp"
#include "transfer/inlet.hpp"

namespace tidecast::transfer {

// One transfer's bytes that have been received and not yet consumed. One thread fills it, and one other
// consumes. It borrows its memory and doorbells, so it costs no system call to make.
class Intake {
 public:
  Intake(const log::Ring& ring, Position start, Doorbell& filled, Doorbell& consumed)
      : ring_(ring), filled_(filled), consumed_(consumed), front_(start), back_(start) {}

  // Receives until the donor says that its log is gone, and tells `on_bytes` each size. Throws at any other
  // end.
  void fill(Inlet& inlet, const std::stop_token& stop, const std::function<void(std::size_t)>& on_bytes);
  // Nothing more will come.
  void close();

  Position position() const { return front_; }
  Bytes peek() const { return ring_.range(front_, back_); }
  void consume(std::size_t bytes);
  // Closed, and wholly consumed.
  bool is_exhausted() const { return is_closed_ && peek().empty(); }
  // Waits for all of `out`. False if it is exhausted first.
  [[nodiscard]] bool read(MutableBytes out);

 private:
  const log::Ring& ring_;
  Doorbell& filled_;
  Doorbell& consumed_;
  std::atomic<Position> front_;
  std::atomic<Position> back_;
  std::atomic<bool> is_closed_{false};
};

}  // namespace tidecast::transfer
