#pragma once

#include <bitset>

#include "writes/attempt.hpp"
#include "writes/change_encoder.hpp"
#include "writes/forgets.hpp"
#include "writes/once_record.hpp"
#include "writes/room.hpp"

namespace tidecast::writes {

// The sequencer's work on ONCE records: the meaning of every clause that names a client, and the receipts.
//
// The sender is the client whose ONCE was last let through in this batch. Its next request needs no name in
// the log and no look at its record, and their receipts reach the table together.
class ClientNames {
 public:
  // Other threads may be changing users' keys until `catch_up` is called, and in each batch it must be before
  // a record is changed. A batch from one known client needs that only for its receipts.
  ClientNames(table::Table& table, const Room& room, std::function<void()> catch_up)
      : table_(table), room_(room), catch_up_(std::move(catch_up)), forgets_(table.secret()) {}

  // The table is at `last`, and others may have changed it.
  void start(Sequence last);
  Forgets& forgets() { return forgets_; }
  // False once the table has refused a change.
  bool is_sound() const { return is_sound_; }

  // True once for each MiB of records that it has forgotten, which the requests' size does not show.
  [[nodiscard]] bool ends_slice() {
    return forgotten_bytes_ >= kSliceBytes && std::exchange(forgotten_bytes_, 0) > 0;
  }

  // The same as the evaluator's, for forgets.
  std::uint64_t take_freed() { return std::exchange(freed_, 0); }

  void begin_batch(std::uint64_t origin, std::size_t writes);

  // Answers the attempt, or makes its client the sender.
  void admit(const EncodedClause& once, Attempt& attempt);
  // For any other clause that names a client. True if it changes a record, which change() then does, or
  // take_back() calls off.
  [[nodiscard]] bool decide(const EncodedClause& clause, Attempt& attempt);
  void change(const EncodedClause& clause, Sequence by, ChangeEncoder& log);
  void take_back() { forgetting_.clear(); }

  // The claim that holds the name, or 0.
  std::uint64_t holder_of(std::string_view name) { return state_of(name).claim; }

  bool has_sender() const { return sender_.request != 0; }
  void dismiss_sender();
  // The rest is for the sender's present request.
  Once log_request(BodyHash body_hash, const Outcome& outcome, Paging paging, ChangeEncoder& log) const;
  bool receipt_adds_page() { return sender_.request >= page_end_ && !find_page(); }
  // It may use the room that the write's changes free. None if the attempt is refused.
  Paging find_room_for_page(Attempt& attempt);
  [[gnu::always_inline]] void add_receipt(const Once& once, Sequence by) {
    writes_[added_] = by;
    std::construct_at(&receipts_[added_++], once, by);
    ++sender_.request;
  }
  // In place of add_receipt(), once there is room for the page and the sequencer has the whole table.
  void add_page(const Once& once, Sequence by);
  void store_receipts();
  // The same with no `catch_up`, once records may be changed. It stops at an entry that it does not find.
  void try_store_receipts();

 private:
  static constexpr std::size_t kSliceBytes = 1 << 20;
  static constexpr std::size_t kKnownNames = 256;

  // What a connection's last sender had in its record, that only a claim or a forget changes.
  struct Known {
    std::uint64_t changes = 0;  // It holds while `changes_` is this.
    std::uint64_t claim = 0;
    bool is_displaced = false;
    std::string name;
    OnceRecord::Open record{{name, false}};
    std::bitset<OnceRecord::kMostPages> pages;  // That it has been seen to have.
  };

  NameState recall(std::string_view name);
  NameState state_of(std::string_view name);
  std::optional<Outcome> answer_from_record(const EncodedClause& clause, const NameState& state,
                                            Sequence last) const;
  std::optional<Outcome> answer_claim(const EncodedClause& clause, const NameState& state,
                                      Sequence last) const;
  Outcome answer_fenced(const EncodedClause& clause, std::uint64_t claim, const NameState& state) const;
  Outcome answer_without_book(const EncodedClause& once, const NameState& state) const;
  Outcome find_receipt(const EncodedClause& clause, const NameState& state) const;
  bool grow_record(Attempt& attempt, std::string_view name, const NameState& from, const NameState& to,
                   std::int64_t for_pages) const;
  bool find_page();

  table::Table& table_;
  const Room& room_;
  const std::function<void()> catch_up_;
  Forgets forgets_;
  std::size_t forgotten_bytes_ = 0;
  std::uint64_t freed_ = 0;
  bool is_sound_ = true;

  std::uint64_t changes_ = 1;
  std::vector<Known> known_{kKnownNames};  // By the connection.

  Known* callers_name_ = nullptr;
  std::vector<std::string_view> forgetting_;  // In the write that is being decided.

  Once sender_;                 // With its next request, which is 0 if there is no sender.
  std::uint64_t admitted_ = 0;  // Its first request as the sender.
  std::uint64_t page_end_ = 0;  // Those before this have their page.
  // The batch's receipts, and their writes. The first `stored_` are in the table.
  std::vector<Receipt> receipts_;
  std::vector<Sequence> writes_;
  std::size_t added_ = 0, stored_ = 0;
};

}  // namespace tidecast::writes
