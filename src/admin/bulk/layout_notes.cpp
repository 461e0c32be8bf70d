#include "bulk/layout_notes.hpp"

#include <cinttypes>
#include <fstream>
#include <map>

#include "bulk/change_lines.hpp"
#include "bulk/output_file.hpp"

namespace tidecast::bulk {
namespace {

namespace fs = std::filesystem;

// Before the entry, so that a note of no layouts differs from a file that has lost its bytes.
constexpr std::string_view kMagic = "TIDE-LAY";

struct Listing {
  struct Note {
    fs::path file;
    std::uint64_t segment;
  };

  explicit Listing(const fs::path& archive) {
    std::error_code gone;  // The archiver reports a lost folder.
    for (const fs::path& file : fs::directory_iterator(archive, gone)) {
      if (const auto segment = wal::segment_number(file)) segments.insert(*segment);
      std::uint64_t segment = 0;
      Sequence sequence;
      const std::string name = file.filename();
      if (std::sscanf(name.c_str(), "layouts-%" SCNu64 "-%" SCNu64, &segment, &sequence.value) == 2)
        notes.emplace(sequence, Note{file, segment});
    }
  }

  std::uint64_t next_segment() const { return segments.empty() ? 0 : *segments.rbegin() + 1; }

  std::set<std::uint64_t> segments;
  std::multimap<Sequence, Note> notes;
};

std::optional<LayoutsAt> read_note(const fs::path& file, Sequence sequence) try {
  std::ifstream stream(file, std::ios::binary);
  const std::string text(std::istreambuf_iterator<char>(stream), {});
  if (!text.starts_with(kMagic)) return std::nullopt;
  const std::string_view entry = std::string_view(text).substr(kMagic.size());
  return LayoutsAt{entry.empty() ? Layouts() : Layouts(entry), sequence};
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

LayoutNotes::LayoutNotes(fs::path archive)
    : archive_(std::move(archive)), first_segment_(Listing(archive_).next_segment()) {}

void LayoutNotes::keep_up(client::Connection& primary) {
  const Listing listing(archive_);
  const std::uint64_t segment = std::max(first_segment_ + 1, listing.next_segment()) - 1;
  if (segment == noted_segment_ || !primary.site().is_live) return;
  const std::uint64_t epoch = primary.identity().epoch;
  const LayoutsAt known = read_layouts(primary);
  primary.call({"LASTONCE", "archive"});  // Answered once all that it had logged is acknowledged.
  if (known.sequence == Sequence{} || primary.info().number("epoch") != epoch) return;
  OutputFile file(archive_ / fmt::format("layouts-{}-{}", segment, known.sequence.value), true);
  file.write(std::string(kMagic) + known.layouts.entry());
  file.commit();
  noted_segment_ = segment;
  for (const auto& [sequence, note] : listing.notes) {
    std::error_code gone;
    if (!listing.segments.empty() && note.segment < *listing.segments.begin()) fs::remove(note.file, gone);
  }
}

LayoutHistory history_after(disk::StoredLog& archive, Sequence reached) {
  const Listing listing(archive.name());
  const auto first_later = listing.notes.upper_bound(reached);
  std::optional<LayoutsAt> earlier, later;
  for (auto note = first_later; !later && note != listing.notes.end(); ++note)
    later = read_note(note->second.file, note->first);
  for (auto note = std::reverse_iterator(first_later);
       !earlier && note != listing.notes.rend() && note->first.next() >= archive.oldest(); ++note)
    earlier = read_note(note->second.file, note->first);
  // A later note lacks only the layouts that were dropped before it.
  if (later && !earlier) return LayoutHistory(*later);
  LayoutHistory history(earlier.value_or(LayoutsAt{}));
  const Sequence start = earlier ? earlier->sequence : archive.oldest() - 1;
  const auto follow = [&](const log::Record& record) {
    if (record.header.last() > reached) return false;
    pass_over(record, {}, history);
    return record.header.last() < reached;
  };
  try {
    if (start < reached) archive.for_each_record(start, follow, [](auto...) { return true; });
  } catch (const std::runtime_error&) {
    history.forget();  // Damage before the range takes nothing from it.
  }
  return history.is_known() || !later ? history : LayoutHistory(*later);
}

}  // namespace tidecast::bulk
