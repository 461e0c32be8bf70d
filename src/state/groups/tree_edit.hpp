#pragma once

#include "groups/pool.hpp"

namespace tidecast::groups {

// One item's entry into a B+ tree, or its removal, by a thread that has that tree to itself.
struct TreeEdit {
  // Stores what it changes below `root`, and leaves the root for the caller to store. False, with nothing
  // changed, if it would have to grow and may not. A removal never has to. Throws Damage.
  [[nodiscard]] bool apply(Node& root);

  Pool& pool;
  std::string_view item;
  bool is_added;
  bool may_grow;               // Otherwise it takes no block.
  std::optional<Sequence> by;  // For the leaves' marks.
  std::uint32_t version;
  bool packs = false;    // A full leaf shares its items with a neighbour, if that saves a split.
  std::size_t work = 0;  // The blocks that it has loaded and stored.

 private:
  bool change(Node& node);
  bool share(Node& parent, std::size_t place, Node& child, std::size_t most_bytes);
  void mark(Node& node);
  Link store(Node& node);
  void store_child(Node& parent, std::size_t place, Node& child);
  void join(Node& parent, std::size_t place, Node& left, const Node& right);
  void load(Link link, Node& node);
};

}  // namespace tidecast::groups
