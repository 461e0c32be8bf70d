#include "bulk/declarations.hpp"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/text.hpp"
#include "bulk/lines.hpp"
#include "bulk/primary.hpp"
#include "client/declaration.hpp"
#include "disk/spilling_table.hpp"
#include "layouts/declaring.hpp"

namespace tidecast::bulk {
namespace {

// A line of a file may start with this. The next word is then a pattern, whatever it looks like.
constexpr std::string_view kCommand = "LAYOUT";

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
      const std::ptrdiff_t plain = words.size() > 1 && words[0] == kCommand ? 2 : 0;
      const auto is_comment = [](const std::string& word) { return word.starts_with('#'); };
      words.erase(std::find_if(words.begin() + plain, words.end(), is_comment), words.end());
      if (words.empty()) continue;
      require_visible(fmt::format("{}", fmt::join(words, " ")));
      declared.push_back(layout_of(std::span(words).subspan(words[0] == kCommand ? 1 : 0)));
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

std::vector<std::string> lines_of(const Layout& layout) {
  std::vector<std::string> lines = declarations_of(layout);
  if (const std::string& pattern = layout.pattern().text(); pattern.starts_with('#') || pattern == kCommand) {
    for (std::string& line : lines) line = fmt::format("{} {}", kCommand, line);
  }
  return lines;
}

bool add_declaration(Layouts& known, const Layout& layout) {
  std::optional<Layout> next = judge_declaration(known, layout);
  if (!next) return false;
  next->is_active = true;
  next->since = 0;
  known = known.with(*next);
  return true;
}

Layouts as_first_declared(Layouts known, std::span<const Layout> declared) {
  Layouts first;
  for (const Layout& layout : declared) {
    add_declaration(known, layout);
    const std::string& pattern = layout.pattern().text();
    if (!first.of_pattern(pattern)) first = first.with(*known.of_pattern(pattern));
  }
  return first;
}

Layouts layouts_in(disk::SpillingTable& table) {
  const auto entry = table.table_with(layouts::kLayoutsKey).find({table::Space::user, layouts::kLayoutsKey});
  return entry ? *layouts::decode(to_text(entry->value)) : Layouts();
}

LayoutsAt read_layouts(client::Connection& primary) {
  require_current_reads(primary);
  primary.queue({"READ", layouts::kLayoutsKey});
  const client::Reply& reply = primary.receive();
  // Only a missing key is refused so, and no import puts this one.
  if (reply.is_error("STALE") && reply.word(1) == "importing") return {};
  if (reply.is_error()) throw client::Rejected(std::string(reply.text));
  return {*layouts::decode(reply.items.at(1)), {reply.number_at(0)}};
}

Sequence send_layout(client::Cluster& cluster, std::vector<std::string> words, std::string_view kind,
                     Duration for_a_primary) {
  constexpr Duration kForTwoScans = 10min;
  return {
      client::change_layout(cluster, {kind, std::move(words)}, Clock::now() + for_a_primary, kForTwoScans)};
}

}  // namespace tidecast::bulk
