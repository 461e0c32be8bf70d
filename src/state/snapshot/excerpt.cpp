#include "snapshot/excerpt.hpp"

#include <algorithm>

#include "table/import_marker.hpp"

namespace tidecast::snapshot {
namespace {

using writes::ChangeKind;

struct Step {
  // A ChangeKind, or one of these. Idle steps show that a scan which finds nothing still runs.
  static constexpr std::uint16_t kIdle = 254, kEnd = 255;

  std::uint16_t kind = 0;
  std::uint16_t key_size = 0;
  std::uint32_t size = 0;
  std::uint64_t number = 0;  // A patch's offset, or the end's sequence number.
};

std::string read_text(const Source& source, std::size_t size) {
  if (size > kMaxValueBytes) fail("the export is malformed");
  std::string text(size, '\0');
  source(std::as_writable_bytes(std::span(text)));
  return text;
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
    if (steps_.empty()) append(steps_, bytes_of(Step{Step::kIdle}));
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
    append(steps_, bytes_of(Step{.kind = Step::kEnd, .number = block.as<End>().point.sequence.value}));
  }
}

void ExcerptWriter::add(writes::Change change) {
  const auto matches = [&](const std::string& prefix) { return change.key.starts_with(prefix); };
  if (change.names_client()) return;
  if (std::ranges::none_of(prefixes_, matches)) {
    if (change.key != table::kImportKey || change.offset >= table::kUnfinished.size()) return;
    change.bytes =
        change.bytes.first(std::min(change.bytes.size(), table::kUnfinished.size() - change.offset));
  }
  append(steps_,
         bytes_of(Step{static_cast<std::uint16_t>(change.kind), static_cast<std::uint16_t>(change.key.size()),
                       static_cast<std::uint32_t>(change.bytes.size()), change.offset}));
  append(steps_, to_bytes(change.key));
  append(steps_, change.bytes);
}

Excerpt load_excerpt(const Source& source) {
  Excerpt excerpt;
  for (Step step;;) {
    source(std::as_writable_bytes(std::span(&step, 1)));
    if (step.kind == Step::kEnd) {
      excerpt.sequence = {step.number};
      return excerpt;
    }
    const std::string key = read_text(source, step.key_size), bytes = read_text(source, step.size);
    const auto kind = static_cast<ChangeKind>(step.kind);
    if (kind == ChangeKind::put) excerpt.values[key] = bytes;
    if (kind == ChangeKind::remove) excerpt.values.erase(key);
    const auto found = kind == ChangeKind::patch ? excerpt.values.find(key) : excerpt.values.end();
    if (found != excerpt.values.end() && step.number + bytes.size() <= found->second.size())
      found->second.replace(step.number, bytes.size(), bytes);
  }
}

}  // namespace tidecast::snapshot
