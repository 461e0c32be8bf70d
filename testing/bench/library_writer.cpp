#include "bench/library_writer.hpp"

#include "base/error.hpp"
#include "bench/tally.hpp"

namespace tidecast::bench {
namespace {

constexpr std::string_view kName = "tcbench:library";

ClientOptions options_for(const Target& target) {
  const client::Access& access = target.primary_server.access;
  ClientOptions options{
      .name = std::string(kName), .user = access.user, .password = access.password, .tls_ca = access.tls_ca};
  for (const Server& server : target.electable) options.servers.push_back(server.name);
  return options;
}

}  // namespace

LibraryWriter::LibraryWriter(const Target& target) : client_(options_for(target)) {}

void LibraryWriter::write() {
  const Outcome outcome = client_.write(Write().put(kName, "x"));
  if (!outcome) fail("the library's write was not applied: {}", outcome.reason);
  const Window pause{acknowledged_, Clock::now()};
  if (pause.length() >= Tally::kPause) pauses_.push_back(pause);
  acknowledged_ = pause.to;
}

}  // namespace tidecast::bench
