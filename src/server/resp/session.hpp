#pragma once

#include <optional>

#include "resp/ages.hpp"
#include "resp/arrival.hpp"
#include "resp/background_command.hpp"
#include "resp/context.hpp"
#include "resp/declaration.hpp"
#include "resp/name_flags.hpp"
#include "resp/patience.hpp"
#include "resp/replies.hpp"
#include "resp/transaction.hpp"

namespace tidecast::resp {

// The meaning of one client's requests, apart from its socket. session.cpp dispatches them to
// data_commands.cpp, identity.cpp, layout_commands.cpp, read_commands.cpp, name_commands.cpp,
// greeting_commands.cpp, node_commands.cpp, changes_command.cpp and site_commands.cpp.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its writer is aligned.
class Session {
 public:
  Session(Context& context, Connection& connection, const Visitor& visitor, const Address& peer);
  ~Session();

  // Wait::nothing and Wait::turn mean that the request was taken. Otherwise it must be offered again.
  Wait execute(Words words);
  // The same, but it may throw Damaged, and has then done nothing.
  Wait execute(const BinaryRequest& request);
  // Of the next request to be executed or rejected, which has a sum. Its client gets bytes as they are
  // stored.
  void take_tag(std::uint32_t tag, bool is_binary = false) {
    replies_.take_tag(tag, is_binary);
    asked_for_raw_ = true;
  }
  // Takes the node's answers to its oldest writes.
  void deliver(const WriteBatch& batch) {
    context_.failed_guards += replies_.deliver(batch, context_.table);
    context_.services.on_answer(replies_.last_decided());
    if (stubs_.has_flights()) land_tickets(batch);
  }
  // Answers a request with an error.
  void reject(std::string_view error);
  void on_input() {
    proof_.reset();
    renew_patience();
  }
  // Reads that arrive from now on get a fresh allowance of patience.
  void renew_patience() {
    patience_.renew();
    ages_.on_requests();
    if (context_.table.header().unconfirmed_ns != 0) received_at_ = Clock::now();
  }
  // A read has waited that long, and end_patience() would have it refused.
  bool has_patient_read(Duration time) const { return patience_.has_kept_a_read(context_.now, time); }
  void end_patience() { patience_.end(); }

  // Moves a running background command's output to the replies. No request may be executed until this returns
  // nothing.
  Wait attend_background();
  // The request that was to be offered again will not be, and nor will any other.
  void drop_request();
  // Gives up what is unfinished. False while the background command's thread still runs.
  bool abandon();

  // Checks its password again. False if that is revoked, or its role is lower than it was, or covers other
  // keys.
  bool renew_role();

  bool has_backlog(std::size_t batch_bytes) { return writer_.has_backlog(batch_bytes); }
  // The weight() of all its batches so far.
  std::uint64_t submitted() const { return writer_.submitted; }
  Replies& replies() { return replies_; }
  bool is_partner() const { return role_ == Role::partner; }
  bool authenticated() const { return role_ != Role::none; }
  bool quitting() const { return quitting_; }
  // A stream that has had nothing to send for that long.
  bool is_silent_stream(Duration time) const { return streamed_at_ && context_.now - *streamed_at_ > time; }
  bool waits_to_log_in() const { return login_.has_value(); }
  bool may_wait_hung_up() { return !login_ || login_->may_wait_hung_up(); }
  bool in_transaction() const { return transaction_.has_value(); }
  Grant& grant() { return grant_; }
  // What it costs the budget.
  std::size_t memory_held() const {
    return replies_.charged() + large_read_bytes_ + grant_.size() +
           (transaction_ ? transaction_->charged() : 0) + (waiting_read_ ? waiting_read_->memory() : 0);
  }

 private:
  struct Command;
  static const Command* find_command(std::string_view verb);
  Wait answer(auto dispatch);
  Wait dispatch(Words words);
  [[noreturn]] void refuse_role(std::string_view command, Role role) const;

  // Each gets the whole request, and throws an Error for the client.
  Wait write(Words words);
  Wait write_clause(Words clauses);
  Wait ticket(Words words);
  Wait write_fields(Words words);
  Wait layout(Words words);
  Wait list_layouts(Words words);
  Wait last_once(Words words);
  Wait claim(Words words);
  Wait release(Words words);
  Wait receipt(Words words);
  Wait once_names(Words words);
  Wait read(Words words);
  Wait read_after(Words words);
  Wait read_range(Words words);
  Wait read_range_after(Words words);
  Wait read_integers(Words words);
  Wait read_integers_after(Words words);
  Wait list(Words words);
  Wait find(Words words);
  Wait patience(Words words);
  Wait max_age(Words words);
  Wait multi(Words words);
  Wait exec(Words words);
  Wait discard(Words words);

  Wait hello(Words words);
  Wait auth(Words words);
  Wait client(Words words);
  Wait command(Words words);
  Wait config(Words words);
  Wait select(Words words);
  Wait ping(Words words);
  Wait quit(Words words);

  Wait info(Words words);
  Wait nodes(Words words);
  Wait lag(Words words);
  Wait state_hash(Words words);
  Wait stop_lock(Words words);
  Wait hand_over(Words words);
  Wait retire(Words words);
  Wait capacity(Words words);
  Wait upgrade(Words words);
  Wait snapshot(Words words);
  Wait changes(Words words);
  Wait discards(Words words);
  Wait export_keys(Words words);
  Wait site(Words words);
  Wait wait_remote(Words words);

  // A connection's last, which it repeats until the reply is no longer 0.
  struct RetireOrder {
    std::bitset<kVoters> voters;
    std::optional<Tenures> before;
  };

  struct Declaring {
    Declaration declaration;
    KnownLayouts::Shared layouts{};                 // What the sequencer was last asked to confirm, or null.
    bool is_last_step = false, had_layout = false;  // Of the change that it was last asked to make.
  };

  struct RemoteWait {
    Instant began;
    SequenceNumber wanted;  // Zero until the node can tell which write that stands for.
  };

  Wait answer_site(std::string_view question);
  // The node has yet to answer another copy, so the request must be offered again.
  struct TooEarly : std::exception {};
  void put_tickets_away();
  // Returns the clauses that follow the ticket, if there is one. All five throw an Error for the client, and
  // the first two TooEarly.
  Words spend_ticket(Words clauses);
  void spend_ticket(std::string_view ticket);
  bool settles_copy();
  void land_tickets(const WriteBatch& batch);
  // Just before the request goes to the node.
  void launch_tickets();
  [[noreturn]] static void refuse_copy();
  void check_identity(Bytes request, bool has_once) const;
  Wait room_to_write();
  Wait obstacle_to_writing() const;
  Wait room_to_queue(std::size_t bytes);
  Wait submit_write(const auto& clauses, std::span<const std::uint16_t> parts);
  Wait write_binary(const BinaryRequest& request);
  Wait ask_about(const WriteBuilder::Refused& refused, std::span<const std::uint16_t> parts);
  std::optional<Wait> follow_answer();
  Wait advance_declaration(Words words, const writes::Declarer& declarer);
  Wait start_scan(const std::shared_ptr<Declaration::Scan>& scan);
  Wait submit_for_name(const writes::Clause& clause);
  Wait read_or_queue(SequenceNumber after, Reader::Ranges ranges);
  Wait serve_read(SequenceNumber after, Reader::Ranges ranges, std::span<const std::uint16_t> parts);
  Wait start_large_read(SequenceNumber after, Reader::Ranges ranges, std::span<const std::uint16_t> parts,
                        std::size_t most_bytes);
  Wait serve_integers(SequenceNumber after, Words words);
  Encoder encoder_with_room(std::size_t size);
  // Whether it gets stored bytes. Otherwise see plain.hpp.
  bool is_raw() const { return asked_for_raw_ || named_.bytes; }
  void require_raw(std::string_view command) const;
  Wait serve_queued_reads();
  Reading read_table(SequenceNumber after, Reader::Ranges ranges);
  template <class Try>
  auto try_or_park(Try attempt);
  void end_waiting_read();
  bool is_confirmed() const { return context_.table.header().confirms(received_at_); }
  Reading unconfirmed() const { return table::Viewer::stale(context_.table, table::Viewer::kUnconfirmed); }
  // Before each try at a read. If it is false, unadmitted() says why.
  bool admits_read() { return ages_.admits(context_.table) && is_confirmed(); }
  Reading unadmitted() const { return ages_.is_too_old() ? ages_.refusal(context_.table) : unconfirmed(); }
  bool may_await_confirmation() const {
    return Clock::now() < received_at_ + context_.services.config.timers.staleness;
  }
  Wait refuse_read(const Reading& reading, std::uint64_t wanted);
  // False while the node's thread may yet publish its state as of this request.
  bool has_fresh_state();
  // These three return false if the request must be offered again later.
  bool log_in(std::string_view user, std::string_view password);
  bool log_command(Words words);
  bool begin_changes(Words words);
  std::size_t room_for_changes() const;
  void check_scope(Reader::Ranges ranges) const;
  void set_name(std::string_view name);
  // Throws an Error for the client, unless no pool or reconnection can lose this setting in silence.
  void expect_to_keep(bool is_in_name, std::string_view command, std::string_view flag) const;
  BackgroundCommand::Job with_file(BackgroundCommand::Job job);
  Wait start_background(BackgroundCommand::Job job,
                        BackgroundCommand::Output output = BackgroundCommand::Output::bulk_strings);
  void launch(BackgroundCommand::Job job, BackgroundCommand::Output output);
  void end_background();
  Wait reply_ok();

  Context& context_;
  Replies replies_;
  Role role_;
  Scope scope_;
  std::string password_;  // Checked again after a reload. Empty until it logs in.
  const Address peer_;
  std::optional<Instant> state_wanted_;
  Patience patience_;
  Ages ages_;
  Instant received_at_ = Instant::min();  // Its last requests, if the node confirms reads.
  Grant grant_;
  Stubs stubs_{context_.services.backend.ticket_roll};
  // The roll's doubts when it last asked for a proof of primacy, unless that failed or more input has come.
  std::optional<std::uint64_t> proof_;
  std::optional<Guesses::Attempt> login_;      // While it waits for its turn.
  bool is_logged_ = false;                     // The request that is to be offered again.
  bool has_spent_ticket_ = false;              // Likewise.
  std::unique_ptr<WaitingRead> waiting_read_;  // Of the request that is to be offered again.
  std::optional<Transaction> transaction_;
  std::string refusal_;  // Of the write that is to be offered again, once the sequencer has answered.
  std::unique_ptr<Declaring> declaring_;  // For the LAYOUT that is to be offered again.
  std::shared_ptr<RetireOrder> retire_order_;
  std::unique_ptr<BackgroundCommand> background_;
  std::size_t large_read_bytes_ = 0;          // Charged to the budget, if the background command is a read.
  std::optional<Instant> streamed_at_;        // When it last had bytes to send, if it is a stream.
  std::unique_ptr<feed::Consumer> consumer_;  // From its first CHANGES on.
  std::size_t room_for_changes_ = 0;          // Both of the request that is to be offered again.
  bool spreads_changes_ = false;
  std::optional<std::string> copying_user_;  // Of the last CHANGES, if that was RAW.
  feed::RawReaders::Place raw_reader_;       // Likewise.
  std::shared_ptr<Inquiry> inquiry_;         // Both likewise.
  std::optional<RemoteWait> remote_wait_;
  bool quitting_ = false;
  int failed_logins_ = 0;
  bool asked_for_raw_ = false;  // With CLIENT RAW.
  std::uint64_t id_;
  std::string name_;
  NameFlags named_;
  Writer writer_;
  std::optional<Instant> held_since_;  // While a write waits for room.
};

}  // namespace tidecast::resp
