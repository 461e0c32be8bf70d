#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "resp/parser.hpp"
#include "resp/tickets.hpp"

namespace tidecast::resp {

// For tests: the same requests, with a ticket in each write and each inline SITE that has no identity. Those
// that follow a ONCE in the same `bytes` and the same MULTI are left alone, and so is all from the first
// request that is not whole.
inline std::string with_tickets(std::string_view bytes, TicketRoll& roll) {
  Tickets tickets(roll);
  Parser parser;
  std::string all;
  for (bool in_multi = false, has_once = false; !bytes.empty(); parser.clear()) {
    const Parsed parsed = parser.parse(bytes);
    if (parsed.kind != Parsed::request) break;
    std::string_view sent = bytes.substr(0, parsed.size);
    bytes.remove_prefix(parsed.size);
    Words words = parser.words();
    const auto starts = [&](std::initializer_list<std::string_view> verbs) {
      return !words.empty() && std::ranges::any_of(verbs, [&](auto verb) { return is(words[0], verb); });
    };
    if (starts({"MULTI", "EXEC", "DISCARD"})) in_multi = starts({"MULTI"}), has_once = false;
    if (starts({"SITE"}) && words.size() > 1 && !is(words[1], "ASK") && !sent.starts_with('*')) {
      sent = sent.substr(0, sent.find_first_of("\r\n"));
      tickets.issue(1, [&](std::string_view ticket) { all += fmt::format("{} TICKET {}\n", sent, ticket); });
      continue;
    }
    const bool has_verb = starts({"WRITE"}) && words.size() > 1;
    // A command with too few or too many words keeps its own error.
    const bool is_write = has_verb || (starts({"REMOVE"}) && words.size() == 2) ||
                          (starts({"PUT", "PUTINT"}) && words.size() == 3) ||
                          (starts({"PATCH", "PATCHINT"}) && words.size() == 4) ||
                          (starts({"PUTFIELDS", "PATCHFIELDS"}) && words.size() >= 5);
    if (has_verb) words = words.subspan(1);
    has_once |= in_multi && starts({"ONCE", "INMULTI"});
    if (!is_write || has_once || starts({"ONCE", "TICKET", "INMULTI"})) {
      all += sent;
      continue;
    }
    tickets.issue(1, [&](std::string_view ticket) {
      all += fmt::format("*{}\r\n$5\r\nWRITE\r\n{}$6\r\nTICKET\r\n${}\r\n{}\r\n", words.size() + 3 + in_multi,
                         in_multi ? "$7\r\nINMULTI\r\n" : "", ticket.size(), ticket);
    });
    for (const std::string_view word : words) all += fmt::format("${}\r\n{}\r\n", word.size(), word);
  }
  return all.append(bytes);
}

}  // namespace tidecast::resp
