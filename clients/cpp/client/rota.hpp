#pragma once

#include <set>

#include "client/pace.hpp"
#include "client/roster.hpp"

namespace tidecast::client {

// The order in which a feed asks the nodes, each at most once in a round. It does no I/O.
//
// Silent nodes cost a timeout each, and those of a site that is not live may be far away. A round has one of
// each kind, in turn, so that they hardly delay the nodes that are about to serve.
class Rota {
 public:
  // `shuffle` spreads consumers over the nodes. Those in `last` come after all others, in that order.
  Rota(std::uint64_t shuffle, std::vector<std::string> last) : shuffle_(shuffle), last_(std::move(last)) {}

  // Nothing at the end of the round. With `everyone`, that has left out no node.
  std::optional<Roster::Node> next(std::vector<Roster::Node> nodes, bool everyone);
  void begin_round() { round_ = {}; }
  // The next round begins with the others.
  void on_served(const std::string& server, bool is_at_tail);
  // True once in a round. The node, which has turned out to be primary, then gets a later turn.
  bool spare(const std::string& server);
  // The primary is next.
  void hurry() { round_.is_hurried = true; }
  void on_silence(const std::string& server);
  // Silent nodes get their usual places again.
  void forgive();
  // It grows each time that the node is silent.
  Duration patience_with(const std::string& server) { return records_[server].patience; }

 private:
  enum class Kind { likely, silent, elsewhere };
  struct Record {
    std::uint64_t turn = 0;  // Its last.
    bool is_silent = false;  // In that turn.
    Duration patience = Pace::kLeastPatience;
  };
  struct Progress {
    std::set<std::string> asked;
    std::set<Kind> kinds;  // Of those.
    bool has_spared = false;
    bool is_hurried = false;
  };

  Kind kind_of(const Roster::Node& node);
  void ration(std::vector<Roster::Node>& nodes, Kind kind);

  const std::uint64_t shuffle_;
  const std::vector<std::string> last_;
  std::map<std::string, Record> records_;
  std::uint64_t turns_ = 0;
  Progress round_;
};

}  // namespace tidecast::client
