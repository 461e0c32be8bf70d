#include "client/declaration.hpp"

#include <iterator>
#include <sstream>

#include "tidecast/client.hpp"

namespace tidecast::client {

std::uint64_t change_layout(Cluster& cluster, std::string_view words, Duration timeout) {
  std::istringstream text("LAYOUT " + std::string(words));
  const std::vector<std::string> own_words(std::istream_iterator<std::string>(text), {});
  const std::vector<std::string_view> command(own_words.begin(), own_words.end());
  Cluster search(cluster);  // The pipeline alone may search with the client's own.
  for (const Instant deadline = Clock::now() + timeout;;) {
    try {
      Connection primary = search.connect_to_primary(deadline);
      cluster.bind(primary);
      primary.set_timeout(timeout);  // The node is silent while it scans its table.
      primary.queue_words(command);
      const Reply& reply = primary.receive([&](Duration silence) { return search.on_silence(silence); });
      require_primary(reply);
      if (reply.is_error()) throw Rejected(std::string(reply.text));
      return reply.number();
    } catch (const ConnectionLost& loss) {
      if (Clock::now() >= deadline)
        throw Unavailable(
            fmt::format("no primary has answered LAYOUT, which may be sent again: {}", loss.what()));
    }
  }
}

}  // namespace tidecast::client
