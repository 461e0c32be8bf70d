#include "disk/spool.hpp"

#include <fcntl.h>

#include "base/error.hpp"

namespace tidecast::disk {
namespace {

constexpr std::size_t kReadBytes = 256 * 1024;

}  // namespace

void Spool::write(Bytes bytes) {
  std::unique_lock lock(mutex_);
  if (file_read_ == file_written_ && memory_bytes_ + bytes.size() <= kMemoryBytes) {
    memory_.emplace_back(bytes.begin(), bytes.end());
    memory_bytes_ += bytes.size();
  } else {
    const std::uint64_t offset = file_written_;
    lock.unlock();
    write_file(bytes, offset);
    lock.lock();
    file_written_ += bytes.size();
  }
  changed_.notify_all();
}

void Spool::write_file(Bytes bytes, std::uint64_t offset) {
  if (!file_) file_ = Fd(::open(folder_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file_) fail_errno("the destination is too slow, and the node cannot spool to {}", folder_.string());
  expect_room(bytes.size());
  while (!bytes.empty()) {
    const ssize_t done = ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (done < 0) fail_errno("cannot spool to {}", folder_.string());
    bytes = bytes.subspan(done);
    offset += done;
  }
}

void Spool::expect_room(std::uint64_t more_bytes) const {
  if (file_ && std::filesystem::space(folder_).available < least_free_() + more_bytes)
    fail("the destination is too slow, and {} is too full for the node to spool to", folder_.string());
}

void Spool::close(const std::exception_ptr& error) {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  error_ = error;
  changed_.notify_all();
  lock.unlock();
  if (error && file_) std::ignore = ::ftruncate(file_.get(), 0);
}

bool Spool::await_backlog_under(std::uint64_t bytes, Duration most) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, most, [&] { return memory_bytes_ + file_written_ - file_read_ < bytes; });
}

Buffer Spool::read(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, stop,
                     [&] { return is_closed_ || !memory_.empty() || file_read_ < file_written_; }))
    fail("the snapshot was stopped");
  if (error_) std::rethrow_exception(error_);
  Buffer bytes;
  if (!memory_.empty()) {
    bytes = std::move(memory_.front());
    memory_.pop_front();
    memory_bytes_ -= bytes.size();
  } else if (file_read_ < file_written_) {
    bytes.resize(std::min(kReadBytes, file_written_ - file_read_));
    lock.unlock();
    const ssize_t size = ::pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(file_read_));
    lock.lock();
    if (error_) std::rethrow_exception(error_);
    if (size != std::ssize(bytes)) fail_errno("cannot read back the spool in {}", folder_.string());
    file_read_ += bytes.size();
  }
  changed_.notify_all();
  return bytes;
}

}  // namespace tidecast::disk
