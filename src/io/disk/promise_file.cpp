#include "disk/promise_file.hpp"

namespace tidecast::disk {
namespace {

struct Fields {
  std::uint64_t saves = 0;
  Epoch epoch;
  Incarnation voted_for;
  std::uint64_t founded = 0;
  ClusterId cluster;  // Version 1 has zeros from here on.
  std::uint64_t is_member = 0;
  SlotSecret secret;  // Zero before version 3.
};

void write(wal::File& file, std::uint64_t saves, const log::Promise& promise) {
  const Fields fields{saves,           promise.epoch,     promise.voted_for, promise.founded,
                      promise.cluster, promise.is_member, promise.secret};
  wal::write_label(file, saves % 2 * wal::kBlock, kPromiseMagic, bytes_of(fields));
}

}  // namespace

void PromiseFile::create(const Folder& folder, const log::Promise& promise) {
  draft(folder, promise).publish(folder);
}

PromiseFile PromiseFile::draft(const Folder& folder, const log::Promise& promise) {
  wal::File file(folder.unfinished("promise"), wal::File::Mode::create);
  write(file, 0, promise);
  write(file, 1, promise);
  return {file.path(), wal::File::Mode::update};  // Opening it syncs it.
}

PromiseFile::PromiseFile(const std::filesystem::path& path, wal::File::Mode mode) : file_(path, mode) {
  std::optional<Fields> newest;
  for (const std::uint64_t offset : {0UL, wal::kBlock}) {
    const auto label = wal::read_label(file_, offset, kPromiseMagic);
    if (!label) continue;
    const auto fields = load<Fields>(label->data());
    if (!newest || fields.saves > newest->saves) newest = fields;
  }
  if (!newest) throw wal::Damage(path, "neither of its two copies is valid");
  saves_ = newest->saves;
  promise_ = {newest->epoch,   newest->voted_for,      newest->founded != 0,
              newest->cluster, newest->is_member != 0, newest->secret};
  if (mode != wal::File::Mode::read) file_.sync();  // The last process may have died before its sync.
}

void PromiseFile::save(const log::Promise& promise) {
  write(file_, ++saves_, promise);
  file_.sync();
  promise_ = promise;
}

void found(const std::filesystem::path& folder) {
  const Folder locked(folder, Folder::Access::create);
  locked.expect_unused();
  PromiseFile::create(locked, {.founded = true});
}

}  // namespace tidecast::disk
