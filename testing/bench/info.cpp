#include "bench/info.hpp"

#include <algorithm>
#include <thread>

#include "client/full_disks.hpp"

namespace tidecast::bench {
namespace {

struct Candidate {
  Server server;
  std::optional<Pipe> pipe;

  // Keeps one question outstanding.
  std::optional<Info> poll() {
    try {
      if (!pipe) pipe.emplace(server, Pipe::kBriefly).command({"INFO"});
      pipe->flush();
      pipe->receive();
      const Reply* reply = pipe->next();
      if (!reply) return std::nullopt;
      if (reply->is_error() && !reply->is_farewell()) fail("{} answered {:?}", server.name, reply->text);
      Info info(reply->text);
      if (!is_primary(info)) pipe->command({"INFO"});
      return info;
    } catch (const ConnectionLost&) {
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

Info Info::of(const Server& server) { return Info(Pipe(server).call({"INFO"}).text); }

Pipe connect_to_primary(std::span<const Server> servers) {
  client::FullDisks full_disks;
  std::vector<Candidate> candidates;
  for (const Server& server : servers) candidates.push_back({server});
  for (const Instant deadline = Clock::now() + 10s; Clock::now() < deadline;) {
    for (std::size_t asked = 0; asked < candidates.size(); ++asked) {
      const std::optional<Info> info = candidates[asked].poll();
      if (!info) continue;
      full_disks.on_info(info->fields());
      if (Candidate::is_primary(*info)) return std::move(*candidates[asked].pipe);
      if (info->text("primary").find(':') == std::string_view::npos) continue;
      const Server named = Server::at(info->text("primary"), servers.front().access);
      if (named && std::ranges::count(candidates, named, &Candidate::server) == 0)
        candidates.push_back({named});
    }
    std::this_thread::sleep_for(50us);
  }
  throw Error(full_disks.explain("found no primary in 10 s through " + servers.front().name));
}

}  // namespace tidecast::bench
