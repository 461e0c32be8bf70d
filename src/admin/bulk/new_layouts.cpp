#include "bulk/new_layouts.hpp"

#include "base/grant.hpp"
#include "bulk/primary.hpp"
#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

struct Search {
  bool is_whole = true;
  std::optional<std::string> key{};
};

Search find_a_key(client::Connection& primary, const KeyPattern& pattern) {
  const bool is_one_key = pattern.prefix() == pattern.text();
  for (std::string cursor = "0";;) {
    is_one_key ? primary.queue({"READ", pattern.text()}) : primary.queue({"LIST", pattern.prefix(), cursor});
    const client::Reply& reply = primary.receive();
    if (reply.is_error("STALE") && reply.word(1) == kImporting) return {.is_whole = false};
    if (reply.is_error()) throw client::Rejected(std::string(reply.text));
    if (is_one_key) return reply.items.at(1) ? Search{.key = pattern.text()} : Search{};
    cursor = reply.items.at(1).value_or("0");
    for (const auto& key : std::span(reply.items).subspan(2)) {
      if (key && pattern.matches(*key)) return {.key = std::string(*key)};
    }
    if (cursor == "0") return {};
  }
}

bool may_declare(std::span<const std::string> grants, const KeyPattern& pattern) {
  return grants.empty() || grants_all_under(grants, pattern.prefix()) ||
         (pattern.prefix() == pattern.text() && grants_one(grants, pattern.text()));
}

}  // namespace

bool NewLayouts::check(std::span<const Layout> declared) {
  const ReadOptions& rules = reader_.options();
  bool has_seen_all = true;
  for (const Layout& layout : declared) {
    const KeyPattern& pattern = layout.pattern();
    if (!checked_.insert(pattern.text()).second) continue;
    const std::string needs =
        fmt::format("{} needs the layout {:?}", reader_.lines().name(), declaration_of(layout));
    if (!may_declare(rules.grants, pattern)) fail("{}, which this user may not declare", needs);
    if (rules.layouts && rules.layouts->of_pattern(pattern.text())) continue;
    const Search found = ask_primary(nodes_, Clock::now() + 30s, [&](client::Connection& primary) {
      return find_a_key(primary, pattern);
    });
    if (found.key) {
      fail(
          "{}, but keys such as {} exist already: audit them with `tidecast layout check`, and adopt them "
          "first",
          needs, excerpt(*found.key));
    }
    has_seen_all &= found.is_whole;
  }
  return has_seen_all;
}

void NewLayouts::declare(std::span<const Layout> declared) {
  if (sent_ == declared.size()) return;
  check(declared);
  for (; sent_ < declared.size(); ++sent_) try {
      send_layout(nodes_, declared[sent_].words());
    } catch (const client::Rejected& refusal) {
      fail("{} needs the layout {:?}, which the primary refused: {}", reader_.lines().name(),
           declaration_of(declared[sent_]), refusal.what());
    }
}

}  // namespace tidecast::bulk
