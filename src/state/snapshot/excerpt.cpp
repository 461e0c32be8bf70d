#include "snapshot/excerpt.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/feed_format.hpp"
#include "layouts/layouts.hpp"
#include "table/import_marker.hpp"

namespace tidecast::snapshot {

using writes::ChangeKind;
static_assert(static_cast<int>(ChangeKind::patch) == PackedChange::patch &&
              static_cast<int>(ChangeKind::remove) == PackedChange::remove);

void ChangeReader::take(Bytes piece) {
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
    on_block_(block->kind == BlockKind::end ? std::optional(block->as<End>().point.sequence) : std::nullopt);
  }
  held_.erase(held_.begin(), held_.end() - std::ssize(rest));
}

void ChangeReader::take_block(const BlockReader::Block& block) {
  Bytes body = block.body;
  if (block.kind == BlockKind::entries) {
    while (const auto header = tidecast::take<EntryHeader>(body)) {
      const Bytes key = body.first(header->key_size), value = body.subspan(key.size(), header->value_size);
      if (header->space == table::Space::user)
        on_change_({.kind = ChangeKind::put, .key = to_text(key), .bytes = value});
      body = body.subspan(key.size() + value.size());
    }
  } else if (block.kind == BlockKind::records) {
    while (const auto record = log::take_record(body)) {
      writes::for_each_write(*record, [&](const writes::Write& write) {
        for (const writes::Change& change : write.changes) {
          if (!change.names_client()) on_change_(change);
        }
      });
    }
  }
}

std::vector<std::string_view> Excerpt::watched() const {
  std::vector<std::string_view> all(prefixes_.begin(), prefixes_.end());
  all.insert(all.end(), {table::kImportKey, layouts::kLayoutsKey});
  return all;
}

void Excerpt::add(writes::Change change) {
  const auto matches = [&](const std::string& prefix) { return change.key.starts_with(prefix); };
  if (std::ranges::none_of(prefixes_, matches) && change.key != layouts::kLayoutsKey) {
    if (change.key != table::kImportKey || change.offset >= table::kUnfinished.size()) return;
    change.bytes =
        change.bytes.first(std::min(change.bytes.size(), table::kUnfinished.size() - change.offset));
  }
  std::string shown;
  if (show_layouts_ && change.key == layouts::kLayoutsKey) {
    shown = show_layouts_(change.kind == writes::ChangeKind::put, to_text(change.bytes));
    change.bytes = to_bytes(shown);
  }
  const std::size_t start = steps_.size();
  ExcerptStep::append(steps_, static_cast<std::uint16_t>(change.kind), change.key, change.offset,
                      change.bytes);
  // As load_excerpt() works it out: over the step's head, and then its key and bytes.
  const Bytes step = Bytes(steps_).subspan(start), rest = step.subspan(sizeof(ExcerptStep));
  checksum_ = XXH3_64bits_withSeed(rest.data(), rest.size(),
                                   XXH3_64bits_withSeed(step.data(), sizeof(ExcerptStep), checksum_));
}

// The two go in one reply, so that no proxy can lose the first and keep the end.
void Excerpt::finish(Sequence end) {
  ExcerptStep::append(steps_, ExcerptStep::kIdle, {}, checksum_);
  ExcerptStep::append(steps_, ExcerptStep::kEnd, {}, end.value);
}

ExcerptWriter::ExcerptWriter(std::vector<std::string> prefixes, Sink sink, Excerpt::ShowLayouts show)
    : excerpt_(std::move(prefixes), std::move(show)),
      reader_([this](const writes::Change& change) { excerpt_.add(change); },
              [this, sink = std::move(sink)](std::optional<Sequence> end) {
                Buffer& steps = excerpt_.steps();
                if (end) excerpt_.finish(*end);
                if (steps.empty()) ExcerptStep::append(steps, ExcerptStep::kIdle);
                sink(steps);
                steps.clear();
              }) {}

}  // namespace tidecast::snapshot
