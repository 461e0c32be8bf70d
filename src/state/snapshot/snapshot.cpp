#include "snapshot/snapshot.hpp"

#include <thread>

#include "snapshot/writer.hpp"

namespace tidecast::snapshot {

log::Point write(Feed& feed, const Sink& sink, Position least_start, const std::stop_token& stop) {
  SnapshotWriter writer(feed, least_start);
  while (!stop.stop_requested()) {
    const SnapshotWriter::Step step = writer.step(sink);
    if (step == SnapshotWriter::Step::done) return writer.end();
    // Being woken instead would cost the table's thread a system call.
    if (step == SnapshotWriter::Step::waiting) std::this_thread::sleep_for(500us);
  }
  fail("the snapshot was stopped");
}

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
