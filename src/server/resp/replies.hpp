#pragma once

#include "resp/backend.hpp"
#include "resp/encoder.hpp"

namespace tidecast::resp {

// One connection's replies, in the order of its requests. A write is answered later than it is read, so
// replies that are known at once are held back until every write before them has its outcome.
class Replies {
 public:
  explicit Replies(Memory& memory) : ready_(memory), held_(memory), marks_(memory) {}

  // For a reply that is known now.
  Encoder next() { return {awaited() == 0 ? ready_ : held_, resp3}; }
  // If the request has a sum, one must follow its reply. That is all that next() has taken since
  // encoded_bytes() was `before`, if anything.
  std::size_t encoded_bytes() const { return ready_.size() + held_.size(); }
  void end_reply(std::size_t before) {
    if (tag_) append_sum(awaited() == 0 ? ready_ : held_, encoded_bytes() - before, *tag_);
  }
  // The same for a reply that was summed in pieces.
  void end_summed_reply(std::uint32_t crc);
  // For the replies and places from now on. A connection that has had one sum has them for good.
  void take_tag(std::uint32_t tag, bool is_binary) {
    tag_ = tag;
    is_binary_ = is_binary;
  }
  bool has_sums() const { return tag_.has_value(); }
  // Keeps a place for the outcome of a write sent to the node. For EXEC, `parts` are the transaction's.
  void await(std::span<const std::uint16_t> parts = {}) {
    keep_place({static_cast<std::uint32_t>(parts.size())}, parts);
  }
  // The same for a question, whose answer is not a number that this connection was given.
  void await_answer() { keep_place({.question = 1}, {}); }
  // The same for one whose outcome only the session sees, even if it is a refusal.
  void await_probe() {
    keep_place({.question = 1, .is_probe = 1}, {});
    has_probe_ = true;
  }
  bool has_probe() const { return has_probe_; }
  // Once nothing is awaited.
  const writes::Outcome& take_probe() {
    has_probe_ = false;
    return last_outcome_;
  }
  // Fills the oldest places, and returns how many got a failed guard. An outcome that no client sees leaves
  // its place empty. The table says whether a refusal is the whole site's.
  std::size_t deliver(const WriteBatch& batch, const table::View& table);

  std::uint64_t asked() const { return asked_; }
  std::uint64_t answered() const { return answered_; }
  std::uint64_t awaited() const { return asked_ - answered_; }
  // The highest number that this connection's writes were given.
  std::uint64_t last_written() const { return last_written_; }
  // It also covers each failed guard, which with ONCE has taken a number.
  std::uint64_t last_decided() const { return std::max(last_written_, last_guarded_); }

  // Of the last request that was delivered.
  const writes::Outcome& last_outcome() const { return last_outcome_; }
  // Replies with a number that later reads must have reached.
  void give_number(std::uint64_t number) {
    last_written_ = std::max(last_written_, number);
    next().integer(number);
  }

  ByteQueue& ready() { return ready_; }
  std::size_t size() const { return ready_.size() + held_.size() + marks_.size(); }
  std::size_t charged() const { return ready_.charged() + held_.charged() + marks_.charged(); }
  void trim();

  bool resp3 = false;
  bool numbers_guards = false;  // CLIENT GUARDSEQ
  bool explains = false;        // CLIENT EXPLAIN

 private:
  // How an outcome is shown: as one sequence number, unless one of these says otherwise.
  struct Form {
    std::uint32_t elements = 0;  // EXEC: an array of this many. Its parts follow its mark.
    std::uint16_t question = 0, is_probe = 0;
  };
  // Only a request that follows held replies, or has a special form or an unexpected tag or kind, needs a
  // mark.
  struct Mark {
    std::uint64_t request;
    std::uint64_t held_before;
    Form form;
    std::uint32_t tag;
    std::uint16_t has_tag, is_binary;
  };

  static void append_sum(ByteQueue& queue, std::size_t reply_bytes, std::uint32_t tag);
  void keep_place(Form form, std::span<const std::uint16_t> parts);
  void encode_applied(const writes::Outcome& outcome, Encoder out) const;
  void encode_parts(Form form, const writes::Outcome& outcome, Encoder out) const;
  std::size_t put_run(std::span<const writes::Outcome> outcomes);
  std::uint64_t next_marked() const;
  Form reach_next_place();
  void release_held(std::size_t bytes);

  ByteQueue ready_;
  ByteQueue held_;
  ByteQueue marks_;
  std::size_t marked_bytes_ = 0;  // Of held_: those that some mark accounts for.
  std::uint64_t asked_ = 0;
  std::uint64_t answered_ = 0;
  std::uint64_t last_written_ = 0, last_guarded_ = 0;
  writes::Outcome last_outcome_;
  bool has_probe_ = false;
  std::optional<std::uint32_t> tag_;
  // Those that the next place to be kept, and to be filled, have unless a mark says otherwise.
  std::optional<std::uint32_t> tag_to_keep_, tag_to_fill_;
  bool is_binary_ = false, keeps_binary_ = false, fills_binary_ = false;  // Likewise.
};

}  // namespace tidecast::resp
