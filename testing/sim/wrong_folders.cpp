#include "sim/wrong_folders.hpp"

#include "disk/fresh_start.hpp"
#include "log/lineage.hpp"

namespace tidecast::sim {
namespace {

// Ends the folder's log with an opening that no election made. A long one discards no number before its own.
void open_epoch(Dice& dice, Folder& folder, log::RecordHeader header) {
  header.kind = log::RecordKind::opening;
  header.committed = folder.log_end();
  append(folder.log, bytes_of(header));
  append(folder.log, bytes_of(log::Opening{.tag = dice.next()}));
  if (header.size == log::kLongOpeningBytes) append(folder.log, bytes_of(header.first()));
  folder.promise = {.epoch = header.epoch, .founded = true};
}

}  // namespace

Folder fresh_folder() { return {.promise = {.founded = true}}; }

Folder restored_folder(Dice& dice, const Folder& original, std::uint64_t seconds) {
  Folder folder = original;
  log::RecordHeader last;
  for (Bytes rest = folder.log; const auto record = log::take_record(rest);) last = record->header;
  // Its epoch is left out, since that is drawn from no seed.
  const disk::FreshStart start =
      disk::plan_fresh_start({last.epoch, last.last(), log::WallTime(Duration(last.unix_ns))}, {}, false);
  open_epoch(dice, folder,
             {.size = log::kLongOpeningBytes,
              .epoch = last.epoch + ((2 + seconds) << log::kRestoreEpochBits),
              .previous_epoch = last.epoch,
              .previous = last.last(),
              .count = start.sequence - last.last(),
              .unix_ns = start.time.time_since_epoch() / 1ns});
  return folder;
}

Folder foreign_folder(Dice& dice, Epoch epoch) {
  Folder folder;
  open_epoch(dice, folder, {.size = log::kOpeningBytes, .epoch = epoch});
  if (dice.chance(0.5)) {
    folder.promise.cluster = {dice.next() | 1};
    folder.promise.is_member = true;
  }
  return folder;
}

void strip_identity(Folder& folder) {
  folder.promise.cluster = {};
  folder.promise.is_member = false;
  folder.promise.held = folder.promise.newest = {};
}

}  // namespace tidecast::sim
