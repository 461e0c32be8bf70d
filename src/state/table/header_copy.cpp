#include "table/header_copy.hpp"

#include <utility>

#include "table/view.hpp"

namespace tidecast::table {
namespace {

// Whether steps of this length reach each of `runs` once, and any m in a row lie about runs / m / `slack`
// apart or more. They do if Euclid's algorithm ends at 1, with no quotient over `slack`.
bool spreads(std::uint64_t step, std::uint64_t runs, std::uint64_t slack) {
  while (step != 0 && runs / step <= slack) runs = std::exchange(step, runs % step);
  return step == 0 && runs == 1;
}

}  // namespace

void Fixtures::set_secret(SlotSecret secret) {
  hasher.set_secret(secret);
  const std::uint64_t runs = identity.slots / View::kStripeSlots;
  std::uint64_t step = 0;
  // No cursor shows a code for place 0. The slack grows, so that the search is sure to end.
  for (std::uint64_t tries = 0; !spreads(step, runs, 6 + tries / 1024); ++tries)
    step = hasher.sign(0, tries) % runs;
  // As a fraction of 2^63. It is rounded up by so little that no run of the largest table is moved.
  stride = (__uint128_t{step} << 63) / runs + 1;
}

void Fixtures::store_hashing(Header& header) const {
  header.hasher = hasher;
  header.stride.store(stride, std::memory_order_relaxed);
  header.stride_inverted.store(~stride, std::memory_order_relaxed);
  header.secrets.store(unused_number(), std::memory_order_release);
}

}  // namespace tidecast::table
