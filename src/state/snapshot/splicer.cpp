#include "snapshot/splicer.hpp"

#include "base/error.hpp"

namespace tidecast::snapshot {
namespace {

// It is not yet checked, but settling too soon does no harm.
bool starts_with_end(Bytes stream) {
  const auto header = take<BlockHeader>(stream);
  return header && header->kind == BlockKind::end;
}

}  // namespace

std::size_t Splicer::take(Bytes stream) {
  if (owed_ > 0 || is_done_) return 0;
  if (!has_preamble_) return take_preamble(stream);
  is_settling_ = point() && starts_with_end(stream) && table_.settle_load();
  if (is_settling_) return 0;
  Bytes rest = stream;
  const auto block = reader_.take(rest);
  if (!block) return 0;
  if (block->kind == BlockKind::omitted && point()) {
    owed_ = block->as<std::uint64_t>();
  } else {
    load(*block);
  }
  return stream.size() - rest.size();
}

std::size_t Splicer::take_preamble(Bytes stream) {
  if (stream.size() < kPreambleBytes) return 0;
  std::size_t size = 0;
  read_preamble([&](MutableBytes out) {
    std::memcpy(out.data(), &stream[std::exchange(size, size + out.size())], out.size());
  });
  if (copy_) copy_(stream.first(size));
  has_preamble_ = true;
  return size;
}

void Splicer::replay(Bytes records) {
  require(records.size() <= owed_, "a snapshot is given only the records that it asks for");
  load({BlockKind::records, records});
  owed_ -= records.size();
}

void Splicer::load(const BlockReader::Block& block) {
  const auto end = loader_.load(block);
  if (end && !std::ranges::equal(end->history.entries(), point()->history.entries()))
    fail("it ends in another history than this node's log");
  is_done_ = end.has_value();
  if (copy_) writer_.write(block.kind, block.body, copy_);
}

}  // namespace tidecast::snapshot
