// LAYOUT and LAYOUTS.
#include <fmt/ranges.h>

#include <thread>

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

}  // namespace

Wait Session::layout(Words words) try {
  if (!declaring_) declaring_ = std::make_unique<Declaring>(Declaration(words.subspan(1)));
  const Wait wait = advance_declaration(words);
  if (wait == Wait::turn) declaring_.reset();
  return wait;
} catch (const Error&) {
  declaring_.reset();
  throw;
}

// The request is offered again after each answer and each scan.
Wait Session::advance_declaration(Words words) {
  if (declaring_->layouts && !is_internal(replies_.last_outcome().status))
    return Wait::turn;  // That is its reply.
  if (const Wait wait = room_to_write(); wait != Wait::nothing) return wait;
  const KnownLayouts::Shared in_force = std::exchange(declaring_->layouts, nullptr);
  if (!in_force || replies_.last_outcome().status != writes::Status::confirmed) {
    context_.layouts.doubt();
    declaring_->layouts = context_.layouts.newest();
    return submit_for_layouts({}, writes::Purpose::question, declaring_->layouts);
  }

  const std::uint64_t number = replies_.last_outcome().number;
  const Declaration::Step step = declaring_->declaration.step(*in_force, number);
  if (!step.scan && !step.next) {
    replies_.give_number(number);
    return Wait::turn;
  }
  scope_.check_write(declaring_->declaration.pattern());
  if (!log_command(words)) return Wait::later;
  if (step.scan) return start_scan(step.scan);
  declaring_->layouts = step.next;
  const writes::Clause put{
      .verb = writes::Verb::put, .key = layouts::kLayoutsKey, .bytes = step.next->entry()};
  return submit_for_layouts({&put, 1}, writes::Purpose::declaration, in_force);
}

Wait Session::submit_for_layouts(std::span<const writes::Clause> clauses, writes::Purpose purpose,
                                 const KnownLayouts::Shared& basis) {
  Buffer request;
  writes::encode_write(clauses, request);
  context_.submitter.add_alone(writer_, request, purpose, basis);
  replies_.await();
  return Wait::answers;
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
  const layouts::Layouts& all = *context_.layouts.take(reading.values[0]);
  if (!writer_.connection->has_memory_for_reply(all.entry().size() +
                                                (2 + 4 * all.all().size()) * Encoder::kMostFraming))
    return Wait::memory;

  Encoder out = replies_.next();
  out.array(1 + all.all().size());
  out.integer(reading.sequence.value);
  for (const layouts::Layout& each : all.all()) {
    out.array(3);
    out.bulk(fmt::to_string(fmt::join(each.words(), " ")));
    out.bulk(each.is_active ? "active" : "pending");
    out.integer(each.required);
  }
  ++context_.reads_served;
  return Wait::turn;
}

}  // namespace tidecast::resp
