#include "client/choice.hpp"

#include <algorithm>
#include <future>

#include "client/dialer.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kSilence = 2s;
// For a second opinion, which all the later servers are asked for at once.
constexpr Duration kBriefSilence = 250ms;

// A node that has just started knows no book, and so not whether its site is live.
auto merit(const Identity& node) {
  return std::tuple(node.is_serving, !node.site.book.empty(), node.site.is_live, !node.primary.empty());
}

Choice ask(Dialer& dialer, const std::string& server, Duration timeout) {
  Connection connection = dialer.open(server, timeout);
  connection.info();
  return {server, connection.identity()};
}

Choice agree(Dialer& dialer, Choice choice, std::span<const std::string> later) {
  std::vector<std::future<Choice>> opinions;
  for (const std::string& server : later)
    opinions.push_back(std::async(ask, std::ref(dialer), server, kBriefSilence));
  std::vector<Choice> serving{choice};
  for (std::future<Choice>& opinion : opinions) {
    try {
      if (Choice node = opinion.get(); node.identity.is_serving) serving.push_back(std::move(node));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it has no say.
    }
  }
  const auto book = [](const Choice& node) { return node.identity.site.book; };
  std::string holders;
  for (const Choice& node : serving) {
    holders +=
        fmt::format("{}{} is of cluster {}", holders.empty() ? "" : ", ", node.server, node.identity.cluster);
    if (2 * std::ranges::count(serving, book(node), book) <= std::ssize(serving)) continue;
    choice.server = node.server;
    choice.identity = node.identity;
    for (const Choice& other : serving) {
      if (book(other) != book(node)) choice.strangers.push_back(other.server);
    }
    return choice;
  }
  fail("the servers hold different data, so name only those that you mean: {}", holders);
}

}  // namespace

Choice choose_server(const std::vector<std::string>& servers, const Access& access) {
  Dialer dialer(servers, access);
  Choice choice;
  std::string loss;
  for (const std::string& server : servers) {
    try {
      const Identity identity = ask(dialer, server, kSilence).identity;
      if (identity.site.book.empty()) choice.starting.push_back(server);
      if (!choice.server.empty() && merit(identity) <= merit(choice.identity)) continue;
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
    return agree(dialer, choice, {std::ranges::find(servers, choice.server) + 1, servers.end()});
  if (!choice.server.empty()) return choice;
  if (!choice.refusals.empty()) throw Rejected(choice.refusals.front());
  throw ConnectionLost(fmt::format("no server answers: {}", loss));
}

}  // namespace tidecast::client
