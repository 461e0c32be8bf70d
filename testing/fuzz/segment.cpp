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
    header->legacy_checksum ^= wal::checksum(records);
    header->header_checksum ^= wal::checksum(bytes_of(*header).first(offsetof(BatchHeader, header_checksum)));
    if (header->form == wal::BatchForm::stamped) {
      const std::size_t offset = segment.size();
      segment.resize(offset + wal::stamped_bytes(sizeof *header + records.size()));
      wal::stamp(wal::tag_of(0), offset, bytes_of(*header), records, &segment[offset]);
      continue;
    }
    append(segment, bytes_of(*header));
    append(segment, records);
    segment.resize(wal::whole_blocks(segment.size()));
  }
  for (std::uint64_t number = 0; const Buffer& segment : segments) {
    wal::File file(wal::segment_path(folder, ++number), wal::File::Mode::create);
    const Mapping blocks = wal::aligned_memory(segment.size());
    std::ranges::copy(segment, blocks.data());
    file.write(0, {blocks.data(), segment.size()});
    const bool is_stamped =
        segment.size() > kBlock && load<BatchHeader>(&segment[kBlock]).form == wal::BatchForm::stamped;
    const wal::SegmentLabel label{.number = number, .size = segment.size(), .is_stamped = is_stamped};
    wal::write_label(file, 0, wal::kSegmentMagic, bytes_of(label));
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
  Seeds inputs;
  for (const wal::BatchForm form : {wal::BatchForm::plain, wal::BatchForm::stamped}) {
    const BatchHeader first{.form = form}, after{.position = {record.size()}, .form = form};
    Buffer& input = inputs.emplace_back();
    add_piece(input, {bytes_of(first), record});
    add_piece(input, {bytes_of(after), record});
    add_piece(input, {});
    add_piece(input, {bytes_of(after)});
  }
  return inputs;
}

}  // namespace

const Target kSegment{"segment", run, seeds};

}  // namespace tidecast::fuzz
