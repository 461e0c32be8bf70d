#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/io.hpp"
#include "resp/replies.hpp"

namespace tidecast::resp {

// A command that blocks, run on a thread of its own. Its reply is a run of bulk strings and one last value.
class BackgroundCommand {
 public:
  // Gives each bulk string to the sink, which blocks while the client lags and throws once it has gone.
  // Returns the integer that ends the reply, or nothing for +OK. Throws an Error for the client.
  using Job = std::function<std::optional<std::uint64_t>(const Sink&, const std::stop_token&)>;

  // With `encoded`, the job gives the sink the whole reply as RESP, or throws before it gives anything.
  enum class Output : std::uint8_t { bulk_strings, encoded };

  // `notify` is called from the command's thread whenever collect() has something new.
  BackgroundCommand(Job job, Output output, std::span<const int> cores, std::function<void()> notify);

  // Encodes what is ready. True once that includes the end.
  bool collect(Replies& replies);
  // Asks the job to end. True once it has.
  bool cancel();

 private:
  void run(const Job& job, std::span<const int> cores, const std::stop_token& stop);
  void offer(Bytes piece, const std::stop_token& stop);

  const Output output_;
  std::function<void()> notify_;
  std::mutex mutex_;
  std::condition_variable_any collected_;
  Buffer pieces_;
  std::vector<std::size_t> piece_sizes_;
  std::optional<std::uint32_t> crc_;  // Of all the pieces of an encoded reply.
  bool ended_ = false;
  std::optional<std::uint64_t> result_;
  std::string error_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace tidecast::resp
