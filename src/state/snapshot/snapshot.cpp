#include "snapshot/snapshot.hpp"

#include "snapshot/scanner.hpp"

namespace tidecast::snapshot {

void write_still(const table::Table& table, const log::Point& applied, const Sink& sink) {
  write_preamble({table.capacity()}, sink);
  BlockWriter blocks;
  blocks.write(BlockKind::start, bytes_of(applied), sink);
  for (Scanner scanner(table, kChunkBytes); !scanner.is_done();) scanner.write_chunk(blocks, sink);
  blocks.write(BlockKind::end, bytes_of(End{applied, table.hash()}), sink);
}

log::Point load(const Source& source, table::Table& table, const OmittedRecords& omitted) {
  const std::size_t threads = table.has_one_thread() ? 1 : writes::BulkApplier::usual_threads();
  Loader loader(table, omitted, {.count = threads - 1});
  for (;;) {
    if (const auto end = loader.step(source)) return *end;
  }
}

End check(const Source& source) {
  for (BlockReader blocks;;) {
    const BlockReader::Block block = blocks.read(source);
    if (block.kind == BlockKind::end) return block.as_end();
  }
}

}  // namespace tidecast::snapshot
