#include "groups/region.hpp"

namespace tidecast::groups {

bool Region::copy(std::uint32_t block, Block& to) const {
  if (block >= blocks_) return false;
  copy_block(at(block), &to);
  table::fence<std::memory_order_acquire>();
  return to.check == to.true_check() && to.number == block;
}

bool Region::load(Link link, Node& node) const {
  Block first;
  return load(link.block, first, node) && first.check == link.check;
}

bool Region::load(std::uint32_t block, Block& first, Node& node) const {
  if (!copy(block, first)) return false;
  node.kind = first.kind;
  node.block = block;
  node.sequel = first.next;
  node.losses = first.losses;
  node.clear();
  node.append({first.payload.data(), first.size});
  Block more;
  for (Link link = first.next; link.block != 0; link = more.next) {
    if (!copy(link.block, more) || more.check != link.check || more.kind != Kind::sequel) return false;
    node.append({more.payload.data(), more.size});
  }
  return true;
}

// NOLINTNEXTLINE(misc-no-recursion): as deep as the tree.
bool Region::seek(const Node& node, std::string_view prefix, std::string& least) const {
  const Node::Spot spot = node.find(prefix);
  Node::Cursor cursor(node, spot.place, prefix);
  const auto advance = [&] { return cursor.advance() && cursor.item().starts_with(prefix); };
  if (node.kind == Kind::leaf) {
    if (advance()) least = cursor.item();
    return true;
  }
  Node child;
  if (spot.is_equal) cursor.advance();
  for (std::size_t place = spot.covering();; place = cursor.place()) {
    if (!load(node.link(place), child) || !seek(child, prefix, least)) return false;
    if (!least.empty() || !advance()) return true;
  }
}

std::optional<bool> Region::is_lost(const Node& root, const Item& item) const {
  if (root.losses == 0 || (root.losses & loss_bit(item.group())) == 0) return false;
  std::string least;
  if (root.kind != Kind::lost && !seek(root, item.tombstone(), least)) return std::nullopt;
  return !least.starts_with(item.group());
}

}  // namespace tidecast::groups
