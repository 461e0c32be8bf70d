#pragma once

#include <utility>
#include <vector>

#include "base/types.hpp"

namespace tidecast::writes {

// Names a node of a PendingLog. Only an id that was taken back by undo() is used again.
using PendingId = std::uint64_t;
constexpr PendingId kNothingPending = 0;

// Items in the order of their writes, indexed by key hash: the newest of a key, and from it the older ones.
//
// Nodes lie in a ring, and each bucket chains the newest nodes of its keys, newest first. A link below the
// oldest live id ends a chain, so retiring nodes only moves that bound. The ring and the buckets follow the
// backlog up and down, so that as a rule they stay in the cache; their memory is kept.
template <class Item>
class PendingLog {
 public:
  PendingLog() { resize(kLeastCapacity); }

  // Touches the memory for `capacity` items now. Fresh pages can cost tens of milliseconds in a backlog.
  void reserve(std::size_t capacity) {
    if (capacity <= nodes_.size()) return;
    nodes_.resize(capacity);
    buckets_.resize(kBucketsPerNode * capacity);
  }
  std::size_t size() const { return next_ - oldest_; }

  bool is_live(PendingId id) const { return id >= oldest_; }
  // Whether it belongs to a write before the current one.
  bool is_kept(PendingId id) const { return id < kept_; }
  Item& operator[](PendingId id) { return node(id).item; }
  const Item& operator[](PendingId id) const { return node(id).item; }
  Sequence written(PendingId id) const { return node(id).written; }
  PendingId older(PendingId id) const { return node(id).older; }

  template <class IsKey>
  PendingId find(std::uint64_t hash, const IsKey& is_key) const {
    for (PendingId id = buckets_[bucket(hash)]; is_live(id); id = node(id).next) {
      if (node(id).hash == hash && is_key(node(id).item)) return id;
    }
    return kNothingPending;
  }

  // `older` is what find() gives for the key. The caller fills in the item.
  [[gnu::always_inline]] Item& push(std::uint64_t hash, PendingId older, Sequence written) {
    if (next_ - oldest_ == capacity_) [[unlikely]]
      resize(2 * capacity_);
    if (older != kNothingPending) link_to(hash, older) = node(older).next;
    PendingId& first = buckets_[bucket(hash)];
    Node& added = node(next_);
    added.hash = hash;
    added.next = first;
    added.older = older;
    added.written = written;
    first = next_++;
    return added.item;
  }

  // A guess at whether find() will find something, without a branch. It gives `visit` the item that find()
  // will look at first, or else any.
  template <class Visit>
  bool may_hold(std::uint64_t hash, const Visit& visit) const {
    const PendingId id = buckets_[bucket(hash)];
    const Node& first = node(std::max(id, oldest_));
    visit(first.item);
    return static_cast<int>(is_live(id)) & static_cast<int>(first.hash == hash);
  }

  PendingId newest() const { return next_ - 1; }

  // These end the current write.
  void keep() { kept_ = next_; }
  void undo() {
    while (next_ != kept_) {
      const Node& dropped = node(--next_);
      buckets_[bucket(dropped.hash)] = dropped.next;
      if (is_live(dropped.older))
        node(dropped.older).next = std::exchange(link_to(dropped.hash, dropped.older), dropped.older);
    }
  }

  void retire(Sequence applied) {
    if (oldest_ == next_ || written(oldest_) > applied) return;
    for (PendingId end = next_; oldest_ != end;) {
      const PendingId middle = oldest_ + (end - oldest_) / 2;
      if (written(middle) <= applied) {
        oldest_ = middle + 1;
      } else {
        end = middle;
      }
    }
    const bool is_idle = next_ - oldest_ < capacity_ / 16 && next_ - resized_at_ > 2 * capacity_;
    if (capacity_ > kLeastCapacity && is_idle) resize(capacity_ / 2);
  }
  void clear() { oldest_ = kept_ = next_; }

 private:
  static constexpr std::size_t kLeastCapacity = 1024;
  static constexpr std::size_t kBucketsPerNode = 2;

  struct alignas(kCacheLine) Node {
    std::uint64_t hash;
    PendingId next;   // In the bucket.
    PendingId older;  // Of the same key.
    Sequence written;
    Item item;
  };

  Node& node(PendingId id) { return nodes_[id & (capacity_ - 1)]; }
  const Node& node(PendingId id) const { return nodes_[id & (capacity_ - 1)]; }
  std::size_t bucket(std::uint64_t hash) const { return hash & (kBucketsPerNode * capacity_ - 1); }

  // The link that leads to `id`, or would.
  PendingId& link_to(std::uint64_t hash, PendingId id) {
    PendingId* link = &buckets_[bucket(hash)];
    while (*link > id) link = &node(*link).next;
    return *link;
  }

  // In place: no two live ids are equal modulo the smaller capacity, so no move lands on a live node.
  [[gnu::noinline]] void resize(std::size_t capacity) {
    reserve(capacity);
    std::fill_n(buckets_.begin(), kBucketsPerNode * capacity, kNothingPending);
    const std::size_t old_mask = std::exchange(capacity_, capacity) - 1;
    for (PendingId id = oldest_; id != next_; ++id) {
      Node& moved = node(id) = nodes_[id & old_mask];
      if (is_live(moved.older)) link_to(moved.hash, moved.older) = node(moved.older).next;
      moved.next = std::exchange(buckets_[bucket(moved.hash)], id);
    }
    resized_at_ = next_;
  }

  // Both only grow. The part in use follows capacity_.
  std::vector<Node> nodes_;
  std::vector<PendingId> buckets_;
  std::size_t capacity_ = 0;  // A power of two.
  PendingId oldest_ = 1;
  PendingId kept_ = 1;
  PendingId next_ = 1;
  PendingId resized_at_ = 1;
};

}  // namespace tidecast::writes
