#include "log/witness.hpp"

#include "base/coverage.hpp"

namespace tidecast::log {

EraAnswer EraAnswer::of(const Point& end, std::uint64_t tag) {
  const auto ended = end.eras.entries();
  const auto found = std::ranges::find(ended, tag, &Era::tag);
  return {found == ended.end() ? Era{tag} : *found, end.cold_start.tag, end.eras.forgotten};
}

std::optional<Witness::Finding> Witness::judge(Outline& outline, const EraAnswer& answer) const {
  using enum Finding;
  if (!*this) return holds;
  const std::optional<Shared> shared = outline.compare({&opening, 1}, acknowledged);
  if (!shared) return std::nullopt;
  if (shared->most < acknowledged) return lacks;
  if (shared->is_exact) return holds;

  // The primary has forgotten that epoch. But no election within an era loses an acknowledged record.
  if (era == 0) return cannot_tell;
  if (era == answer.current) return holds;
  if (era != answer.era.tag) return std::nullopt;
  cover<"witness: it is judged by an era that has ended">();
  if (answer.era.last != Epoch{}) return is_beyond(answer.era.last, answer.era.end) ? lacks : holds;
  return opening.epoch > answer.forgotten ? lacks : cannot_tell;
}

}  // namespace tidecast::log
