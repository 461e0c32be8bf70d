#pragma once

#include <functional>

#include "log/record.hpp"
#include "table/key.hpp"

namespace tidecast::writes {

// Visits the key of each entry that applying the record puts whole, those of ONCE records included. Throws if
// the body is malformed.
void for_each_put_key(const log::Record& record, const std::function<void(const table::BareKey&)>& visit);

}  // namespace tidecast::writes
