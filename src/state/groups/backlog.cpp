#include "groups/backlog.hpp"

#include <endian.h>

#include <algorithm>
#include <tuple>

namespace tidecast::groups {
namespace {

// Of a node that is left with room, so that the first writes after a load do not all split one.
constexpr std::size_t kFreeBytes = Block::kPayloadBytes / 5;

// Its item follows it.
struct NoteHead {
  std::uint16_t size_and_kind;  // Twice the item's size, and one more if it is added.
};

struct Note {
  Note(std::string_view of_item, bool adds) : item(of_item), is_added(adds) {
    std::array<std::uint64_t, 2> words{};
    item.copy(reinterpret_cast<char*>(words.data()), sizeof words);
    start = __uint128_t{be64toh(words[0])} << 64 | be64toh(words[1]);
  }
  // Those of one item stay in the order in which they came.
  bool is_before(const Note& other) const {
    if (start != other.start) return start < other.start;
    return std::tuple(item, item.begin()) < std::tuple(other.item, other.item.begin());
  }

  __uint128_t start;  // The item's first bytes, which decide most comparisons.
  std::string_view item;
  bool is_added;
};

std::vector<Note> sorted(Bytes bytes) {
  std::vector<Note> notes;
  while (const std::optional<NoteHead> head = take<NoteHead>(bytes)) {
    notes.emplace_back(to_text(bytes.first(head->size_and_kind / 2)), head->size_and_kind % 2 != 0);
    bytes = bytes.subspan(notes.back().item.size());
  }
  std::ranges::sort(notes, [](const Note& one, const Note& other) { return one.is_before(other); });
  return notes;
}

// Frees all blocks below `node`, and appends the bytes of its leaves in order.
// NOLINTNEXTLINE(misc-no-recursion): as deep as the tree.
void take_apart(Pool& pool, const Node& node, std::vector<std::string>& leaves) {
  if (node.kind == Kind::leaf) {
    leaves.emplace_back(node.bytes());
    return;
  }
  Node child;
  for (std::size_t place = 0; place < node.size(); place = node.entry(place).end)
    pool.region().prefetch(node.link(place).block);
  for (std::size_t place = 0; place < node.size(); place = node.entry(place).end) {
    if (!pool.region().load(node.link(place), child)) throw Damage();
    take_apart(pool, child, leaves);
    pool.release(child);
  }
}

// Makes a tree of items that come in order, one level at a time.
class Builder {
 public:
  Builder(Pool& pool, std::uint32_t limit, std::uint32_t version, bool leaves_room)
      : pool_(pool), limit_(limit), version_(version), leaves_room_(leaves_room) {}

  void add(std::string_view item, Link link = {}, bool may_begin_node = true) {
    std::size_t shared = std::ranges::mismatch(item, last_).in1 - item.begin();
    if (may_begin_node && is_full(node_.size() + node_.entry_bytes(shared, item.size() - shared))) {
      store(node_);
      least_ = node_.kind == Kind::leaf ? item.substr(0, shared + 1) : item;
    }
    if (node_.size() == 0) shared = 0;
    node_.insert({.place = node_.size(), .shared_before = shared}, item, link);
    last_ = item;
  }

  bool finish(Node& root) {
    for (end_level(); !children_.empty() && has_room_; end_level()) {
      std::vector<Child> children = std::exchange(children_, {});
      node_.kind = Kind::branch;
      // A branch needs two children, so the last begins none.
      for (const Child& child : children) add(child.least, child.link, &child != &children.back());
    }
    root.clear();
    root.kind = node_.kind;
    root.append(node_.bytes());
    if (has_room_ && (root.size() <= Block::kPayloadBytes || pool_.used() < limit_)) return true;
    for (const Link link : stored_) {
      if (!pool_.region().load(link, node_)) throw Damage();
      pool_.release(node_);
    }
    return false;
  }

  std::size_t stored_bytes() const { return stored_bytes_; }

 private:
  struct Child {
    std::string least;
    Link link;
  };

  // Whether the node is better without an entry that would give it that size.
  bool is_full(std::size_t size) const {
    constexpr std::size_t kFew = 8;  // Room for one more would be much of such a node.
    if (size + (leaves_room_ ? kFreeBytes : 0) <= node_.room()) return false;
    const std::size_t count = node_.count(kFew);
    if (count > 2) return count == kFew || size > node_.room();
    return count == 2 && 2 * Block::count_for(size) > 3 * Block::count_for(node_.size());
  }

  // A level's only node is not stored, since it is the root.
  void end_level() {
    Node right;
    const std::string_view least = node_.is_overfull() ? node_.split(right) : "";
    if (!children_.empty() || right.size() != 0) store(node_);
    least_ = least;
    if (right.size() != 0) store(right);
    least_.clear();
  }

  void store(Node& node) {
    has_room_ = has_room_ && pool_.used() < limit_;
    if (has_room_) children_.push_back({least_, stored_.emplace_back(pool_.store(node, version_))});
    stored_bytes_ += node.size();
    node.clear();
    node.block.reset();
    node.sequel = {};
  }

  Pool& pool_;
  const std::uint32_t limit_, version_;
  const bool leaves_room_;
  Node node_;
  std::string least_;  // That may lie in it.
  std::string last_;
  std::vector<Child> children_;  // Of the level above.
  std::vector<Link> stored_;
  std::size_t stored_bytes_ = 0;
  bool has_room_ = true;
};

}  // namespace

void Backlog::note(std::string_view item, bool is_added) {
  const NoteHead head{static_cast<std::uint16_t>(2 * item.size() + is_added)};
  if (notes_.size() + sizeof head + item.size() > notes_.capacity())
    notes_.reserve(due_bytes_ + sizeof head + 2 * item.size());
  for (const Bytes bytes : {bytes_of(head), to_bytes(item)})
    notes_.insert(notes_.end(), bytes.begin(), bytes.end());
}

bool Backlog::merge(Pool& pool, Node& root, std::uint32_t limit, std::uint32_t version, bool leaves_room) {
  const std::vector<std::byte> bytes = std::exchange(notes_, {});
  const std::vector<Note> notes = sorted(bytes);
  std::vector<std::string> leaves;
  take_apart(pool, root, leaves);

  Builder builder(pool, limit, version, leaves_room);
  auto next = notes.begin();
  const auto settle = [&](std::string_view item, bool exists) {
    for (; next != notes.end() && next->item == item; ++next)
      if (std::exchange(exists, next->is_added) == next->is_added) throw Damage();
    if (exists) builder.add(item);
  };
  for (const std::string& old : leaves) {
    Node leaf;
    leaf.append(old);
    for (Node::Cursor cursor(leaf, 0, {}); cursor.advance(); settle(cursor.item(), true))
      while (next != notes.end() && next->item < cursor.item()) settle(next->item, false);
  }
  while (next != notes.end()) settle(next->item, false);
  due_bytes_ = std::max(kLeastDueBytes, builder.stored_bytes() / 2);
  return builder.finish(root);
}

}  // namespace tidecast::groups
