// The handle on a running lab, for the command line and the benchmark.
#pragma once

#include <span>

#include "fault/change.hpp"
#include "lab/state.hpp"

namespace tidecast::lab {

// Any thread or process may use one. Each call is one request to the lab's supervisor, and throws an Error if
// no lab runs in the folder.
class Lab {
 public:
  explicit Lab(const std::filesystem::path& dir);

  // Asks nothing of the nodes, so `role`, `epoch` and `serving` are empty.
  State state() const;
  State status() const;
  // "3", "5-9,12", "primary", "standbys", "voters", "replicas" (the plain ones) or "all".
  fault::NodeSet select(std::string_view nodes) const;
  // Waits out an election.
  NodeId find_primary() const;

  // In force when it returns. A burst's `start` is set by the switch. `network` is 0 for A or 1 for B,
  // and empty for every network that the lab has.
  void inject(const fault::Change& change, std::optional<int> network = {}) const;
  // The switch dies, until a Heal.
  void power_off(std::optional<int> network) const;

  // These four return once the processes are gone. wipe() kills, then empties the node's folders.
  void kill(const fault::NodeSet& nodes) const;
  void crash(const fault::NodeSet& nodes) const;  // Spares a voter's sentry.
  void stop(const fault::NodeSet& nodes) const;
  void wipe(const fault::NodeSet& nodes) const;
  // Returns once each answers clients. `settings` are "key=value", and last for later starts too, as does
  // another `program`.
  void start(const fault::NodeSet& nodes, std::span<const std::string> settings = {},
             const std::string& program = {}) const;
  // Returns once they are stopped. The supervisor wakes them after `time`, if there is one.
  void pause(const fault::NodeSet& nodes, std::optional<Duration> time) const;
  void resume(const fault::NodeSet& nodes) const;
  // For a caller that is about to stop them itself: the supervisor wakes them after `time`.
  void wake_after(const fault::NodeSet& nodes, Duration time) const;

  // Throws if one of them is dead, or is not seen serving within `timeout`.
  void wait_until_serving(const fault::NodeSet& nodes, Duration timeout) const;
  // The lab ends when this process does. Empty: only on down().
  void set_owner(std::optional<int> pid) const;
  // Returns once every process of the lab is gone. Does nothing if none runs.
  void down() const;
  void wait_until_down() const;

 private:
  std::filesystem::path dir_;
};

}  // namespace tidecast::lab
