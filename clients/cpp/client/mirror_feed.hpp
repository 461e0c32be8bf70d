#pragma once

#include "client/mirror_copy.hpp"
#include "client/write_stream.hpp"

namespace tidecast::client {

// Fills a MirrorCopy, and moves it along the feed. For one thread. It throws what a WriteStream does.
class MirrorFeed {
 public:
  // `copy` must outlive this.
  MirrorFeed(Origin origin, MirrorCopy& copy, Round::Proof least_proof = FeedOptions().least_proof);
  MirrorFeed(const MirrorFeed&) = delete;
  MirrorFeed& operator=(const MirrorFeed&) = delete;

  // False if there is no file. Otherwise the copy stands at `cursor` if that is given.
  bool start_from_file(const std::optional<Cursor>& cursor = {});
  // Also for starting again. The copy changes only once the snapshot is known to be acknowledged.
  void start_from_snapshot();

  // Applies the next write, and tells what it did. Nothing if none has come by `deadline`.
  std::optional<Event<Update>> next(const Deadline& deadline);
  // Applies the writes of the next reply, if it comes soon.
  void keep_up();

  const WriteStream& stream() const { return *stream_; }
  // Whether only a new start can help.
  bool has_failed() const { return failure_ || stream_->has_failed(); }
  // Throws what has torn the copy, if anything has.
  void require_whole() const {
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  // A key that the present write has changed. Its earlier value lies in `befores_`, since that may grow.
  struct Touched {
    std::uint64_t hash;
    std::string_view key;
    std::optional<std::pair<std::size_t, std::size_t>> before;
  };

  MirrorImage export_from(const std::string& server, ClusterId book, Duration& spent) const;
  void install(MirrorImage image, std::unique_ptr<WriteStream> stream);
  void watch_discards();
  void fetch_discards();
  const Event<Change>* peek(const Deadline& deadline);
  bool is_shown(const Event<Change>& write) const;
  void apply(MirrorCopy::Edit& edit, const Event<Change>& write, auto apply_change);
  void apply_silently(MirrorCopy::Edit& edit, const Event<Change>& write);
  Touched& touch(std::uint64_t hash, std::string_view key, std::uint64_t write);
  void copy_afters();
  std::uint64_t look_ahead(std::size_t change);

  const Origin origin_;
  MirrorCopy& copy_;
  const FeedOptions options_;
  std::unique_ptr<WriteStream> stream_;
  Sequence watched_;  // The stream's reach at the last look.
  Instant discards_due_{};
  std::vector<std::uint64_t> hashes_;  // Of the stream's changes.
  std::vector<Touched> touched_;
  bool has_removed_ = false;  // The present write has.
  std::string befores_, afters_;
  std::vector<Update> updates_;
  std::exception_ptr failure_;  // That has torn the copy.
};

}  // namespace tidecast::client
