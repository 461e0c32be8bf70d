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

  // A connection is dated in the next turn. add() accepts a new one itself.
  void accept(const Batch::Connection& connection);
  // The table has come to this write without applying those before it.
  void on_loaded(Sequence write) { loaded_ = std::max(loaded_, write); }
  void add(std::shared_ptr<Batch> batch);
  bool submit(Instant now, replication::Peer& peer);
  // Call before the table can have applied what the sequencer has decided.
  void show_decisions();
  void answer(const replication::Peer& peer);

 private:
  struct Held {
    std::shared_ptr<Batch> batch;
    std::uint64_t numbered = 0, failed_guards = 0, repeats = 0;
    Version* first = nullptr;     // That its writes made.
    bool is_turned_away = false;  // The sequencer refused its last writes, which the model is not shown.
  };

  void on_submitted(writes::Batch& submitted, const replication::Ticket& ticket) override;
  void show(Held& held);
  void check_lateness(const Batch& batch, const Write& write, bool is_turned_away);
  void on_answered(writes::Batch& answered) override;

  World& world_;
  Oracle& oracle_;
  NodeId node_;
  std::map<const writes::Batch*, Held> held_;
  std::deque<Held*> undecided_;
  std::vector<Batch::Connection> unaccepted_;
  std::uint64_t connections_ = 0;
  std::set<Batch::Connection> failed_, turned_away_;
  Sequence loaded_;
  Sequence decided_,
      rewound_;             // Its highest decision, and what that was when its table last did not run ahead.
  std::set<Epoch> reigns_;  // In which it has taken writes.
  Epoch reign_;             // Zero unless the node is primary.
  replication::Intake intake_{*this};
};

}  // namespace tidecast::sim
