// Folders that an operator may put under a voter by mistake.
#pragma once

#include "sim/folder.hpp"

namespace tidecast::sim {

// What `tidecast init` makes.
Folder fresh_folder();
// What `tidecast restore` makes of a backup of this folder, that many seconds after another restore of it.
Folder restored_folder(Dice& dice, const Folder& original, std::uint64_t seconds = 0);
// A folder of an unrelated cluster whose epoch is `epoch`. Half are as release 0.3.0 left them.
Folder foreign_folder(Dice& dice, Epoch epoch);
// The folder as release 0.3.0 would have left it.
void strip_identity(Folder& folder);

}  // namespace tidecast::sim
