#include "table/import_marker.hpp"

#include <charconv>

#include "table/line_sums.hpp"
#include "table/verify.hpp"

namespace tidecast::table {
namespace {

// So much of a marker shows which keys it is of.
constexpr std::size_t kHeadBytes =
    round_up(kPrefixWordOffset + kPrefixWord.size() + 2 * kMostImportPrefixBytes + 1, sizeof(Word));

}  // namespace

// What cannot be read stands for every key.
std::optional<std::string> unloaded_prefix(std::string_view marker) {
  if (!marker.starts_with(kUnfinished)) return std::nullopt;
  std::string_view rest = marker.substr(0, kHeadBytes).substr(std::min(kPrefixWordOffset, marker.size()));
  if (!rest.starts_with(kPrefixWord)) return "";
  std::string prefix;
  for (rest.remove_prefix(kPrefixWord.size()); !rest.starts_with(' '); rest.remove_prefix(2)) {
    std::uint8_t byte = 0;
    const std::string_view digits = rest.substr(0, 2);
    if (digits.size() < 2 || std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end())
      return "";
    prefix += static_cast<char>(byte);
  }
  return prefix;
}

Import import_at(const View& view, std::uint64_t sequence,
                 const std::function<bool(std::string_view)>& is_concerned) {
  const Key key = view.key(Space::user, kImportKey);
  const View::Place place = view.locate(key);
  const std::size_t size = std::min(place.shape.value_size(), kHeadBytes);
  const std::byte* const value = view.at(place.offset + place.shape.value_offset());
  const bool is_unfinished = size >= kUnfinished.size() && racy_equal(value, kUnfinished);
  if (is_unfinished) {
    std::array<std::byte, kHeadBytes> head{};
    racy_copy(head.data(), value, round_up(size, sizeof(Word)));
    if (!is_concerned || is_concerned(unloaded_prefix(to_text(Bytes(head).first(size))).value_or("")))
      return Import::unfinished;
  }
  const bool is_sound =
      place ? !is_old_entry(view, place) && has_true_bytes(view.at(place.offset), place.shape, 0,
                                                           is_unfinished ? size : kUnfinished.size())
            : is_truly_missing(view, key);
  fence<std::memory_order_acquire>();
  if (view.changed_since(place.offset, key.hash, sequence)) return Import::changed;
  return is_sound ? Import::none : Import::damaged;
}

}  // namespace tidecast::table
