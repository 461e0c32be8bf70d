// The bits of the items in a `writes` record. See src/state/writes/format.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidecast::writes::format {

// A run of bits in the 32-bit word that starts each item.
struct Field {
  unsigned shift;
  unsigned bits;

  constexpr std::uint32_t most() const { return (1U << bits) - 1; }
  constexpr std::uint32_t get(std::uint32_t word) const { return (word >> shift) & most(); }
  template <class T>
  constexpr std::uint32_t with(T value) const {
    return static_cast<std::uint32_t>(value) << shift;
  }
};

enum class Item : std::uint8_t { nothing, short_patch, patch, put, remove, forget, once, next_once };

constexpr Field kEndsWrite{0, 1};
constexpr Field kItem{1, 3};

// In a patch of either length, the highest key size stands for the key of the change before.
constexpr Field kShortKeySize{4, 6};
constexpr Field kShortLength{10, 8};
constexpr Field kShortOffset{18, 14};
constexpr Field kKeySize{4, 11};

// An item of kind `nothing` that has a key names the user of this write, and of the later ones in its record.

// With this bit it explains a failed guard instead.
constexpr Field kExplains{15, 1};
constexpr Field kHasOffset{16, 1};
constexpr Field kHasNumbers{17, 1};
constexpr Field kHasBoundKey{18, 1};
constexpr Field kComparedSize{19, 6};

constexpr Field kPages{15, 17};  // forget. The four highest values make the item a claim.
constexpr std::uint32_t kClaim = kPages.most(), kClaimWithToken = kClaim - 1;
// From version 6, the first is flipped in a new name's claim, and the second in every forget.
constexpr std::uint32_t kClaimAddsPage = 2, kForgetLeavesMark = 256;

// In a once, the highest key size stands for the next request of the client before.
constexpr Field kClause{15, 11};  // With no reason, it is the branches that skipped.
constexpr Field kReason{26, 6};

// In forget, claim and once, this bit is flipped for a displaced record. It otherwise equals the one above.
constexpr Field kDisplaced{30, 1};
constexpr bool is_displaced(std::uint32_t word) { return kDisplaced.get(word ^ word >> 1) != 0; }

constexpr Field kBodyHash{4, 28};  // next_once: the hash's stem.
// Above the stem in a once. Its hash's extension then follows it, and each next_once after it.
constexpr std::uint32_t kExtended = 1 << 28;
// In place of that, from version 6. All the rest of the hash then follows.
constexpr std::uint32_t kWide = 1 << 29;
constexpr std::size_t kHashRestBytes = 5;
constexpr Field kPaging{30, 2};  // Above kWide.

}  // namespace tidecast::writes::format
