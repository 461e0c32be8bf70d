/* How a follower finds where its log parts from the primary's, and what a snapshot must then hold. Without
   HISTORY it simply knows, and loads no snapshot. A position is a number of records. */

#ifdef HISTORY

hidden byte log_is_a_prefix;               /* Of the primary's, once it is matched. */
hidden byte snapshot_holds_what_is_shared; /* No voter gives up a record that its primary has. */
hidden byte voter_gets_its_snapshot;       /* Or an opening that needs this voter would wait for ever. */
hidden byte deposed_primary_is_told;       /* How much of its log was kept, however long it slept. */

hidden short mine, theirs; /* Sets of opening records. */
hidden byte most, is_exact, oldest, copy;

#define DEPTH(r) record[r].depth
#define START(r) (DEPTH(r) - 1)
#define IS_OPENING(r) ((r) != 0 && reign[record[r].by].opening == (r))
#define BY_REIGN(n, r) HOLDS(reign[((n) <= reigns -> (n) : 0)].committed, r)
#define IS_COMMITTED(r) \
  ((r) == 0 || BY_REIGN(1, r) || BY_REIGN(2, r) || BY_REIGN(3, r) || BY_REIGN(4, r) || BY_REIGN(5, r))

/* A table may have applied any committed part of its node's log. */
inline choose_applied(log, applied) {
  applied = log;
  do :: applied != 0 -> applied = record[applied].parent :: IS_COMMITTED(applied) -> break od
}

inline lower(limit) { most = ((limit) < most -> (limit) : most) }

/* log::Epochs. Without no_epoch_is_left_out, a full history drops its oldest unapplied epoch. */
inline list_epochs(log, applied, set) {
  set = 0;
  count = 0;
  k = log;
  do
  :: k != 0 ->
    if
    :: !IS_OPENING(k)
    :: IS_OPENING(k) && k > applied && RULE(unapplied_epochs_are_known) && RULE(no_epoch_is_left_out) ->
      set = set | 1 << k
    :: else ->
      if
      :: count + (k > applied && !RULE(no_epoch_is_left_out)) < HISTORY -> count++; set = set | 1 << k
      :: else
      fi
    fi;
    k = record[k].parent
  :: else -> break
  od
}

/* Outline::compare(), once every question is answered. If `led` opens the asker's last reign, the welcome also
   says where that ended. */
inline compare(log, applied, led) {
  list_epochs(log, applied, mine);
  list_epochs(reign[c].end, primary_applied, theirs);
  for (oldest : 1 .. records) { if :: HAS(theirs, oldest) -> break :: else fi }
  if
  :: led != 0 && HOLDS(reign[c].end, led) && RULE(reigns_are_remembered) ->
    for (m : led + 1 .. records) { if :: IS_OPENING(m) && HOLDS(reign[c].end, m) -> break :: else fi }
    theirs = theirs | 1 << led | 1 << m
  :: else
  fi;
  most = DEPTH(log);
  is_exact = false;
  k = log;
  do
  :: k != 0 && !is_exact ->
    if
    :: HAS(mine, k) ->
      for (m : 1 .. records) { if :: HAS(theirs, m) && EPOCH_OF(m) > EPOCH_OF(k) -> lower(START(m)) :: else fi }
      if
      :: EPOCH_OF(k) < EPOCH_OF(oldest) && !HAS(theirs, k) -> break
      :: HAS(theirs, k) -> is_exact = true
      :: else -> lower(START(k))
      fi
    :: else
    fi;
    k = record[k].parent
  :: else -> break
  od;
  if :: !is_exact && !RULE(unknown_is_not_zero) -> lower(START(oldest)) :: else fi;
  is_exact = is_exact || most == 0
}

#define CAN_COMPARE(r) (HEARS(r) && !RUNS(s, r))

/* InDoubt::on_marks(), for a voter whose log is the last of a reign that ends in a write. It may have led it. */
inline decide_doubts() {
  earlier = record[ME.tail].by;
  if
  :: record[ME.tail].is_write && reign[earlier].end == ME.tail && earlier != c && DECIDES_DOUBTS(c) ->
    compare(ME.tail, choice, reign[earlier].opening);
    check(deposed_primary_is_told, is_exact && (most == DEPTH(ME.tail)) == IS_KEPT(ME.tail, c))
  :: else
  fi
}

/* Log::match(), for a voter that has applied the log in `choice`. */
inline match() {
  enter_epoch_of_reign();
  decide_doubts();
  compare(ME.tail, choice, 0);
  if
  :: is_exact && most >= DEPTH(choice) ->
    do :: DEPTH(ME.tail) > most -> ME.tail = record[ME.tail].parent :: else -> break od;
    ME.joined = ME.joined && HAS(ME.named, ME.tail);
    check(log_is_a_prefix, HOLDS(reign[c].end, ME.tail))
  :: else
  fi
}

#ifdef MAY_STALL
#define check_progress(holds) skip
#else
#define check_progress(holds) check(voter_gets_its_snapshot, holds)
#endif

/* Follower::request_snapshot() and CatchUp. Any voter may lose its table. It gets the oldest snapshot that it
   would take, if there is one. */
inline load_snapshot() {
  enter_epoch_of_reign();
  compare(ME.tail, choice, 0);
  check_progress(is_exact || most <= DEPTH(primary_applied));
  copy = 0;
  k = reign[c].end;
  do
  :: k != 0 && k >= primary_applied && DEPTH(k) >= most ->
    copy = (IS_COMMITTED(k) -> k : copy);
    k = record[k].parent
  :: else -> break
  od;
  compare(copy, copy, 0);
  if
  :: copy == 0
  :: copy != 0 && is_exact && most == DEPTH(copy) ->
    check(snapshot_holds_what_is_shared,
          (record[ME.tail].line & record[reign[c].end].line & ~record[copy].line) == 0);
    ME.tail = copy;
    ME.disk = copy;
    ME.joined = ME.joined && HAS(ME.named, ME.tail)
  :: else -> check_progress(false)
  fi
}

#endif
