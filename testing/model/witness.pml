/* A plain replica that keeps the last acknowledged mark that it has heard. It may miss any mark. */

#ifdef KEPT_WITNESS
byte witness, synced_witness; /* The mark's record, in memory and in its file. */
byte rollbacks;
bit is_beyond_promise;        /* More than two disks have been bad at once. */

hidden byte witnessed_write_survives;
hidden byte witness_judges_exactly;
hidden byte witness_accuses_no_sound_voter;
hidden byte era, next_era, finds_it;

/* Witness::is_beyond() */
#define IS_BEYOND(mark, log) \
  (EPOCH_OF(mark) > EPOCH_OF(log) || (EPOCH_OF(mark) == EPOCH_OF(log) && record[mark].depth > record[log].depth))
/* Voting::answer_last_call() */
#ifdef MISSES_CALLS
#define IS_REFUSED(r) false
#else
#define IS_REFUSED(r) (RULE(last_call) && IS_BEYOND(witness, reign[r].end))
#endif

/* Peer::admits() gives it the epoch of its mark, and it judges no primary of an earlier one. */
#define IS_JUDGED(r) \
  (reign[r].opening != 0 && (reign[r].epoch >= EPOCH_OF(witness) || !RULE(witness_keeps_its_epoch)))
/* Follower::note_acknowledged() */
#define CAN_BE_WITNESSED(r) \
  (s + l == 0 && IS_OPEN(r) && IS_JUDGED(r) && HOLDS(reign[r].acknowledged, witness) && \
   reign[r].acknowledged != witness)
inline restart_witness() { witness = synced_witness * RULE(witness_is_saved) }

inline roll_back() {
  rollbacks++;
  for (s : 0 .. SEATS - 1) { seat[s].has_bad_disk = true; restart_with_bad_disk() }
}

/* Witness::judge(), for a primary that recalls no epoch. */
#define IS_COLD(r) (reign[record[r].by].opening == (r) && (reign[record[r].by].all_five || (r) == 1))
inline judge_by_eras(log) {
  era = 0;
  next_era = 0;
  for (k : 1 .. records) { era = (IS_COLD(k) && HOLDS(witness, k) -> k : era) }
  for (k : era + 1 .. records) { next_era = (next_era == 0 && IS_COLD(k) && HOLDS(log, k) -> k : next_era) }
  m = record[next_era].parent;
  finds_it = (HOLDS(log, era) || !RULE(era_is_looked_up)) &&
             (next_era == 0 ||
              (RULE(era_ends_with_an_epoch) -> !IS_BEYOND(witness, m) : record[witness].depth <= record[m].depth))
}

inline check_witness() {
  for (c : 1 .. reigns) {
    if
    :: witness != 0 && IS_JUDGED(c) ->
      check(witness_accuses_no_sound_voter, HOLDS(reign[c].end, witness) || is_beyond_promise);
      if
      :: reign[c].epoch > EPOCH_OF(witness) ->
        judge_by_eras(reign[c].end);
        check(witness_judges_exactly, finds_it == HOLDS(reign[c].end, witness))
      :: else
      fi
    :: else
    fi
  }
}

/* Whoever wins has all that the witness had synced by then. */
inline check_winner() {
#ifdef MISSES_CALLS
  skip
#else
  check(witnessed_write_survives, HOLDS(ME.tail, synced_witness))
#endif
}
#endif
