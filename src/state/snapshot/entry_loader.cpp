#include "snapshot/entry_loader.hpp"

namespace tidecast::snapshot {
namespace {

// Slots are fetched in bursts of this many, so that the waits for their addresses' translations overlap.
constexpr std::size_t kBurst = 32;
// Another core has written an entry's bytes, so they are fetched this many entries ahead.
constexpr std::size_t kValuesAhead = 4;

bool is_well_formed(const EntryHeader& header, Bytes rest) {
  const bool is_in_limits = header.space == table::Space::system ||
                            (header.space == table::Space::user && header.value_size <= kMaxValueBytes &&
                             header.key_size <= kMaxKeyBytes);
  return is_in_limits && std::size_t{header.key_size} + header.value_size <= rest.size();
}

}  // namespace

bool EntryLoader::load(std::span<const BlockReader::Block> blocks, Sequence replayed, Gang* gang) {
  const auto run = [&](std::size_t count, const Gang::Task& task) {
    if (gang) return gang->run(count, task);
    for (std::size_t number = 0; number < count; ++number) task(number);
  };
  const table::Shares shares(table_.view(), gang ? gang->size() : 1);
  if (sorted_.size() < blocks.size()) sorted_.resize(blocks.size());
  const std::span sorted = std::span(sorted_).first(blocks.size());
  run(blocks.size(), [&](std::size_t number) { sort(blocks[number], replayed, shares, sorted[number]); });

  std::uint64_t cost = 0;
  for (const Sorted& block : sorted) cost += block.cost;
  // A table that is nearly full may have no room but for keys that it holds already.
  if (gang && table_.share_out(shares, cost, replayed)) {
    const std::unique_ptr<table::Table, void (*)(table::Table*)> gathering(
        &table_, [](table::Table* table) { table->gather(); });
    run(shares.count(), [&](std::size_t share) { put_share(share, table_.store(share), sorted); });
  } else {
    for (std::size_t share = 0; share < shares.count(); ++share) put_share(share, table_.store(), sorted);
  }

  const auto put = [&](const Parsed& each) {
    if (each.entry.written <= replayed)
      return table_.store().put(each.key, each.entry.value, each.entry.written);
    early_.hold(each.key, each.entry);
    return true;
  };
  return std::ranges::all_of(
             std::span(shares_).first(shares.count()),
             [&](const Share& share) { return share.fits && std::ranges::all_of(share.unreached, put); }) &&
         std::ranges::all_of(sorted,
                             [&](const Sorted& block) { return std::ranges::all_of(block.others, put); });
}

void EntryLoader::sort(const BlockReader::Block& block, Sequence replayed, const table::Shares& shares,
                       Sorted& to) const {
  block.verify();
  for (List& list : to.by_share) list.clear();
  to.others.clear();
  to.cost = 0;
  for (Bytes rest = block.body; !rest.empty();) {
    const auto header = take<EntryHeader>(rest);
    if (!header || !is_well_formed(*header, rest)) fail("the snapshot holds a malformed entry");
    const Parsed parsed{table_.view().key(header->space, to_text(rest.first(header->key_size))),
                        {rest.subspan(header->key_size, header->value_size), header->written}};
    rest = rest.subspan(header->key_size + header->value_size);
    if (header->space != table::Space::user || header->written > replayed) {
      to.others.push_back(parsed);
    } else {
      to.by_share[shares.count() == 1 ? 0 : shares.of(parsed.key.hash)].push_back(parsed);
      to.cost += table::Table::cost(header->key_size, header->value_size);
    }
  }
}

void EntryLoader::put_share(std::size_t number, table::Store& store, std::span<const Sorted> blocks) {
  Share& share = shares_[number];
  share.unreached.clear();
  share.fits = true;
  List& due = share.due;
  due.clear();
  for (const Sorted& block : blocks)
    due.insert(due.end(), block.by_share[number].begin(), block.by_share[number].end());
  const auto burst_at = [&](std::size_t first) {
    return std::span(due)
        .subspan(std::min(first, due.size()))
        .first(std::min(kBurst, due.size() - std::min(first, due.size())));
  };

  const table::View& view = store.view();
  for (const Parsed& each : burst_at(0)) store.shadow().prefetch_to_index(each.key.hash);
  for (std::size_t at = 0; at < due.size() && share.fits; ++at) {
    if (at % kBurst == 0) {
      for (const Parsed& each : burst_at(at + kBurst)) store.shadow().prefetch_to_index(each.key.hash);
      // Records that were replayed may have brought a key already.
      for (const auto& [key, entry] : burst_at(at)) {
        if (const std::uint64_t place = view.guess(key.hash))
          view.prefetch_record<true>(place, table::Touch::start_of(key.bytes.size(), entry.value.size()));
      }
    }
    if (at + kValuesAhead < due.size()) {
      const auto& [key, entry] = due[at + kValuesAhead];
      const std::size_t size = std::min<std::size_t>(key.bytes.size() + entry.value.size(), 1024);
      for (std::size_t offset = 0; offset < size; offset += kCacheLine)
        __builtin_prefetch(key.bytes.data() + offset);
    }
    const auto& [key, entry] = due[at];
    if (store.reaches(key)) {
      share.fits = store.put(key, entry.value, entry.written);
    } else {
      share.unreached.push_back(due[at]);
    }
  }
}

}  // namespace tidecast::snapshot
