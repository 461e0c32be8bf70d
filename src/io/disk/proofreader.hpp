#pragma once

#include <condition_variable>
#include <thread>

#include "disk/failure.hpp"
#include "disk/folder.hpp"
#include "disk/log_thread.hpp"
#include "disk/options.hpp"
#include "wal/catalog.hpp"

namespace tidecast::disk {

// Reads a voter's files again and again, slowly and on a thread of its own, so that damage is found while
// memory can still replace them. It records what it finds as a Failure.
class Proofreader {
 public:
  Proofreader(const Options& options, const Folder& folder, const wal::Catalog& catalog, const LogThread& log,
              Failure& failure);

  // Starts the next round without a rest. Any thread.
  void hurry() { is_hurried_ = true; }

 private:
  struct Stopped {};

  void run(const std::stop_token& stop);
  void read_promise(const wal::Entry& file) const;
  void read_checkpoint();
  void read_segments();
  // Returns the offset after the last batch that holds part of the log.
  std::uint64_t read_batches(wal::SegmentReader& reader, const wal::Place& place);
  void read_unused(const wal::Entry& entry, std::uint64_t from);
  // Whatever stops `read` is damage, if the folder still has that file.
  void proofread(const wal::Entry& file, const std::function<void(const wal::Entry&)>& read) const;
  // Both throw Stopped.
  void pace(std::uint64_t bytes_read);
  void pause(Duration time);

  const Options& options_;
  const Folder& folder_;
  const wal::Catalog& catalog_;
  const LogThread& log_;
  Failure& failure_;
  std::atomic<bool> is_hurried_{false};
  std::stop_token stop_;
  std::uint64_t unpaced_bytes_ = 0;
  std::int64_t round_steps_ = 0;
  std::uint64_t next_old_ = 0;  // The segment whose turn is next, of those before the checkpoint.
  std::jthread thread_;
};

}  // namespace tidecast::disk
