// LAYOUT, LAYOUTAFTER and LAYOUTS.
#include <fmt/ranges.h>
#include <simdjson.h>

#include <thread>

#include "layouts/declaring.hpp"
#include "resp/connection.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kScanBytes = 1 << 20;

// A scan meets writes that are not committed, so it counts only once they are. If they are taken back
// instead, it stays unfinished.
void run(Declaration::Scan& scan, const table::Table& table, const std::stop_token& stop) try {
  table::Exposure exposure(table.storage());
  bool goes_on = true;
  for (std::optional<std::uint64_t> cursor = 0; cursor && goes_on && !stop.stop_requested();) {
    cursor = table.scan(*cursor, kScanBytes, [&](const table::BareKey& key, const table::Entry& entry) {
      if (key.space == table::Space::user) goes_on = scan.visit(key.bytes, to_text(entry.value));
    });
  }
  for (exposure.on_scanned(); !exposure.is_published() && !stop.stop_requested();)
    std::this_thread::sleep_for(100us);
  scan.is_finished = !stop.stop_requested();
} catch (const table::Exposure::Rewound&) {
  scan.is_finished = false;
} catch (const Error& error) {
  scan.failure = error.what();
}

// The words of either command.
struct LayoutRequest {
  explicit LayoutRequest(Words words);

  Declaration::Kind kind{};
  Words layout;
  SequenceNumber after;
  std::optional<std::string_view> client;
  SequenceNumber claim;
};

LayoutRequest::LayoutRequest(Words words) {
  if (is(words[0], "LAYOUT")) {
    if (is(words[1], "DROP")) {
      fail(
          "ERR a drop needs a number, or a resent copy could remove the next layout: run tidecast layout "
          "drop, "
          "upgrade the library, or put the number from LAYOUTS in LAYOUTAFTER seq DROP pattern");
    }
    const bool adopts = is(words[1], "ADOPT");
    kind = adopts ? Declaration::Kind::adopt : Declaration::Kind::declare;
    layout = words.subspan(adopts ? 2 : 1);
    return;
  }
  after = to_sequence(words[1]);
  words = words.subspan(2);
  if (words.size() >= 5 && is(words[0], "CLAIM")) {
    client = words[1];
    claim = to_claim(words[2]);
    words = words.subspan(3);
  }
  constexpr std::array<std::string_view, 4> kKinds{"DECLARE", "ADOPT", "ACCEPT", "DROP"};
  const auto* const found = std::ranges::find_if(kKinds, [&](auto name) { return is(words[0], name); });
  if (found == kKinds.end())
    fail("ERR LAYOUTAFTER takes {}, not {}", fmt::join(kKinds, ", "), quote(words[0]));
  kind = static_cast<Declaration::Kind>(found - kKinds.begin());
  layout = words.subspan(1);
}

// A login that is limited to some keys leaves a quarter of the room to those that are not.
void check_share(const Scope& scope, const layouts::Layouts& before, const layouts::Layouts& after) {
  constexpr std::size_t kMostLayouts = layouts::Layouts::kMostLayouts / 4 * 3,
                        kMostBytes = kMaxValueBytes / 4 * 3;
  const std::size_t bytes = most_entry_bytes(after);
  if (scope.writable.empty() || bytes <= most_entry_bytes(before)) return;
  if (after.all().size() > kMostLayouts || bytes > kMostBytes) {
    fail(
        "NOPERM a user that is limited to some keys may not take the cluster past {} layouts, or {} bytes of "
        "them",
        kMostLayouts, kMostBytes);
  }
}

}  // namespace

Wait Session::layout(Words words) try {
  const LayoutRequest request(words);
  if (!declaring_) declaring_ = std::make_unique<Declaring>(Declaration(request.kind, request.layout));
  if (request.client) {
    check_key(*request.client);
    scope_.check_name(*request.client);
  }
  // Any drop may have followed another book's write.
  const BookCheck& books = context_.builder.books();
  const Wait wait = advance_declaration(
      words, {.drop_mark = layouts::drop_mark_of(declaring_->declaration.pattern().text()),
              .after = {request.after != 0 && books.is_own(request.after) ? request.after.value : 0},
              .client = request.client ? std::optional<std::string>(*request.client) : std::nullopt,
              .claim = books.own_claim(request.claim)});
  if (wait == Wait::turn) declaring_.reset();
  return wait;
} catch (const Error&) {
  declaring_.reset();
  throw;
}

// The request is offered again after each answer and each scan.
Wait Session::advance_declaration(Words words, const writes::Declarer& declarer) {
  const Declaration& declaration = declaring_->declaration;
  const writes::Outcome outcome = replies_.last_outcome();
  const auto end = [&] {
    replies_.give_number(outcome.number);
    return Wait::turn;
  };
  if (declaring_->layouts) {
    if (!is_internal(outcome.status)) return Wait::turn;  // That is its reply.
    if (outcome.status == writes::Status::confirmed && declaring_->is_last_step) return end();
    if (outcome.reason == writes::GuardReason::changed) {
      if (declaration.drops() && !declaring_->had_layout) return end();
      fail(
          "ERR this pattern has been dropped{}, and a late copy of a command must not undo what followed: to "
          "change its layout now, run tidecast layout, or put the number from LAYOUTS in LAYOUTAFTER seq",
          is(words[0], "LAYOUT") ? "" : " since that number");
    }
  }
  if (const Wait wait = room_to_write(); wait != Wait::nothing) return wait;
  const KnownLayouts::Shared in_force = std::exchange(declaring_->layouts, nullptr);
  const auto submit = [&](std::span<const writes::Clause> clauses, const KnownLayouts::Shared& basis) {
    Buffer request;
    writes::encode_write(clauses, request);
    const writes::Purpose purpose =
        clauses.empty() ? writes::Purpose::question : writes::Purpose::declaration;
    context_.submitter.add_alone(writer_, request, purpose, basis,
                                 std::make_unique<writes::Declarer>(declarer));
    replies_.await();
    return Wait::answers;
  };
  if (!in_force || outcome.status != writes::Status::confirmed) {
    context_.layouts.doubt();
    declaring_->layouts = context_.layouts.newest();
    declaring_->is_last_step = false;
    return submit({}, declaring_->layouts);
  }

  if (declarer.after.value > outcome.number)
    fail("ERR no write has had the number {} yet", declarer.after.value);
  // Only a declaration that holds already needs no right to write, and no refusal may tell of hidden layouts.
  if (hides_layouts(scope_) &&
      !(shows(scope_, declaration.pattern()) && in_force->of_pattern(declaration.pattern().text())))
    scope_.check_write(declaration.pattern());
  const Declaration::Step step = declaring_->declaration.step(*in_force, outcome.number);
  if (!step.scan && !step.next) return end();
  scope_.check_write(declaration.pattern());
  if (!log_command(words)) return Wait::later;
  if (step.scan) return start_scan(step.scan);
  check_share(scope_, *in_force, *step.next);

  std::vector<writes::Clause> puts;
  if (step.next->version() != in_force->version())
    puts.push_back({.verb = writes::Verb::put, .key = layouts::kLayoutsKey, .bytes = step.next->entry()});
  const std::string stamp = fmt::format("{:0{}}", outcome.number, layouts::kUnusedMark.size());
  if (declaration.drops() && step.is_last) {
    puts.push_back({.verb = writes::Verb::put, .key = declarer.drop_mark, .bytes = stamp});
  } else if (declaration.drops() && !step.next->of_pattern(declaration.pattern().text())->is_active) {
    puts.push_back(
        {.verb = writes::Verb::set_default, .key = declarer.drop_mark, .bytes = layouts::kUnusedMark});
  }
  declaring_->layouts = step.next;
  declaring_->is_last_step = step.is_last;
  declaring_->had_layout = in_force->of_pattern(declaration.pattern().text()) != nullptr;
  return submit(puts, in_force);
}

Wait Session::start_scan(const std::shared_ptr<Declaration::Scan>& scan) {
  const Ration::Share turn = context_.services.layout_scans.take();
  if (!turn) return Wait::later;
  launch(
      [scan, turn, &table = context_.services.backend.table()](const Sink&, const std::stop_token& stop) {
        run(*scan, table, stop);
        return std::nullopt;
      },
      BackgroundCommand::Output::encoded);
  return Wait::background;
}

Wait Session::list_layouts(Words /*words*/) {
  const Range entry{layouts::kLayoutsKey};
  const Reading reading = read_table(0, {&entry, 1});
  const std::uint64_t wanted = replies_.last_written();
  if (!reading || reading.sequence < wanted) return refuse_read(reading, wanted);
  patience_.stop();
  const layouts::Layouts& stored = *context_.layouts.take(reading.values[0]);
  const std::optional own = hides_layouts(scope_) ? std::optional(shown_to(scope_, stored)) : std::nullopt;
  const layouts::Layouts& all = own ? *own : stored;
  // As in the feed, a plain connection gets what is not UTF-8 as the values of its bytes.
  const auto is_safe = [&](std::string_view words) { return is_raw() || simdjson::validate_utf8(words); };
  const std::size_t per_byte = is_safe(all.entry()) ? 1 : Encoder::kMostPerByteValue;
  if (!writer_.connection->has_memory_for_reply(per_byte * all.entry().size() +
                                                (2 + 4 * all.all().size()) * Encoder::kMostFraming))
    return Wait::memory;

  Encoder out = replies_.next();
  out.array(1 + all.all().size());
  out.integer(reading.sequence.value);
  for (const layouts::Layout& each : all.all()) {
    out.array(3);
    const std::string words = fmt::to_string(fmt::join(each.words(), " "));
    is_safe(words) ? out.bulk(words) : out.byte_values(words);
    out.bulk(each.is_active ? "active" : "pending");
    out.integer(each.required);
  }
  ++context_.reads_served;
  return Wait::turn;
}

}  // namespace tidecast::resp
