// The pieces are the fields of a promise's two slots and of a checkpoint's label, then a backup's blocks.
#include "base/test_scratch.hpp"
#include "disk/checkpoint_file.hpp"
#include "disk/inspect.hpp"
#include "disk/promise_file.hpp"
#include "fuzz/input.hpp"
#include "snapshot/blocks.hpp"
#include "table/table.hpp"
#include "wal/slot.hpp"

namespace tidecast::fuzz {
namespace {

using wal::kBlock;

constexpr std::size_t kLabelPieces = 3;

void write_checkpoint(const std::filesystem::path& path, Buffer label, std::span<const Buffer> blocks) {
  Buffer stream;
  const Sink sink = [&](Bytes bytes) { append(stream, bytes); };
  snapshot::write_preamble({kCapacity}, sink);
  snapshot::BlockWriter writer;
  for (Bytes body : blocks) {
    if (const auto kind = take<snapshot::BlockKind>(body)) writer.write(*kind, body, sink);
  }
  // The stream's size comes out right where the input holds zeros.
  label.resize(sizeof(disk::CheckpointLabel));
  store_at(label.data(), load<std::uint64_t>(label.data()) ^ stream.size());

  wal::File file(path, wal::File::Mode::create);
  const Mapping memory = wal::aligned_memory(wal::whole_blocks(stream.size()));
  std::ranges::copy(stream, memory.data());
  disk::write_checkpoint_label(file, load<disk::CheckpointLabel>(label.data()));
  file.write(disk::checkpoint_stream_offset(file), {memory.data(), wal::whole_blocks(stream.size())});
}

bool run(Bytes input) {
  const std::vector<Buffer> pieces = pieces_of(input);
  if (pieces.size() < kLabelPieces) return false;
  const Scratch folder("/dev/shm");
  wal::File promise(folder / "promise", wal::File::Mode::create);
  wal::write_label(promise, 0, disk::kPromiseMagic, {});
  for (const std::size_t slot : {0, 1}) {
    Buffer fields = pieces[slot];
    fields.resize(wal::kBlockContent);
    wal::write_slot(promise, kBlock + slot * wal::kSlotBytes, fields);
  }
  write_checkpoint(folder / "checkpoint", pieces[2], std::span(pieces).subspan(kLabelPieces));

  bool is_sound = true;
  for (const std::filesystem::path& path : {folder / "promise", folder / "checkpoint", folder.path()})
    is_sound &= accepts([&] { disk::inspect(path, [](std::string_view, const std::string&) {}); });
  return is_sound;
}

Seeds seeds() {
  std::array<std::byte, 160> promise{};
  promise[72] = std::byte{1};  // The folder's id, without which it would need a spare.
  Buffer input;
  add_piece(input, {promise});
  add_piece(input, {promise});
  add_piece(input, {bytes_of(disk::CheckpointLabel{})});
  add_piece(input, {bytes_of(snapshot::BlockKind::start), bytes_of(log::Point{})});
  add_piece(input, {bytes_of(snapshot::BlockKind::end),
                    bytes_of(snapshot::End{.hash = table::Table(kCapacity).hash()})});
  return {input};
}

}  // namespace

const Target kLabels{"labels", run, seeds};

}  // namespace tidecast::fuzz
