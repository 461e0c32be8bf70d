#pragma once

#include <string>
#include <variant>

#include "base/feed_format.hpp"
#include "site/arrears.hpp"
#include "site/copier.hpp"
#include "site/messages.hpp"
#include "site/status.hpp"

namespace tidecast::site {

// One primary's dealings with the other site and with the operator, without I/O. What outlasts its reign is
// in the log's site records, and it says when to add one. See docs/design/sites.md.
class Liaison {
 public:
  struct Settings {
    ClusterId own;
    std::uint64_t reign = 0;  // Random.
    Duration lease{};
    Duration staleness{};

    bool suit_a_strict_pair() const;
  };
  // Of an open epoch.
  struct Progress {
    Position acknowledged_end;
    Sequence acknowledged;
    log::Hashed applied;
    Instant vouched;  // No later primary had been elected by then.
  };

  // `end` is that of the primary's log, and follows it.
  Liaison(const Settings& settings, const log::Point& end, Instant elected)
      : settings_(settings), end_(end), copier_(end), last_answered_(elected) {}

  Role role() const { return role_of(end_.site, settings_.own); }
  Status status(Instant now) const;

  // Empty unless this site is live. Answers may be lost, late, repeated, or from any cluster.
  std::optional<Question> ask(Instant now) const;
  void hear(Instant now, const Answer& answer);
  // The partner has acknowledged every write up to here that was not discarded. Zero while there is none.
  Sequence confirmed() const { return confirmed_; }

  // `arrived` was read after the question was received. Empty if the answer must wait.
  std::optional<Answer> answer(Instant now, const Question& question, Instant arrived);
  // Where the copy ends, if this site is warm.
  std::optional<Cursor> cursor() const;
  // Whether the live site's log has nothing that follows that cursor, for good.
  void set_stranded(bool is_stranded) { is_stranded_ = is_stranded; }

  // Both throw an Error for the operator. The first returns what the second takes.
  std::uint64_t begin(Instant now, const Order& order);
  // The number of the order's site record, once that is acknowledged.
  std::optional<Sequence> result(std::uint64_t order) const;

  // The rest is for the primary.

  // Throws an Error for the operator if a partner could not copy records of that format.
  void check_upgrade(Instant now, Format format) const;

  // Until then it need call nothing, so a cluster with no second site pays for none of this.
  bool is_engaged() const { return end_.site || other_; }
  void on_progress(const Progress& progress);
  void poll(Instant now);
  // Why the site may serve neither reads nor writes.
  std::optional<table::Condition> closed(Instant now) const;
  // A question can be answered only once a frame that was stamped after this has been confirmed.
  Instant last_asked() const { return last_asked_; }
  // A site record is due, so no write or copy may be admitted.
  bool is_draining() const { return state_ == State::draining; }
  bool is_settled() const { return progress_.acknowledged_end >= settles_at_; }
  // Once the table has applied all that was admitted: the record to log at once, unless that must wait.
  std::optional<Entry> take_entry(Instant now, std::int64_t unix_ns);
  // After each site record, its own or a copy.
  void on_logged(const log::Site& before);
  Copier& copier() { return copier_; }

 private:
  // Of the next site record. docs/design/states.md has the transitions.
  enum class State { idle, outwaiting, draining, settling };
  struct Other {
    ClusterId cluster;
    Instant heard;
    Sequence acknowledged;
    std::uint64_t skipped = 0;
  };

  // What the live site has said of the pairing.
  struct Word {
    log::Site site;
    Sequence acknowledged;
    Instant arrived;
  };

  void enter(Instant now, State next);
  // The last site record, or the one that a log without any stands for.
  log::Site site() const;
  // The newest answer, if it is the partner's and agrees on the moves.
  const Answer* partners_answer() const;
  // `ahead_`, if no other copy was heard since, and no later primary can have given it what this log lacks.
  const Other* copy_ahead() const;
  bool is_timely(Instant now, const Answer& answer) const;
  std::optional<table::Condition> closed_by(Instant now, const log::Site& site) const;
  // One that needs no order.
  std::optional<Entry> due_entry() const;
  void check_promotion(Instant now, const Order& order) const;
  void check_partner(Instant now, const Order& order) const;
  std::optional<Entry> ordered_entry(Instant now, std::int64_t unix_ns) const;
  void give_up(Instant now, std::string why);

  const Settings settings_;
  const log::Point& end_;
  Progress progress_;
  Copier copier_;
  Arrears arrears_;

  State state_ = State::idle;
  Instant entered_;
  std::optional<Order> order_;  // That the state is working for.
  std::uint64_t orders_ = 0;
  Sequence end_of_order_;
  std::variant<std::monostate, Sequence, std::string> outcome_;  // Of the last.

  // At most one site record is unacknowledged. This is where it ends, and the one before it.
  Position settles_at_;
  log::Site before_;

  std::optional<Other> other_;
  std::optional<Answer> heard_;  // The newest from a copy of this site's own history.
  Instant met_;                  // When the primary that gave it was first heard.
  std::optional<Other> ahead_;   // A copy with records that this log lacks. Its answers count for nothing.
  Sequence confirmed_;
  std::optional<Sequence> outmoved_;  // The partner has more moves, and has kept the writes up to here.
  Instant last_answered_;             // No lease that this site has given runs from later.
  Instant last_asked_ = Instant::min();

  // As a warm site's primary: the live site's newest word, and the last that assured this reign.
  std::optional<Word> told_, assured_;
  bool is_stranded_ = false;
};

}  // namespace tidecast::site
