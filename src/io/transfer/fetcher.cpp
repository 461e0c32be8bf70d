#include "transfer/fetcher.hpp"

#include "base/start_thread.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::transfer {
namespace {

using Result = log::FetchEnd::Result;

constexpr std::size_t kBufferBytes = 4 << 20;

}  // namespace

// Each transfer has its own state, so one that was replaced can wind down unseen.
struct Fetcher::Transfer {
  Transfer(Fetcher& owner, const Address& from, MessageKind kind, const Request& asked)
      : donor(from),
        want(kind),
        request(asked),
        log(owner.buffer_, asked.position, owner.progressed_, owner.consumed_) {}

  const Address donor;
  const MessageKind want;
  const Request request;
  std::stop_source stop;
  Intake log;            // Stays empty for a snapshot.
  log::FetchEnd ending;  // Once `log` is closed.
};

Fetcher::Fetcher(const Options& options, table::Table& table, disk::Disk* disk, Doorbell& progressed)
    : options_(options),
      table_(table),
      disk_(disk),
      progressed_(progressed),
      buffer_(kBufferBytes),
      thread_(start_thread("fetcher", options_.cores, [this](const std::stop_token& stop) { run(stop); })) {}

Fetcher::~Fetcher() {
  if (current_) current_->stop.request_stop();
}

void Fetcher::fetch_log(const Address& donor, Epoch epoch, Position from) {
  begin(donor, MessageKind::want_log, {epoch, from});
}

void Fetcher::fetch_snapshot(const Address& donor, Position least_end) {
  begin(donor, MessageKind::want_snapshot, {.position = least_end});
}

void Fetcher::begin(const Address& donor, MessageKind want, const Request& request) {
  cancel_log();
  require(!current_, "no transfer begins before a snapshot's ending is taken");
  current_ = std::make_shared<Transfer>(*this, donor, want, request);
  {
    const std::scoped_lock lock(mutex_);
    next_ = current_;
  }
  has_next_.notify_one();
}

void Fetcher::cancel_log() {
  if (current_ && current_->want == MessageKind::want_log) std::exchange(current_, {})->stop.request_stop();
}

Fetcher::Chunk Fetcher::peek() {
  return current_ ? Chunk{current_->log.position(), current_->log.peek()} : Chunk{};
}

void Fetcher::consume(std::size_t bytes) {
  if (bytes > 0 && current_) current_->log.consume(bytes);
}

std::optional<log::FetchEnd> Fetcher::take_ending() {
  if (!current_ || !current_->log.is_exhausted()) return std::nullopt;
  return std::move(std::exchange(current_, {})->ending);
}

void Fetcher::run(const std::stop_token& stop) {
  for (;;) {
    std::unique_lock lock(mutex_);
    if (!has_next_.wait(lock, stop, [&] { return next_ != nullptr; })) return;
    const std::shared_ptr<Transfer> transfer = std::move(next_);
    lock.unlock();

    transfer->ending = carry_out(*transfer);
    transfer->log.close();
  }
}

log::FetchEnd Fetcher::carry_out(Transfer& transfer) {
  const bool is_log = transfer.want == MessageKind::want_log;
  bytes_received_ = 0;
  const Instant asked = Clock::now();
  try {
    Inlet inlet(options_, transfer.donor, transfer.want, transfer.request, transfer.stop.get_token());
    if (is_log) {
      transfer.log.fill(inlet, transfer.stop.get_token(), [&](std::size_t size) { bytes_received_ += size; });
      return {Result::log_gone};
    }
    const log::Point end = receive_snapshot(inlet, transfer.stop);
    snapshot_bytes_ += bytes_received();
    snapshot_time_ = snapshot_time() + (Clock::now() - asked);
    return {Result::loaded, end};
  } catch (const std::exception& error) {
    return {.result = Result::failed,
            .cause = fmt::format("cannot fetch {} from {}: {}", is_log ? "the log" : "a snapshot",
                                 transfer.donor.to_string(), error.what())};
  }
}

// Under heavy writes the loader is the bottleneck, so a second thread receives and decrypts for it.
log::Point Fetcher::receive_snapshot(Inlet& inlet, std::stop_source& stop) {
  Doorbell filled;
  Intake intake(buffer_, {}, filled, consumed_);
  std::string cause = "the donor sent something other than a snapshot";  // Once `intake` is closed.
  const std::jthread receiver([&](const std::stop_token& loader_left) {
    const std::stop_callback hang_up(loader_left, [&] { stop.request_stop(); });
    try {
      intake.fill(inlet, stop.get_token(), [&](std::size_t size) { bytes_received_ += size; });
    } catch (const std::exception& error) {
      cause = error.what();
    }
    intake.close();
  });

  log::Point end;
  const auto load_and_save = [&](const Sink& save) {
    end = load_snapshot([&](MutableBytes out) {
      if (!intake.read(out)) fail("{}", cause);
      save(out);
    });
  };
  if (disk_) {
    disk_->receive_snapshot(load_and_save);
  } else {
    load_and_save([](Bytes) {});
  }
  return end;
}

log::Point Fetcher::load_snapshot(const Source& source) {
  const std::uint64_t capacity = snapshot::read_preamble(source).capacity;
  if (capacity != table_.capacity()) {
    fail("its table has a capacity of {} bytes, and this node's {}: give every node the same memory",
         capacity, table_.capacity());
  }
  return snapshot::load(source, table_);
}

}  // namespace tidecast::transfer
