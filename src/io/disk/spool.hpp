#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>

#include "base/bytes.hpp"
#include "base/clock.hpp"
#include "base/fd.hpp"

namespace tidecast::disk {

// Bytes on their way from a thread that must not wait to one that may be slow. A short backlog is kept in
// memory, and the rest in a file with no name.
class Spool {
 public:
  static constexpr std::size_t kMemoryBytes = 16 << 20;

  // The file is made in `folder` when it is first needed, and never leaves its disk under `least_free` bytes.
  Spool(std::filesystem::path folder, std::function<std::uint64_t()> least_free)
      : folder_(std::move(folder)), least_free_(std::move(least_free)) {}

  // Throws if the file cannot take them.
  void write(Bytes bytes);
  // Throws if the file holds room that has since come to be needed.
  void expect_room(std::uint64_t more_bytes = 0) const;
  // No more will come, perhaps for an `error`, which frees the file at once.
  void close(const std::exception_ptr& error = {});
  // Waits until fewer than `bytes` are unread, or for `most`.
  bool await_backlog_under(std::uint64_t bytes, Duration most);

  // Waits for some bytes. Empty at the end. Throws the writer's error, or once `stop` is requested.
  Buffer read(const std::stop_token& stop);

 private:
  void write_file(Bytes bytes, std::uint64_t offset);

  const std::filesystem::path folder_;
  const std::function<std::uint64_t()> least_free_;
  Fd file_;

  std::mutex mutex_;  // Not held during I/O.
  std::condition_variable_any changed_;
  // What is in memory comes before what is in the file.
  std::deque<Buffer> memory_;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t file_read_ = 0, file_written_ = 0;
  bool is_closed_ = false;
  std::exception_ptr error_;
};

}  // namespace tidecast::disk
