#include "disk/promise_file.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "disk/misfit_note.hpp"
#include "legacy/folders.hpp"

namespace tidecast::disk {
namespace {

// Zero is the safe value of each field, since a file may end before it.
struct Fields {
  std::uint64_t saves = 0;
  Epoch epoch;
  Incarnation voted_for;
  std::uint64_t founded = 0;
  ClusterId cluster;
  std::uint64_t is_member = 0;
  SlotSecret secret;
  Manifest manifest;
  std::array<std::uint8_t, kMaxNodes / 8> replicas{};  // A bit for each node.
  Tenures held{}, newest{};
  Position restore_at;
  std::uint64_t first_segment = 0;
  std::uint64_t voter_plus_one = 0;  // Zero until a node has saved it.
  std::uint64_t installs = 0;
  ClusterId origin;
  std::array<std::int64_t, kVoters> retired_ns_ago{};
  std::uint64_t has_not_run_empty = 0;  // Zero says that it may have.
};

constexpr std::uint64_t slot_of(std::uint64_t saves) { return wal::kBlock + saves % 2 * wal::kSlotBytes; }
constexpr std::uint64_t kFileBytes = slot_of(1) + wal::kSlotBytes;

std::uint64_t saves_of(const wal::SlotContent& content) { return load<Fields>(content.fields.data()).saves; }

std::vector<wal::SlotContent> read_slots(const wal::File& file) {
  if (file.size() != kFileBytes || !wal::read_label(file, 0, kPromiseMagic))
    throw wal::Damage(file.path(), "its label or its size is not valid");
  std::vector<wal::SlotContent> found = wal::read_slot(file, slot_of(0));
  std::ranges::move(wal::read_slot(file, slot_of(1)), std::back_inserter(found));
  return found;
}

std::uint64_t new_folder_id() { return unpredictable<std::uint64_t>() | 1; }

void write(wal::File& file, std::uint64_t saves, const log::Promise& promise, const Manifest& manifest,
           const LogOrigin& origin) {
  Fields fields{saves,           promise.epoch,     promise.voted_for, promise.founded,
                promise.cluster, promise.is_member, promise.secret,    manifest};
  fields.first_segment = origin.first_segment;
  fields.installs = origin.installs;
  fields.held = promise.held;
  fields.newest = promise.newest;
  fields.restore_at = promise.restore_at;
  fields.origin = promise.origin;
  fields.retired_ns_ago = promise.retired_ns_ago;
  fields.has_not_run_empty = !promise.has_run_empty;
  if (promise.voter) fields.voter_plus_one = *promise.voter + 1;
  for (const NodeId node : promise.replicas) fields.replicas.at(node / 8) |= 1U << node % 8;
  wal::write_slot(file, slot_of(saves), bytes_of(fields));
}

}  // namespace

void PromiseFile::create(const Folder& folder, const log::Promise& promise, const wal::LogEnd& log) {
  note_misfits(folder.directory(), {});
  draft(folder, promise, {new_folder_id(), log}).publish(folder);
}

PromiseFile PromiseFile::draft(const Folder& folder, const log::Promise& promise, const Manifest& manifest,
                               std::uint64_t saves, const LogOrigin& origin) {
  wal::File file(folder.unfinished("promise"), wal::File::Mode::create);
  wal::write_label(file, 0, kPromiseMagic, {});
  write(file, saves, promise, manifest, origin);
  write(file, saves + 1, promise, manifest, origin);
  return {folder.unfinished("promise"), wal::File::Mode::update};  // Opening it syncs it.
}

PromiseFile PromiseFile::take_over(const Folder& folder) {
  PromiseFile found(folder.promise(), wal::File::Mode::update);
  if (found.is_legacy_) {
    found = draft(folder, found.promise_, found.manifest_, found.saves_, found.origin_);
    found.publish(folder);
  }
  wal::erase_noise(found.file_, slot_of(found.saves_ + 1));
  // The voter may now act on a save that was torn, and one bad block must not take that back.
  if (found.has_bad_block_) {
    found.save(found.promise_);
    wal::erase_noise(found.file_, slot_of(found.saves_ + 1));
  }
  return found;
}

PromiseFile::PromiseFile(const wal::Entry& entry, wal::File::Mode mode) : file_(entry, mode) {
  std::vector<wal::SlotContent> found = legacy::read_promises(file_);
  is_legacy_ = !found.empty();
  if (!is_legacy_) found = read_slots(file_);
  if (found.empty()) throw wal::Damage(entry, "neither of its two saves is valid");
  const wal::SlotContent& last = *std::ranges::max_element(found, {}, saves_of);
  has_bad_block_ = last.has_bad_block;
  const auto newest = load<Fields>(last.fields.data());
  saves_ = newest.saves;
  promise_ = {newest.epoch,   newest.voted_for,      newest.founded != 0,
              newest.cluster, newest.is_member != 0, newest.secret};
  for (NodeId node = kVoters; node < kMaxNodes; node++) {
    if (newest.replicas[node / 8] >> node % 8 & 1) promise_.replicas.push_back(node);
  }
  promise_.held = newest.held;
  promise_.newest = newest.newest;
  promise_.restore_at = newest.restore_at;
  promise_.origin = newest.origin;
  promise_.retired_ns_ago = newest.retired_ns_ago;
  promise_.has_run_empty = newest.has_not_run_empty == 0;
  if (newest.voter_plus_one != 0) promise_.voter = static_cast<NodeId>(newest.voter_plus_one - 1);
  manifest_ = newest.manifest;
  origin_ = {newest.first_segment, newest.installs};
  if (mode != wal::File::Mode::read) file_.sync();  // The last process may have died before its sync.
}

void PromiseFile::note(const wal::LogEnd& log, bool is_remaking, bool has_outgrown) {
  if (!is_remaking && manifest_.remade_from != 0) return settle(log);
  if (log.segment <= manifest_.log.segment && !has_outgrown) return;
  Manifest manifest = manifest_;
  manifest.log = log;
  save(promise_, manifest);
}

void PromiseFile::note_origin(const LogOrigin& origin) {
  if (origin <= std::max(origin_, CheckpointLabel{}.origin())) return;
  origin_ = origin;
  save(promise_);
}

void PromiseFile::settle(const wal::LogEnd& log) {
  const Manifest manifest{manifest_.folder_id != 0 ? manifest_.folder_id : new_folder_id(), log};
  if (manifest != manifest_) save(promise_, manifest);
}

void PromiseFile::seal(const wal::LogEnd& log) {
  if (manifest_.remade_from != 0) return;
  Manifest manifest = manifest_;
  if (log.segment == manifest.log.segment) manifest.log = log;
  save(promise_, manifest);
}

void PromiseFile::save(const log::Promise& promise, const Manifest& manifest) {
  require(!is_legacy_, "a promise is taken over before it is saved");
  write(file_, ++saves_, promise, manifest, origin_);
  file_.sync();
  file_.expect_whole(kFileBytes);
  file_.put_to_rest();
  has_bad_block_ = false;
  promise_ = promise;
  manifest_ = manifest;
}

void found(const std::filesystem::path& folder) {
  const Folder locked(folder, Folder::Access::create);
  locked.expect_unused();
  PromiseFile::create(locked, {.founded = true});
}

}  // namespace tidecast::disk
