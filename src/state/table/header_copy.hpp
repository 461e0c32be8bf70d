// The writer's own copies of what it has stored in the header. It goes by these, finds damage by comparing
// them, and writes a damaged header again from them.
#pragma once

#include "table/layout.hpp"

namespace tidecast::table {

// What stays the same while writes are decided.
struct Fixtures {
  Identity identity;
  Hasher hasher;
  std::uint64_t stride = 0;

  void set_secret(SlotSecret secret);
  void store_hashing(Header& header) const;

  bool agrees_with(const Header& header) const {
    return header.identity == identity && header.hasher == hasher && header.stride == stride &&
           header.stride_inverted == ~stride;
  }
};

// What the thread that makes the changes stores.
struct Marks {
  Sequence highest;  // Of the stripes and `compacted`.
  Sequence decided, begun;

  bool agrees_with(const Header& header) const {
    const auto is_known = [&](const Mark& mark) { return mark <= highest.value; };
    return std::ranges::all_of(header.stripes, is_known) && is_known(header.compacted) &&
           header.decided == decided.value && header.begun == begun.value;
  }
};

}  // namespace tidecast::table
