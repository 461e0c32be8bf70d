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
  Loader loader(table, omitted);
  for (;;) {
    if (const auto end = loader.step(source)) return *end;
  }
}

End check(const Source& source) {
  for (BlockReader blocks;;) {
    auto [kind, body] = blocks.read(source);
    if (kind != BlockKind::end) continue;
    const auto end = take<End>(body);
    if (!end) fail("its last block is malformed");
    return *end;
  }
}

}  // namespace tidecast::snapshot
