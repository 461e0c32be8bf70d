#include "groups/members.hpp"

#include "base/books.hpp"
#include "groups/groups.hpp"
#include "table/shadow.hpp"
#include "table/viewer.hpp"

namespace tidecast::groups {
namespace {

constexpr Reading kNoPattern{.refusal = Refusal::no_index, .reason = "no_pattern"};
constexpr Reading kNoRoom{.refusal = Refusal::no_index, .reason = "no_room"};
constexpr Reading kDamaged{.refusal = Refusal::stale, .reason = name(table::Condition::damaged)};
constexpr Reading kLoading{.refusal = Refusal::stale, .reason = name(table::Condition::loading)};
constexpr Reading kBusy{.refusal = Refusal::stale, .reason = table::Viewer::kBusy};

// No entry reaches there, so a table without groups has zeros for a directory.
static_assert(Region::size_for(1) <= table::kTailBytes);

}  // namespace

void Search::assign(std::string_view of_pattern, Pattern::Parts with_parts, std::string_view from_cursor,
                    SequenceNumber after_number) {
  pattern = of_pattern;
  parts.assign(with_parts.begin(), with_parts.end());
  cursor = from_cursor;
  after = after_number;
  prefix.clear();
}

// NOLINTNEXTLINE(misc-no-recursion): once.
Reading Members::gather(const table::View& view, const Search& search, std::size_t most_keys) {
  if (const Reading refusal = find_tree(view, search); !refusal || !pattern_) return refusal;

  // A find may wait for its number through many tries, so those copy nothing.
  const std::uint64_t applied = view.header().applied;
  // Another book's number is never reached. The read of the values says so.
  if (applied < search.after && is_of_book(search.after, view.header().book))
    return {.refusal = Refusal::behind, .reason = "behind", .sequence = applied};

  const std::uint64_t whole = std::max(applied, view.header().decided.load());
  if (late_mark() == Marks::kInArrears) return kBusy;
  const std::optional<Link> root = load_root(root_);
  const std::optional<bool> is_lost = root ? region_.is_lost(node_, start_) : std::nullopt;
  if (is_lost == true) return kNoRoom;
  if (!root || !is_lost.has_value() || !walk(*root, *pattern_, !search.cursor.empty(), most_keys)) {
    const std::uint64_t changed = std::max(region_.marks().all[Marks::of_tree(root_)].load(), late_mark());
    return table::Mark::is_intact(changed) && changed > whole ? kBusy : kDamaged;
  }
  root_check_ = root->check;
  if (has_more_ && most_keys < kMostKeys && search.cursor.empty() && !counts_a_large_group())
    return gather(view, search, kMostKeys);
  keys_.clear();
  for (std::size_t start = 0; const std::size_t end : ends_) {
    keys_.emplace_back(text_.data() + start, end - start);
    start = end;
  }
  return {};
}

Reading Members::open(const table::View& view, std::uint32_t& trees, Bytes& patterns) {
  region_ = Region(view.at(view.size()), view.size() - view.first_entry());
  writers_ = view.shadow() ? Groups::of(view.shadow()->annex()) : nullptr;
  if (region_.check_of(kDirectory) == 0 && !writers_) return kNoPattern;
  if (!load_root(kDirectory)) return kDamaged;
  if (node_.kind == Kind::lost) return kLoading;
  patterns = to_bytes(node_.bytes());
  trees = take<std::uint32_t>(patterns).value_or(0);
  return {};
}

bool Members::cover(const table::View& view, std::string_view prefix, Search& search) {
  std::uint32_t trees = 0;
  Bytes directory;
  if (prefix.empty() || !open(view, trees, directory)) return false;
  while (const std::optional<std::uint8_t> size = take<std::uint8_t>(directory)) {
    const Pattern pattern(to_text(directory.first(*size)));
    directory = directory.subspan(*size);
    if (!pattern.covers(prefix, parts_)) continue;
    search.assign(pattern.text(), parts_, {}, {});
    search.prefix = prefix;
    return true;
  }
  return false;
}

Reading Members::find_tree(const table::View& view, const Search& search) {
  std::uint32_t trees = 0;
  Bytes directory;
  if (const Reading refusal = open(view, trees, directory); !refusal) return refusal;
  std::size_t number = 0;
  for (;; ++number) {
    const std::optional<std::uint8_t> size = take<std::uint8_t>(directory);
    if (!size) return kNoPattern;
    if (to_text(directory.first(*size)) == search.pattern) break;
    directory = directory.subspan(*size);
  }
  if (!pattern_ || pattern_->number() != number || pattern_->text() != search.pattern)
    pattern_.emplace(search.pattern, number);

  parts_.assign(search.parts.begin(), search.parts.end());
  std::string_view wrong = pattern_->make_start(parts_, search.prefix, start_);
  shared_bytes_ = start_.text().size();
  if (wrong.empty() && !search.cursor.empty()) wrong = pattern_->make_start(parts_, search.cursor, start_);
  if (!wrong.empty()) return {.refusal = Refusal::invalid, .reason = wrong};
  root_ = root_of(start_.group(), trees);
  return {};
}

std::optional<Link> Members::load_root(std::uint32_t block) {
  Block first;
  if (!region_.load(block, first, node_) || (writers_ && !writers_->remembers(block, first.check)))
    return std::nullopt;
  return Link{first.check, block};
}

bool Members::load_node(Link link) {
  const bool is_loaded = region_.load(link, node_);
  work_ += sizeof(Block) + node_.size();
  return is_loaded;
}

// It notes every leaf in which a key of the page could lie, and the one that has the key after the page.
bool Members::walk(Link link, const Pattern& pattern, bool skips_start, std::size_t most_keys) {
  pending_.clear();
  leaves_.clear();
  witnesses_.clear();
  text_.clear();
  ends_.clear();
  has_more_ = false;
  for (;;) {
    if (node_.kind == Kind::branch) {
      descend();
    } else {
      leaves_.push_back({link});
      __builtin_prefetch(&region_.marks().all[Marks::of_leaf(link.block)]);
      const Node::Spot spot = node_.find(start_.text());
      Node::Cursor cursor(node_, spot.place, start_.text());
      if (spot.is_equal && skips_start) cursor.advance();
      while (cursor.advance() && is_wanted(cursor.item())) {
        if (ends_.size() == most_keys) return has_more_ = true;
        pattern.append_key(cursor.item(), text_);
        ends_.push_back(text_.size());
        ++leaves_.back().keys;
        work_ += table::Viewer::kKeyWork;
      }
    }
    if (pending_.empty()) return true;
    link = pending_.back();
    pending_.pop_back();
    if (!load_node(link)) return false;
  }
}

// It goes on from the walk's last leaf, and counts more than are needed, since some leaves will change.
bool Members::counts_a_large_group() {
  witnesses_.assign(leaves_.begin(), leaves_.end() - 1);
  std::size_t count = ends_.size() - leaves_.back().keys;
  for (pending_.push_back(leaves_.back().link); !pending_.empty() && count < 2 * kMostKeys;) {
    const Link link = pending_.back();
    pending_.pop_back();
    if (!load_node(link)) continue;
    if (node_.kind == Kind::branch) {
      descend();
      continue;
    }
    Leaf& leaf = witnesses_.emplace_back(Leaf{link});
    Node::Cursor cursor(node_, node_.find(start_.text()).place, start_.text());
    while (cursor.advance() && is_wanted(cursor.item())) ++leaf.keys;
    count += leaf.keys;
  }
  return count > kMostKeys;
}

void Members::descend() {
  const Node::Spot spot = node_.find(start_.text());
  const auto first = std::ssize(pending_);
  const auto add = [&](std::size_t place) {
    region_.prefetch(pending_.emplace_back(node_.link(place)).block);
  };
  if (!spot.is_equal && spot.place != 0) add(spot.before);
  Node::Cursor cursor(node_, spot.place, start_.text());
  while (cursor.advance() && is_wanted(cursor.item())) add(cursor.place());
  std::reverse(pending_.begin() + first, pending_.end());
}

// A group may be lost with no change to these leaves.
bool Members::hold(const auto& leaf_holds) const {
  const std::uint16_t losses = region_.losses_of(root_);
  if (losses != 0 && (losses & loss_bit(start_.group())) != 0 && !region_.holds({root_check_, root_}))
    return false;
  std::size_t witnessed = 0;
  for (const Leaf& leaf : witnesses_) witnessed += leaf_holds(leaf) ? leaf.keys : 0;
  return (witnesses_.empty() || witnessed > kMostKeys) && std::ranges::all_of(leaves_, leaf_holds);
}

bool Members::are_unchanged() const {
  return hold([&](const Leaf& leaf) { return region_.holds(leaf.link); });
}

// A write up to `sequence` that came after the copy has changed a check, and a later one that came before the
// copy has left its mark. The first is so only once the arrears are made, so those are looked at first.
bool Members::hold_at(std::uint64_t sequence) const {
  return late_mark() <= sequence && hold([&](const Leaf& leaf) {
           return region_.holds(leaf.link) &&
                  region_.marks().all[Marks::of_leaf(leaf.link.block)] <= sequence;
         });
}

}  // namespace tidecast::groups
