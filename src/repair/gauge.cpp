#include "repair/gauge.hpp"

#include <algorithm>

namespace tidecast::repair {

void Gauge::on_frame(std::size_t bytes, bool follows_loss) {
  bytes_ += bytes;
  has_loss_ |= follows_loss;
}

void Gauge::on_turn(Instant now, Instant heard) {
  least_ = std::min(least_, now - heard);
  if (now < began_ + window_) return;
  // It rises slowly, in case the path has become longer.
  least_ever_ = std::min(least_, least_ever_ + window_ / 4096);
  reading_ = {static_cast<double>(bytes_) / to_seconds(now - began_), has_loss_,
              least_ > least_ever_ + window_ / 8};
  began_ = now;
  bytes_ = 0;
  least_ = now - heard;
  has_loss_ = false;
}

}  // namespace tidecast::repair
