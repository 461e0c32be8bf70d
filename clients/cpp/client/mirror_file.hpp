// A saved mirror. See clients/cpp/client/mirror_file.md.
#pragma once

#include <stop_token>

#include "client/cursor_time.hpp"
#include "client/excerpt.hpp"
#include "client/prefixes.hpp"

namespace tidecast::client {

// Where a mirror stands. Its values are the state at every number from `unchanged_since` to the cursor's.
struct Standing {
  Cursor cursor;
  Sequence unchanged_since;
  CursorTime time{};
};

struct MirrorImage {
  std::unique_ptr<ValueMap> values = std::make_unique<ValueMap>();
  Standing standing;
};

// Gives the sink all of an excerpt's steps but its end.
using Contributor = std::function<Standing(const Sink&)>;

void write_mirror(const Sink& sink, const Prefixes& prefixes, const Contributor& contribute);
// Throws an Error, whose text follows the file's name, unless it is whole and of these prefixes.
MirrorImage read_mirror(const Source& source, const Prefixes& prefixes);

// The file is as before, or else whole and synced. Those who save to one file take turns. It throws
// if it is stopped while it waits for its turn, or if the other saver has stalled.
void save_mirror(const std::filesystem::path& file, const Prefixes& prefixes, const Contributor& contribute,
                 const std::stop_token& stop = {});
// Nothing if there is no such file. Throws FeedBroken if it is not a mirror of these prefixes.
std::optional<MirrorImage> load_mirror(const std::filesystem::path& file, const Prefixes& prefixes);

}  // namespace tidecast::client
