/* Restores and recoveries, and the new clusters that their folders found. A folder may be made from any log,
   and started at any later time, in place of whichever cluster then runs. */

#if RESTORES > 0

hidden byte restore_shares_no_number; /* With a write of a cluster that ran before it was started. */
hidden byte restore_can_found;        /* Folders from `init` vote for it. */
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

/* One voter gets the folder that ends in `choice`, and four get one from `tidecast init`. The old cluster's
   reigns are forgotten, since it is given up. */
inline start_restored() {
  for (k : 1 .. records) {
    if :: record[k].is_write && record[k].number > given_out -> given_out = record[k].number :: else fi
  }
  started = choice;
  for (s : 0 .. SEATS - 1) {
    choice = (s == 0 -> started : 0);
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

#endif
