// The input is what a node sends to the client library.
#include "client/wire.hpp"
#include "fuzz/input.hpp"

namespace tidecast::fuzz {
namespace {

bool run(Bytes input) try {
  client::Reply reply;
  for (std::string_view text = to_text(input); !text.empty();) {
    const std::size_t size = client::parse_reply(text, reply);
    if (size == 0) return false;
    require(size <= text.size(), "a reply lies within its bytes");
    client::Reply cut;
    require(client::parse_reply(text.substr(0, size - 1), cut) == 0, "a part of a reply is not a reply");
    if (reply.type == client::Reply::Type::integer) reply.number();
    if (reply.is_error()) reply.word(2);
    reply.items.emplace_back(reply.text);
    for (const auto& item : reply.items) client::Fields(item.value_or("")).number("epoch");
    text.remove_prefix(size);
  }
  return true;
} catch (const Error&) {
  return false;
}

Seeds seeds() {
  return {buffer_of("+OK\r\n:12\r\n-FENCED 7 unknown\r\n*3\r\n:12\r\n$2\r\nab\r\n$-1\r\n"),
          buffer_of("$23\r\nrole:primary\r\nepoch:3\r\n\r\n")};
}

}  // namespace

const Target kReplies{"replies", run, seeds};

}  // namespace tidecast::fuzz
