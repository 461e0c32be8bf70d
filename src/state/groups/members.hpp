#pragma once

#include "groups/region.hpp"
#include "table/view.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::groups {

class Groups;

// The arguments of Reader::find().
struct Search {
  void assign(std::string_view of_pattern, Pattern::Parts with_parts, std::string_view from_cursor,
              SequenceNumber after_number);

  std::string pattern;
  std::vector<std::string> parts;
  std::string cursor;
  SequenceNumber after{};
  std::string prefix{};  // Only the group's keys that start with it. See Members::cover().
};

// One page of a group's keys, copied from its tree while the writer runs. It remembers the leaves that they
// came from, and so can tell later at which numbers they are the whole page.
class Members {
 public:
  static constexpr std::size_t kMostKeys = 1000;

  // Makes `search` find all the table's keys that start with `prefix`. False if no one group has them all.
  bool cover(const table::View& view, std::string_view prefix, Search& search);

  // One try. The refusal is `stale` if the tree is damaged or being changed. A first page ends before
  // kMostKeys only if the group has more than those, and it holds only at numbers at which that is so.
  Reading gather(const table::View& view, const Search& search, std::size_t most_keys);

  std::span<const std::string_view> keys() const { return keys_; }
  bool has_more() const { return has_more_; }
  void end_page_at(std::size_t count) {
    has_more_ |= count < keys_.size();
    keys_.resize(count);
  }
  std::size_t memory() const {
    return text_.capacity() +
           keys_.capacity() * (sizeof(std::string_view) + sizeof(std::size_t) + sizeof(Leaf)) +
           witnesses_.capacity() * sizeof(Leaf);
  }
  // As Viewer::work().
  std::uint64_t work() const { return work_; }

  bool are_unchanged() const;
  // Whether they are the state at `sequence`, which was published or decided before this call.
  bool hold_at(std::uint64_t sequence) const;

 private:
  struct Leaf {
    Link link;
    std::uint32_t keys = 0;  // Of the group.
  };

  // The rest of the directory is then in `patterns`.
  Reading open(const table::View& view, std::uint32_t& trees, Bytes& patterns);
  bool is_wanted(std::string_view item) const {
    return item.starts_with(start_.text().substr(0, shared_bytes_));
  }
  Reading find_tree(const table::View& view, const Search& search);
  std::optional<Link> load_root(std::uint32_t block);
  bool load_node(Link link);
  bool walk(Link link, const Pattern& pattern, bool skips_start, std::size_t most_keys);
  bool counts_a_large_group();
  std::uint64_t late_mark() const { return region_.marks().late[Marks::of_late(root_)]; }
  void descend();
  bool hold(const auto& leaf_holds) const;

  Region region_;
  const Groups* writers_ =
      nullptr;  // In the writer's process, which can tell an old root from the current one.
  std::optional<Pattern> pattern_;
  std::vector<std::string_view> parts_;
  Item start_;
  std::size_t shared_bytes_ = 0;  // Of `start_`, with which all the wanted items begin.
  std::uint32_t root_ = 0;
  std::uint64_t root_check_ = 0;

  Node node_;
  std::vector<Link> pending_;  // The last comes next.
  std::vector<Leaf> leaves_;
  std::vector<Leaf> witnesses_;  // Of a short first page: its own leaves, and some that follow.
  std::string text_;
  std::vector<std::size_t> ends_;  // Of the keys in `text_`.
  std::vector<std::string_view> keys_;
  bool has_more_ = false;
  std::uint64_t work_ = 0;
};

}  // namespace tidecast::groups
