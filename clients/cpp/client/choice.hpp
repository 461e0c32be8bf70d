// Which of the servers that an operator has named a command starts from.
#pragma once

#include "client/connection.hpp"

namespace tidecast::client {

struct Choice {
  std::string server;
  Identity identity;
  std::vector<std::string> unheard{};    // The servers that it asked in vain.
  std::vector<std::string> refusals{};   // Of those that refused the login or were not trusted, by name.
  std::vector<std::string> strangers{};  // The servers that hold another book.
  std::vector<std::string> starting{};   // The servers that know no book yet, and so may be at either site.
};

enum class Prefer { live, warm };

// The first that serves. Otherwise the first at the preferred site, which knows a primary if any does, and
// otherwise the first that answers. Throws if none does.
//
// An address may have passed to a drill. So if those that answer hold different books, it takes the book of
// most of them, and throws if there is no such book.
Choice choose_server(const std::vector<std::string>& servers, const Access& access,
                     Prefer site = Prefer::live);

}  // namespace tidecast::client
