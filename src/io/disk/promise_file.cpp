#include "disk/promise_file.hpp"

#include "base/random.hpp"
#include "disk/misfit_note.hpp"

namespace tidecast::disk {
namespace {

struct Fields {
  std::uint64_t saves = 0;
  Epoch epoch;
  Incarnation voted_for;
  std::uint64_t founded = 0;
  ClusterId cluster;  // Version 1 has zeros from here on.
  std::uint64_t is_member = 0;
  SlotSecret secret;                                   // Zero before version 3.
  Manifest manifest;                                   // Zero before version 4.
  std::array<std::uint8_t, kMaxNodes / 8> replicas{};  // Likewise. A bit for each node.
  Tenures held{}, newest{};                            // Zero before version 5.
  Position restore_at;                                 // Zero before version 6.
  std::uint64_t first_segment = 0;                     // Likewise.
  std::uint64_t voter_plus_one = 0;                    // Likewise, and until a node has saved it.
  std::uint64_t installs = 0;                          // Zero before version 6.
  ClusterId origin;                                    // Zero before version 6.
  std::array<std::int64_t, kVoters> retired_ns_ago{};  // Likewise.
  std::uint64_t has_not_run_empty = 0;                 // Likewise, since an older folder may have.
};

std::uint64_t new_folder_id() { return unpredictable<std::uint64_t>() | 1; }

void write(wal::File& file, std::uint64_t saves, const log::Promise& promise, const Manifest& manifest,
           const LogOrigin& origin = {}) {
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
  wal::write_label(file, saves % 2 * wal::kBlock, kPromiseMagic, bytes_of(fields));
}

}  // namespace

void PromiseFile::create(const Folder& folder, const log::Promise& promise, const wal::LogEnd& log) {
  note_misfits(folder.directory(), {});
  draft(folder, promise, {new_folder_id(), log}).publish(folder);
}

PromiseFile PromiseFile::draft(const Folder& folder, const log::Promise& promise, const Manifest& manifest,
                               std::uint64_t saves) {
  wal::File file(folder.unfinished("promise"), wal::File::Mode::create);
  write(file, saves, promise, manifest);
  write(file, saves + 1, promise, manifest);
  return {folder.unfinished("promise"), wal::File::Mode::update};  // Opening it syncs it.
}

PromiseFile::PromiseFile(const wal::Entry& entry, wal::File::Mode mode) : file_(entry, mode) {
  std::optional<Fields> newest;
  for (const std::uint64_t offset : {0UL, wal::kBlock}) {
    const auto label = wal::read_label(file_, offset, kPromiseMagic);
    if (!label) continue;
    const auto fields = load<Fields>(label->data());
    if (!newest || fields.saves > newest->saves) newest = fields;
  }
  if (!newest) throw wal::Damage(entry, "neither of its two copies is valid");
  saves_ = newest->saves;
  promise_ = {newest->epoch,   newest->voted_for,      newest->founded != 0,
              newest->cluster, newest->is_member != 0, newest->secret};
  for (NodeId node = kVoters; node < kMaxNodes; node++) {
    if (newest->replicas[node / 8] >> node % 8 & 1) promise_.replicas.push_back(node);
  }
  promise_.held = newest->held;
  promise_.newest = newest->newest;
  promise_.restore_at = newest->restore_at;
  promise_.origin = newest->origin;
  promise_.retired_ns_ago = newest->retired_ns_ago;
  promise_.has_run_empty = newest->has_not_run_empty == 0;
  if (newest->voter_plus_one != 0) promise_.voter = static_cast<NodeId>(newest->voter_plus_one - 1);
  manifest_ = newest->manifest;
  origin_ = {newest->first_segment, newest->installs};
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
  write(file_, ++saves_, promise, manifest, origin_);
  file_.sync();
  file_.expect_whole(2 * wal::kBlock);
  file_.put_to_rest();
  promise_ = promise;
  manifest_ = manifest;
}

void found(const std::filesystem::path& folder) {
  const Folder locked(folder, Folder::Access::create);
  locked.expect_unused();
  PromiseFile::create(locked, {.founded = true});
}

}  // namespace tidecast::disk
