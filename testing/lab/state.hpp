// What a running lab knows of itself.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"

namespace tidecast::lab {

struct NodeState {
  NodeId node = 0;
  bool up = false;  // Its process exists, paused or not.
  bool paused = false;
  std::optional<int> pid;
  std::optional<std::string> ended;  // How its last process ended: "exit 1", "signal 9".
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t metrics_port = 0;  // On 127.0.0.1.
  std::optional<int> core;         // Of its own thread. Empty in a sleeping lab.
  std::filesystem::path data, table, log, config;
  bool stand_in = false;

  // The node's own word, filled in by Lab::status() if it answers.
  std::optional<std::string> role;
  std::uint64_t epoch = 0;
  bool serving = false;
  bool is_current = false;  // It serves, or would but for its site.
};

// Of one thread's loop, so far.
struct LoopTimes {
  std::uint64_t busy_us = 0;  // In turns that did work.
  std::uint64_t busy_turns = 0;
  std::uint64_t idle_us = 0;     // In the other turns, if it spins,
  std::uint64_t stalled_us = 0;  // but for the long ones.
};

struct SwitchCounts {
  std::uint64_t frames_in = 0;
  std::uint64_t frames_out = 0;
  std::uint64_t dropped = 0;     // Deliveries that a fault removed.
  std::uint64_t overflowed = 0;  // Frames lost because the switch fell behind.
  std::uint64_t burst_frames_left = 0;
  std::uint64_t burst_ended_ns = 0;  // When the last burst dropped its last frame, by Clock.
  std::vector<LoopTimes> workers;
};

struct State {
  int supervisor = 0;  // Its process id.
  std::string link, fabric, idle;
  std::size_t mtu = 0;
  std::uint64_t memory = 0;                   // Each table's capacity.
  std::optional<std::uint64_t> memory_disks;  // The size of each voter's, if memory stands in for disks.
  std::vector<std::string> trunks;
  std::filesystem::path key_file;
  std::vector<std::string> relaxed;  // Timers that the lab lengthened for want of cores, as "key=value".
  int nice = 0;                      // Of the lab's session.
  std::vector<int> cores;            // All that the lab was given.
  std::vector<int> spare_cores;      // Those left for load generators.
  std::vector<int>
      background_cores;          // For checkpoints, scrubs and catch-up. The last spare cores are among them.
  std::filesystem::path rounds;  // For SharedRounds. Empty without a switch.
  SwitchCounts frames;
  std::vector<NodeState> nodes;  // In order of number.
};

}  // namespace tidecast::lab
