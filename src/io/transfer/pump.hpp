#pragma once

#include <functional>

#include "base/start_thread.hpp"
#include "transfer/intake.hpp"

namespace tidecast::transfer {

// Runs the first half of a transfer's work on a thread of its own, ahead of the caller's half.
class Pump {
 public:
  // A transfer of up to this many bytes is over too soon to gain from a thread.
  static constexpr std::uint64_t kWorthIt = 8 << 20;
  // It lasts for a few of the naps in which either thread waits for the other.
  static constexpr std::size_t kBufferBytes = 8 << 20;

  // Fills the intake, which is closed when it returns or throws.
  using Fill = std::function<void(Intake&, const std::stop_token&)>;
  Pump(const char* name, std::span<const int> cores, Fill fill)
      : thread_(start_thread(name, cores, [this, fill = std::move(fill)](const std::stop_token& stop) {
          try {
            fill(intake_, stop);
          } catch (const std::exception& error) {
            failure_ = error.what();
          }
          intake_.close();
        })) {}

  Intake& intake() { return intake_; }
  // Once the intake is closed: what was thrown.
  const std::optional<std::string>& failure() const { return failure_; }

 private:
  const log::Ring buffer_{kBufferBytes};
  Doorbell filled_, consumed_;
  Intake intake_{buffer_, {}, filled_, consumed_};
  std::optional<std::string> failure_;
  std::jthread thread_;
};

}  // namespace tidecast::transfer
