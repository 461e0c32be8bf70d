#include "disk/touched_file.hpp"

#include <algorithm>

#include "wal/cursor.hpp"

namespace tidecast::disk {
namespace {

bool is_its_promise(const Parts& parts, std::uint64_t folder_id) {
  const std::uint64_t saves = parts.log.promise_saves();
  const PromiseFile found(parts.folder.promise(), wal::File::Mode::read);
  return found.manifest().folder_id == folder_id && found.saves() >= saves;
}

bool is_its_segment(Parts& parts, std::uint64_t number) {
  const wal::Catalog& catalog = parts.contents->catalog;
  const wal::Entry file = wal::segment_path(catalog.folder(), number);
  if (const auto salt = parts.keeper.salt_of_spare(number))
    return wal::SegmentReader(file).label().salt == *salt;
  const auto places = catalog.places();
  const auto place = std::ranges::find(places, number, [](const auto& each) { return each.segment.number; });
  if (place == places.end()) return true;
  try {
    const auto first = wal::SegmentReader(file).header_at(wal::kBlock);
    if (first && first->position == place->segment.start && wal::measure_used(catalog, *place)) return true;
  } catch (const Error&) {
    if (catalog.holds(number)) throw;
  }
  return !catalog.holds(number);
}

}  // namespace

void check_touched(Parts& parts, const std::string& name, std::uint64_t folder_id) {
  if (!parts.folder.directory().watches(name)) return;
  parts.proofreader.hurry();
  const auto number = wal::segment_number(name);
  const bool is_its_own = number                                  ? is_its_segment(parts, *number)
                          : name == parts.folder.promise().name() ? is_its_promise(parts, folder_id)
                                                                  : parts.checkpointer.has_its_label();
  if (!is_its_own) wal::report_missing(parts.folder.path() / name);
}

}  // namespace tidecast::disk
