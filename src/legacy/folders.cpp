#include "legacy/folders.hpp"

#include <algorithm>

#include "legacy/snapshots.hpp"

namespace tidecast::legacy {
namespace {

using disk::CheckpointLabel, disk::Folder, disk::PromiseFile;

constexpr std::uint32_t kLastVersion = 6;

std::optional<wal::BatchHeader> first_batch(const Folder& folder, std::uint64_t number) {
  return wal::SegmentReader(wal::segment_path(folder.directory(), number)).header_at(wal::kBlock);
}

}  // namespace

std::vector<wal::SlotContent> read_promises(const wal::File& file) {
  std::vector<wal::SlotContent> found;
  for (const std::uint64_t offset : {0UL, wal::kBlock}) {
    auto fields = wal::read_label(file, offset, disk::kPromiseMagic);
    if (fields && wal::version_of(file, offset) <= kLastVersion) found.push_back({std::move(*fields)});
  }
  return found;
}

bool has_short_label(const wal::File& checkpoint) { return wal::version_of(checkpoint) <= kLastVersion; }

CheckpointLabel widen_label(const wal::File& checkpoint, Buffer fields) {
  fields.resize(sizeof(CheckpointLabel));
  return load<CheckpointLabel>(
      widen_point(fields, offsetof(CheckpointLabel, end), wal::version_of(checkpoint)).data());
}

std::optional<std::uint64_t> find_remake(const Folder& folder, std::uint64_t first_segment) {
  const std::vector<std::uint64_t> numbers = wal::segment_numbers(folder.path());
  const auto last = std::adjacent_find(std::ranges::lower_bound(numbers, first_segment), numbers.end(),
                                       [](std::uint64_t one, std::uint64_t next) { return next != one + 1; });
  if (last == numbers.end() || first_batch(folder, *last)) return std::nullopt;
  const auto batch = first_batch(folder, last[1]);
  return !batch || batch->size == 0 ? std::optional(last[1]) : std::nullopt;
}

std::optional<PromiseFile> find_draft(const Folder& folder) {
  const wal::Entry file = folder.unfinished("promise");
  if (!folder.holds(file)) return std::nullopt;
  PromiseFile draft(file, wal::File::Mode::read);
  if (draft.manifest().folder_id != 0 || !draft.promise().is_member) return std::nullopt;
  const std::uint64_t first = read_checkpoint_label(folder).first_segment;
  if (find_remake(folder, first)) return draft;
  // A log that starts with an empty batch may be the new one, and half written.
  const std::vector<std::uint64_t> numbers = wal::segment_numbers(folder.path());
  const auto oldest = std::ranges::lower_bound(numbers, first);
  const auto batch = oldest == numbers.end() ? std::nullopt : first_batch(folder, *oldest);
  return batch && batch->size > 0 ? std::optional(std::move(draft)) : std::nullopt;
}

wal::LogEnd guess_end(const Folder& folder, const wal::Survey& log) {
  const std::vector<std::uint64_t> numbers = wal::segment_numbers(folder.path());
  const auto spare = std::ranges::lower_bound(numbers, log.next_number);
  if (spare == numbers.end()) return {};
  // A start removed them from the first on, and may have been killed. So only the last one tells.
  constexpr std::uint64_t kSpares = 3;
  std::uint64_t last = *spare;
  while (last + 1 < *spare + kSpares && std::ranges::binary_search(numbers, last + 1)) ++last;
  return {.segment = last - std::min(last, kSpares)};
}

void expect_spare(const Folder& folder, const wal::Survey& log, const log::Promise& promise) {
  const bool is_from_init = promise.epoch == Epoch{} && !promise.is_member &&
                            wal::segment_numbers(folder.path()).empty() && !folder.holds(folder.checkpoint());
  const wal::Entry spare = wal::segment_path(folder.directory(), log.next_number);
  if (!is_from_init && !folder.holds(spare))
    throw wal::Damage(spare,
                      "it is missing, and in a folder of 0.5.1 or earlier it may have held the log's end");
}

}  // namespace tidecast::legacy
