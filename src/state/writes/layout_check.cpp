#include "writes/layout_check.hpp"

#include "layouts/record.hpp"

namespace tidecast::writes {
namespace {

using layouts::Layout;

// Whether a clause that was built with its key's layout `then` means the same under `now`. Null is none.
bool means_the_same(const EncodedClause& clause, const Layout* then, const Layout* now) {
  const Verb verb = clause.verb();
  if (verb == Verb::remove || verb == Verb::unchanged || verb == Verb::absent || verb == Verb::exists)
    return true;
  if (verb == Verb::equals && now && misreads_an_integer(*now, clause.offset(), to_text(clause.bytes())))
    return false;
  if (then && then->is_active)
    return now && now->is_active && then->is_start_of(*now) && now->required <= then->required;
  if (!now || verb == Verb::equals) return true;
  return verb == Verb::patch && now->takes_any_bytes(clause.offset(), clause.bytes().size());
}

}  // namespace

void LayoutCheck::take(std::optional<std::string_view> entry) {
  if (layouts::version_of(entry) != version_) in_force_ = layouts::decode(entry);
  version_ = in_force_->version();
  is_known_ = true;
}

Status LayoutCheck::judge(const Basis& basis, EncodedClause clause) const {
  if (basis.purpose != Purpose::writes) {
    if (basis.version != version_) return Status::other_layouts;
    return basis.purpose == Purpose::question ? Status::confirmed : Status::done;
  }
  for (;; clause = EncodedClause(clause.end())) {
    const std::string_view key = clause.key();
    const Layout* const then = basis.layouts ? basis.layouts->of_key(key) : nullptr;
    if ((may_change(clause.verb()) && key == layouts::kLayoutsKey) ||
        (names_key(clause.verb()) && !means_the_same(clause, then, in_force_->of_key(key))))
      return Status::layout_changed;
    if (clause.ends_request()) return Status::done;
  }
}

}  // namespace tidecast::writes
