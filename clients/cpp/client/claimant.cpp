#include "client/claimant.hpp"

#include <sys/random.h>

#include "base/types.hpp"
#include "client/connection.hpp"

namespace tidecast::client {

void Claimant::begin(Errand errand) {
  require(errand_ == Errand::none, "a name's last errand is finished first");
  if (token_ == 0) {
    if (getentropy(&token_, sizeof token_) != 0) fail_errno("cannot draw a token");
    token_ = 1 + token_ / 4;
  }
  errand_ = errand;
  holder_ = claim_ != 0 ? std::optional(claim_) : std::nullopt;
  sends_ = 0;
}

std::vector<std::string> Claimant::command(const Roster& roster) {
  ++sends_;
  // No claim has this number, and the refusal names the holder.
  if (!holder_) return {"CLAIM", name_, std::to_string(kMaxSequence)};
  const std::string holder = roster.own(*holder_).text();
  if (errand_ == Errand::release) return {"RELEASE", name_, holder};
  // With its book, it is trusted for longer. The highest number is no write of any book.
  const SequenceNumber since(free_at_, free_at_ == kMaxSequence ? 0 : roster.book_id());
  return {"CLAIM", name_, holder, std::to_string(token_), since.text()};
}

Claimant::Progress Claimant::on_reply(const Reply& reply) {
  if (!reply.is_error()) {
    claim_ = errand_ == Errand::claim ? reply.number() : 0;
    errand_ = Errand::none;
    return Progress::done;
  }
  const bool may_be_applied = holder_ && sends_ > 1;  // By an earlier copy.
  const bool is_free = reply.is_error("OUTDATED");
  if (!is_free && !reply.is_error("FENCED")) {
    if (!may_be_applied) errand_ = Errand::none;
    throw Rejected(std::string(reply.text));
  }
  if (!is_free && reply.word(2).empty()) malformed();
  // No write has the highest number, so no copy with that is applied, and the refusal names a write.
  free_at_ = is_free ? parse_number(reply.word(1)) : kMaxSequence;
  const std::uint64_t successor = is_free ? 0 : parse_number(reply.word(1));
  // If an earlier copy gave this client the name, another has taken or forgotten it since.
  const bool may_have_held = may_be_applied && reply.word(2) == "unknown";
  if (claim_ != 0 || may_have_held) {
    errand_ = Errand::none;
    return Progress::fenced;
  }
  holder_ = successor;
  sends_ = 0;
  return Progress::unfinished;
}

}  // namespace tidecast::client
