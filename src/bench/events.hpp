// Failures and tasks staged in a lab while the load runs.
#pragma once

#include <map>

#include "bench/auditor.hpp"
#include "lab/lab.hpp"

namespace tidecast::bench {

struct Trial {
  // Recovery is timed from `window.from`, to the end of the outages that touch the window.
  Window window;
  std::optional<std::size_t> killed;  // Or paused for the whole event. Its own outage does not count.
  std::map<std::string, std::int64_t> counts;  // What the nodes' counters rose by, in all.
  std::int64_t victim_bytes = 0;               // The size of the victim's table.
  std::int64_t snapshot_bytes = 0;             // What a victim that rejoined loaded, and how long that took.
  Duration snapshot_time{};
  std::int64_t most_snapshots_given = 0;  // By one donor.
  std::uint64_t saved_bytes = 0;          // The size of a backup or an export.
};

class Events {
 public:
  Events(const Options& options, const Target& target);
  Events(const Events&) = delete;
  Events& operator=(const Events&) = delete;
  // Removes the files that it saved. That can hold up the disk, so it belongs after the load.
  ~Events();

  // The one replica that the event is aimed at.
  static std::optional<std::size_t> victim(const Options& options, const Target& target);

  // Returns when every node serves again.
  Trial stage(Auditor& auditor);

 private:
  using Counts = std::map<std::string, std::int64_t>;

  std::vector<Counts> counts() const;
  Window burst(std::string_view nodes) const;
  Window lose_frames() const;
  Window pause() const;
  Window rejoin(const fault::NodeSet& nodes) const;
  // Kills or pauses the node that is giving a snapshot.
  std::size_t lose_donor() const;
  void bring_back(std::size_t node) const;
  Window kill(const fault::NodeSet& primary) const;
  Window hand_over() const;
  Window save(const std::string& command, Trial& trial);
  void await_serving(std::optional<std::size_t> but) const;

  const Options& options_;
  const Target& target_;
  lab::Lab lab_;
  fault::NodeSet victim_;
  std::vector<std::filesystem::path> saved_;
};

}  // namespace tidecast::bench
