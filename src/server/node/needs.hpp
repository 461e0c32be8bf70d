// What a node's settings will need of its host, against what the host has.
#pragma once

#include <string>
#include <vector>

#include "config/config.hpp"

namespace tidecast::node {

// Of the log that its ring holds beyond what repairs need.
std::size_t history_bytes(const config::Config& config);

// Throws if the host, or a control group of this process, has less memory than the node would take. Nothing
// later could say so: the kernel would end the node, at every start.
void expect_memory(const config::Config& config);
// Throws if a voter's file system is too small for a full table. A start goes on, since the table may be far
// from full.
void expect_disk(const config::Config& config);

// What this process could still take: the least that the host and its control groups have left. It reads
// /proc and /sys under `root`.
std::uint64_t free_memory(const std::filesystem::path& root = "/");

// Whether the table's file system has room for what a clean stop leaves there, once the node has that
// `memory`.
bool can_keep_table(const config::Config& config, std::uint64_t memory);
// A sentence for each lack that the node can run with. It changes nothing.
std::vector<std::string> shortages(const config::Config& config, bool is_running);

}  // namespace tidecast::node
