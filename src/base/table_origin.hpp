// Whose a table is. Its node writes this beside it, so that a reader can ask that node's peers even while the
// node is down.
#pragma once

#include <fcntl.h>

#include <array>
#include <filesystem>
#include <sstream>

#include "base/clock.hpp"
#include "base/cluster_id.hpp"
#include "base/fd.hpp"

namespace tidecast {

struct TableOrigin {
  ClusterId cluster, book;
  std::uint64_t node = 0;
  Duration staleness{};
  // The last that the node has followed. A later one may lack acknowledged writes, which only it could tell.
  std::uint64_t era = 0;

  bool operator==(const TableOrigin&) const = default;

  static std::filesystem::path file_of(const std::filesystem::path& table) {
    return table.string() + ".origin";
  }

  std::string text() const {
    return fmt::format("cluster {}\nbook {}\nnode {}\nstaleness_us {}\nera {}\n", to_string(cluster),
                       to_string(book), node, staleness / 1us, era);
  }
  static std::optional<TableOrigin> parse(const std::string& text) {
    std::string name, cluster, book;
    std::uint64_t node = 0, era = 0;
    std::uint32_t staleness_us = 0;
    std::istringstream(text) >> name >> cluster >> name >> book >> name >> node >> name >> staleness_us >>
        name >> era;
    const TableOrigin origin{parse_cluster_id(cluster).value_or(ClusterId{}),
                             parse_cluster_id(book).value_or(ClusterId{}), node, staleness_us * 1us, era};
    return origin.cluster && origin.book && origin.text() == text ? std::optional(origin) : std::nullopt;
  }
  static std::optional<TableOrigin> read(const std::filesystem::path& path) {
    const Fd file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    std::array<char, 256> text{};
    const ssize_t size = file ? ::read(file.get(), text.data(), text.size()) : -1;
    return size > 0 ? parse({text.data(), static_cast<std::size_t>(size)}) : std::nullopt;
  }
};

}  // namespace tidecast
