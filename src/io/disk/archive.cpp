#include "disk/archive.hpp"

#include <ranges>

#include "base/cluster_id.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLabelName = "archive";
constexpr std::string_view kGapPrefix = "gap-", kGapSuffix = ".backup";
// Small enough to read whole at each start, and large enough that a day at peak rate is a folder that lists.
constexpr std::uint64_t kSegmentBytes = 64 << 20;

void save_label(const Folder& folder, const ArchiveLabel& label) {
  wal::File file(folder.unfinished("spare-label"), wal::File::Mode::create);
  wal::write_label(file, 0, kArchiveMagic, bytes_of(label));
  file.sync();
  file.rename(kLabelName, wal::kBlock);
}

std::optional<wal::Identity> identify(const fs::path& file) { return wal::identify(AT_FDCWD, file); }

bool has_label(const fs::path& folder, const ArchiveLabel& label) try {
  return read_archive_label(folder) == label;
} catch (const wal::Blocked&) {
  throw;
} catch (const Error&) {
  return false;
}

// The top folder of a new file system counts.
bool is_blank(const fs::path& folder) {
  return std::ranges::all_of(fs::directory_iterator(folder),
                             [](const auto& entry) { return entry.path().filename() == "lost+found"; });
}

// Removes what a crash left behind, frees what the last writer reserved in vain, and syncs the rest.
wal::Survey prepare(const Folder& folder, ClusterId cluster, const std::optional<ArchiveLabel>& earlier) {
  require(cluster != ClusterId{}, "an archive names its cluster");
  folder.remove_unfinished();
  if (!is_archive(folder.path())) {
    if (!earlier && !is_blank(folder.path()))
      fail("{} holds files, and is no archive: name a new folder", folder.path().string());
    save_label(folder, earlier.value_or(ArchiveLabel{.cluster = cluster}));
  }
  if (const ClusterId own = read_archive_label(folder.path()).cluster; own != cluster) {
    if (!own) {
      fail(
          "{} does not name its cluster, so it cannot be resumed. Keep it for the backups that it covers, "
          "name a "
          "new folder, and take a new backup",
          folder.path().string());
    }
    fail("{} is the archive of cluster {}, not of {}: name a new folder", folder.path().string(),
         to_string(own), to_string(cluster));
  }
  for (const std::string& name : folder.directory().names()) {
    if (name.starts_with(kGapPrefix) && fs::path(name).extension().string().starts_with(".partial-"))
      folder.directory().remove(name);
  }
  wal::Survey survey = wal::survey(folder.path(), 0);
  for (const fs::path& file : survey.unused) wal::remove_file(file);
  if (survey.segments.empty()) return survey;
  wal::settle_end(folder.directory(), survey);
  // A writer begins a new segment. A torn batch stays, since a segment without its first would be a hole.
  const wal::Segment& last = survey.segments.back();
  wal::File file(wal::segment_path(folder.directory(), last.number), wal::File::Mode::update);
  file.free_from(std::min(last.size, last.used + (survey.torn ? wal::kMaxBatchBytes : 0)));
  file.sync();
  return survey;
}

}  // namespace

bool is_archive(const fs::path& folder) { return fs::exists(folder / kLabelName); }

ArchiveLabel read_archive_label(const fs::path& folder) {
  return wal::read_first_label<ArchiveLabel>(wal::File(folder / kLabelName, wal::File::Mode::read),
                                             kArchiveMagic);
}

fs::path gap_backup_path(const fs::path& folder, Sequence first_missing) {
  return folder / fmt::format("{}{}{}", kGapPrefix, first_missing.value, kGapSuffix);
}

std::vector<fs::path> gap_backups(const fs::path& folder) {
  std::vector<fs::path> backups;
  std::error_code gone;  // ArchiveWriter::check() reports a lost folder.
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, gone)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kGapPrefix) && name.ends_with(kGapSuffix)) backups.push_back(entry.path());
  }
  std::ranges::sort(backups);
  return backups;
}

std::vector<log::WallTime> gap_times(const fs::path& folder) {
  std::vector<log::WallTime> times;
  for (const fs::path& backup : gap_backups(folder)) {
    std::error_code gone;
    const fs::file_time_type stored = fs::last_write_time(backup, gone);
    if (!gone) times.push_back(std::chrono::file_clock::to_sys(stored));
  }
  std::ranges::sort(times);
  return times;
}

ArchiveWriter::ArchiveWriter(const fs::path& path, ClusterId cluster,
                             const std::optional<ArchiveLabel>& earlier)
    : folder_(path, Folder::Access::create),
      survey_(prepare(folder_, cluster, earlier)),
      catalog_(folder_.directory(), survey_, {}),
      resumes_after_(last_record(catalog_)),
      numbered_unix_ns_(last_numbered_time(catalog_)),
      writer_(catalog_, [this] { return add_segment(); }),
      label_(read_archive_label(path)) {
  for (const wal::Segment& segment : survey_.segments)
    segments_[segment.number] = identify(wal::segment_path(path, segment.number));
  if (resumes_after_) start_at(catalog_.summary().first);
}

ArchiveLabel ArchiveWriter::label() const {
  const std::lock_guard lock(mutex_);
  return label_;
}

void ArchiveWriter::start_at(Sequence first) {
  const std::lock_guard lock(mutex_);
  if (label_.first != Sequence{}) return;
  label_.first = first;
  save_label(folder_, label_);
}

void ArchiveWriter::note_voters(const std::array<Address, kVoters>& voters) {
  const std::lock_guard lock(mutex_);
  ArchiveLabel label = label_;
  for (std::size_t voter = 0; voter < kVoters; ++voter) {
    if (voters[voter]) label.voters[voter] = voters[voter];
  }
  if (label == label_ || !has_label(folder_.path(), label_)) return;  // check() reports a lost label.
  save_label(folder_, label);
  label_ = label;
}

wal::Spare ArchiveWriter::add_segment() {
  // Once it is no longer the newest, its loss could pass for the freeing of space.
  check(1);
  wal::Spare spare = wal::create_spare(folder_.directory(), survey_.next_number++, kSegmentBytes);
  const std::lock_guard lock(mutex_);
  segments_[spare.label.number] = identify(spare.file.path());
  return spare;
}

void ArchiveWriter::append(Bytes records) {
  start_at(load<log::RecordHeader>(records.data()).first());
  while (!records.empty()) {
    const Position before = writer_.end();
    writer_.append(records);
    records = records.subspan(writer_.end() - before);
  }
  // No client waits for it, and no mark follows an archive's last write.
  last_batch_.save(writer_.last_batch().value());
}

void ArchiveWriter::check(std::size_t newest) {
  std::unique_lock lock(mutex_);
  if (!has_label(folder_.path(), label_)) wal::report_missing(folder_.path() / kLabelName);
  std::vector<decltype(segments_)::value_type> segments;
  for (const auto& segment :
       segments_ | std::views::reverse | std::views::take(std::min(newest, segments_.size())))
    segments.push_back(segment);
  lock.unlock();  // A large archive takes long to look through.

  std::optional<std::uint64_t> freed;  // Newest first, so that freeing them meanwhile shows no gap.
  for (const auto& [number, identity] : segments) {
    const auto found = identify(wal::segment_path(folder_.path(), number));
    if (found ? freed || !identity || !found->is_like(*identity) : number == segments.front().first)
      wal::report_missing(wal::segment_path(folder_.path(), freed.value_or(number)));
    if (!found && !freed) freed = number;
  }
  lock.lock();
  if (freed) segments_.erase(segments_.begin(), segments_.upper_bound(*freed));
}

}  // namespace tidecast::disk
