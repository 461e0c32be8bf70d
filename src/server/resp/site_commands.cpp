// The commands of two sites. See docs/guide/two-sites.md.
#include "resp/connection.hpp"
#include "resp/primacy.hpp"
#include "resp/sequence_word.hpp"

namespace tidecast::resp {
namespace {

using Kind = site::Order::Kind;

constexpr Duration kLongestWait = 60s;

site::Order parse_order(Words words) {
  const auto are = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::equal(words, names, [](auto word, auto name) { return is(word, name); });
  };
  if (are({"PAIR", "STRICT"})) return {.kind = Kind::pair, .strict = true};
  if (are({"PAIR", "LOOSE"})) return {.kind = Kind::pair, .strict = false};
  if (are({"SWITCH"})) return {.kind = Kind::switch_over};
  if (are({"PROMOTE"})) return {.kind = Kind::promote};
  if (are({"PROMOTE", "STOPPED"})) return {.kind = Kind::promote, .other_is_stopped = true};
  if (are({"ALONE", "NEVERPROMOTED"})) return {.kind = Kind::alone};
  fail("ERR SITE takes PAIR STRICT, PAIR LOOSE, SWITCH, PROMOTE [STOPPED] or ALONE NEVERPROMOTED");
}

}  // namespace

Wait Session::site(Words words) {
  if (is(words[1], "ASK") && words.size() == 3) return answer_site(words[2]);
  if (role_ != Role::admin) fail("NOPERM SITE needs the admin role");
  if (words.size() >= 4 && is(words[words.size() - 2], "TICKET")) {
    spend_ticket(words.back());
    words = words.first(words.size() - 2);
  }
  const site::Order order = parse_order(words.subspan(1));
  if (!has_spent_ticket_) {
    fail(
        "ERR SITE needs a ticket, or a resent copy could undo a later order: end it with TICKET and the "
        "reply of TICKET, or run tidecast site");
  }
  if (!log_command(words)) return Wait::later;
  launch_tickets();
  if (context_.services.backend.ticket_roll.is_of_earlier_reign(stubs_.oldest())) fail("NOTPRIMARY");
  return start_background(
      [&backend = context_.services.backend, order](const Sink&, const std::stop_token& stop) {
        return backend.order_site(order, stop).value;
      });
}

// An answer gives a lease, and so delays a promotion.
Wait Session::answer_site(std::string_view question) {
  if (!inquiry_) {
    if (!may_copy(role_)) fail("NOPERM SITE ASK needs the partner role");
    if (question.size() < sizeof(site::Question)) fail("ERR that is no question of a site of this release");
    inquiry_ = std::make_shared<Inquiry>(load<site::Question>(to_bytes(question).data()),
                                         [&context = context_] { context.bring_news(); });
    context_.services.backend.inquire(inquiry_);
  }
  if (!inquiry_->is_done) return Wait::background;
  const std::shared_ptr<Inquiry> done = std::exchange(inquiry_, nullptr);
  if (done->answer) {
    replies_.next().bulk(to_text(bytes_of(*done->answer)));
  } else {
    replies_.next().error(done->has_met_primary ? "TRYAGAIN this site cannot answer yet" : "NOTPRIMARY");
  }
  return Wait::nothing;
}

Wait Session::wait_remote(Words words) {
  const SequenceNumber named = to_sequence(words[1]);
  const Duration most = to_number(words[2], "a wait in milliseconds", 0, kLongestWait / 1ms) * 1ms;
  RemoteWait wait = std::exchange(remote_wait_, std::nullopt).value_or(RemoteWait{context_.now, named});
  SequenceNumber& wanted = wait.wanted;
  const auto park = [&](Wait until) {
    remote_wait_ = wait;
    return until;
  };

  if (state_wanted_ && !context_.services.backend.refresh(*state_wanted_)) return park(Wait::progress);
  const bool is_state_fresh = std::exchange(state_wanted_, std::nullopt).has_value();

  Backend& backend = context_.services.backend;
  const std::optional<Sequence> confirmed = backend.confirmed_by_partner();
  // A pool may have sent the caller's write on another connection, or to another primary.
  if (wanted == 0 && (confirmed || replies_.has_probe())) {
    if (const Wait room = replies_.has_probe() ? Wait::nothing : room_to_write(); room != Wait::nothing)
      return park(room);
    const std::optional<bool> is_primary = prove_primacy(context_, writer_, replies_);
    if (!is_primary) return park(Wait::answers);
    if (!*is_primary) {
      backend.expect_to_lead_a_pair();
      fail("NOTPRIMARY");
    }
    if (const Reading now = context_.reader.read_ranges_after(0, {})) {
      wanted = SequenceNumber(std::max(now.sequence.value, replies_.last_outcome().number),
                              context_.table.header().book);
    }
  }
  // The partner also acknowledges the records that skip numbers, and only the table tells those apart.
  const Reading reading = context_.reader.read_ranges_after(wanted, {});
  if (reading.refusal == Refusal::discarded)
    fail("DISCARDED the number {} was given up, so its write may be lost", wanted.value);
  if (reading.refusal == Refusal::invalid)
    fail("{}", reading.reason == "too_old" ? kTooOldError : kNeedsBookError);
  if (confirmed && wanted != 0 && confirmed->value >= wanted && reading) {
    replies_.next().integer(confirmed->value);
    return Wait::nothing;
  }
  const bool is_over = context_.now >= wait.began + most || writer_.connection->has_hung_up();
  if (!confirmed || is_over) {
    if (!is_state_fresh && !has_fresh_state()) return park(Wait::progress);
    backend.expect_to_lead_a_pair();
  }
  if (!is_over) return park(Wait::changes);
  fail("BEHIND {} the other site is not known to have write {}", confirmed.value_or(Sequence{}).value,
       wanted.value);
}

}  // namespace tidecast::resp
