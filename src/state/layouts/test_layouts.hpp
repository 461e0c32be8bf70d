#pragma once

#include "layouts/layouts.hpp"

namespace tidecast::layouts {

// The entry of a cluster that has always had this one layout.
inline std::string entry_of(const std::vector<std::string_view>& words) {
  Layout layout(words);
  layout.required = layout.fields().size();
  layout.is_active = true;
  return Layouts().with(layout).entry();
}

}  // namespace tidecast::layouts
