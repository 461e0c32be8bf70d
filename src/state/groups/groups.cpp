#include "groups/groups.hpp"

#include <malloc.h>

#include <mutex>

#include "table/saved.hpp"

namespace tidecast::groups {
namespace {

// About as many as a root can name, so a tree of small groups has two levels.
constexpr std::uint32_t kBlocksPerTree = 24;
// About half a millisecond of merging.
constexpr std::size_t kSettledBytesPerTurn = 64 * 1024;
// In blocks, of which a usual change loads two and stores two. They take about 0.4 ms and 0.1 ms.
constexpr std::size_t kWorkPerRun = 2048, kWorkPerCatchUp = 512;
// Those who do not wait while it is behind, as a rewind cannot, make the arrears themselves beyond this.
constexpr std::size_t kMostKeysInArrears = 64 * 1024;

std::uint64_t ceiling_of(const Settings& settings) { return std::max(settings.memory, settings.ceiling); }

std::uint32_t trees_for(std::uint64_t memory) {
  return std::max<std::uint32_t>(memory / sizeof(Block) / kBlocksPerTree, 1);
}

// In blocks. The trees are counted for the ceiling, and the roots that this adds take nothing from `memory`.
std::uint32_t limit_for(const Settings& settings, std::uint64_t memory) {
  return memory / sizeof(Block) + trees_for(ceiling_of(settings)) - trees_for(memory);
}

}  // namespace

std::unique_ptr<Groups> Groups::make(const Settings& settings) {
  return settings.patterns.empty() ? nullptr : std::make_unique<Groups>(settings);
}

Groups::Groups(Settings settings)
    : settings_(std::move(settings)),
      limit_(limit_for(settings_, settings_.memory)),
      roots_(1 + trees_for(ceiling_of(settings_))) {}

std::uint64_t Groups::size_for(const Settings& settings) {
  return settings.patterns.empty() ? 0
                                   : Region::size_for(limit_for(settings, settings.memory) + kSpareBlocks);
}

std::uint64_t Groups::size() const {
  return Region::size_for(limit_for(settings_, ceiling_of(settings_)) + kSpareBlocks);
}

std::uint32_t Groups::limit_beside(std::uint64_t capacity) const {
  return limit_for(settings_,
                   std::clamp(settings_.usual_memory(capacity), settings_.memory, ceiling_of(settings_)));
}

Groups::Room Groups::room_of(const table::Annex* annex) {
  const Groups* const groups = of(annex);
  if (!groups) return {};
  return {groups->limit_ * sizeof(Block), groups->pool_.used() * sizeof(Block), groups->overflows_};
}

std::string Groups::directory() const {
  std::string bytes(to_text(bytes_of(trees())));
  for (const Pattern& pattern : settings_.patterns)
    bytes += static_cast<char>(pattern.text().size()) + pattern.text();
  return bytes;
}

void Groups::store_directory(Kind kind) {
  Node node(kind);
  node.block = kDirectory;
  node.sequel = directory_sequel_;
  node.append(directory());
  roots_[kDirectory].check = pool_.store(node, 0).check;
  directory_sequel_ = node.sequel;
}

void Groups::clear() {
  for (table::Mark& mark : pool_.marks().all) mark.store(0);
  pool_.set_state({.touched = trees() + 1, .used = trees() + 1});
  overflows_ = 0;
  directory_sequel_ = {};
  backlogs_.clear();
  arrears_.clear();
  has_turns_ = false;
  store_directory(Kind::directory);
  for (std::uint32_t block = 1; block <= trees(); ++block) {
    Node node;
    node.block = block;
    roots_[block].check = pool_.store(node, 0).check;
  }
}

std::uint64_t Groups::digest() const {
  const std::string settings = directory();
  std::uint64_t sum = XXH3_64bits_withSeed(settings.data(), settings.size(), size());
  for (const Root& root : roots_) sum += root.check;
  return sum + overflows_ + backlogs_.size() + arrears_.keys();
}

void Groups::save(Buffer& to) const {
  append(to, bytes_of(pool_.state()));
  append(to, bytes_of(digest()));
}

// The digest differs if a group was lost or changes were put off, so that a restart derives them all again.
bool Groups::restore(Bytes saved) {
  const auto state = table::take_saved<Pool::State>(saved);
  if (state.touched > limit_ + kSpareBlocks) return false;
  pool_.set_state(state);
  for (std::uint32_t block = 0; block <= trees(); ++block)
    roots_[block].check = pool_.region().check_of(block);
  return digest() == table::take_saved<std::uint64_t>(saved);
}

bool Groups::change(std::string_view key, bool is_added, Sequence by, Effort& effort) try {
  std::array<Item, Pattern::kMostPatterns> items;
  std::array<std::uint32_t, Pattern::kMostPatterns> roots{}, late_roots{};
  for (const Pattern& pattern : settings_.patterns) {
    Item& item = items[pattern.number()];
    if (!pattern.make_item(key, item)) continue;
    const std::uint32_t root = roots[pattern.number()] = root_of(item.group(), trees());
    __builtin_prefetch(&roots_[root], 1);
    if (!backlogs_.empty()) {
      __builtin_prefetch(&backlogs_[root], 1);
    } else if (!puts_off(root, effort)) {
      pool_.region().prefetch(root);
    }
  }
  std::uint16_t late_patterns = 0;
  std::size_t late = 0;
  for (std::size_t number = 0; number < settings_.patterns.size(); ++number) {
    if (roots[number] == 0) continue;
    if (puts_off(roots[number], effort)) {
      late_patterns |= 1U << number;
      late_roots[late++] = roots[number];
    } else {
      const std::scoped_lock lock(roots_[roots[number]].lock);
      effort.work.store(effort.work + change_tree(items[number], roots[number], is_added, by),
                        std::memory_order_relaxed);
    }
  }
  if (late == 0) return true;
  arrears_.add({std::string(key), is_added, late_patterns}, std::span(late_roots).first(late), by);
  while (arrears_.keys() > kMostKeysInArrears) catch_up();
  return true;
} catch (const Damage&) {
  return false;
}

bool Groups::puts_off(std::uint32_t root, Effort& effort) const {
  if (const std::uint64_t run = runs_; std::exchange(effort.run, run) != run)
    effort.work_before_run = effort.work;
  return has_turns_ && backlogs_.empty() &&
         (effort.work - effort.work_before_run >= kWorkPerRun || arrears_.has_tree(root));
}

void Groups::begin_run() {
  if (has_new_turn_ && has_new_turn_.exchange(false)) ++runs_;
}

// Other threads keep reading both flags, so a needless store would take their lines.
bool Groups::take_turn(Instant now) try {
  if (!has_turns_) has_turns_ = true;
  if (!has_new_turn_) has_new_turn_ = true;
  if (has_arrears()) catch_up();
  arrears_.on_turn(now);
  return true;
} catch (const Damage&) {
  return false;
}

// Any other thread may stall with a lock, so this takes all that a change needs first, or else stops.
void Groups::catch_up() {
  const std::unique_lock lock(catching_up_, std::try_to_lock);
  if (!lock) return;
  ++catch_ups_;
  const std::unique_ptr<Groups, void (*)(Groups*)> end(this, [](Groups* groups) { ++groups->catch_ups_; });
  std::size_t work = 0;
  for (const Arrears::Change* change = nullptr; (change = arrears_.oldest()) && work < kWorkPerCatchUp;) {
    Item item;
    settings_.patterns[std::countr_zero(change->patterns)].make_item(change->key, item);
    const std::uint32_t root = root_of(item.group(), trees());
    const std::unique_lock tree(roots_[root].lock, std::try_to_lock);
    const Pool::Claim claim = tree ? pool_.try_claim() : nullptr;
    if (!claim) break;
    work += change_tree(item, root, change->is_added, std::nullopt);
    arrears_.on_made(root);
  }
  late_work_ += work;
}

std::uint64_t Groups::work() const {
  std::uint64_t sum = late_work_;
  for (const Effort& effort : efforts_) sum += effort.work;
  return sum;
}

// `edit` gets the root and the tree's next version, and returns whether it has changed anything.
void Groups::edit_tree(std::uint32_t block, const auto& edit) {
  Block first;
  Node root;
  if (!pool_.region().load(block, first, root) || !remembers(block, first.check)) throw Damage();
  if (root.kind == Kind::lost) return;
  const auto store = [&] {
    roots_[block].check.store(pool_.store(root, first.version + 1).check, std::memory_order_relaxed);
  };
  try {
    if (edit(root, first.version + 1)) store();
  } catch (const std::logic_error&) {
    // The same keys would break the same invariant on every node, and at every start.
    lose_tree(root);
    store();
  }
}

void Groups::lose_tree(Node& root) {
  root.clear();
  root.kind = Kind::lost;
  root.losses = UINT16_MAX;
  ++overflows_;
}

std::size_t Groups::change_tree(const Item& item, std::uint32_t block, bool is_added,
                                std::optional<Sequence> by) {
  if (!backlogs_.empty() && backlogs_[block].takes_notes()) {
    backlogs_[block].note(item.text(), is_added);
    if (backlogs_[block].is_due()) merge_backlog(block, false);
    return 0;
  }
  TreeEdit tree{.pool = pool_, .by = by, .work = 1};
  edit_tree(block, [&](Node& root, std::uint32_t version) {
    if (by) pool_.marks().all[Marks::of_tree(block)].store(by->value);
    table::fence<std::memory_order_release>();
    tree.version = version;
    // A look for a tombstone is not measured, and counts as one in a deep tree.
    constexpr std::size_t kLevels = 16;
    tree.work = (root.losses == 0 ? 2 : kLevels) * Block::count_for(root.size());
    return edit_group(root, item, is_added, tree);
  });
  return tree.work;
}

bool Groups::edit_group(Node& root, const Item& item, bool is_added, TreeEdit& tree) {
  const auto edit = [&](std::string_view text, bool adds, std::uint32_t spare_blocks) {
    tree.item = text;
    tree.is_added = adds;
    tree.may_grow = pool_.used() < limit_ + spare_blocks;
    tree.packs = !backlogs_.empty();
    return tree.apply(root);
  };
  const auto erase = [&](std::string_view text) { return edit(text, false, kSpareBlocks / 2); };
  const auto least = [&](std::string_view prefix) {
    std::string found;
    if (!pool_.region().seek(root, prefix, found)) throw Damage();
    return found;
  };

  const std::optional<bool> is_lost = pool_.region().is_lost(root, item);
  if (!is_lost) throw Damage();
  if (*is_lost) {
    if (is_added || least(item.text()) != item.text()) return false;
    erase(item.text());
    if (least(item.group()).empty()) erase(item.tombstone());
    return true;
  }
  if (is_added ? edit(item.text(), true, 0) : erase(item.text())) return true;

  root.losses |= loss_bit(item.group());
  ++overflows_;
  const std::string first = least(item.group());
  if (first.empty() || edit(item.tombstone(), true, 0)) return true;
  erase(first);  // Which nearly always makes room for it.
  if (!least(item.group()).empty() && !edit(item.tombstone(), true, kSpareBlocks / 2)) lose_tree(root);
  return true;
}

// It needs no marks, since nothing is read at a number before the load's last.
void Groups::merge_backlog(std::uint32_t block, bool leaves_room) {
  Backlog& backlog = backlogs_[block];
  edit_tree(block, [&](Node& root, std::uint32_t version) {
    if (!backlog.merge(pool_, root, limit_, version, leaves_room)) lose_tree(root);
    return true;
  });
  if (!backlog.is_empty()) backlog = Backlog();  // Its tree was already lost.
}

void Groups::begin_load() {
  backlogs_.resize(roots_.size());
  next_to_settle_ = 0;
  store_directory(Kind::lost);
}

bool Groups::settle() try {
  if (next_to_settle_ == 0) {
    std::size_t all = 0;
    for (const Backlog& backlog : backlogs_) all += backlog.bytes();
    unsettled_bytes_ = static_cast<std::int64_t>(all);
  }
  for (std::size_t bytes = 0; bytes < kSettledBytesPerTurn;) {
    const std::uint32_t block = next_to_settle_++;
    if (block >= backlogs_.size()) break;
    if (backlogs_[block].is_empty()) continue;
    bytes += backlogs_[block].due_bytes();
    const std::int64_t unsettled =
        unsettled_bytes_.fetch_sub(static_cast<std::int64_t>(backlogs_[block].bytes()));
    // A node takes up to about one and a half times its items' bytes.
    const std::uint64_t needed = pool_.used() + std::max<std::int64_t>(unsettled, 0) * 3 / 2 / sizeof(Block);
    const std::uint32_t limit = limit_;
    merge_backlog(block, needed < limit - limit / 8);
  }
  return true;
} catch (const Damage&) {
  return false;
}

// A tree that was settled may have had changes since.
bool Groups::end_load() try {
  for (next_to_settle_ = 0; !is_settled();)
    if (!settle()) return false;
  backlogs_.clear();
  ::malloc_trim(0);  // The backlogs were many small allocations, which the C library would keep.
  store_directory(Kind::directory);
  return true;
} catch (const Damage&) {
  return false;
}

void Groups::lower_marks(Sequence applied) {
  for (table::Mark& mark : pool_.marks().all)
    if (mark > applied.value) mark.store(applied.value);
  arrears_.lower_marks(applied);
}

// The table's writer has the last word on damage, and arrears may be made beside it.
bool Groups::is_sound(std::uint64_t piece) const {
  for (;; std::this_thread::yield()) {
    const std::uint64_t catch_ups = catch_ups_;
    if (looks_sound(piece)) return true;
    table::fence<std::memory_order_acquire>();
    if (catch_ups % 2 == 0 && catch_ups == catch_ups_) return false;
  }
}

// Each block answers for its own bytes, and for the age of those that it names.
bool Groups::looks_sound(std::uint64_t piece) const {
  const Region& region = pool_.region();
  const auto is_intact = [](const table::Mark& mark) { return table::Mark::is_intact(mark); };
  if (piece == kDirectory && !(std::ranges::all_of(region.marks().all, is_intact) &&
                               std::ranges::all_of(region.marks().late, is_intact)))
    return false;
  Block block;
  if (!region.copy(piece, block) || (piece <= trees() && !remembers(piece, block.check))) return false;
  if (block.kind != Kind::branch) return block.next.block == 0 || region.holds(block.next);
  Node node;
  if (!region.load({block.check, block.number}, node)) return false;
  for (std::size_t place = 0; place < node.size(); place = node.entry(place).end)
    if (!region.holds(node.link(place))) return false;
  return true;
}

}  // namespace tidecast::groups
