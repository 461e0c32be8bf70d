// Each piece is a batch's header and records. One too short for that starts the log's next segment.
#include "base/test_scratch.hpp"
#include "fuzz/input.hpp"
#include "log/point.hpp"
#include "wal/cursor.hpp"

namespace tidecast::fuzz {
namespace {

using wal::BatchHeader;
using wal::kBlock;

void write_log(const std::filesystem::path& folder, Bytes input) {
  constexpr std::size_t kMostSegments = 4;
  std::vector<Buffer> segments(1, Buffer(kBlock));
  for (Bytes records : pieces_of(input)) {
    auto header = take<BatchHeader>(records);
    if (!header) {
      if (segments.size() < kMostSegments) segments.emplace_back(kBlock);
      continue;
    }
    // These fields come out right where the input holds zeros.
    Buffer& segment = segments.back();
    header->offset ^= segment.size();
    header->size ^= records.size();
    header->records_checksum ^= wal::checksum(records);
    header->header_checksum ^= wal::checksum(bytes_of(*header).first(offsetof(BatchHeader, header_checksum)));
    append(segment, bytes_of(*header));
    append(segment, records);
    segment.resize(wal::whole_blocks(segment.size()));
  }
  for (std::uint64_t number = 0; const Buffer& segment : segments) {
    wal::File file(wal::segment_path(folder, ++number), wal::File::Mode::create);
    const Mapping blocks = wal::aligned_memory(segment.size());
    std::ranges::copy(segment, blocks.data());
    file.write(0, {blocks.data(), segment.size()});
    wal::write_label(file, 0, wal::kSegmentMagic, bytes_of(wal::SegmentLabel{number, segment.size()}));
  }
}

bool run(Bytes input) {
  const Scratch folder;
  write_log(folder.path(), input);
  log::Point point;
  const bool is_sound = accepts([&] {
    wal::Catalog catalog(folder.path(), wal::survey(folder.path(), 0), point);
    wal::find_position(catalog, Sequence{3});
    const Mapping memory = wal::aligned_memory(wal::kMaxBatchBytes);
    wal::Cursor cursor(catalog, {});
    const auto next = [&] { return cursor.read(catalog.summary().end, {memory.data(), memory.size()}); };
    for (Bytes records = next(); !records.empty(); records = next()) {
      while (const auto record = log::take_record(records)) point.advance(*record);
    }
  });
  return is_sound && point.sequence > Sequence{};
}

Seeds seeds() {
  const Buffer record = sample_record();
  const BatchHeader after{.position = {record.size()}};
  Buffer input;
  add_piece(input, {bytes_of(BatchHeader{}), record});
  add_piece(input, {bytes_of(after), record});
  add_piece(input, {});
  add_piece(input, {bytes_of(after)});
  return {input};
}

}  // namespace

const Target kSegment{"segment", run, seeds};

}  // namespace tidecast::fuzz
