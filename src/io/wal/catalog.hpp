#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <mutex>

#include "base/clock.hpp"
#include "log/point.hpp"
#include "wal/retained.hpp"

namespace tidecast::wal {

// Which segments hold which part of the synced log, and who still needs them. Any thread; does no I/O.
class Catalog {
 public:
  // `checkpoint` is where recovery starts.
  Catalog(Directory folder, const Survey& survey, const log::Point& checkpoint);

  const Directory& folder() const { return folder_; }

  // For the writer, once a batch is synced. The first batch of a segment adds that segment.
  void note_batch(const SegmentLabel& label, const BatchHeader& batch);
  // For the writer, once its segment has another size. One that holds no batch yet is passed over.
  void note_growth(const SegmentLabel& label);
  // Recovery no longer needs the log before `checkpoint`.
  void note_checkpoint(const log::Point& checkpoint);
  // Abandons the whole log for one that starts at `checkpoint`. Pins on the old log break. What that holds
  // before `shared` is of the same history, and is retained for new readers. No start needs it.
  void restart(const log::Point& checkpoint, Position shared = {});
  // What restart() would retain.
  RetainedParts parts_before(Position shared) const;
  // Its voter has given this log up, so it hears of no truncation any more. Every pin breaks, now and later.
  void close();

  // The segments in which a reader has met a bad block that parity makes up for.
  void note_bad_block(std::uint64_t segment);
  std::set<std::uint64_t> with_bad_blocks() const;

  struct Summary {
    Position start;
    Position end;
    Position checkpoint;
    Sequence first;
    std::uint64_t file_bytes = 0;
    std::uint64_t filled_bytes = 0;             // Of those, that batches are known to take.
    std::uint64_t since_checkpoint = 0;         // Bytes, with the padding of batches.
    std::uint64_t writes_since_checkpoint = 0;  // Roughly.
  };
  Summary summary() const;
  // Two of those, for a thread that must not wait for one which has lost its core with the lock.
  std::uint64_t shown_file_bytes() const { return shown_file_bytes_; }
  Sequence shown_first() const { return shown_first_; }
  LogEnd end() const;
  // How many bytes of padding the newest `records` bytes of the log come with, as far as that is measured.
  std::uint64_t padding_of_newest(std::uint64_t records) const;

  // Bytes, since it was made.
  struct Written {
    std::uint64_t records = 0;
    std::uint64_t padded = 0;
  };
  Written written() const;

  struct Retention {
    std::uint64_t least_bytes = 0;   // Kept even if nobody needs it.
    std::uint64_t pinned_bytes = 0;  // Beyond this, pins are ignored.
    Duration pinned_idle{};          // So is a pin that has not moved for this long.
  };
  // Takes the oldest segment out of the log, if it may go.
  std::optional<Segment> take_oldest(const Retention& retention, Instant now);
  // Takes a segment of an abandoned log.
  std::optional<Segment> take_abandoned();

  struct Pin {
    Position position;
    Instant used;
    bool broken = false;
  };
  using PinId = std::list<Pin>::iterator;
  PinId pin(Position position, Instant now);
  void unpin(PinId pin);

  // Moves the pin, and returns the segment there. Empty at the end of the log. Throws if that part is gone.
  std::optional<Place> move(PinId pin, Position position, Instant now);
  // The last segment with a record before number `sequence`, or the record that holds it.
  std::optional<Place> find(Sequence sequence) const;
  // The same in what restart() has retained, which may have gaps, and ends before that number if it is in
  // one.
  std::optional<Place> find_retained(Sequence sequence) const;
  std::deque<Place> places() const;
  // A stretch of the log without a gap.
  struct Part {
    Position start, end;
    Sequence first;
  };
  // Those that are retained, in order, and then the log itself, even if that is empty.
  std::vector<Part> parts() const;
  // False once that segment has been trimmed or abandoned, and so may be reused.
  bool holds(std::uint64_t number) const;
  // A segment before the last whose batches have not been measured, or that holds room which it does not use.
  std::optional<Place> find_untidy() const;
  void note_tidied(const Segment& segment);
  // `from`, the ends of the segments between them, and `to`. Only `from` if there is nothing between.
  std::vector<Position> split(Position from, Position to) const;

 private:
  struct Sizes {
    std::uint64_t file = 0, filled = 0, since_checkpoint = 0;
    void add(const Place& place, bool is_since_checkpoint);
  };
  void recount();
  Summary summarize() const;
  void show();
  // Every segment, with none of the log from `end` on.
  std::deque<Place> cut_at(Position end) const;

  const Directory folder_;
  mutable std::mutex mutex_;
  std::deque<Place> places_;    // Their ends never fall. One that a truncation voided ends before it starts.
  std::deque<Place> retained_;  // Of abandoned logs. They are like places_, and come before them.
  Sizes earlier_;               // Of all those but the newest, so that each batch can show() a summary.
  std::vector<Segment> abandoned_;
  std::set<std::uint64_t> with_bad_blocks_;
  std::list<Pin> pins_;
  bool is_closed_ = false;
  Position checkpoint_;
  Sequence checkpoint_sequence_;
  Sequence before_last_batch_;
  Written written_;
  std::atomic<std::uint64_t> shown_file_bytes_;
  std::atomic<Sequence> shown_first_;
};

}  // namespace tidecast::wal
