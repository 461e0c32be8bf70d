#include "client/read_wire.hpp"

namespace tidecast::client {

void append_sequence(std::string& command, SequenceNumber number) {
  number.book == 0 ? append_number(command, static_cast<std::int64_t>(number))
                   : append_word(command, to_word(number));
}

Reading to_refusal(const Reply& reply, std::string& reason) {
  if (reply.is_error("BEHIND")) return {.refusal = Refusal::behind, .reason = "behind"};
  if (reply.is_error("STALE")) {
    if (reply.word(1).empty()) return {.refusal = Refusal::stale, .reason = "stale"};
    reason = reply.word(1);
    return {.refusal = Refusal::stale, .reason = reason, .age_us = parse_number(reply.word(2))};
  }
  if (reply.is_error("NOINDEX"))
    return {.refusal = Refusal::no_index, .reason = reply.word(1) == "no_room" ? "no_room" : "no_pattern"};
  if (reply.is_farewell()) throw ConnectionLost(std::string(reply.text));
  if (!reply.is_error("ERR")) throw Forbidden(std::string(reply.text));
  if (reply.word(1) == "DISCARDED") {
    return {.refusal = Refusal::discarded, .reason = "discarded"};
  }
  if (reply.word(1) == "busy:") return {.refusal = Refusal::stale, .reason = "busy"};
  if (reply.word(1) == "BADCURSOR") return {.refusal = Refusal::invalid, .reason = "bad_cursor"};
  if (reply.word(1) == "TOOOLD") return {.refusal = Refusal::invalid, .reason = "too_old"};
  if (reply.word(1) == "NEEDSBOOK") return kNeedsBook;
  reason = reply.text;
  return {.refusal = Refusal::invalid, .reason = reason};
}

}  // namespace tidecast::client
