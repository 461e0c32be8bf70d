// Layouts as the tools meet them: as lines of LAYOUT's words, in a table, and at a primary.
#pragma once

#include <filesystem>

#include "client/cluster.hpp"
#include "layouts/layouts.hpp"
#include "table/table.hpp"

namespace tidecast::disk {
class SpillingTable;
}

namespace tidecast::bulk {

using layouts::Layout;
using layouts::Layouts;

// From a line such as "account:? limit INT state TEXT 8".
Layout parse_declaration(std::string_view line);
// One from each line. A word that starts with `#` begins a comment, unless it follows a first word LAYOUT.
std::vector<Layout> read_declarations(const std::filesystem::path& file);
std::string declaration_of(const Layout& layout, std::size_t fields = Layout::kMostFields);
// The lines that make this layout again. If it has gained fields, there are two.
std::vector<std::string> declarations_of(const Layout& layout);
// The same as read_declarations() takes them.
std::vector<std::string> lines_of(const Layout& layout);

// Changes `known` as LAYOUT would, and returns whether it did. Throws if LAYOUT would refuse the words.
bool add_declaration(Layouts& known, const Layout& layout);
// The layouts that stored keys must fit, if those are `declared` in order where `known` are in force.
Layouts as_first_declared(Layouts known, std::span<const Layout> declared);

Layouts layouts_in(disk::SpillingTable& table);

struct LayoutsAt {
  Layouts layouts;
  Sequence sequence;
};
LayoutsAt read_layouts(client::Connection& primary);

// As client::change_layout().
Sequence send_layout(client::Cluster& cluster, std::vector<std::string> words,
                     std::string_view kind = "DECLARE", Duration for_a_primary = 30s);

}  // namespace tidecast::bulk
