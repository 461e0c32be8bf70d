#include "groups/tree_edit.hpp"

namespace tidecast::groups {

// The root stays in its block, so the tree grows and shrinks just below it.
bool TreeEdit::apply(Node& root) {
  if (!change(root)) return false;
  Node child(root.kind);
  if (may_grow && root.is_overfull()) {
    child.append(root.bytes());
    root.clear();
    root.kind = Kind::branch;
    root.insert({}, "");
    store_child(root, 0, child);
  } else if (root.kind == Kind::branch && root.count(2) == 1) {
    load(root.link(0), child);
    root.clear();
    root.kind = child.kind;
    root.append(child.bytes());
    pool.release(child);
  }
  mark(root);
  return true;
}

void TreeEdit::mark(Node& node) {
  if (node.kind != Kind::leaf || !by) return;
  pool.marks().all[Marks::of_leaf(pool.seat(node))].store(by->value);
  table::fence<std::memory_order_release>();
}

Link TreeEdit::store(Node& node) {
  mark(node);
  work += Block::count_for(node.size());
  return pool.store(node, version);
}

bool TreeEdit::change(Node& node) {  // NOLINT(misc-no-recursion): as deep as the tree.
  const Node::Spot spot = node.find(item);
  if (node.kind == Kind::leaf) {
    if (spot.is_equal == is_added) throw Damage();
    const std::size_t blocks = Block::count_for(node.size());
    is_added ? node.insert(spot, item) : node.erase(spot.place);
    return may_grow || !is_added || Block::count_for(node.size()) == blocks;
  }

  const std::size_t place = spot.covering();
  Node child;
  load(node.link(place), child);
  if (!change(child)) return false;
  // A join may take a block, since it may put a longer item in the branch.
  const bool joins = may_grow && !is_added && child.is_sparse();
  const bool spills = may_grow && packs && child.kind == Kind::leaf && child.is_overfull();
  const std::size_t most_bytes =
      spills ? 2 * child.room() - std::min(child.size() / child.count(SIZE_MAX), child.room()) : SIZE_MAX;
  if (!(joins || spills) || !share(node, place, child, most_bytes)) store_child(node, place, child);
  return true;
}

// With a neighbour, if the two have no more than `most_bytes` together.
bool TreeEdit::share(Node& parent, std::size_t place, Node& child, std::size_t most_bytes) {
  Node sibling;
  const auto has_room = [&](std::size_t neighbour) {
    load(parent.link(neighbour), sibling);
    return child.size() + sibling.size() <= most_bytes;
  };
  if (const std::size_t before = parent.before(place); place != 0 && has_room(before)) {
    join(parent, before, sibling, child);
  } else if (const std::size_t next = parent.entry(place).end; next != parent.size() && has_room(next)) {
    join(parent, place, child, sibling);
  } else {
    return false;
  }
  return true;
}

// A split may leave a half overfull, which then waits for a change that may grow.
void TreeEdit::store_child(Node& parent, std::size_t place, Node& child) {
  if (!may_grow || !child.is_overfull()) return parent.set_link(place, store(child));
  Node right;
  const std::string_view least = child.split(right);
  parent.set_link(place, store(child));
  parent.insert(parent.find(least), least, store(right));
}

void TreeEdit::join(Node& parent, std::size_t place, Node& left, const Node& right) {
  left.absorb(right);
  pool.release(right);
  parent.erase(parent.entry(place).end);
  store_child(parent, place, left);
}

void TreeEdit::load(Link link, Node& node) {
  if (!pool.region().load(link, node)) throw Damage();
  work += Block::count_for(node.size());
}

}  // namespace tidecast::groups
