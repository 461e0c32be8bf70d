// For this layer's tests: a node that says what it is told to.
#pragma once

#include <sys/socket.h>

#include <deque>
#include <mutex>
#include <thread>

#include "base/test_binary.hpp"
#include "base/test_precedence.hpp"
#include "client/connection.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// A primary that gives each command but INFO, NODES, CLIENT and CLAIM its next answer. It serves its
// connections side by side, since a client that finds another node slow opens one more.
class ScriptedNode {
 public:
  static constexpr const char* kHangUp = "hang up";
  static constexpr const char* kSilence = "";
  static constexpr char kStray = '!';  // Before a reply that answers no command, and so gets no sum.

  explicit ScriptedNode(std::deque<std::string> answers, std::string info = "role:primary",
                        std::string_view address = "127.0.0.1:0")
      : listener_(listen_on(Address::parse(address))),
        answers_(std::move(answers)),
        info_(info.find("cluster_id:") == info.npos ? info + "\r\ncluster_id:one" : std::move(info)),
        thread_([this] {
          std::vector<std::jthread> servers;
          while (Fd socket{accept(listener_.get(), nullptr, nullptr)})
            servers.emplace_back([this, socket = std::move(socket)] { serve(socket.get()); });
        }) {}
  ~ScriptedNode() { shutdown(listener_.get(), SHUT_RDWR); }

  // It sees each command first, on a thread of the node's, and may answer it.
  using Override = std::function<std::optional<std::string>(const Reply& command)>;
  void override_with(Override function) {
    const std::lock_guard lock(mutex_);
    override_ = std::move(function);
  }
  // From now on it answers as a node does between its last turn and its exit.
  void begin_to_stop() { is_stopping_ = true; }
  std::string server() const { return local_address(listener_.get()).to_string(); }
  std::vector<std::string> heard() {
    const std::lock_guard lock(mutex_);
    return heard_;
  }

 private:
  void serve(int socket) {
    std::string input;
    std::deque<std::uint32_t> tags;
    std::array<char, 4096> piece{};
    for (ssize_t got = 0; (got = recv(socket, piece.data(), piece.size(), 0)) > 0;) {
      input.append(piece.data(), got);
      Reply command;
      for (std::string resp; const std::size_t size = parse_request(input, resp, command, tags);) {
        const std::string reply = answer(command);
        const bool is_stream = command.items[0] == "EXPORT" || command.items[0] == "SNAPSHOT";
        if (reply == kHangUp) return;
        input.erase(0, size);
        if (reply == kSilence) continue;
        const std::string output = with_sums(reply + "\r\n", tags, is_stream);
        send(socket, output.data(), output.size(), MSG_NOSIGNAL);
      }
    }
  }

  // A binary request is heard as the same in `resp`.
  static std::size_t parse_request(std::string_view input, std::string& resp, Reply& command,
                                   std::deque<std::uint32_t>& tags) {
    if (!input.starts_with(binary::kMarker)) {
      const std::size_t size = parse_reply(input, command);
      if (size == 0) return 0;
      tags.push_back(RequestSum::of(input)->tag);
      command.items.erase(command.items.begin());
      return size;
    }
    std::string_view rest = input;
    resp = binary::take_as_resp(rest);
    if (parse_reply(resp, command) == 0) return 0;
    tags.push_back(std::uint32_t{load<binary::Head>(to_bytes(input).data()).tag});
    return input.size() - rest.size();
  }

  // An answer may hold several replies, or be malformed.
  static std::string with_sums(std::string_view replies, std::deque<std::uint32_t>& tags, bool is_stream) {
    std::string output;
    while (!replies.empty() && !tags.empty()) {
      const bool is_stray = replies.starts_with(kStray);
      replies.remove_prefix(is_stray ? 1 : 0);
      const std::string_view reply = replies.substr(0, size_of_first(replies));
      output.append(reply);
      replies.remove_prefix(reply.size());
      if (is_stray) continue;
      std::array<char, kReplySumBytes> sum;
      output.append(sum.data(), put_reply_sum(sum.data(), message_crc(reply), tags.front()));
      if (!is_stream || !reply.starts_with('$')) tags.pop_front();
    }
    return output.append(replies);
  }

  static std::size_t size_of_first(std::string_view replies) try {
    Reply reply;
    const std::size_t size = parse_reply(replies, reply);
    return size > 0 ? size : replies.size();
  } catch (const Error&) {
    return replies.size();
  }

  std::string answer(const Reply& command) {
    const std::lock_guard lock(mutex_);
    if (const auto reply = override_ ? override_(command) : std::nullopt) return *reply;
    if (is_stopping_) return "-ERR this node is stopping";
    if (command.items[0] == "CLIENT") return "+OK";
    if (command.items[0] == "NODES") return "*0";
    if (command.items[0] == "INFO") return fmt::format("${}\r\n{}", info_.size(), info_);
    if (command.items[0] == "CLAIM" && command.items[2] == "2") return ":3";
    if (command.items[0] == "CLAIM") return command.items[2] == "1" ? ":2" : "-FENCED 1 unknown";
    std::string& line = heard_.emplace_back();
    for (const auto& word : command.items) line.append(line.empty() ? "" : " ").append(*word);
    if (answers_.empty()) return kHangUp;
    std::string next = std::move(answers_.front());
    answers_.pop_front();
    return next;
  }

  Precedence precedence_;  // A search passes over a node that takes 50 ms, and scripts expect their order.
  Fd listener_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  Override override_;
  std::deque<std::string> answers_;
  const std::string info_;
  std::vector<std::string> heard_;
  std::jthread thread_;
};

inline ClientOptions options(std::vector<std::string> servers) {
  return {.servers = std::move(servers), .name = "c", .timeout = 60s, .silence = 60s, .read_timeout = 60s};
}

}  // namespace tidecast::client
