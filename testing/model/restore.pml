/* Restores and recoveries, and the new clusters that their folders found. A folder may be made from any log,
   and started at any later time, in place of whichever cluster then runs. */

#if RESTORES > 0

hidden byte restore_shares_no_number; /* With a write of a cluster that ran before it was started. */
hidden byte restore_can_found;        /* Folders from `init` vote for it. */
hidden byte restore_is_in_force;      /* In the log of every primary of the new cluster. */
hidden byte clock, started;

/* log::numbers_in(). A right clock is at or past every number in use. */
inline read_clock() {
  clock = given_out;
  for (k : 1 .. records) { clock = (record[k].number > clock -> record[k].number : clock) }
}

/* disk::make_opening(), after the log in `choice`. It reads no clock. */
inline make_restore() {
  m = ME.tail;
  append_restore();
  record[records].number++;
  ME.tail = m
}

/* One voter gets the folder that ends in `choice`, and four get one from `tidecast init`, or with ALL_RESTORED
   another restore of the same log if there is one. The old cluster's reigns are forgotten, since it is given up. */
inline start_restored() {
  for (k : 1 .. records) {
    if :: record[k].is_write && record[k].number > given_out -> given_out = record[k].number :: else fi
  }
  started = choice;
  for (s : 0 .. SEATS - 1) {
    choice = (s == 0 -> started : 0);
#ifdef ALL_RESTORED
    for (k : 1 .. records) {
      if :: s != 0 && k != started && HAS(restores, k) && record[k].parent == record[started].parent -> choice = k :: else fi
    }
#endif
    restart_with_bad_disk();
    ME.cluster = 0;
    ME.founded = true
  }
  for (c : 1 .. reigns) { reign[c].opening = 0 }
}

/* The restored cluster is stopped before any epoch has opened, and another gives out numbers meanwhile. */
#define MAY_BE_OVERTAKEN (restores_started > overtakings && !IS_OPEN(reigns) && !IS_OPEN(reigns - 1) && \
                          IS_UNOPENED_RESTORE(records) && overtakings < OVERTAKINGS)
inline overtake() {
  read_clock();
  given_out = clock + MOST_UNACKNOWLEDGED + 2;
  EACH_LIFE(s = i; l = j; if :: ME.exists -> restart() :: else fi)
}

/* Log::unopened_restore() */
#define IS_UNOPENED_RESTORE(log) (IS_BLANK(log) && (record[log].line & restores) != 0)

/* Membership::on_granted() */
inline remember_restore(log) {
  ME.restore_depth = 0;
  for (k : 1 .. records) {
    if :: IS_BLANK(log) && HAS(restores, k) && HOLDS(log, k) -> ME.restore_depth = record[k].depth :: else fi
  }
}

/* Membership::awaits_restore() and may_vote_for(). A follower takes the old log before the restore's record. */
#define AWAITS_RESTORE (RULE(restore_is_remembered) && !ME.is_member && record[ME.tail].depth < ME.restore_depth)
#define MAY_VOTE_FOR(r) \
  (AWAITS_RESTORE && !IS_OURS(r) -> \
   !reign[r].of_member && IS_UNOPENED_RESTORE(reign[r].end) && HOLDS(reign[r].end, ME.tail) : ADMITS_CANDIDATE(r))

/* OpeningPace::skip() */
inline skip_from_clock() {
  if
  :: IS_UNOPENED_RESTORE(ME.tail) && reign[c].all_five && RULE(late_restore_skips_from_clock) &&
     (HAS(restores, ME.tail) || RULE(every_founding_skips_from_clock)) ->
    read_clock();
    count = count + clock - record[ME.tail].number
  :: else
  fi
}

inline check_restored() {
  check(restore_is_in_force, step != WINS || restores_started == 0 || (record[records].line & restores) != 0);
  check(restore_shares_no_number, step != WRITES_ONE || record[records].number > given_out);
  if
  :: step == STANDS && HAS(restores, reign[reigns].end) ->
    for (s : 0 .. SEATS - 1) { check(restore_can_found, ME.cluster != 0 || ADMITS_CANDIDATE(reigns)) }
  :: else
  fi
}

#else

#define skip_from_clock() skip
#define check_restored() skip
#define remember_restore(log) skip
#define AWAITS_RESTORE false
#define MAY_VOTE_FOR(r) ADMITS_CANDIDATE(r)

#endif
