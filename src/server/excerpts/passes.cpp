#include "excerpts/passes.hpp"

#include "base/feed_format.hpp"
#include "base/start_thread.hpp"
#include "excerpts/picker.hpp"

namespace tidecast::excerpts {
namespace {

constexpr Duration kBetweenIdleSteps = 100ms;
constexpr std::size_t kPieceBytes = 128 * 1024;
// Whoever misses a pass through the table waits for all of it. So it begins once no request has come for
// about a twentieth of its time, or for several such pauses in all.
constexpr std::uint64_t kCapacityPerPauseNs = 512;
constexpr int kMostPauses = 8;

snapshot::Scan scan_of(Picker& picker) { return std::bind_front(&Picker::scan, &picker); }

}  // namespace

struct Passes::Request {
  enum class State : std::uint8_t { waiting, riding, ended };

  Request(const std::vector<std::string>& prefixes, const snapshot::Excerpt::ShowLayouts& show,
          std::atomic<std::size_t>& held)
      : excerpt(prefixes, show), bytes_held(held) {}
  Request(const Request&) = delete;
  ~Request() { bytes_held -= charged; }

  // False if that takes it past a limit, and then it frees its steps.
  bool add(const writes::Change& change, const Limits& limits) {
    excerpt.add(change);
    const std::size_t size = excerpt.steps().size(), more = size - std::exchange(charged, size);
    const std::size_t in_all = bytes_held += more;
    if (in_all <= limits.bytes_in_all && size <= limits.bytes_each) return true;
    Buffer().swap(excerpt.steps());
    bytes_held -= std::exchange(charged, 0);
    return false;
  }

  // These are its pass's until it has ended that.
  snapshot::Excerpt excerpt;
  std::atomic<std::size_t>& bytes_held;
  std::size_t charged = 0;
  std::uint64_t last_change = 0;  // So that it gets each once, under however many of its prefixes.
  bool is_too_large = false;
  std::string error;

  State state = State::waiting;  // Under the lock.
};

void Passes::send_alone(const std::vector<std::string>& prefixes, const Sink& sink,
                        const std::stop_token& stop, const snapshot::Excerpt::ShowLayouts& show) {
  Picker picker(table_, prefixes);
  snapshot::ExcerptWriter excerpt(prefixes, sink, show);
  const bool wants_all = std::ranges::any_of(prefixes, &std::string::empty);
  send_([&](Bytes piece) { excerpt.take(piece); }, stop, wants_all ? nullptr : scan_of(picker));
}

bool Passes::send_shared(const std::vector<std::string>& prefixes, const Sink& sink,
                         const std::stop_token& stop, const snapshot::Excerpt::ShowLayouts& show) {
  if (std::ranges::any_of(prefixes, &std::string::empty)) return false;
  const bool scans_table = !Picker::are_covered(table_, prefixes);
  Line& line = lines_[scans_table ? 1 : 0];
  const auto request = std::make_shared<Request>(prefixes, show, bytes_held_);
  std::unique_lock lock(mutex_);
  if (!line.thread.joinable()) {
    line.thread = start_thread("excerpts", cores_, [this, &line, scans_table](const std::stop_token& ended) {
      run(line, scans_table, ended);
    });
  }
  line.waiting.push_back(request);
  line.last_arrival = Clock::now();
  has_requests_.notify_all();

  Buffer idle;
  ExcerptStep::append(idle, ExcerptStep::kIdle);
  const auto has_ended = [&] { return request->state == Request::State::ended; };
  try {
    // The client hears nothing of a pass that is stuck, and so tries another node.
    for (std::uint64_t blocks = line.blocks; !has_ends_.wait_for(lock, stop, kBetweenIdleSteps, has_ended);) {
      if (stop.stop_requested()) fail("ERR the connection is closing");
      lock.unlock();
      if (std::exchange(blocks, line.blocks) != line.blocks) sink(idle);
      lock.lock();
    }
  } catch (const std::exception&) {
    if (!lock) lock.lock();
    end(line, *request);
    throw;
  }
  lock.unlock();

  if (request->is_too_large) return false;
  if (!request->error.empty()) throw Error(request->error);
  // The checksum and the end are in one piece.
  Bytes rest = request->excerpt.steps();
  for (; rest.size() >= 2 * kPieceBytes; rest = rest.subspan(kPieceBytes)) sink(rest.first(kPieceBytes));
  sink(rest);
  return true;
}

void Passes::end(Line& line, Request& request) {
  const Request::State before = std::exchange(request.state, Request::State::ended);
  if (before == Request::State::waiting)
    std::erase_if(line.waiting, [&](const auto& each) { return each.get() == &request; });
  if (before == Request::State::riding && --line.riders == 0) line.pass.request_stop();
}

void Passes::run(Line& line, bool scans_table, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_requests_.wait(lock, stop, [&] { return !line.waiting.empty(); })) {
    const Duration pause(scans_table ? table_.capacity() / kCapacityPerPauseNs : 0);
    const Instant latest = Clock::now() + kMostPauses * pause;
    const auto due = [&] { return std::min(line.last_arrival + pause, latest); };
    while (Clock::now() < due() && !stop.stop_requested())
      has_requests_.wait_for(lock, stop, due() - Clock::now(), [] { return false; });

    const Requests requests = std::exchange(line.waiting, {});
    if (requests.empty()) continue;
    for (const auto& request : requests) request->state = Request::State::riding;
    line.riders = requests.size();
    line.pass = {};
    const std::stop_token abandoned = line.pass.get_token();
    lock.unlock();
    make_pass(line, requests, abandoned);
    lock.lock();
    for (const auto& request : requests) end(line, *request);
    has_ends_.notify_all();
  }
}

void Passes::make_pass(Line& line, const Requests& requests, const std::stop_token& stop) try {
  std::vector<std::string> prefixes;
  PrefixMap<std::vector<Request*>> takers;
  for (const auto& request : requests) {
    std::ranges::copy(request->excerpt.prefixes(), std::back_inserter(prefixes));
    for (const std::string_view prefix : request->excerpt.watched()) takers[prefix].push_back(request.get());
  }
  std::uint64_t changes = 0;
  const auto on_change = [&](const writes::Change& change) {
    ++changes;
    takers.match(change.key, [&](const std::vector<Request*>& all) {
      for (Request* const request : all) {
        if (request->is_too_large || std::exchange(request->last_change, changes) == changes) continue;
        if (request->add(change, limits_)) continue;
        const std::lock_guard lock(mutex_);
        request->is_too_large = true;
        end(line, *request);
        has_ends_.notify_all();
      }
    });
  };
  std::optional<Sequence> last;
  snapshot::ChangeReader reader(on_change, [&](std::optional<Sequence> end) {
    ++line.blocks;
    last = end;
  });
  Picker picker(table_, prefixes);
  send_([&](Bytes piece) { reader.take(piece); }, stop, scan_of(picker));
  if (!last) fail("the snapshot ended early");
  for (const auto& request : requests) {
    if (!request->is_too_large) request->excerpt.finish(*last);
  }
} catch (const std::runtime_error& failure) {
  for (const auto& request : requests) {
    if (!request->is_too_large) request->error = failure.what();
  }
}

}  // namespace tidecast::excerpts
