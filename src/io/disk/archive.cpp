#include "disk/archive.hpp"

#include "base/cluster_id.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "TIDE-ARC";
constexpr std::string_view kLabelName = "archive";
// Small enough to read whole at each start, and large enough that a day at peak rate is a folder that lists.
constexpr std::uint64_t kSegmentBytes = 64 << 20;

void label(const Folder& folder, ClusterId cluster) {
  wal::File file(folder.unfinished("spare"), wal::File::Mode::create);
  wal::write_label(file, 0, kMagic, bytes_of(cluster));
  file.sync();
  file.rename(folder.path() / kLabelName);
}

// Removes what a crash left behind, and syncs the rest.
wal::Survey prepare(const Folder& folder, ClusterId cluster) {
  folder.remove_unfinished();
  if (!is_archive(folder.path())) {
    if (!fs::is_empty(folder.path()))
      fail("{} holds files, and is no archive: name a new folder", folder.path().string());
    label(folder, cluster);
  }
  if (const ClusterId own = read_archive_label(folder.path()); own != cluster) {
    fail("{} is the archive of cluster {}, not of {}: name a new folder", folder.path().string(),
         to_string(own), to_string(cluster));
  }
  wal::Survey survey = wal::survey(folder.path(), 0);
  for (const fs::path& file : survey.unused) wal::remove_file(file);
  if (!survey.segments.empty())
    wal::File(wal::segment_path(folder.path(), survey.segments.back().number), wal::File::Mode::update)
        .sync();
  return survey;
}

}  // namespace

bool is_archive(const fs::path& folder) { return fs::exists(folder / kLabelName); }

ClusterId read_archive_label(const fs::path& folder) {
  return wal::read_first_label<ClusterId>(wal::File(folder / kLabelName, wal::File::Mode::read), kMagic);
}

ArchiveWriter::ArchiveWriter(const fs::path& path, ClusterId cluster)
    : folder_(path, Folder::Access::create),
      survey_(prepare(folder_, cluster)),
      catalog_(path, survey_, {}),
      resumes_after_(last_record(catalog_)),
      writer_(catalog_,
              [this] { return wal::create_spare(folder_.path(), survey_.next_number++, kSegmentBytes); }) {}

void ArchiveWriter::append(Bytes records) {
  while (!records.empty()) {
    const Position before = writer_.end();
    writer_.append(records);
    records = records.subspan(writer_.end() - before);
  }
}

}  // namespace tidecast::disk
