// A gateway that approves orders from a slice of a limit, with no round trip. docs/guide/tutorial.md explains
// it.
#pragma once

#include <array>
#include <chrono>
#include <string>
#include <tidecast/fallback_reader.hpp>
#include <utility>

namespace example {

inline void declare_layouts(tidecast::Client& client) {
  // `exposure` is the sum of the account's slices, and of all that its orders have open or filled.
  client.declare("account:?", "limit INT exposure INT");
  client.declare("slice:?:?", "amount INT run INT");
  client.declare("order:?:?", "open INT filled INT");
}

// All that the exchange knows of an order. A later report replaces an earlier one.
struct Report {
  std::string id;
  std::int64_t amount, open, filled;
};

// For one account, and one thread.
class Gateway {
 public:
  // It takes the name from any earlier run, and keeps that run's slice until settle() is called. If its
  // own node cannot serve a read, an order waits up to `fallback_timeout` for another.
  Gateway(const std::string& server, const std::string& table, const std::string& account,
          const std::string& name, std::int64_t slice,
          std::chrono::milliseconds fallback_timeout = std::chrono::milliseconds(100))
      : client_({.servers = {server}, .name = name}),
        reader_(tidecast::FallbackReader::open(table,
                                               {.servers = {server}, .fallback_timeout = fallback_timeout})),
        account_key_("account:" + account),
        slice_key_("slice:" + account + ":" + name),
        order_prefix_("order:" + account + ":"),
        slice_(slice) {
    write(tidecast::Write()
              .put_default_fields(slice_key_, {{"amount", 0}, {"run", 0}})
              .add(slice_key_, "run", 1));
    const tidecast::FieldReading reading = client_.read_fields({{slice_key_, "run"}});
    if (!reading) throw std::runtime_error("refused: " + std::string(reading.reason));
    run_ = reading.fields[0].integer();
    write({});  // It would be fenced if that had been a later run's number.
  }

  // Any doubt blocks the order.
  bool approve(std::int64_t amount) {
    if (amount <= 0) return false;
    const bool is_covered = amount <= spare_ || reserve(amount + slice_) || reserve(amount - spare_);
    const std::array<tidecast::Field, 3> fields{
        {{account_key_, "limit"}, {account_key_, "exposure"}, {slice_key_, "run"}}};
    // A refusal is final: the reader has already asked every node that it may trust.
    const tidecast::FieldReading reading = reader_.read_fields_after(reserved_at_, fields);
    // If a promotion has lost the slice, this throws tidecast::Discarded. Then start a new gateway.
    if (reading.refusal == tidecast::Refusal::discarded) write({});
    if (!reading || reading.fields[2].integer() != run_) return false;
    if (reading.fields[1].integer() > reading.fields[0].integer()) {  // The limit has fallen.
      if (spare_ > 0) give_back();
      return false;
    }
    if (is_covered) spare_ -= amount;
    return is_covered;
  }

  // For a new order, a fill and a cancel alike. It does not wait, and a repeat changes nothing.
  void book(const Report& report) {
    const std::string order = order_prefix_ + report.id;
    client_.submit(tidecast::Write()
                       .only_if(2)
                       .absent(order)
                       .add(slice_key_, "amount", -report.amount)
                       .put_fields(order, {{"open", report.amount}, {"filled", 0}})
                       .add_key(account_key_, "exposure", order, "open", -1)
                       .add_key(account_key_, "exposure", order, "filled", -1)
                       .patch_fields(order, {{"open", report.open}, {"filled", report.filled}})
                       .add(account_key_, "exposure", report.open + report.filled));
    while (const auto outcome = client_.poll()) expect(*outcome);
  }

  // Gives back what is left of the slice. Every order that the exchange has under this name must be booked.
  void settle() {
    spare_ = 0;
    write(tidecast::Write()
              .add_key(account_key_, "exposure", slice_key_, "amount", -1)
              .patch_int(slice_key_, "amount", 0));
  }

 private:
  static void expect(const tidecast::Outcome& outcome) {
    if (!outcome) throw std::runtime_error("a write was refused: " + outcome.reason);
  }

  tidecast::Outcome try_write(const tidecast::Write& clauses) {
    while (client_.pending() > 0) expect(client_.next());
    return client_.write(clauses);
  }
  void write(const tidecast::Write& clauses) { expect(try_write(clauses)); }

  bool reserve(std::int64_t amount) {
    const tidecast::Outcome outcome =
        try_write(tidecast::Write()
                      .add(slice_key_, "amount", amount)
                      .add(account_key_, "exposure", amount)
                      .at_most_key(account_key_, "exposure", account_key_, "limit"));
    if (outcome.reason == "limit") return false;
    expect(outcome);
    spare_ += amount;
    reserved_at_ = outcome.sequence;
    return true;
  }

  void give_back() {
    const std::int64_t amount = std::exchange(spare_, 0);
    write(tidecast::Write().add(slice_key_, "amount", -amount).add(account_key_, "exposure", -amount));
  }

  tidecast::Client client_;
  tidecast::FallbackReader reader_;
  const std::string account_key_, slice_key_, order_prefix_;
  const std::int64_t slice_;  // How much it reserves beyond the order at hand.
  std::int64_t run_ = 0;
  std::int64_t spare_ = 0;  // Of its slice: what no order has taken.
  tidecast::SequenceNumber reserved_at_;
};

}  // namespace example
