#include "snapshot/excerpt.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/feed_format.hpp"
#include "layouts/layouts.hpp"
#include "table/import_marker.hpp"

namespace tidecast::snapshot {
namespace {

using writes::ChangeKind;

static_assert(static_cast<int>(ChangeKind::patch) == PackedChange::patch &&
              static_cast<int>(ChangeKind::remove) == PackedChange::remove);

// As load_excerpt() works it out: over each step's head, and then its key and bytes. Idle steps do not count.
std::uint64_t extend_checksum(std::uint64_t sum, Bytes steps) {
  while (const auto step = take<ExcerptStep>(steps)) {
    const std::size_t size = step->key_size + step->size;
    sum = XXH3_64bits_withSeed(steps.data(), size, XXH3_64bits_withSeed(&*step, sizeof *step, sum));
    steps = steps.subspan(size);
  }
  return sum;
}

}  // namespace

void ExcerptWriter::take(Bytes piece) {
  append(held_, piece);
  Bytes rest = held_;
  if (!std::exchange(has_preamble_, true)) {
    read_preamble([&](MutableBytes to) {
      require(to.size() <= rest.size(), "a stream's first piece holds its preamble");
      copy_bytes(rest.first(to.size()), to);
      rest = rest.subspan(to.size());
    });
  }
  while (const auto block = blocks_.take(rest)) {
    take_block(*block);
    checksum_ = extend_checksum(checksum_, steps_);
    if (steps_.empty()) ExcerptStep::append(steps_, ExcerptStep::kIdle);
    sink_(steps_);
    steps_.clear();
  }
  held_.erase(held_.begin(), held_.end() - std::ssize(rest));
}

void ExcerptWriter::take_block(const BlockReader::Block& block) {
  Bytes body = block.body;
  if (block.kind == BlockKind::entries) {
    while (const auto header = tidecast::take<EntryHeader>(body)) {
      const Bytes key = body.first(header->key_size), value = body.subspan(key.size(), header->value_size);
      if (header->space == table::Space::user)
        add({.kind = ChangeKind::put, .key = to_text(key), .bytes = value});
      body = body.subspan(key.size() + value.size());
    }
  } else if (block.kind == BlockKind::records) {
    while (const auto record = log::take_record(body)) {
      writes::for_each_write(*record, [&](const writes::Write& write) {
        for (const writes::Change& change : write.changes) add(change);
      });
    }
  } else if (block.kind == BlockKind::end) {
    // In the last reply, so that no proxy can lose it and keep the end.
    ExcerptStep::append(steps_, ExcerptStep::kIdle, {}, checksum_);
    ExcerptStep::append(steps_, ExcerptStep::kEnd, {}, block.as<End>().point.sequence.value);
  }
}

void ExcerptWriter::add(writes::Change change) {
  const auto matches = [&](const std::string& prefix) { return change.key.starts_with(prefix); };
  if (change.names_client()) return;
  if (std::ranges::none_of(prefixes_, matches) && change.key != layouts::kLayoutsKey) {
    if (change.key != table::kImportKey || change.offset >= table::kUnfinished.size()) return;
    change.bytes =
        change.bytes.first(std::min(change.bytes.size(), table::kUnfinished.size() - change.offset));
  }
  ExcerptStep::append(steps_, static_cast<std::uint16_t>(change.kind), change.key, change.offset,
                      change.bytes);
}

}  // namespace tidecast::snapshot
