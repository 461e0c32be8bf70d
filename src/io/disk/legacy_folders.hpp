// Folders before version 4 have no Manifest, so what it would say is read from the numbers of their segments.
#pragma once

#include "disk/promise_file.hpp"

namespace tidecast::disk {

// The first segment of a log that was begun, after the spares and a gap, to make the folder again.
std::optional<std::uint64_t> find_old_remake(const Folder& folder, std::uint64_t first_segment);

// The promise was removed while such a log was begun. Its draft is at least as new.
std::optional<PromiseFile> find_old_draft(const Folder& folder);

// The spares follow the newest segment that was written to.
wal::LogEnd guess_old_end(const Folder& folder, const wal::Survey& log);
// Throws wal::Damage unless the first of them is there. Nothing else shows that no newer segment was lost.
void expect_old_spare(const Folder& folder, const wal::Survey& log, const log::Promise& promise);

}  // namespace tidecast::disk
