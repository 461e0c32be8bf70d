// A login that may read only some keys is shown only the layouts that such keys can have. It gets an entry of
// their own, with its own version, wherever another login gets the stored one.
#pragma once

#include <map>

#include "layouts/field_reader.hpp"
#include "resp/scope.hpp"

namespace tidecast::resp {

inline bool hides_layouts(const Scope& scope) { return !scope.may_read(layouts::kLayoutsKey); }
bool shows(const Scope& scope, const KeyPattern& pattern);
layouts::Layouts shown_to(const Scope& scope, const layouts::Layouts& all);

// In place of the bytes of a change to the entry. Each LAYOUT alters its size, and so is logged as a put. A
// patch is of what an earlier release let users store there, and shows nothing.
std::string shown_change(const Scope& scope, bool is_put, std::string_view bytes);
// The same for a feed's packed writes. The result may lie in `room`.
Bytes shown_writes(const Scope& scope, Bytes packed, Buffer& room);

// For reads.
struct ShownEntry {
  using Values = std::vector<std::optional<std::string_view>>;

  // Makes each range of the entry ask for its version. Returns the index of one, if there is any.
  static std::optional<std::size_t> ask_for_version(std::span<Range> ranges);
  // Gives such a reading, which has this version, what `ranges` asked for, up to `most` bytes each.
  void put_in(Reading& reading, Reader::Ranges ranges, std::size_t most, Values& room) const;

  layouts::Version version{};  // Of the stored entry.
  std::string entry;
};

// One server thread's, since every read of fields asks for the version.
class ShownEntries {
 public:
  const std::shared_ptr<const ShownEntry>& of(const Scope& scope, const layouts::FieldReader& stored);

 private:
  struct OfUser {
    Scope scope;
    std::shared_ptr<const ShownEntry> shown;
  };
  std::map<std::string, OfUser> users_;
};

}  // namespace tidecast::resp
