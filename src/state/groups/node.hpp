#pragma once

#include "groups/block.hpp"
#include "groups/pattern.hpp"

namespace tidecast::groups {

// A private copy of one node of a B+ tree. Its entries are in order. Each is how many bytes its item shares
// with the one before, how many follow, and those. In a branch a Link comes next, and the item is the least
// that may lie under that link. A place is the offset of an entry.
class Node {
 public:
  static constexpr std::size_t kMostEntryBytes = 4 + Item::kMostBytes + sizeof(Link);
  // A split leaves at most three of the longest entries' worth, and a change adds at most one more.
  static constexpr std::size_t kMostBytes = 5 * kMostEntryBytes;

  struct Entry {
    std::size_t shared;
    std::string_view rest;
    std::size_t end;  // The next place.
  };
  // Of the first entry that is no less than an item.
  struct Spot {
    std::size_t place = 0, before = 0;
    std::size_t shared_before = 0, shared = 0;  // With the entry before, and with that one.
    bool is_equal = false;

    // In a branch, the entry whose child has the item.
    std::size_t covering() const { return is_equal ? place : before; }
  };

  // Spells out the items from a spot on.
  class Cursor {
   public:
    Cursor(const Node& node, std::size_t place, std::string_view sought) : node_(node), next_(place) {
      std::copy(sought.begin(), sought.end(), item_.begin());
    }
    // False after the last.
    bool advance();
    std::string_view item() const { return {item_.data(), size_}; }
    std::size_t place() const { return place_; }

   private:
    const Node& node_;
    std::size_t place_ = 0, next_, size_ = 0;
    std::array<char, Item::kMostBytes> item_;
  };

  explicit Node(Kind of_kind = Kind::leaf) : kind(of_kind) {}
  Node(const Node&) = delete;

  std::string_view bytes() const { return {bytes_.data(), size_}; }
  std::size_t size() const { return size_; }
  void append(std::string_view bytes) { splice(size_, size_, {bytes}); }
  void clear() { size_ = 0; }

  Entry entry(std::size_t place) const;
  std::size_t entry_bytes(std::size_t shared, std::size_t rest) const {
    return 2 + (shared >= 128) + (rest >= 128) + rest + link_bytes();
  }
  Spot find(std::string_view item) const;
  std::size_t before(std::size_t place) const;
  // Its entries, or `most` if it has more.
  std::size_t count(std::size_t most) const;
  Link link(std::size_t place) const;
  void set_link(std::size_t place, Link link);

  void insert(const Spot& spot, std::string_view item, Link link = {});
  void erase(std::size_t place);

  // Its first item is spelled out, so after a long one it still has room for many that differ little from it.
  std::size_t room() const {
    return Block::count_for((size_ == 0 ? 0 : entry(0).end) + Block::kPayloadBytes / 2) *
           Block::kPayloadBytes;
  }
  // Long items make a node take several blocks, so that a branch always has two children.
  bool is_overfull() const { return size_ > Block::kPayloadBytes && size_ > room() && count(4) == 4; }
  bool is_sparse() const { return size_ < Block::kPayloadBytes / 4 || count(2) < 2; }
  // Moves its later half to `right`, which is empty. Returns the shortest item that can divide the two in
  // their parent.
  std::string_view split(Node& right);
  void absorb(const Node& right);
  std::string_view first_item() const { return entry(0).rest; }

  Kind kind;
  // Where it is stored, if it is.
  std::optional<std::uint32_t> block;
  Link sequel;
  std::uint16_t losses = 0;

 private:
  void splice(std::size_t from, std::size_t to, std::initializer_list<std::string_view> pieces);
  std::size_t link_bytes() const { return kind == Kind::branch ? sizeof(Link) : 0; }

  std::size_t size_ = 0;
  std::array<char, kMostBytes> bytes_;
};

// A count under 128 takes one byte, and any other two.
inline Node::Entry Node::entry(std::size_t place) const {
  const auto take_count = [&] {
    const std::size_t first = static_cast<unsigned char>(bytes_[place++]);
    if (first < 128) [[likely]]
      return first;
    return (first - 128) << 8 | static_cast<unsigned char>(bytes_[place++]);
  };
  const std::size_t shared = take_count(), size = take_count();
  return {shared, {bytes_.data() + place, size}, place + size + link_bytes()};
}

}  // namespace tidecast::groups
