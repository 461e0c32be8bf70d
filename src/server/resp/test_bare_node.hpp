#pragma once

#include "base/error.hpp"
#include "feed/test_log.hpp"
#include "resp/backend.hpp"

namespace tidecast::resp {

// For benchmarks and fuzzers: a table, and the writes of one server thread, which its owner answers.
class BareNode : public Backend {
 public:
  explicit BareNode(const table::Table& table) : table_(table) {}

  // It has its outcomes.
  void answer(WriteBatch& batch) {
    batch.origin->on_taken(batch.weight());
    require(writes.answered.try_push(&batch), "the channel holds every batch");
    writes.answered_bell.ring();
  }

  WriteChannel& channel(std::size_t /*server_thread*/) override { return writes; }
  Doorbell& bell() override { return bell_; }
  const table::Table& table() override { return table_; }
  Fields info() override { return {}; }
  std::vector<Fields> nodes() override { return {}; }
  std::optional<StateHash> state_hash() override { return {}; }
  NodeId hand_over(std::optional<NodeId> /*to*/, bool /*may_relay*/) override {
    fail("there is no other node");
  }
  void raise_capacity(std::uint64_t /*bytes*/, const std::set<NodeId>& /*without*/) override {}
  bool retire_voters(std::bitset<kVoters> /*voters*/, std::optional<Tenures>& /*before*/) override {
    return false;
  }
  void send_last_known(const Sink& sink, const std::stop_token& stop) override { send_snapshot(sink, stop); }
  void send_snapshot(const Sink& /*sink*/, const std::stop_token& /*stop*/) override {}
  feed::Service& changes() override { return log_.service; }
  feed::RawReaders& raw_readers() override { return raw_readers_; }

  WriteChannel writes;

 private:
  const table::Table& table_;
  Doorbell bell_;
  feed::TestLog log_;
  feed::RawReaders raw_readers_;
};

}  // namespace tidecast::resp
