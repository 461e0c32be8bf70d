#include "resp/background_command.hpp"

#include "base/error.hpp"
#include "base/resp_sums.hpp"
#include "base/threads.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kMostWaitingBytes = 256 * 1024;
constexpr std::size_t kMostWaitingPieces = 4096;

}  // namespace

BackgroundCommand::BackgroundCommand(Job job, Output output, std::span<const int> cores,
                                     std::function<void()> notify)
    : output_(output),
      notify_(std::move(notify)),
      thread_([this, job = std::move(job), cores](const std::stop_token& stop) { run(job, cores, stop); }) {}

void BackgroundCommand::run(const Job& job, std::span<const int> cores, const std::stop_token& stop) {
  std::optional<std::uint64_t> result;
  std::string error;
  try {
    place_thread("command", cores);
    result = job([&](Bytes piece) { offer(piece, stop); }, stop);
  } catch (const std::runtime_error& failure) {
    error = with_code(failure.what());
  }
  {
    const std::lock_guard lock(mutex_);
    result_ = result;
    error_ = std::move(error);
    ended_ = true;
  }
  notify_();
}

void BackgroundCommand::offer(Bytes piece, const std::stop_token& stop) {
  if (output_ == Output::encoded) crc_ = message_crc(to_text(piece), crc_.value_or(0));
  {
    std::unique_lock lock(mutex_);
    collected_.wait(lock, stop, [&] {
      return pieces_.size() < kMostWaitingBytes && piece_sizes_.size() < kMostWaitingPieces;
    });
    if (stop.stop_requested()) fail("ERR the connection is closing");
    append(pieces_, piece);
    piece_sizes_.push_back(piece.size());
  }
  notify_();
}

bool BackgroundCommand::collect(Replies& replies) {
  Encoder out = replies.next();
  const std::lock_guard lock(mutex_);
  std::string_view rest = to_text(pieces_);
  for (const std::size_t size : piece_sizes_) {
    if (output_ == Output::encoded) {
      out.encoded(rest.substr(0, size));
    } else {
      const std::size_t before = replies.encoded_bytes();
      out.bulk(rest.substr(0, size));
      replies.end_reply(before);
    }
    rest.remove_prefix(size);
  }
  pieces_.clear();
  piece_sizes_.clear();
  collected_.notify_one();
  if (!ended_) return false;
  const std::size_t before = replies.encoded_bytes();
  if (!error_.empty()) {
    out.error(error_);
  } else if (result_) {
    out.integer(*result_);
  } else if (output_ == Output::bulk_strings) {
    out.status("OK");
  } else if (crc_) {
    replies.end_summed_reply(*crc_);
    return true;
  }
  replies.end_reply(before);
  return true;
}

bool BackgroundCommand::cancel() {
  thread_.request_stop();
  const std::lock_guard lock(mutex_);
  return ended_;
}

}  // namespace tidecast::resp
