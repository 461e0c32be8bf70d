#include "bulk/declarations.hpp"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/text.hpp"
#include "bulk/lines.hpp"
#include "bulk/primary.hpp"
#include "disk/spilling_table.hpp"

namespace tidecast::bulk {
namespace {

std::vector<std::string> words_of(std::string_view line) {
  return absl::StrSplit(std::string(line), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
}

Layout layout_of(std::span<const std::string> words) {
  return Layout(std::vector<std::string_view>(words.begin(), words.end()));
}

}  // namespace

Layout parse_declaration(std::string_view line) { return layout_of(words_of(line)); }

std::vector<Layout> read_declarations(const std::filesystem::path& file) {
  std::vector<Layout> declared;
  Lines lines(file);
  while (const auto line = lines.next()) try {
      std::vector<std::string> words = words_of(*line);
      const auto is_comment = [](const std::string& word) { return word.starts_with('#'); };
      words.erase(std::ranges::find_if(words, is_comment), words.end());
      if (words.empty()) continue;
      require_visible(fmt::format("{}", fmt::join(words, " ")));
      declared.push_back(layout_of(std::span(words).subspan(words[0] == "LAYOUT" ? 1 : 0)));
    } catch (const Error& error) {
      fail("{}:{}: {}", lines.name(), lines.number(), error.what());
    }
  if (declared.empty()) fail("{} declares no layout", lines.name());
  return declared;
}

std::string declaration_of(const Layout& layout, std::size_t fields) {
  return fmt::format("{}", fmt::join(layout.words(fields), " "));
}

std::vector<std::string> declarations_of(const Layout& layout) {
  if (layout.required == layout.fields().size()) return {declaration_of(layout)};
  return {declaration_of(layout, layout.required), declaration_of(layout)};
}

bool add_declaration(Layouts& known, Layout layout) {
  layout.is_active = true;
  if (const Layout* const same = known.of_pattern(layout.pattern().text())) {
    if (layout.is_start_of(*same)) return false;
    if (!same->is_start_of(layout)) {
      fail("the layout {:?} differs from {:?}, which is declared already", declaration_of(layout),
           declaration_of(*same));
    }
    layout.required = same->required;
    layout.is_active = same->is_active;
  }
  known = known.with(layout);
  return true;
}

Layouts layouts_in(disk::SpillingTable& table) {
  const auto entry = table.table_with(layouts::kLayoutsKey).find({table::Space::user, layouts::kLayoutsKey});
  return entry ? *layouts::decode(to_text(entry->value)) : Layouts();
}

LayoutsAt read_layouts(client::Connection& primary) {
  primary.queue({"READ", layouts::kLayoutsKey});
  const client::Reply& reply = primary.receive();
  // Only a missing key is refused so, and no import puts this one.
  if (reply.is_error("STALE") && reply.word(1) == "importing") return {};
  if (reply.is_error()) throw client::Rejected(std::string(reply.text));
  return {*layouts::decode(reply.items.at(1)), {reply.number_at(0)}};
}

Sequence send_layout(client::Cluster& cluster, std::vector<std::string> words, Duration for_a_primary) {
  constexpr Duration kForTwoScans = 10min;
  words.insert(words.begin(), "LAYOUT");
  return ask_primary(cluster, Clock::now() + for_a_primary, [&](client::Connection& primary) {
    primary.set_timeout(kForTwoScans);
    primary.queue_words(std::vector<std::string_view>(words.begin(), words.end()));
    const client::Reply& reply =
        primary.receive([&](Duration silence) { return cluster.on_silence(silence); });
    if (reply.is_error()) throw client::Rejected(std::string(reply.text));
    return Sequence{reply.number()};
  });
}

}  // namespace tidecast::bulk
