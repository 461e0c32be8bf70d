// Bits that flip in a table's memory.
#pragma once

#include "sim/world.hpp"
#include "table/table.hpp"

namespace tidecast::sim {

// Whether its header, its index, its entries, its holes and its running hash are all as its writer meant
// them. The table's node learns nothing from this.
bool is_sound(table::Table& table);

}  // namespace tidecast::sim
