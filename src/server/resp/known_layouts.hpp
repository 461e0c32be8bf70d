#pragma once

#include "layouts/layouts.hpp"
#include "table/view.hpp"

namespace tidecast::resp {

// One server thread's copy of the layouts. Nothing vouches for it: the sequencer checks its version for
// writes, and a read must check it against the entry at the read's own number.
class KnownLayouts {
 public:
  using Shared = std::shared_ptr<const layouts::Layouts>;

  explicit KnownLayouts(const table::View& table) : table_(table) {}

  const Shared& get() const { return layouts_; }
  // The same, after a look at the table if there has been a doubt() since the last. On a primary it sees a
  // LAYOUT as soon as the sequencer has decided that.
  const Shared& newest() {
    if (is_doubted_) look();
    return layouts_;
  }
  // A client may have learnt of other layouts.
  void doubt() { is_doubted_ = true; }
  // From the entry's whole value, or its absence.
  const Shared& take(std::optional<std::string_view> entry);

 private:
  void look();

  const table::View table_;
  Shared layouts_ = layouts::decode(std::nullopt);
  bool is_doubted_ = true;
};

}  // namespace tidecast::resp
