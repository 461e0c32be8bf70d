#pragma once

#include <list>

#include "resp/arrival.hpp"
#include "resp/session.hpp"
#include "resp/sum_check.hpp"

namespace tidecast::resp {

// One client: moves bytes between its socket and its session, a bounded amount at a time.
class Connection {
 public:
  Connection(Context& context, Arrival arrival);

  bool watch(int epoll) { return socket_.watch(epoll, this); }
  void on_events(std::uint32_t events) { socket_.on_events(events); }
  void deliver(const WriteBatch& batch);

  // Does one turn's work, and says what the next must wait for. Harmless to call early.
  Wait advance();
  // The weight() of the batches that the last turn submitted.
  std::size_t last_submitted() const { return last_submitted_; }
  // It keeps many writes under way, so none of them is in a hurry.
  bool writes_in_bulk() {
    constexpr std::size_t kFew = 16;
    return is_in_long_pipeline_ || session_.replies().awaited() > kFew;
  }
  // Takes no more requests, and closes once those taken are answered.
  void wind_down();
  // Closes at once. advance() still has to be called until it returns Wait::removal.
  void abort();

  // After a reload: its password has been revoked, or its user has other rights now.
  bool has_lost_its_role() { return !session_.renew_role(); }
  // It has taken too long to log in or to leave, or has left a stream behind.
  bool overdue() const;
  // What abort() would free.
  std::size_t memory_held() const { return input_.charged() + session_.memory_held(); }
  // It is the node that keeps it from freeing that, and not its client.
  bool waits_for_node();
  // The node has waited that long for its client to send or take a byte.
  bool has_stalled(Duration time) {
    return awaits_client() && context_.now - awaited_since_ >= time && !waits_for_node();
  }
  // The kernel wakes nobody for a client that takes its replies slowly, so has_stalled() needs these looks.
  void look_for_progress();
  bool has_patient_read(Duration time) const {
    return wait_ == Wait::progress && session_.has_patient_read(time);
  }
  bool sits_on_grant(Duration time) {
    return session_.grant().size() > 0 &&
           (has_patient_read(time) || (wait_ == Wait::input && has_stalled(time)));
  }
  // Refuses its read if that waits, and otherwise closes it. True if it closed.
  bool evict();
  // If not, it is in the line for a grant.
  bool has_memory_for_reply(std::size_t bytes);
  std::size_t room_to_send() const { return socket_.room_to_send(); }
  bool has_hung_up() const { return socket_.hung_up(); }
  bool has_unsent_replies() { return !socket_.broken() && session_.replies().size() > 0; }

  // The Worker's record of which of its lists holds this connection.
  std::list<Connection>* list = nullptr;
  std::list<Connection>::iterator place;

 private:
  enum class Phase { open, answering, lingering };

  bool awaits_client() const { return wait_ == Wait::input || wait_ == Wait::output; }
  Wait serve();
  std::size_t share() const;
  bool has_memory_for_input(std::size_t bytes);
  Wait receive();
  void note_call();
  Wait run_requests();
  Wait run_window();
  Wait run_binary();
  Wait take_request(std::size_t bytes, Wait wait);
  Wait handle_unusable(const Parsed& parsed, const binary::Head* head = nullptr);
  Wait pass_over(std::size_t bytes);
  Wait refuse_damaged();
  Wait hang_up(std::string_view error);
  Wait leave();
  bool send();
  void tidy_memory();

  Context& context_;
  Ration::Share place_;
  Socket socket_;
  ByteQueue input_;
  std::size_t needed_ = 1;  // The input that the first request needs before parsing it again is worthwhile.
  Remainder remainder_;
  std::string_view oversized_;  // The error for that request, while its sum is not yet known to hold.
  std::optional<SumCheck> oversized_sum_;
  Phase phase_ = Phase::open;
  Wait wait_ = Wait::nothing;  // As advance() last returned.
  Instant phase_began_;
  Instant awaited_since_;        // When the node began to wait for its client.
  std::size_t undelivered_ = 0;  // At the last look.
  std::size_t last_submitted_ = 0;
  bool is_in_long_pipeline_ = false;  // From a turn of many writes, until a short one has used up its input.
  bool is_remote_ = false;
  Session session_;
};

}  // namespace tidecast::resp
