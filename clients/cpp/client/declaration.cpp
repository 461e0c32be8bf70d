#include "client/declaration.hpp"

#include <strings.h>

#include <iterator>
#include <sstream>
#include <thread>

#include "client/pipeline.hpp"

namespace tidecast::client {
namespace {

using Command = std::vector<std::string_view>;

// During an upgrade, the primary may be of release 0.9.0. Empty if that would take the pattern for a keyword.
Command for_earlier_node(const LayoutChange& change) {
  Command command{"LAYOUT"};
  const char* const pattern = change.words.front().c_str();
  if (change.kind != "DECLARE") {
    command.emplace_back(change.kind == "DROP" ? "DROP" : "ADOPT");
  } else if (strcasecmp(pattern, "DROP") == 0 || strcasecmp(pattern, "ADOPT") == 0) {
    return {};
  }
  command.insert(command.end(), change.words.begin(), change.words.end());
  return command;
}

}  // namespace

LayoutChange layout_change(std::string_view kind, std::string_view pattern, std::string_view fields) {
  LayoutChange change{kind, {std::string(pattern)}};
  std::istringstream text{std::string(fields)};
  change.words.insert(change.words.end(), std::istream_iterator<std::string>(text), {});
  return change;
}

std::uint64_t change_layout(Cluster& cluster, const LayoutChange& change, Instant deadline,
                            Duration for_scans, Pipeline* writer) {
  Cluster search(cluster);  // The pipeline alone may search with the client's own.
  std::string after;        // Every copy has the same.
  for (;; std::this_thread::sleep_for(10ms)) {
    const Pipeline::Hold hold = writer ? writer->hold(change.kind == "DROP") : Pipeline::Hold{};
    const auto end_hold = [&](Pipeline* pipeline) { pipeline->end_hold(hold); };
    std::unique_ptr<Pipeline, decltype(end_hold)> unanswered(writer, end_hold);
    try {
      Connection primary = search.connect_to_primary(deadline);
      cluster.bind(primary);
      if (hold.claim != 0 && primary.site().moves > hold.moves)
        throw ConnectionLost("the live site has moved");
      const auto ask = [&](const Command& command) -> const Reply& {
        primary.queue_words(command);
        const Reply& reply = primary.receive([&](Duration silence) { return search.on_silence(silence); });
        require_primary(reply);
        if (reply.is_error("STALE") || reply.is_error("FENCED"))
          throw ConnectionLost(std::string(reply.text));
        return reply;
      };
      if (after.empty()) {
        const Reply& now = ask({"READRANGEAFTER", "0"});
        if (now.is_error()) throw Rejected(std::string(now.text));
        after = cluster.roster().own(now.number_at(0)).text();
      }

      const std::string claim = cluster.roster().own(hold.claim).text();
      Command command{"LAYOUTAFTER", after};
      if (hold.claim != 0) command.insert(command.end(), {"CLAIM", hold.name, claim});
      command.push_back(change.kind);
      command.insert(command.end(), change.words.begin(), change.words.end());
      primary.set_timeout(for_scans);
      const Reply* reply = &ask(command);
      if (reply->is_error() && reply->text.starts_with("ERR unknown command")) {
        if (command = for_earlier_node(change); !command.empty()) reply = &ask(command);
      }
      std::ignore = unanswered.release();
      if (reply->is_error()) throw Rejected(std::string(reply->text));
      return reply->number();
    } catch (const ConnectionLost&) {
      if (Clock::now() >= deadline) throw;
    }
  }
}

}  // namespace tidecast::client
