// Options that several `lab` subcommands take.
#pragma once

#include <CLI/CLI.hpp>

#include "lab/options.hpp"

namespace tidecast::cli {

// The value lives as long as the program.
std::shared_ptr<std::string> add_lab_dir(CLI::App& command);
// --replicas N, which fills `nodes` with 0 to N.
CLI::Option* add_replicas(CLI::App& command, std::vector<NodeId>& nodes);
void add_cores(CLI::App& command, const char* flag, std::vector<int>& cores, const char* help);
void add_idle(CLI::App& command, std::optional<Idle>& idle, const char* help);
void add_fabric_options(CLI::App& command, lab::NetworkOptions& network, lab::CoreOptions& cores);

}  // namespace tidecast::cli
