#include "client/numbers_shown.hpp"

namespace tidecast::client {

namespace {

void raise(std::atomic<std::uint64_t>& to, std::uint64_t number) {
  for (std::uint64_t known = to; known < number && !to.compare_exchange_weak(known, number);) continue;
}

}  // namespace

// Threads that read a busy mirror each bring new numbers all the time, so those take no lock.
void NumbersShown::on_acknowledged(std::uint64_t number) {
  if (number == 0 || number == last_filed_) return;
  for (std::uint64_t unfiled = unfiled_;
       unfiled != 0 && unfiled / kLeastPromotionGap == number / kLeastPromotionGap;) {
    if (number <= unfiled || unfiled_.compare_exchange_weak(unfiled, number)) return raise(highest_, number);
  }
  const std::lock_guard lock(mutex_);
  raise(highest_, number);
  file(number);
}

// Puts `next` in the place of the unfiled number.
void NumbersShown::file(std::uint64_t next) const {
  const std::uint64_t number = next == 0 && unfiled_ == 0 ? 0 : unfiled_.exchange(next);
  if (number == 0) return;
  std::uint64_t& kept = acknowledged_[number / kLeastPromotionGap];
  kept = std::max(kept, number);
  last_filed_ = number;
}

void NumbersShown::list(std::vector<std::uint64_t>& numbers) const {
  const std::lock_guard lock(mutex_);
  file();
  numbers.assign(read_.all().begin(), read_.all().end());
  numbers.push_back(highest());
  for (const auto& [stretch, number] : acknowledged_)
    if (number != 0 && !vouches(highest(), number)) numbers.push_back(number);
}

void NumbersShown::on_served(std::span<const std::uint64_t> checked, std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  file();
  read_.on_served(checked, number);
  for (auto& [stretch, kept] : acknowledged_)
    for (const std::uint64_t each : checked)
      if (vouches(each, kept)) kept = 0;
  raise(highest_, number);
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
  file();
  read_.on_discarded(number);
  std::erase_if(acknowledged_, [&](const auto& each) { return each.second <= number; });
  highest_.compare_exchange_strong(number, 0);
}

}  // namespace tidecast::client
