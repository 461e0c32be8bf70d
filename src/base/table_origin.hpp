// Whose a table is. Its node writes this beside it, so that a reader can ask that node's peers even while the
// node is down.
#pragma once

#include <filesystem>
#include <sstream>

#include "base/clock.hpp"
#include "base/cluster_id.hpp"

namespace tidecast {

struct TableOrigin {
  ClusterId cluster, book;
  std::uint64_t node = 0;
  Duration staleness{};
  // The node does not follow the voters, who may lack acknowledged writes. Then the file says nothing else.
  bool is_disputed = false;

  static constexpr std::string_view kDisputed = "disputed\n";

  bool operator==(const TableOrigin&) const = default;

  static std::filesystem::path file_of(const std::filesystem::path& table) {
    return table.string() + ".origin";
  }

  std::string text() const {
    if (is_disputed) return std::string(kDisputed);
    return fmt::format("cluster {}\nbook {}\nnode {}\nstaleness_us {}\n", to_string(cluster), to_string(book),
                       node, staleness / 1us);
  }
  static std::optional<TableOrigin> parse(const std::string& text) {
    if (text == kDisputed) return TableOrigin{.is_disputed = true};
    std::string name, cluster, book;
    std::uint64_t node = 0;
    std::uint32_t staleness_us = 0;
    std::istringstream(text) >> name >> cluster >> name >> book >> name >> node >> name >> staleness_us;
    const TableOrigin origin{parse_cluster_id(cluster).value_or(ClusterId{}),
                             parse_cluster_id(book).value_or(ClusterId{}), node, staleness_us * 1us};
    return origin.cluster && origin.book && origin.text() == text ? std::optional(origin) : std::nullopt;
  }
};

}  // namespace tidecast
