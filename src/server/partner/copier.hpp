#pragma once

#include <thread>

#include "base/feed_format.hpp"
#include "base/formats.hpp"
#include "base/spsc_queue.hpp"
#include "client/feed.hpp"
#include "partner/access.hpp"
#include "partner/complaint.hpp"

namespace tidecast::partner {

// Fetches the other site's acknowledged records, on a thread of its own. It never gives up.
class Copier {
 public:
  // It rings `news` when it has records.
  Copier(const config::Config& config, Doorbell& news);

  // These are for the node's thread.

  // Drops all that it has fetched, and starts again after `cursor`, if there is one. It takes no record of
  // a later `format`.
  void restart(std::optional<Cursor> cursor, Format format = 0);
  void set_asks_capacity(bool asks) { asks_capacity_ = asks; }
  // The other site's, while it is asked for. It covers any rise whose record the fetched ones lack.
  std::uint64_t capacity() const { return capacity_; }
  // Whole records, in order. Valid until the next call of any of these.
  Bytes fetched();
  void consume(std::size_t bytes) { consumed_ += bytes; }

  // Any thread.
  std::string complaint() const { return complaint_.get(); }
  // The other site has said that it cannot give the next record.
  bool is_stranded() const { return is_stranded_; }
  std::uint64_t bytes_fetched() const { return bytes_fetched_; }
  void request_stop() { thread_.request_stop(); }

 private:
  struct Job {
    std::uint64_t number = 0;
    std::optional<Cursor> cursor;
    Format format = 0;
    client::CursorTime time{};
  };
  struct Piece {
    std::uint64_t job = 0;
    Buffer records;
  };

  void work(const std::stop_token& stop);
  // Until the job is replaced. It keeps the job's cursor after what it has passed on.
  void fetch(Job& job, const std::stop_token& stop);
  bool is_wanted(const Job& job, const std::stop_token& stop) const;
  void rest(Duration most, const Job& job, const std::stop_token& stop);
  void complain(std::string_view text, bool is_stranded = false);

  SpscQueue<Piece, 64> pieces_;
  Doorbell bell_;
  const config::Site& settings_;
  Doorbell& news_;
  Replaceable<Job> job_{std::make_shared<const Job>()};
  std::atomic<std::uint64_t> jobs_{0};
  std::size_t consumed_ = 0;  // Of the first piece.
  Complaint complaint_;
  Instant complained_;
  std::atomic<bool> asks_capacity_{false};
  std::atomic<std::uint64_t> capacity_{0};
  std::atomic<bool> is_stranded_{false};
  std::atomic<std::uint64_t> bytes_fetched_{0};
  std::jthread thread_;
};

}  // namespace tidecast::partner
