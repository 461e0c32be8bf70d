// How a node finds where its log parts from a primary's, however many epochs lie between them.
//
// A History will not do for that. Any number of elections may pass with no epoch opening, and each pushes an
// older epoch out of the history of the log's end: at last even the one that holds the newest write.
#pragma once

#include <map>
#include <vector>

#include "log/point.hpp"

namespace tidecast::log {

// Some of a log's epochs in a row, oldest first.
struct Excerpt {
  static constexpr std::size_t kMost = 47;  // Fits in a welcome.

  std::span<const EpochStart> starts;
  bool is_oldest = false;  // The log's node knows of none before them.
  Stretch reign;           // The last of the node that asks, which may be before them too, or zeros.
};

// The epochs of a node's own log, oldest first, with none left out.
//
// Invariant: it holds the history of the point that the table has applied, and every epoch after that.
class Epochs {
 public:
  explicit Epochs(const History& applied) : starts_(applied.entries().begin(), applied.entries().end()) {}

  std::span<const EpochStart> entries() const { return starts_; }
  // The table has applied the log up to `applied`.
  void push(const EpochStart& start, Position applied);
  void truncate(Position end);

  // No more than a history holds. It shows whether the log has that epoch, and where it ends. Zero asks for
  // the newest.
  Excerpt excerpt(Epoch about) const;

 private:
  std::vector<EpochStart> starts_;
};

// How far two logs are equal.
struct Shared {
  Position most;
  // Otherwise they have no epoch in common that both still know of, and may part anywhere up to `most`.
  bool is_exact = false;
  bool operator==(const Shared&) const = default;
};

// What the excerpts so far have shown of the log of one epoch's primary.
class Outline {
 public:
  explicit Outline(Epoch epoch) : epoch_(epoch) {}

  void add(const Excerpt& excerpt);
  bool has_opening() const { return stretches_.contains(epoch_); }
  const EpochStart& opening() const { return stretches_.at(epoch_).start; }

  // With the log that has the epochs `own`, and ends at `end`. Empty if that takes another excerpt.
  std::optional<Shared> compare(std::span<const EpochStart> own, Position end);
  // The epoch which that excerpt must be about, or zero.
  Epoch question() const { return question_; }

 private:
  Epoch epoch_;
  std::map<Epoch, Stretch> stretches_;
  std::optional<EpochStart> oldest_;
  Epoch question_;
};

}  // namespace tidecast::log
