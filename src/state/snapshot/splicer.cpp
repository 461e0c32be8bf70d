#include "snapshot/splicer.hpp"

#include "base/error.hpp"

namespace tidecast::snapshot {
namespace {

bool starts_with(Bytes stream, BlockKind kind) {
  const auto header = take<BlockHeader>(stream);
  return header && header->kind == kind;
}

}  // namespace

std::size_t Splicer::take(Bytes stream) {
  if (owed_ > 0 || is_done_) return 0;
  if (!has_preamble_) return take_preamble(stream);
  // That block is not yet checked, but settling too soon does no harm.
  is_settling_ = point() && starts_with(stream, BlockKind::end) && loader_.settle();
  if (is_settling_) return 0;
  if (const std::size_t taken = has_help() ? take_run(stream) : 0) return taken;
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

// The entries that have arrived, ahead of the records between them.
std::size_t Splicer::take_run(Bytes stream) {
  run_.clear();
  const Bytes all = stream.first(std::min(stream.size(), Loader::kRunBytes));
  Bytes rest = all;
  while (starts_with(rest, BlockKind::entries) || starts_with(rest, BlockKind::omitted)) {
    const auto block = reader_.take(rest, false);
    if (!block) break;
    if (block->kind == BlockKind::entries) run_.push_back(*block);
    if (block->kind == BlockKind::omitted) owed_ += block->as<std::uint64_t>();
  }
  if (!run_.empty()) loader_.load_entries(run_);
  if (copy_) {
    for (const BlockReader::Block& block : run_) writer_.write(block.kind, block.body, copy_);
  }
  return all.size() - rest.size();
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
  loader_.replay(records);
  if (copy_) writer_.write(BlockKind::records, records, copy_);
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
