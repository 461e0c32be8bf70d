// Each piece is a record, with its size and its place in the log put right.
#include "writes/changes.hpp"

#include "fuzz/input.hpp"
#include "log/point.hpp"
#include "table/lister.hpp"
#include "table/viewer.hpp"
#include "writes/applier_queue.hpp"

namespace tidecast::fuzz {
namespace {

// Lists the keys, and reads a range of each, as a client would.
void check_reads(table::Table& table, Bytes dice) {
  table.serve_until(Instant::max(), {});
  table::Lister lister;
  table::Viewer viewer(table.view());
  std::uint64_t listed = 0;
  ListCursor cursor;
  do {
    const Listing page = lister.list(table.view(), {}, "", cursor);
    require(static_cast<bool>(page), "a still table is listed");
    for (const auto& key : page.values) {
      const Range range{key.value_or(""), take<std::uint8_t>(dice).value_or(0),
                        take<std::uint8_t>(dice).value_or(0)};
      const Query query{{&range, 1}};
      const std::string_view whole =
          to_text(table.find({table::Space::user, range.key}).value_or(table::Entry{}).value);
      const Reading reading = viewer.read({}, {&query, 1}).front();
      require(reading && reading.values[0] ==
                             whole.substr(std::min<std::size_t>(range.offset, whole.size()), range.size),
              "a range is that part of the value");
    }
    listed += page.values.size();
    cursor = page.cursor;
  } while (cursor != 0);
  require(listed == table.keys(), "a listing has every key once");
}

bool run(Bytes input) {
  table::Table table(kCapacity);
  writes::Applier applier(table);
  writes::ApplierQueue queue(applier, {.appliers = 2});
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
    if (header.kind == log::RecordKind::writes && header.unix_ns % 2 == 0) {
      queue.push(*record);
      queue.commit();
      queue.finish();
      if (!queue.pop()) return false;
      queue.rest();
    } else if (!applier.apply(*record)) {
      return false;
    }
    require(decodes, "what applies also decodes");
  }
  if (table.applied() > Sequence{kMaxSequence}) return false;  // Readers would take its number for damage.
  require(table.verify(), "a table matches its checks");
  check_reads(table, input);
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
