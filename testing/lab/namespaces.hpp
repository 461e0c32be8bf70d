// Namespaces and mounts that have no name, so that the kernel removes them with the last process that uses
// them, however it ends.
#pragma once

#include <filesystem>
#include <functional>

#include "base/fd.hpp"
#include "lab/options.hpp"

namespace tidecast::lab {

// Lets this process make the rest: without root, it enters a user namespace. Call it before starting threads.
void gain_privileges(const NetworkOptions& options);

Fd make_network_namespace();
// Runs `job` on a thread inside a network namespace. Sockets that it opens stay there. -1 is the caller's.
void in_network(int network, const std::function<void()>& job);

// A tmpfs with huge pages that is mounted nowhere. It is reached through path_of().
Fd make_huge_tmpfs();
// A path at which the user's other processes can open what `fd` refers to, while this one lives.
std::filesystem::path path_of(const Fd& fd);

}  // namespace tidecast::lab
