// What became of one request, as it lies in the table.
#pragma once

#include <array>

#include "writes/changes.hpp"

namespace tidecast::writes {

class Receipt {
 public:
  Receipt() = default;
  Receipt(const Once& once, Sequence write) : hash_(once.body_hash.bits) {
    const std::uint64_t guard =
        kFailed | std::uint64_t{once.clause} << 8 | static_cast<std::uint8_t>(once.reason);
    outcome_ =
        once.reason == GuardReason::none ? write.value | std::uint64_t{once.skipped} << kNumberBits : guard;
  }

  bool is_blank() const { return outcome_ == 0; }
  BodyHash body_hash() const { return {hash_}; }
  Outcome outcome() const {
    if (outcome_ < kFailed) {
      return {.status = Status::done,
              .skipped = static_cast<std::uint16_t>(outcome_ >> kNumberBits),
              .number = outcome_ % (1ULL << kNumberBits)};
    }
    return {.status = Status::guard,
            .reason = static_cast<GuardReason>(outcome_ & 0xff),
            .clause = static_cast<std::uint16_t>(outcome_ >> 8)};
  }

 private:
  friend class NarrowReceipt;

  static constexpr std::uint64_t kFailed = 1ULL << 63;
  static constexpr unsigned kNumberBits = std::bit_width<std::uint64_t>(kMaxSequence);
  static_assert(1ULL << (kNumberBits + kMaxBranches) == kFailed);

  std::uint64_t outcome_ = 0;
  std::uint64_t hash_ = 0;
};

// Of a request from before version 6. The top of its hash lies in the spare bits of its outcome.
class NarrowReceipt {
 public:
  NarrowReceipt() = default;
  NarrowReceipt(const Once& once, Sequence write) : low_hash_(once.body_hash.bits) {
    store_at(outcome_.data(),
             Receipt(once, write).outcome_ | once.body_hash.bits >> 32 << Receipt::kNumberBits);
  }

  BodyHash body_hash() const {
    return {
        (load<std::uint64_t>(outcome_.data()) & ~Receipt::kFailed) >> Receipt::kNumberBits << 32 | low_hash_,
        true};
  }
  Outcome outcome() const {
    Receipt wide;
    wide.outcome_ = load<std::uint64_t>(outcome_.data());
    Outcome outcome = wide.outcome();
    outcome.skipped = 0;
    return outcome;
  }

 private:
  static_assert(Receipt::kNumberBits + BodyHash::kStemBits + BodyHash::kExtensionBits - 32 == 63);

  std::array<std::byte, 8> outcome_{};
  std::uint32_t low_hash_ = 0;
};

}  // namespace tidecast::writes
