#pragma once

#include "base/clock.hpp"

namespace tidecast::repair {

// How frames reach a receiver. While some are lost or all are queued, their rate is what its path carries.
class Gauge {
 public:
  explicit Gauge(Duration window) : window_(window) {}

  void on_frame(std::size_t bytes, bool follows_loss);
  // `heard` is when the newest frame was sent, and may be too early by a constant.
  void on_turn(Instant now, Instant heard, bool is_serving);
  // It keeps losing frames, and their repair does not keep it serving.
  bool is_chronic() const { return is_chronic_; }

  struct Reading {
    double bytes_per_second = 0;
    bool has_loss = false;
    bool has_queue = false;  // One that never emptied.
  };
  // Of the last whole window.
  const Reading& reading() const { return reading_; }

 private:
  Duration window_;
  Reading reading_;
  int strikes_ = 0;
  bool is_chronic_ = false;
  Duration least_ever_ = Duration::max() / 2;

  // Of this window.
  Instant began_{};
  std::size_t bytes_ = 0;
  Duration least_ = Duration::max() / 2;
  int losses_ = 0;
};

}  // namespace tidecast::repair
