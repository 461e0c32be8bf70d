#include "bulk/lines.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "base/text.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::size_t kReadBytes = 256 * 1024;  // Still in the cache when it is parsed.

}  // namespace

Lines::Lines(const std::filesystem::path& file)
    : name_(file.string()),
      fd_(file == "-" ? ::dup(STDIN_FILENO) : ::open(file.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!fd_) fail_errno("cannot open {}", name_);
  if (const std::optional<Version> version = examine()) {
    opened_ = *version;
    start_ = ::lseek(fd_.get(), 0, SEEK_CUR);
  }
}

Lines Lines::again() const {
  Lines lines;
  lines.name_ = name_;
  lines.fd_ = Fd(::dup(fd_.get()));
  lines.opened_ = opened_;
  lines.start_ = start_;
  return lines;
}

std::optional<Lines::Version> Lines::examine() const {
  struct stat status{};
  if (::fstat(fd_.get(), &status) != 0) fail_errno("cannot examine {}", name_);
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return Version{static_cast<std::uint64_t>(status.st_size),
                 status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

std::optional<std::string_view> Lines::next() {
  if (number_ == 0) find_terminator();
  if (std::exchange(is_in_long_line_, false)) skip_line();
  std::size_t end = rest_.find(terminator_);
  while (end == std::string_view::npos && refill()) end = rest_.find(terminator_);
  if (rest_.empty()) return std::nullopt;
  is_unterminated_ = end == std::string_view::npos;
  const std::string_view line = rest_.substr(0, end);
  rest_.remove_prefix(std::min(line.size() + 1, rest_.size()));
  return ++number_ == 1 ? without_byte_order_mark(line) : line;
}

void Lines::find_terminator() {
  std::size_t after = 0;  // The first line, and any CRs that follow it.
  do {
    after = rest_.find_first_not_of('\r', rest_.find_first_of("\r\n"));
  } while (after == std::string_view::npos && refill());
  if (after == std::string_view::npos || rest_[after] != '\n') terminator_ = '\r';
}

void Lines::skip_line() {
  do {
    rest_.remove_prefix(std::min(rest_.find(terminator_), rest_.size()));
  } while (rest_.empty() && refill());
  if (!rest_.empty()) rest_.remove_prefix(1);
}

bool Lines::refill() {
  const std::size_t kept = rest_.size();
  if (kept == kMostBytes) {
    is_in_long_line_ = true;
    ++number_;
    throw BadRow(name_, number_, "the line is longer than 2 MiB: all lines must end as the first does");
  }
  std::memmove(buffer_.data(), rest_.data(), kept);
  rest_ = "";
  char* to = buffer_.data() + kept;
  const std::size_t most = std::min(kReadBytes, kMostBytes - kept);
  const ssize_t got = start_ ? ::pread(fd_.get(), to, most, *start_ + read_) : ::read(fd_.get(), to, most);
  if (got < 0) fail_errno("cannot read {}", name_);
  // After the read, since a writer sets the file's time before it changes its bytes.
  if (is_file() && examine() != opened_) fail("{} changed while it was being read: run this again", name_);
  read_ += got;
  rest_ = {buffer_.data(), kept + got};
  return got > 0;
}

}  // namespace tidecast::bulk
