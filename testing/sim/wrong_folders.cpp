#include "sim/wrong_folders.hpp"

#include "log/lineage.hpp"

namespace tidecast::sim {
namespace {

// Makes `epoch` the folder's last, after a record that ends at write `previous` of `previous_epoch`.
void open_epoch(Dice& dice, Folder& folder, Epoch previous_epoch, Sequence previous, Epoch epoch) {
  const log::RecordHeader header{.size = sizeof(log::RecordHeader) + sizeof(log::Opening),
                                 .kind = log::RecordKind::opening,
                                 .epoch = epoch,
                                 .previous_epoch = previous_epoch,
                                 .previous = previous,
                                 .committed = folder.log_end()};
  append(folder.log, bytes_of(header));
  append(folder.log, bytes_of(log::Opening{.tag = dice.next()}));
  folder.promise = {.epoch = epoch, .founded = true};
}

}  // namespace

Folder fresh_folder() { return {.promise = {.founded = true}}; }

Folder restored_folder(Dice& dice, const Folder& original, std::uint64_t seconds) {
  Folder folder = original;
  log::RecordHeader last;
  for (Bytes rest = folder.log; const auto record = log::take_record(rest);) last = record->header;
  open_epoch(dice, folder, last.epoch, last.last(), last.epoch + ((2 + seconds) << log::kRestoreEpochBits));
  return folder;
}

Folder foreign_folder(Dice& dice, Epoch epoch) {
  Folder folder;
  open_epoch(dice, folder, {}, {}, epoch);
  if (dice.chance(0.5)) {
    folder.promise.cluster = {dice.next() | 1};
    folder.promise.is_member = true;
  }
  return folder;
}

void strip_identity(Folder& folder) {
  folder.promise.cluster = {};
  folder.promise.is_member = false;
}

}  // namespace tidecast::sim
