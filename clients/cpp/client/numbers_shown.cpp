#include "client/numbers_shown.hpp"

namespace tidecast::client {

void NumbersShown::on_acknowledged(std::uint64_t number) {
  if (number == 0 || number == last_acknowledged_.load(std::memory_order_acquire)) return;
  const std::lock_guard lock(mutex_);
  std::uint64_t& kept = acknowledged_[number / kLeastPromotionGap];
  kept = std::max(kept, number);
  highest_.store(std::max(highest(), number), std::memory_order_release);
  last_acknowledged_.store(number, std::memory_order_release);
}

void NumbersShown::list(std::vector<std::uint64_t>& numbers) const {
  const std::lock_guard lock(mutex_);
  numbers.assign(read_.all().begin(), read_.all().end());
  numbers.push_back(highest());
  for (const auto& [stretch, number] : acknowledged_)
    if (number != 0 && !vouches(highest(), number)) numbers.push_back(number);
}

void NumbersShown::on_served(std::span<const std::uint64_t> checked, std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  read_.on_served(checked, number);
  for (auto& [stretch, kept] : acknowledged_)
    for (const std::uint64_t each : checked)
      if (vouches(each, kept)) kept = 0;
  highest_.store(std::max(highest(), number), std::memory_order_release);
}

// Readings from the two sides of a power cut do not vouch for each other.
void NumbersShown::on_served(std::span<const std::uint64_t> checked, std::span<const Reading> batch) {
  std::optional<std::uint64_t> highest;
  for (const Reading& reading : batch)
    if (reading) highest = std::max(highest.value_or(0), reading.sequence.value);
  if (!highest) return;
  on_served(checked, *highest);
  for (const Reading& reading : batch)
    if (reading && !vouches(*highest, reading.sequence)) on_served({}, reading.sequence);
}

void NumbersShown::on_discarded(std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  read_.on_discarded(number);
  std::erase_if(acknowledged_, [&](const auto& each) { return each.second <= number; });
  if (highest_ == number) highest_ = 0;
}

}  // namespace tidecast::client
