#include "groups/finder.hpp"
#include "groups/page_end.hpp"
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
};

GroupPage Reader::find(std::string_view pattern, Keys parts, std::string_view cursor, SequenceNumber after) {
  State::Waiting waiting{Clock::now()};
  if (!state_->finding) state_->finding = std::make_shared<State::Finding>(*state_);
  State::Finding& finding = *state_->finding;
  const auto from = groups::PageEnd::of(finding.cursor.assign(cursor));
  finding.search.assign(pattern, parts, from.key, after);
  bool may_keep = false;
  const auto attempt = [&](Instant now) -> GroupPage {
    groups::Finder& finder = finding.finder_in(*state_);
    const GroupPage found = may_keep ? finder.retry(now, finding.search) : finder.find(now, finding.search);
    may_keep = !found;
    const std::optional<Reading> refusal =
        found ? from.refusal(found, state_->view().header()) : std::nullopt;
    return refusal ? GroupPage{*refusal} : found;
  };
  GroupPage page = attempt(state_->admit(waiting));
  state_->persist(page, waiting, attempt);
  if (!page) return {page, {}, finding.cursor};
  page.cursor = finding.cursor = groups::PageEnd{page.cursor, page.sequence}.to_cursor();
  return page;
}

RecordPage Reader::find_records(std::string_view pattern, Keys parts, std::string_view cursor,
                                SequenceNumber after) {
  return state_->fields.find_records(
      {pattern, parts, cursor, after},
      [&](const auto& own) { return find(own.pattern, own.parts, own.cursor, own.after); },
      State::ranges_of(*this));
}

}  // namespace tidecast
