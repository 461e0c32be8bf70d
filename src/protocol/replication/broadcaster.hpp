#pragma once

#include "repair/pacer.hpp"
#include "repair/scheduler.hpp"
#include "replication/context.hpp"
#include "replication/frame_spacing.hpp"

namespace tidecast::replication {

// Puts the primary's log and marks on the wire: new bytes once, heartbeats in the silences, and repairs.
//
// A frame costs every receiver a wake-up, so one that is not full waits until the last is confirmed. It then
// carries that commit for free.
class Broadcaster {
 public:
  Broadcaster(Context& context, Epoch epoch, const freshness::Stamper& stamper);

  freshness::Stamp last_stamp() const { return marks_.stamp; }
  freshness::Stamp vouched() const { return marks_.vouched; }
  void on_vouched(Instant now, freshness::Stamp vouched);
  // Someone is waiting for a stamp to be confirmed.
  void hurry() { hurried_ = true; }
  // Commits are waiting for the replicas' pace.
  void set_backlog(bool has_backlog) { has_backlog_ = has_backlog; }

  // Frames are paced, and more log than to `end` would only push what replicas need out of the buffer.
  bool is_backed_up(Position end) const;
  // Whether send() would take bytes that reach to `end`.
  bool wants(Instant now, Position end) const;
  // Sends whatever is due. `last_record` is where the log's last record starts, and `tail` the end of the
  // record being filled. True if it sent anything.
  bool send(Instant now, Position last_record, Position tail);

  void on_nack(Instant now, NodeId node, Bytes ranges);
  // Too many replicas are behind for the standbys to give each a log, or the frames are still paced for them.
  bool is_crowd_behind(Instant now) const { return behind_.is_reached(now) || pacer_.limit(); }
  double usual_rate() const { return pacer_.usual_rate(); }
  Instant next_wakeup(Instant now, Position end) const;

 private:
  // When a frame that is not full may go, with the log filled to `end`.
  Instant next_frame(Position end) const;
  // What the writes in a full frame of the uncommitted log will cost the replicas. Repairs that came faster
  // would commit no sooner, and would take the time that the replicas need to keep serving.
  Duration time_to_apply_frame() const;
  // Returns when the newest frame that the node has was sent.
  Instant on_reception(Instant now, NodeId node, const Reception& reception);
  void transmit(Instant now, NodeId to, frame::Kind kind, const repair::Range& range);

  Context& context_;
  const freshness::Stamper& stamper_;
  const std::size_t frame_bytes_;
  repair::Scheduler repairs_;
  repair::Headcount behind_;
  repair::Pacer pacer_;
  FrameSpacing spacing_;
  Marks marks_;  // As last sent.
  Position sent_;
  Position sent_whole_;     // The end of the last record that has been sent whole.
  Position announced_;      // The commit mark last broadcast.
  Sequence last_sequence_;  // At the log's end when data last left.
  Instant last_frame_{};
  Duration gap_{};         // What receivers need for that frame.
  Duration round_trip_{};  // Of the stamp vouched last.
  bool hurried_ = false;
  bool has_backlog_ = false;
};

}  // namespace tidecast::replication
