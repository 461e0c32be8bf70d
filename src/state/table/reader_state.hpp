#pragma once

#include <immintrin.h>

#include <algorithm>
#include <thread>

#include "layouts/field_reader.hpp"
#include "table/lister.hpp"
#include "table/own_reader.hpp"
#include "table/shadow.hpp"
#include "table/source.hpp"
#include "table/viewer.hpp"
#include "tidecast/reader.hpp"

namespace tidecast {

// The table that a Reader has open, and how its reads wait.
struct Reader::State {
  // A write that takes longer than this has probably lost its core, perhaps to this very reader.
  static constexpr Duration kYieldAfter = 50us;
  // A refused reader makes way this often for a new table. Shorter silences, the usual kind, cost no system
  // call.
  static constexpr Duration kFollowEvery = 2ms;

  static constexpr Reading kOtherClock{.refusal = Refusal::stale, .reason = "other_clock"};

  // What the reads of one call share while they are refused.
  struct Waiting {
    Instant start;
    std::optional<Instant> busy_since;
  };

  explicit State(const std::filesystem::path& path, const table::Shadow* writers = nullptr)
      : shadow(writers),
        source(table::Source::of(std::filesystem::absolute(path), writers != nullptr)),
        table(source->open()),
        viewers{table::Viewer(view()), table::Viewer(view())} {
    if (!may_use(*table)) throw std::runtime_error(path.string() + " is another table");
  }

  explicit State(std::shared_ptr<table::Source> opened)
      : shadow(nullptr),
        source(std::move(opened)),
        table(source->newest()),
        viewers{table::Viewer(view()), table::Viewer(view())} {}

  bool may_use(const table::MappedTable& opened) const { return !shadow || shadow->fits(opened.view()); }
  table::View view() const { return table->view().with(shadow); }

  // Reads take turns with two viewers, since a read's keys may lie in the result of the one before.
  table::Viewer& next_viewer() { return viewers[++reads % viewers.size()]; }

  static layouts::FieldReader::Read ranges_of(Reader& reader) {
    return [&reader](std::span<const Query> queries) { return reader.read_batch(queries); };
  }

  std::uint64_t work() const { return viewers[0].work() + viewers[1].work(); }

  template <class Part>
  void announce(std::span<const Part> parts) {
    viewers[0].announce(parts);
  }

  // True if it moved to a new table.
  bool follow(Instant now) {
    const Instant deadline(Duration(table->view().header().deadline_ns.load(std::memory_order_relaxed)));
    if (table->shares_our_clock() && now - kFollowEvery < deadline) return false;
    auto newer = source->after(*table);
    if (!newer || !may_use(*newer)) {
      if (now < next_look) return false;
      next_look = now + kFollowEvery;
      source->make_way();
      return false;
    }
    table = std::move(newer);
    for (table::Viewer& viewer : viewers) viewer.move_to(view());
    lister.leave_table();
    return true;
  }

  // A table on another clock has a deadline that means nothing here.
  bool is_served(const Reading& reading) const { return reading && table->shares_our_clock(); }

  // Before each try, which takes the result for `now`. The node's own readers leave this to their sessions.
  Instant admit(const Waiting& waiting, Instant now) {
    age_us = table::Viewer::age_us(table->view(), waiting.start);
    const bool may_try =
        table->view().header().confirms(waiting.start) || shadow || await_confirmation(waiting.start);
    return may_try && (age_us <= usual_age_us || admits_older(waiting.start)) ? now
                                                                              : table::Viewer::kUnconfirmed;
  }
  [[gnu::noinline, gnu::cold]] bool admits_older(Instant start) {
    return table::Viewer::is_proven(table->view(), start, age_us) && age_us <= max_age_us;
  }
  Instant admit(const Waiting& waiting) { return admit(waiting, waiting.start); }
  // After a try that was served.
  void stamp(Reading& reading) const { reading.age_us = age_us; }

  // For as long as the staleness bound, whatever the patience.
  [[gnu::noinline]] bool await_confirmation(Instant start) const {
    const table::Header& header = table->view().header();
    while (!header.confirms(start)) {
      const Instant now = Clock::now(), deadline(Duration(header.deadline_ns.load()));
      const Instant proven(Duration(std::max<std::int64_t>(header.proven_ns, 0)));
      if (now >= deadline || now - start >= deadline - proven || !table->shares_our_clock()) return false;
      now - start > kYieldAfter ? std::this_thread::yield() : _mm_pause();
    }
    return true;
  }

  // Tries again until `reading` is served, or refused for good, or the patience has run out.
  template <class Result, class Retry>
  void persist(Result& reading, Waiting& waiting, Retry retry) {
    const std::uint64_t work_before = work();
    for (bool has_retried = false;; has_retried = true) {
      if (reading) stamp(reading);
      if (reading.refusal == Refusal::stale && age_us > max_age_us)
        static_cast<Reading&>(reading) = table::Viewer::too_old(view(), Clock::now(), age_us);
      if (reading.refusal == Refusal::stale && table->has_let_go())
        reading.reason = table::name(table->last_condition());
      if (!table->shares_our_clock()) static_cast<Reading&>(reading) = kOtherClock;
      if (reading.refusal != Refusal::stale && reading.refusal != Refusal::behind) return;
      if (reading.reason == kImporting) return;
      const Instant now = Clock::now();
      if (reading.refusal != Refusal::stale || !follow(now)) {
        if (reading.refusal == Refusal::stale && source->meets_other_layout())
          reading.reason = "other_format";
        const bool busy = reading.reason == table::Viewer::kBusy;
        if (busy && !waiting.busy_since) waiting.busy_since = now;
        const bool rides_out =
            busy && work() - work_before < most_spun_work &&
            (!has_retried || now - *waiting.busy_since < table::Viewer::ride_out(table->view()));
        if (now - waiting.start >= patience && !rides_out) return;
        if (busy && has_retried) await_publication(now - *waiting.busy_since);
        _mm_pause();
      }
      reading = retry(admit(waiting, Clock::now()));
    }
  }

  // Briefly. Copying again any sooner would only take cache lines from the writer.
  void await_publication(Duration waited) const {
    constexpr int kMostSpins = 32;
    const auto& applied = table->view().header().applied;
    const std::uint64_t seen = applied.load(std::memory_order_relaxed);
    if (waited > kYieldAfter) std::this_thread::yield();
    for (int spin = 0; spin < kMostSpins && applied.load(std::memory_order_relaxed) == seen; ++spin)
      _mm_pause();
  }

  const table::Shadow* shadow;
  const std::shared_ptr<table::Source> source;
  std::shared_ptr<const table::MappedTable> table;
  std::array<table::Viewer, 2> viewers;
  std::size_t reads = 0;
  table::Lister lister;
  std::string prefix;  // A copy, since the caller's may lie in the last page.
  layouts::FieldReader fields{layouts::FieldReader::Lifetime::two_reads};
  struct Finding;
  std::shared_ptr<Finding> finding;  // From the first find() on.
  Duration patience = 1ms;
  std::uint64_t age_us = 0, max_age_us = UINT64_MAX;        // The first is that of the last try.
  std::uint64_t usual_age_us = table::Viewer::kUsualAgeUs;  // Or that limit, if it is less.
  std::uint64_t most_spun_work = UINT64_MAX;                // By one read, beyond its patience.
  Instant next_look;
};

}  // namespace tidecast
