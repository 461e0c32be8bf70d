// The rules of a declaration, for the node and for every tool that predicts its answer.
#pragma once

#include "layouts/layouts.hpp"

namespace tidecast::layouts {

// What becomes of `wanted` among the `known` layouts. Empty if it holds already. Otherwise it is the layout
// to store, which is pending if the pattern's keys must first be found to fit it. Throws an Error if it is
// refused whatever keys there are.
std::optional<Layout> judge_declaration(const Layouts& known, const Layout& wanted);

// The size of the entry if all its layouts were pending. The limit is on this, so that any can be dropped.
std::size_t most_entry_bytes(const Layouts& all);

// Each drop writes this key, so the key's last write tells a command whether it is older than the drop. It is
// a hash, since a colon would let other patterns match it.
std::string drop_mark_of(std::string_view pattern);
constexpr std::string_view kDropMarkPrefix = "tidecast:dropped-";
inline bool is_drop_mark(std::string_view key) {
  return key.size() == kDropMarkPrefix.size() + 2 * sizeof(std::uint64_t) && key.starts_with(kDropMarkPrefix);
}

// A drop takes the room for its mark as it makes the layout pending, so that its last step cannot get FULL.
// A mark with this value tells of no drop. Every other is as long, and holds a number.
constexpr std::string_view kUnusedMark = "not dropped yet.";

// No client's write may change these keys.
inline bool is_reserved(std::string_view key) { return key == kLayoutsKey || is_drop_mark(key); }

}  // namespace tidecast::layouts
