#include "bulk/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "base/say.hpp"

namespace tidecast::bulk {

Progress::Progress(std::string_view label, std::uint64_t total_bytes)
    : label_(label), total_(total_bytes), next_bytes_(::isatty(STDERR_FILENO) ? 0 : UINT64_MAX) {}

Progress::~Progress() {
  if (drawn_ != started_) std::fputs("\r\x1b[K", stderr);
}

void Progress::draw(std::uint64_t bytes) {
  constexpr int kWidth = 30;
  next_bytes_ = bytes + 64 * 1024;
  const Instant now = Clock::now();
  if (now - drawn_ < 100ms) return;
  drawn_ = now;
  std::string bar;
  if (total_ > 0) {
    const std::uint64_t percent = std::min(bytes, total_) * 100 / total_;
    bar = fmt::format("[{:<{}}] {:3}% ", std::string(percent * kWidth / 100, '#'), kWidth, percent);
  }
  say("\r{} {}{} MB, {} MB/s\x1b[K", label_, bar, bytes / 1'000'000, bytes / ((now - started_) / 1us));
}

}  // namespace tidecast::bulk
