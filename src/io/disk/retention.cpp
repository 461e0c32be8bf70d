#include "disk/retention.hpp"

#include <algorithm>

namespace tidecast::disk {
namespace {

// A share of what is left cannot fill a disk, however many voters take one.
constexpr std::uint64_t kSharesOfRoom = 8;
// A start opens each of them.
constexpr std::uint64_t kMostSegments = 1024;
constexpr Duration kRateWindow = 1min;
constexpr Duration kBetweenSamples = 250ms;

}  // namespace

Retention::Retention(const Options& options, std::uint64_t segment_bytes)
    : records_(options.retain_log),
      largest_share_(std::min(options.largest_share, kMostSegments * segment_bytes)) {}

std::uint64_t Retention::most_bytes(std::uint64_t room) const {
  return std::max(records_.value_or(kLeastDefaultRetention), std::min(room / kSharesOfRoom, largest_share_));
}

std::uint64_t Retention::bytes(const wal::Catalog& log, std::uint64_t room) const {
  const std::uint64_t wanted = records_ ? *records_ + log.padding_of_newest(*records_)
                                        : std::max(kLeastDefaultRetention, log.summary().filled_bytes);
  return std::min(wanted, most_bytes(room));
}

void Retention::note_written(Instant now, wal::Catalog::Written written) {
  if (!samples_.empty() && now - samples_.back().first < kBetweenSamples) return;
  samples_.emplace_back(now, written);
  while (now - samples_.front().first > kRateWindow) samples_.pop_front();
}

std::chrono::milliseconds Retention::lasts(std::uint64_t room) const {
  if (samples_.empty()) return {};
  const wal::Catalog::Written &before = samples_.front().second, &after = samples_.back().second;
  if (after.records == before.records) return {};
  const auto time_to_write = [&](std::uint64_t bytes, std::uint64_t in_window) {
    return std::chrono::ceil<std::chrono::milliseconds>(
        (samples_.back().first - samples_.front().first) *
        (static_cast<double>(bytes) / static_cast<double>(in_window)));
  };
  auto time = time_to_write(std::min(most_bytes(room), room), after.padded - before.padded);
  if (records_) time = std::min(time, time_to_write(*records_, after.records - before.records));
  return std::max(time, 1ms);
}

}  // namespace tidecast::disk
