#include "groups/bookmark.hpp"
#include "groups/finder.hpp"
#include "table/reader_state.hpp"

namespace tidecast {

struct Reader::State::Finding {
  explicit Finding(const State& state) : table(state.table), finder(state.view()) {}

  groups::Finder& finder_in(const State& state) {
    if (table.owner_before(state.table) || state.table.owner_before(table)) {
      table = state.table;
      finder.move_to(state.view());
    }
    return finder;
  }

  std::weak_ptr<const table::MappedTable> table;
  groups::Finder finder;
  groups::Search search;  // A copy, since the caller's may lie in the last page.
  std::string cursor;     // Likewise.
  groups::Bookmark bookmark;
};

GroupPage Reader::find(std::string_view pattern, Keys parts, std::string_view cursor, std::uint64_t after) {
  State::Waiting waiting{Clock::now()};
  table::BusGuard::admit_thread();
  if (!state_->finding) state_->finding = std::make_shared<State::Finding>(*state_);
  State::Finding& finding = *state_->finding;
  const auto from = groups::PageEnd::of(finding.cursor.assign(cursor));
  finding.search.assign(pattern, parts, from.key, after);
  bool may_keep = false;
  const auto attempt = [&](Instant now) -> GroupPage {
    groups::Finder& finder = finding.finder_in(*state_);
    const GroupPage found = may_keep ? finder.retry(now, finding.search) : finder.find(now, finding.search);
    may_keep = !found;
    if (!found || found.sequence >= from.sequence) return found;
    return {{.refusal = Refusal::behind, .reason = "behind", .sequence = found.sequence}};
  };
  GroupPage page = attempt(waiting.start);
  state_->persist(page, waiting, attempt);
  if (!page) return {page, {}, finding.cursor};
  if (const auto refusal = finding.bookmark.refusal(from, after, state_->view().header()))
    return {*refusal, {}, finding.cursor};
  finding.bookmark.keep(page, from.key, after);
  return page;
}

}  // namespace tidecast
