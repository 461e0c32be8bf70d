#include "flow/overflow.hpp"

#include <utility>

#include "base/coverage.hpp"

namespace tidecast::flow {

void Overflow::on_turn(const Traffic& traffic) {
  const auto sent = static_cast<double>(traffic.sent), arrived = static_cast<double>(traffic.arrived);
  window_.steps += traffic.sent > 0;
  window_.sent += sent;
  window_.arrived += arrived;
  window_.delivered += static_cast<double>(traffic.delivered);
  window_.longest_gap = std::max(window_.longest_gap, sent - arrived);
  is_in_use_ |= traffic.delivered > 0;
}

std::optional<double> Overflow::end_round(Duration length) {
  if (std::exchange(is_in_use_, false)) window_.time += length;
  if (window_.steps < (was_full() ? kLossSteps / 2 : kLossSteps) || window_.time <= 0s) return std::nullopt;
  return judge(std::exchange(window_, {}));
}

std::optional<double> Overflow::judge(const Window& window) {
  const double share = std::min(window.arrived / (window.sent - window.longest_gap), 1.0);
  const double delivered = window.delivered / to_seconds(window.time);
  const bool is_lossy = share < usual_share_ * (was_full() ? kOverflowingShare : kCollapsedShare);
  usual_share_ += std::max((share - usual_share_) / 4, (1 - usual_share_) / kCableMemory);
  if (!is_lossy) return std::nullopt;
  most_delivered_ = std::max(most_delivered_, delivered);
  if (delivered > kLeastShare * most_delivered_) return delivered;
  cover<"flow: a lower load is lost as well">();
  usual_share_ = share;
  return std::nullopt;
}

}  // namespace tidecast::flow
