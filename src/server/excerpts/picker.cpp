#include "excerpts/picker.hpp"

#include <thread>

#include "layouts/layouts.hpp"
#include "table/import_marker.hpp"

namespace tidecast::excerpts {
namespace {

constexpr std::size_t kMostPageBytes = 1 << 20;
// It outlasts a fail-over.
constexpr Duration kPatience = 200ms;
constexpr Duration kNap = 50us;
// An entry that is passed over costs so much less than one that is sent.
constexpr int kChunksInOne = 16;
constexpr std::array kOwnKeys{table::kImportKey, layouts::kLayoutsKey};

table::View view_of(const table::Table& table) { return table.view().with(&table.shadow()); }

// Waiting would cure none of these.
bool is_lasting(const Reading& refusal) {
  return refusal.refusal != Refusal::stale || refusal.reason == kImporting;
}

template <class Result, class Retry>
Result persist(Result result, Instant deadline, const Retry& retry) {
  while (!result && !is_lasting(result) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kNap);
    result = retry();
  }
  return result;
}

void give(std::string_view key, const std::optional<std::string_view>& value, const table::Visitor& visit) {
  if (value) visit({table::Space::user, key}, {to_bytes(*value)});
}

}  // namespace

Picker::Picker(const table::Table& table, std::span<const std::string> prefixes)
    : table_(table), view_(view_of(table)), finder_(view_, kMostPageBytes) {
  for (const std::string_view key : kOwnKeys) wanted_[key] = true;
  for (const std::string& prefix : prefixes) {
    if (std::exchange(wanted_[prefix], true) && std::ranges::count(kOwnKeys, prefix) == 0) continue;
    uses_groups_ = uses_groups_ && finder_.cover(prefix, searches_.emplace_back());
  }
}

bool Picker::are_covered(const table::Table& table, std::span<const std::string> prefixes) {
  return Picker(table, prefixes).uses_groups_;
}

std::optional<std::uint64_t> Picker::scan(std::uint64_t cursor, std::size_t bytes,
                                          const table::Visitor& visit) {
  if (uses_groups_) {
    uses_groups_ = read_groups(bytes, visit);
    return uses_groups_ && searches_.empty() ? std::nullopt : std::optional<std::uint64_t>(0);
  }
  std::size_t given = 0;
  const table::Visitor count = [&](const table::BareKey& key, const table::Entry& entry) {
    given += key.bytes.size() + entry.value.size();
    visit(key, entry);
  };
  const table::Sieve is_wanted = [&](const table::BareKey& key) {
    bool matches = false;
    if (key.space == table::Space::user) wanted_.match(key.bytes, [&](bool) { matches = true; });
    return matches;
  };
  std::optional<std::uint64_t> next = cursor;
  for (int chunks = 0; next && chunks < kChunksInOne && given < bytes / 2; ++chunks)
    next = table_.scan(*next, bytes, count, is_wanted);
  return next;
}

bool Picker::read_groups(std::size_t bytes, const table::Visitor& visit) {
  const Instant deadline = Clock::now() + kPatience;
  if (!await_publication(deadline)) return false;
  for (std::size_t given = 0; !searches_.empty() && given < bytes;) {
    groups::Search& search = searches_.back();
    const GroupPage page = persist(finder_.find(Clock::now(), search), Clock::now() + kPatience,
                                   [&] { return finder_.retry(Clock::now(), search); });
    if (!page) return false;
    given += table::Viewer::kKeyWork;
    for (std::size_t at = 0; at < page.keys.size(); ++at) {
      give(page.keys[at], page.values[at], visit);
      given += page.keys[at].size() + page.values[at].value_or("").size();
    }
    search.cursor = page.cursor;
    if (page.cursor.empty()) searches_.pop_back();
  }
  return !searches_.empty() || read_own_keys(Clock::now() + kPatience, visit);
}

// A read shows only what is published, and an entry must be no older than the records that went before it.
bool Picker::await_publication(Instant deadline) const {
  table::Exposure exposure(table_.storage());
  exposure.on_scanned();
  while (!exposure.is_published()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kNap);
  }
  return true;
}

bool Picker::read_own_keys(Instant deadline, const table::Visitor& visit) {
  table::Viewer viewer(view_);
  const Reading reading =
      persist(viewer.read(Clock::now(), {}, kOwnKeys), deadline, [&] { return viewer.retry(Clock::now()); });
  for (std::size_t at = 0; at < reading.values.size(); ++at) give(kOwnKeys[at], reading.values[at], visit);
  return static_cast<bool>(reading);
}

}  // namespace tidecast::excerpts
