#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "frame/message.hpp"
#include "log/durable.hpp"

namespace tidecast::replication {

// Which folder holds each voter's seat (docs/design/identity.md#replaced-voters).
//
// A folder that joins from empty takes its seat's next tenure, and so replaces every earlier folder. Nodes
// tell each other the newest tenures, which only rise. A replaced folder takes no message, and none is taken
// from it.
class Succession {
 public:
  Succession(NodeId node, const log::Promise& promise);

  // What this node's messages say.
  Tenure own() const { return own_; }
  const Tenures& newest() const { return newest_; }
  bool is_replaced() const { return node_ < kVoters && own_ < newest_[node_]; }
  void stamp(log::Promise& promise) const;

  // Learns from a message of this node's cluster. False if either of the two has been replaced.
  bool admits(Instant now, const frame::Message& message);
  // A newcomer chooses its tenure at the first, and shows it from the second, when its folder holds it.
  void on_seated();
  void on_joined();

  // Of itself, or of the replaced voters that it has heard since then.
  std::vector<std::string> warnings(Instant since) const;

 private:
  void learn(NodeId voter, Tenure tenure);
  void learn(const Tenures& tenures);

  const NodeId node_;
  Tenures held_, newest_;
  Tenure own_;
  bool has_chosen_ = own_ != kNewcomer;
  std::array<std::optional<Instant>, kVoters> heard_replaced_;
};

}  // namespace tidecast::replication
