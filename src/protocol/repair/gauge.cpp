#include "repair/gauge.hpp"

#include <algorithm>

namespace tidecast::repair {
namespace {

constexpr int kHeavyLosses = 4;  // In one window. Fewer cost the primary little.
constexpr int kStrikes = 30;
constexpr int kPardon = 8;  // Strikes that one good window takes back.

}  // namespace

void Gauge::on_frame(std::size_t bytes, bool follows_loss) {
  bytes_ += bytes;
  losses_ += follows_loss;
}

void Gauge::on_turn(Instant now, Instant heard, bool is_serving) {
  least_ = std::min(least_, now - heard);
  if (now < began_ + window_) return;
  // It rises slowly, in case the path has become longer.
  least_ever_ = std::min(least_, least_ever_ + window_ / 4096);
  reading_ = {static_cast<double>(bytes_) / to_seconds(now - began_), losses_ > 0,
              least_ > least_ever_ + window_ / 8};

  const int change = losses_ < (is_chronic_ ? kHeavyLosses / 2 : kHeavyLosses) ? -kPardon
                     : is_serving                                              ? -1
                                                                               : 1;
  strikes_ = std::clamp(strikes_ + change, 0, kStrikes);
  is_chronic_ = is_chronic_ ? strikes_ > 0 : strikes_ == kStrikes;

  began_ = now;
  bytes_ = 0;
  least_ = now - heard;
  losses_ = 0;
}

}  // namespace tidecast::repair
