#pragma once

#include "flow/control.hpp"
#include "repair/parity.hpp"
#include "repair/redundancy.hpp"
#include "repair/scheduler.hpp"
#include "replication/context.hpp"

namespace tidecast::replication {

// Puts the primary's log and marks on the wire: new bytes once, heartbeats in the silences, repairs
// and parity.
class Broadcaster {
 public:
  Broadcaster(Context& context, Epoch epoch, const freshness::Stamper& stamper, flow::Control& flow);
  Broadcaster(const Broadcaster&) = delete;
  // A follower may cut the log back, and write other bytes there.
  ~Broadcaster() { context_.host.recall_log(); }

  Position sent() const { return sent_; }
  freshness::Stamp last_stamp() const { return marks_.stamp; }
  freshness::Stamp vouched() const { return marks_.vouched; }
  void on_vouched(freshness::Stamp vouched) { marks_.vouched = std::max(marks_.vouched, vouched); }
  void set_max_body(std::size_t bytes) { repairs_.set_frame_bytes(frame_bytes_ = bytes - sizeof(Marks)); }
  // Someone is waiting for a stamp to be confirmed.
  void hurry() { hurried_ = true; }

  // Whether the frame that will carry `start`, which is not yet sent, has room for that many bytes from
  // there.
  bool fits_frame(Position start, std::size_t bytes) const {
    return (start - sent_) % new_frame_bytes() + bytes < new_frame_bytes();
  }
  // Whether send() would take bytes that reach to `end`.
  bool wants(Instant now, Position end) const;
  // Sends whatever is due. `last_record` is where the log's last record starts, and `tail` the end of the
  // record being filled. True if it sent anything.
  bool send(Instant now, Position last_record, Position tail);

  void on_nack(Instant now, NodeId node, const Nack& nack, Bytes ranges);
  Instant next_wakeup(Instant now, Position end) const;

 private:
  // When a frame that is not full may go, with the log filled to `end`.
  Instant next_frame(Position end) const;
  // A parity frame must hold its cover, and as many bytes as the longest new frame.
  std::size_t new_frame_bytes() const { return frame_bytes_ - redundancy_.is_on() * sizeof(repair::Cover); }
  bool send_repairs(Instant now);
  int send_parity(Instant now);
  void transmit(Instant now, NodeId to, frame::Kind kind, Position position, Bytes bytes);

  Context& context_;
  const freshness::Stamper& stamper_;
  flow::Control& flow_;
  std::size_t frame_bytes_;
  repair::Scheduler repairs_;
  repair::Redundancy redundancy_;
  repair::ParityEncoder parity_;
  Buffer parity_body_;
  Marks marks_;  // As last sent.
  Position sent_;
  Position sent_whole_;  // The end of the last record that has been sent whole.
  freshness::CommitTimes commits_;
  Instant last_frame_{};
  bool hurried_ = false;
};

}  // namespace tidecast::replication
