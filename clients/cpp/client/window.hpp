#pragma once

#include <deque>
#include <memory>

#include "client/wire.hpp"
#include "tidecast/write.hpp"

namespace tidecast::client {

// One thread's pending writes, oldest first. Only that thread adds and removes slots, so it may count them
// without the pipeline's lock.
struct Lane {
  struct Slot {
    std::optional<Outcome> outcome;
    bool halts = false;           // It was refused, and left its number unused.
    bool is_behind_halt = false;  // It was submitted before that outcome was taken, and must not overtake it.
  };

  bool has_outcome() const { return !slots.empty() && slots.front().outcome; }
  Outcome take();

  std::deque<Slot> slots;
  std::size_t halts = 0;  // Among `slots`.
};

// What a node said of a write.
struct Answer {
  explicit Answer(const Reply& reply);

  Outcome outcome;
  std::uint64_t decided_at = 0;  // Of a failed guard: the last write that it rests on.
  bool is_unapplied = true;  // Unless it is fenced, and the node cannot tell what became of an earlier copy.
};

// Numbers the writes of all threads, and keeps each until it is answered, so that it can be sent again to the
// next primary. It does no I/O.
//
// A write that leaves its number unused makes the node refuse all those behind it, so numbering stops until
// they are answered. Those of the same thread are skipped. The others get new numbers. If a lost
// connection has them too, a new claim comes first, and those that it has delivered by then keep theirs.
class Window {
 public:
  explicit Window(std::string_view name) : name_(name) {}

  // Nothing while numbering has stopped.
  std::optional<std::uint64_t> last_request() const { return last_request_; }
  // That of the write which settle() takes next.
  std::uint64_t oldest_request() const { return unanswered_.front().request; }
  // No write may be unanswered in any of these three.
  void resume(SequenceNumber claim, std::uint64_t last_request);
  void stop() { last_request_.reset(); }
  // A lost connection has a write whose number was left unused. Under the same claim, it could be applied
  // among later writes.
  bool needs_new_claim() const { return needs_new_claim_; }
  void on_claim_ended();

  bool can_add(const Lane& lane) const;
  void add(const std::shared_ptr<Lane>& lane, std::string_view clauses);
  // Of the oldest write in flight.
  void settle(Answer answer);

  // The commands that the connection has not been given. They are in flight from now on. Valid until the next
  // settle() or abandon().
  std::string_view take_unsent();
  // Of an unanswered write, counting from the oldest.
  std::size_t command_bytes(std::size_t at) const { return unanswered_[at].size; }
  // The connection is lost, so all that was in flight is unsent.
  void abandon();

  // Whether each of the first `added` writes is in flight or answered.
  bool has_sent(std::uint64_t added) const;
  std::uint64_t added() const { return added_; }

  std::size_t unsent_bytes() const { return unsent_bytes_; }
  std::size_t in_flight() const { return in_flight_; }
  bool has_unanswered() const { return !unanswered_.empty(); }
  bool has_deferred() const { return !deferred_.empty(); }
  // The node's error, once it has fenced this client. Nothing is sent after that.
  const std::string& fenced_by() const { return fenced_by_; }
  void fence(std::string_view error) { fenced_by_ = error; }

 private:
  struct Ticket {
    std::shared_ptr<Lane> lane;  // Its thread may end first.
    Lane::Slot* slot;
    std::uint64_t index;  // Among all writes added. Unlike its number, it never changes.
    bool was_abandoned = false;
  };
  struct Numbered : Ticket {
    std::uint64_t request;
    std::size_t size, clause_bytes;  // Of its command, and of the end of that.
  };
  struct Deferred : Ticket {
    std::uint64_t request;  // Its last.
    std::string clauses;
  };

  // With no `request`, it takes the next.
  void number(Ticket ticket, std::string_view clauses, std::uint64_t request = 0);
  void conclude(const Numbered& write, Answer answer);

  const std::string name_;
  SequenceNumber claim_;
  std::string fenced_by_;
  std::optional<std::uint64_t> last_request_;
  // The highest number left unanswered on a lost connection. A node may read that connection at any later
  // time, and only using a number up, or a new claim, stops it from being applied then.
  std::uint64_t last_abandoned_ = 0;
  bool needs_new_claim_ = false;

  std::deque<Numbered> unanswered_;  // Those in flight are first.
  std::vector<Deferred> deferred_;   // Until numbering resumes.
  // The commands of `unanswered_`. Those in flight lie in the pieces in which they were taken, after the
  // first `answered_bytes_`. The rest begin `unsent_`, which is small enough to stay in the cache.
  std::deque<std::string> sent_;
  std::vector<std::string> spare_pieces_;  // Or the heap would keep giving pages back and asking again.
  std::string unsent_;
  std::size_t answered_bytes_ = 0;
  std::size_t unanswered_bytes_ = 0, unsent_bytes_ = 0, in_flight_ = 0;
  std::uint64_t added_ = 0;
};

}  // namespace tidecast::client
