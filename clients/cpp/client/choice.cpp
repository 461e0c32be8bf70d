#include "client/choice.hpp"

#include <algorithm>
#include <future>

#include "client/dialer.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kSilence = 2s;
// For a second opinion, which all the later servers are asked for at once, while it cannot matter.
constexpr Duration kBriefSilence = 250ms;

// A node that has just started knows no book, and so not whether its site is live.
auto merit(const Identity& node, Prefer site) {
  return std::tuple(node.is_serving, !node.site.book.empty(), node.site.is_live == (site == Prefer::live),
                    !node.primary.empty());
}

Choice ask(Dialer& dialer, const std::string& server, Duration timeout) {
  Connection connection = dialer.open(server, timeout);
  connection.info();
  return {server, connection.identity()};
}

// A site that waits to be seeded holds no data yet.
bool holds_book(const Identity& node) {
  const SiteStanding& site = node.site;
  return node.is_serving ||
         (!site.book.empty() && (site.is_live || site.moves > 0 || site.book != node.cluster));
}

// Returns those that were silent.
std::vector<std::string> ask_all(Dialer& dialer, std::span<const std::string> servers, Duration timeout,
                                 std::vector<Choice>& heard) {
  std::vector<std::future<Choice>> opinions;
  for (const std::string& server : servers)
    opinions.push_back(std::async(ask, std::ref(dialer), server, timeout));
  std::vector<std::string> silent;
  for (std::size_t each = 0; each < servers.size(); ++each) {
    try {
      heard.push_back(opinions[each].get());
    } catch (const ConnectionLost&) {
      silent.push_back(servers[each]);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it has no say.
    }
  }
  return silent;
}

// Those that are slow may only be far away, so they get as long as the first unless its book wins anyway.
void ask_the_rest(Dialer& dialer, std::span<const std::string> servers, const std::string& book,
                  std::vector<Choice>& heard) {
  const std::vector<std::string> silent = ask_all(dialer, servers, kBriefSilence, heard);
  std::ptrdiff_t lead = 0;
  for (const Choice& node : heard) {
    if (holds_book(node.identity)) lead += node.identity.site.book == book ? 1 : -1;
  }
  if (lead <= std::ssize(silent)) ask_all(dialer, silent, kSilence, heard);
}

// Those that do not serve count too, or one drill would win during any outage.
Choice agree(Choice choice, std::vector<Choice> heard, Prefer site) {
  std::erase_if(heard, [](const Choice& node) { return !holds_book(node.identity); });
  const auto book = [](const Choice& node) { return node.identity.site.book; };
  if (std::ranges::count(heard, book(choice), book) == std::ssize(heard)) return choice;
  std::string holders;
  for (const Choice& node : heard) {
    holders +=
        fmt::format("{}{} is of cluster {}", holders.empty() ? "" : ", ", node.server, node.identity.cluster);
    if (2 * std::ranges::count(heard, book(node), book) <= std::ssize(heard)) continue;
    choice.server = node.server;
    choice.identity = node.identity;
    for (const Choice& other : heard) {
      if (book(other) != book(node)) {
        choice.strangers.push_back(other.server);
      } else if (merit(other.identity, site) > merit(choice.identity, site)) {
        choice.server = other.server;
        choice.identity = other.identity;
      }
    }
    return choice;
  }
  fail("the servers hold different data, so name only those that you mean: {}", holders);
}

}  // namespace

Choice choose_server(const std::vector<std::string>& servers, const Access& access, Prefer site) {
  Dialer dialer(servers, access);
  Choice choice;
  std::vector<Choice> heard;
  std::string loss;
  for (const std::string& server : servers) {
    try {
      const Identity identity = heard.emplace_back(ask(dialer, server, kSilence)).identity;
      if (identity.site.book.empty()) choice.starting.push_back(server);
      if (!choice.server.empty() && merit(identity, site) <= merit(choice.identity, site)) continue;
      choice.server = server;
      choice.identity = identity;
      if (choice.identity.is_serving) break;
    } catch (const ConnectionLost& error) {
      choice.unheard.push_back(server);
      loss = error.what();
    } catch (const Error& error) {
      choice.unheard.push_back(server);
      choice.refusals.push_back(fmt::format("{}: {}", server, error.what()));
    }
  }
  if (choice.identity.is_serving)
    ask_the_rest(dialer, {std::ranges::find(servers, choice.server) + 1, servers.end()},
                 choice.identity.site.book, heard);
  if (!choice.server.empty()) return agree(choice, std::move(heard), site);
  if (!choice.refusals.empty()) throw Rejected(choice.refusals.front());
  throw ConnectionLost(fmt::format("no server answers: {}", loss));
}

}  // namespace tidecast::client
