// The files of a voter's folder in formats 1 to 6.
#pragma once

#include "disk/promise_file.hpp"
#include "wal/slot.hpp"

namespace tidecast::legacy {

// A promise was two labels, which were written in turn. These are the fields of each that is valid, or none
// if the file is of today.
std::vector<wal::SlotContent> read_promises(const wal::File& file);

// A checkpoint's label was one block.
bool has_short_label(const wal::File& checkpoint);
disk::CheckpointLabel widen_label(const wal::File& checkpoint, Buffer fields);

// Before format 4 there was no Manifest, so what it would say is read from the numbers of the segments.

// The first segment of a log that was begun, after the spares and a gap, to make the folder again.
std::optional<std::uint64_t> find_remake(const disk::Folder& folder, std::uint64_t first_segment);
// The promise was removed while such a log was begun. Its draft is at least as new.
std::optional<disk::PromiseFile> find_draft(const disk::Folder& folder);
// The spares follow the newest segment that was written to.
wal::LogEnd guess_end(const disk::Folder& folder, const wal::Survey& log);
// Throws wal::Damage unless the first of them is there. Nothing else shows that no newer segment was lost.
void expect_spare(const disk::Folder& folder, const wal::Survey& log, const log::Promise& promise);

}  // namespace tidecast::legacy
