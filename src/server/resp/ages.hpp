#pragma once

#include "table/viewer.hpp"

namespace tidecast::resp {

// What one connection has asked about the ages of its reads, with MAXAGE and CLIENT AGES.
class Ages {
 public:
  // Zero sets no limit.
  void set_limit(std::uint64_t microseconds) {
    limit_us_ = microseconds;
    on_requests();
  }
  std::chrono::microseconds limit() const { return std::chrono::microseconds(limit_us_); }
  void show() {
    is_shown_ = true;
    on_requests();
  }
  bool is_shown() const { return is_shown_; }

  // Their reads begin now.
  void on_requests() {
    if (is_wanted()) received_ = Clock::now();
  }
  // Before each try at a read. False if it would be too old, or is stale.
  bool admits(const table::View& table) {
    if (!is_wanted()) return true;
    age_us_ = table::Viewer::age_us(table, received_);
    return (age_us_ <= table::Viewer::kUsualAgeUs || table::Viewer::is_proven(table, received_, age_us_)) &&
           !is_too_old();
  }
  bool is_too_old() const { return limit_us_ != 0 && age_us_ > limit_us_; }
  Reading refusal(const table::View& table) const {
    return table::Viewer::too_old(table, Clock::now(), age_us_);
  }
  // What ends the reply to that try.
  std::optional<std::uint64_t> shown() const { return is_shown_ ? std::optional(age_us_) : std::nullopt; }

 private:
  bool is_wanted() const { return is_shown_ || limit_us_ != 0; }

  std::uint64_t limit_us_ = 0, age_us_ = 0;
  bool is_shown_ = false;
  Instant received_{};
};

}  // namespace tidecast::resp
