#pragma once

#include <map>
#include <memory>
#include <set>

#include "replication/intake.hpp"
#include "sim/oracle.hpp"

namespace tidecast::sim {

// Writes that a client sends together, and what became of them.
struct Batch : writes::Batch {
  using Connection = std::shared_ptr<writes::Origin>;
  // One write, on a connection of its own unless one is given.
  static std::shared_ptr<Batch> alone(const Write& write, const Version& known,
                                      Connection connection = std::make_shared<writes::Origin>());

  enum class State { sent, answered, failed };

  std::vector<Write> writes;
  Connection connection;
  const Version* known = nullptr;  // The newest commit when it was sent.

  State state = State::sent;
  replication::Ticket ticket;
  Version* decided = nullptr;  // The primary's last version, after these writes.
};

// Feeds the product's Intake, and shows the oracle each decision and each answer.
class Desk final : replication::Intake::Listener {
 public:
  Desk(World& world, Oracle& oracle, NodeId node) : world_(world), oracle_(oracle), node_(node) {}

  void add(std::shared_ptr<Batch> batch);
  bool submit(Instant now, replication::Peer& peer);
  // Call before the table can have applied what the sequencer has decided. It leaves out the `unsure` newest.
  void show_decisions(std::size_t unsure);
  void answer(const replication::Peer& peer);

 private:
  struct Held {
    std::shared_ptr<Batch> batch;
    std::uint64_t numbered = 0, failed_guards = 0, repeats = 0;
    Version* first = nullptr;  // That its writes made.
  };

  void on_submitted(writes::Batch& submitted, const replication::Ticket& ticket) override;
  void show(Held& held);
  void on_answered(writes::Batch& answered) override;

  World& world_;
  Oracle& oracle_;
  NodeId node_;
  std::map<const writes::Batch*, Held> held_;
  std::deque<Held*> undecided_;
  std::uint64_t connections_ = 0;
  std::set<Batch::Connection> failed_;
  Epoch reign_;  // Zero unless the node is primary.
  replication::Intake intake_{*this};
};

}  // namespace tidecast::sim
