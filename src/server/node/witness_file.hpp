#pragma once

#include <future>
#include <memory>
#include <thread>

#include "config/config.hpp"
#include "log/witness.hpp"

namespace tidecast::node {

// Keeps a plain replica's witness beside its `cluster_file`, so that it outlasts a crash and a power cut
// (src/io/disk/folder.md#a-replicas-witness).
//
// Only threads of its own write the file. No failure of the disk throws, or holds up the node.
class WitnessFile {
 public:
  // A crash of the process may lose the marks of the first, and a power cut those of the second and a sync.
  static constexpr Duration kWriteEvery = 10ms, kSyncEvery = 100ms;
  static constexpr Duration kPatience = 2s;  // For one write and its sync.

  static std::filesystem::path path_of(const config::Config& config) {
    return config.cluster_file.string() + ".witness";
  }

  explicit WitnessFile(const config::Config& config);
  // Syncs the last witness that was shown, unless the disk hangs.
  ~WitnessFile();

  // What the file held at the start.
  const log::Witness& found() const { return found_; }

  // For the node's thread, on every turn. It never waits, and leaves that witness to the next call instead.
  void show(const log::Witness& witness);
  // Why the file would not give the next start a recent witness. Empty if it would.
  std::string trouble(Instant now) const;

 private:
  struct State;
  const std::shared_ptr<State> state_;
  log::Witness found_, latest_, given_;
  const bool is_volatile_;
  std::future<void> ended_;
  std::jthread thread_;
};

}  // namespace tidecast::node
