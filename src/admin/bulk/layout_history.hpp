#pragma once

#include "bulk/declarations.hpp"
#include "writes/changes.hpp"

namespace tidecast::bulk {

// Which layouts a log's writes were made under, as far as that is known. It starts from the layouts at one
// number, which vouch for the earlier writes since each became active, and follows the log from there.
class LayoutHistory {
 public:
  LayoutHistory() = default;
  explicit LayoutHistory(LayoutsAt known) : known_(std::move(known)) {}

  // For each record in turn, and then for each of its writes that took effect.
  void enter(const log::RecordHeader& header);
  void take(const writes::Write& write);
  // Writes were passed over, which may have changed the layouts.
  void forget();
  bool is_known() const { return is_known_; }

  // Null if the key had no layout at that write, or if that is not known.
  const Layout* of(std::string_view key, Sequence write) const {
    const Layout* const layout = known_.layouts.of_key(key);
    return layout && layout->is_active && write.value > layout->since ? layout : nullptr;
  }

 private:
  LayoutsAt known_;
  Sequence entered_;
  bool is_known_ = true;
};

}  // namespace tidecast::bulk
