#pragma once

#include <memory>

#include "writes/once_record.hpp"
#include "writes/pending_log.hpp"

namespace tidecast::writes {

// The ONCE records as they will be once the table has applied every write that has a number.
class OnceOverlay {
 public:
  explicit OnceOverlay(TableReader& table) : table_(table) {}

  NameState state(ClientId client) const {
    if (latest_.state.last_request != 0 && latest_.client == client) return latest_.state;
    const PendingId id = find_head(client);
    return id == kNothingPending ? OnceRecord(client).state(table_) : heads_[id].state;
  }

  // `request` is within the window.
  Receipt receipt(ClientId client, std::uint64_t request) const {
    const PendingId id = receipts_.find(hash(client, request), [&](const Answer& answer) {
      return answer.client == client && answer.request == request;
    });
    return id == kNothingPending ? OnceRecord(client).receipt(table_, request) : receipts_[id].receipt;
  }

  // The last step of a write, which must then be kept. `once` is the client's next request.
  [[gnu::always_inline]] void add(ClientId client, const Once& once, Sequence by) {
    if (latest_.state.last_request == 0 || latest_.client != client) [[unlikely]] {
      log_latest();
      latest_ = {client, state(client)};
    }
    latest_.state.last_request = once.request;
    latest_written_ = by;
    // Any receipt from before a FORGET stays in the chain, behind this one.
    Answer& answer = receipts_.push(hash(client, once.request), kNothingPending, by);
    answer.client = client;
    answer.request = once.request;
    std::construct_at(&answer.receipt, once, by);
    receipts_.keep();
  }
  // For a claim, and with an empty state to forget the client.
  void replace(ClientId client, const NameState& state, Sequence by) {
    log_latest();
    heads_.push(client.low, find_head(client), by) = {client, state};
  }

  std::size_t size() const { return receipts_.size(); }
  void reserve(std::size_t receipts) { receipts_.reserve(receipts); }
  void keep() { heads_.keep(); }
  void undo() { heads_.undo(); }
  void retire(Sequence applied) {
    if (heads_.size() > kHeadsKept) heads_.retire(applied);
    receipts_.retire(applied);
  }
  void clear() {
    latest_ = {};
    heads_.clear();
    receipts_.clear();
  }

 private:
  // A head stays true once it is applied, and is nearer here than in the table, which another core writes.
  static constexpr std::size_t kHeadsKept = 512;

  struct Head {
    ClientId client;
    NameState state;
  };
  struct Answer {
    ClientId client;
    std::uint64_t request;
    Receipt receipt;
  };

  // A client's requests go to neighbouring buckets, which share cache lines.
  static std::uint64_t hash(ClientId client, std::uint64_t request) { return client.low + request; }

  PendingId find_head(ClientId client) const {
    return heads_.find(client.low, [&](const Head& head) { return head.client == client; });
  }
  // While there is a latest head, the current write has logged none, so keep() takes nothing of it.
  void log_latest() {
    if (latest_.state.last_request == 0) return;
    heads_.push(latest_.client.low, find_head(latest_.client), latest_written_) = latest_;
    heads_.keep();
    latest_ = {};
  }

  TableReader& table_;
  // Requests come in runs from one client, so its head is logged only when the run ends. None if its last
  // request is 0.
  Head latest_{};
  Sequence latest_written_;
  PendingLog<Head> heads_;
  PendingLog<Answer> receipts_;
};

}  // namespace tidecast::writes
