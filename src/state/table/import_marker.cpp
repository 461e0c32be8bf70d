#include "table/import_marker.hpp"

#include "table/line_sums.hpp"
#include "table/verify.hpp"

namespace tidecast::table {

Import import_at(const View& view, std::uint64_t sequence) {
  const Key key = view.key(Space::user, kImportKey);
  const View::Place place = view.locate(key);
  if (place.shape.value_size() >= kUnfinished.size() &&
      racy_equal(view.at(place.offset + place.shape.value_offset()), kUnfinished))
    return Import::unfinished;
  const bool is_sound = place ? !is_old_entry(view, place) &&
                                    has_true_bytes(view.at(place.offset), place.shape, 0, kUnfinished.size())
                              : is_truly_missing(view, key);
  fence<std::memory_order_acquire>();
  if (view.changed_since(place.offset, key.hash, sequence)) return Import::changed;
  return is_sound ? Import::none : Import::damaged;
}

}  // namespace tidecast::table
