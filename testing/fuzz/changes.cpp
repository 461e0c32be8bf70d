// Each piece is a record, with its size and its place in the log put right.
#include "writes/changes.hpp"

#include "fuzz/input.hpp"
#include "log/point.hpp"
#include "writes/applier.hpp"

namespace tidecast::fuzz {
namespace {

bool run(Bytes input) {
  table::Table table(kCapacity);
  writes::Applier applier(table);
  for (Buffer& piece : pieces_of(input)) {
    if (piece.size() < sizeof(log::RecordHeader)) return false;
    auto header = load<log::RecordHeader>(piece.data());
    header.size = piece.size();
    header.previous = table.applied();
    store_at(piece.data(), header);
    Bytes bytes = piece;
    std::optional<log::Record> record;
    if (!accepts([&] { record = log::take_record(bytes); }) || !record) return false;

    const bool decodes = accepts([&] { writes::for_each_write(*record, [](const writes::Write&) {}); });
    accepts([&] { writes::cut_after(*record, header.previous + header.count / 2); });
    accepts([&] { log::Point{.sequence = header.previous}.advance(*record); });
    if (header.unix_ns % 2 == 0) applier.prepare(*record);
    if (!applier.apply(*record)) return false;
    require(decodes, "what applies also decodes");
  }
  require(table.verify(), "a table matches its checks");
  return table.keys() > 0;
}

Seeds seeds() {
  Buffer input;
  add_piece(input, {sample_record()});
  add_piece(input, {bytes_of(log::RecordHeader{.kind = log::RecordKind::opening, .epoch = {1}, .count = 9}),
                    bytes_of(log::Opening{})});
  add_piece(input, {sample_record()});
  return {input};
}

}  // namespace

const Target kChanges{"changes", run, seeds};

}  // namespace tidecast::fuzz
