#include "bench/info.hpp"

#include <algorithm>
#include <thread>

namespace tidecast::bench {
namespace {

struct Candidate {
  Address address;
  std::optional<Pipe> pipe;

  // Keeps one question outstanding.
  std::optional<Info> poll() {
    try {
      if (!pipe) pipe.emplace(address).command({"INFO"});
      pipe->flush();
      pipe->receive();
      const Reply* reply = pipe->next();
      if (!reply) return std::nullopt;
      if (reply->is_error() && !reply->is_farewell())
        fail("{} answered {:?}. bench uses no password and no TLS", address.to_string(), reply->text);
      Info info(reply->text);
      if (!is_primary(info)) pipe->command({"INFO"});
      return info;
    } catch (const Disconnected&) {
      pipe.reset();
      return std::nullopt;
    }
  }

  // Valkey's word for it is "master".
  static bool is_primary(const Info& info) {
    return info.text("role") == "primary" || info.text("role") == "master";
  }
};

}  // namespace

Info Info::of(const Address& server) { return Info(Pipe(server).call({"INFO"}).text); }

Pipe connect_to_primary(std::span<const Address> servers) {
  std::vector<Candidate> candidates;
  for (const Address& server : servers) candidates.push_back({server});
  for (const Instant deadline = Clock::now() + 10s; Clock::now() < deadline;) {
    for (std::size_t asked = 0; asked < candidates.size(); ++asked) {
      const std::optional<Info> info = candidates[asked].poll();
      if (!info) continue;
      if (Candidate::is_primary(*info)) return std::move(*candidates[asked].pipe);
      if (info->text("primary").find(':') == std::string_view::npos) continue;
      const Address named = Address::parse(info->text("primary"));
      if (named && std::ranges::count(candidates, named, &Candidate::address) == 0)
        candidates.push_back({named});
    }
    std::this_thread::sleep_for(50us);
  }
  fail("found no primary in 10 s through {}: is the cluster up?", servers.front().to_string());
}

}  // namespace tidecast::bench
