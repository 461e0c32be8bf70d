/* What voters do. Each RULE(name) holds unless the model is built with -DWITHOUT=name. */

#define one_vote_an_epoch 1
#define vote_for_complete_log 2
#define vote_is_saved 3
#define reject_old_epoch 4
#define epoch_from_log 5
#define two_confirmations 6
#define acknowledge_synced 7
#define primary_syncs 8
#define commit_in_own_epoch 9
#define opening_is_synced 10
#define only_joined_vote 11
#define only_joined_confirm 12
#define only_seated_vote 13
#define only_seated_confirm 14
#define join_when_acknowledged 15
#define seat_after_unseating 16
#define all_five_vote 17
#define all_five_sync 18
#define three_founded 19
#define opening_spans 20
#define only_own_cluster 21
#define founder_is_related 22
#define init_only_founds 23
#define answer_when_open 24
#define all_five_vote_again 25
#define unapplied_epochs_are_known 26
#define no_epoch_is_left_out 27
#define unknown_is_not_zero 28
#define new_log_confirms_nothing 29
#define reigns_are_remembered 30
#define lineage_ends_at_last_restore 31
#define late_restore_skips_from_clock 32
#define every_founding_skips_from_clock 33
#define replaced_is_ignored 34
#define votes_carry_tenures 35
#define every_voter_is_told 36
#define order_ends_with_process 37
#define retired_is_not_founded 38
#define opening_retires 39
#define last_call 40
#define restore_is_remembered 50
#define witness_is_saved 60
#define witness_keeps_its_epoch 61
#define era_is_looked_up 62
#define era_ends_with_an_epoch 63
#ifndef WITHOUT
#define WITHOUT 0
#endif
#ifndef ALSO_WITHOUT
#define ALSO_WITHOUT 0
#endif
#define RULE(rule) (WITHOUT != rule && ALSO_WITHOUT != rule)

#include "identity.pml"
#include "restore.pml"
#include "retirement.pml"
#include "succession.pml"
#include "witness.pml"

/* Peer::leave_epoch() */
inline stop_running(seat_index, life_index) {
  m = seat[seat_index].life[life_index].runs;
  if
  :: m != 0 ->
    seat[seat_index].life[life_index].runs = 0;
    reign[m].is_running = false;
    for (k : 0 .. SEATS - 1) { BALLOT(k, m) = 0; RECEIVED(k, m) = 0; SYNCED(k, m) = 0 }
    forget_excuses(m)
  :: else
  fi
}

#include "folder.pml"

inline enter_epoch_of_reign() {
  stop_running(s, l);
  ME.epoch = reign[c].epoch
}

/* Elector::on_vote_request() and count() */
#define COVERS(log, other) \
  (EPOCH_OF(log) > EPOCH_OF(other) || (EPOCH_OF(log) == EPOCH_OF(other) && log >= other))
#define CAN_VOTE(r) \
  (reign[r].is_running && reign[r].opening == 0 && !RUNS(s, r) && reign[r].epoch >= ME.epoch && \
   MAY_VOTE_FOR(r) && IS_HEARD_BY(r) && \
   (BALLOT(s, r) & (AS_JOINED | BY_LIFE(l))) == 0 && \
   (reign[ME.voted].epoch < reign[r].epoch || ME.voted == r || !RULE(one_vote_an_epoch)) && \
   (COVERS(reign[r].end, ME.tail) || !RULE(vote_for_complete_log)))
inline vote() {
  enter_epoch_of_reign();
  take_cluster();
  ME.voted = c;
  remember_restore(reign[c].end);
  tell_candidate();
  for (k : 0 .. SEATS - 1) { BALLOT(k, c) = BALLOT(k, c) & ~AGAIN }
  BALLOT(s, c) = GRANTED | BY_LIFE(l) | AS_FOUNDED * ME.founded |
    AS_JOINED * ((ME.joined && (HAS(ME.named, reign[c].end) || !RULE(only_seated_vote))) ||
                 !RULE(only_joined_vote));
  count_excuses()
}

/* Elector::stand_now(), for the epoch in `choice`. */
inline stand() {
  reigns++;
  c = reigns;
  reign[c].epoch = choice;
  highest_epoch = (choice > highest_epoch -> choice : highest_epoch);
  reign[c].end = ME.tail;
  reign[c].is_running = true;
  propose_cluster();
  note_replacement();
  vote();
  ME.runs = c
}

/* Primary::write_header(). The record has its parent's roster. */
inline append(numbers) {
  records++;
  record[records].parent = ME.tail;
  record[records].line = record[ME.tail].line | 1 << records;
  record[records].depth = record[ME.tail].depth + 1;
  record[records].by = c;
  record[records].number = record[ME.tail].number + numbers;
  EACH_LIFE(EACH.named = EACH.named | HAS(EACH.named, ME.tail) << records);
  for (i : 0 .. SEATS - 1) { set_vacant(i, HAS(seat[i].vacant, ME.tail)) }
  ME.tail = records;
  reign[c].end = records
}

inline set_named(who, is_named) { who.named = who.named & ~(1 << records) | (is_named) << records }

/* Elector::tally() */
#define VOTES(r, flag) \
  (((BALLOT(0, r) & flag) + (BALLOT(1, r) & flag) + (BALLOT(2, r) & flag) + (BALLOT(3, r) & flag) + \
    (BALLOT(4, r) & flag)) / flag)
#define HAS_MAJORITY(r) (VOTES(r, AS_JOINED) >= 3)
#define ALL(r) (4 + RULE(all_five_vote) - VACANCIES(r))
#define FOUNDED(r) (VOTES(r, AS_FOUNDED) + VACANCIES(r) * !RULE(retired_is_not_founded))
#define FOUNDED_NEEDED(r) (reign[r].end == 0 -> 5 : 3)
#define HAS_ALL(r) (VOTES(r, GRANTED) >= ALL(r) && (FOUNDED(r) >= FOUNDED_NEEDED(r) || !RULE(three_founded)))
/* Voting::answer_last_call(), by a node that holds all that was acknowledged. */
#ifdef WITNESS
#define LACKS_ACKNOWLEDGED(r, of) ((of) <= reigns && !COVERS(reign[r].end, reign[(of) % (REIGNS + 1)].acknowledged))
#define IS_REFUSED(r) \
  (RULE(last_call) && (LACKS_ACKNOWLEDGED(r, 1) || LACKS_ACKNOWLEDGED(r, 2) || LACKS_ACKNOWLEDGED(r, 3) || \
                       LACKS_ACKNOWLEDGED(r, 4) || LACKS_ACKNOWLEDGED(r, 5)))
#elif !defined(KEPT_WITNESS)
#define IS_REFUSED(r) false
#endif
#define CAN_WIN \
  (ME.runs != 0 && reign[ME.runs].opening == 0 && IS_HEARD_BY(ME.runs) && \
   (HAS_MAJORITY(ME.runs) -> ME.joined || !RULE(only_joined_vote) : \
      HAS_ALL(ME.runs) && !IS_REFUSED(ME.runs) && \
      (VOTES(ME.runs, AGAIN) >= ALL(ME.runs) - 1 || !RULE(all_five_vote_again))))

/* Elector::ask_again(). A vote by another life begins yet another round. */
#define CAN_VOTE_AGAIN(r) \
  (RULE(all_five_vote_again) && reign[r].epoch == ME.epoch && !RUNS(s, r) && HAS_ALL(r) && !HAS_MAJORITY(r) && \
   (BALLOT(s, r) & (BY_LIFE(l) | AGAIN)) == BY_LIFE(l) && IS_HEARD_BY(r))

/* Primary::Primary() */
inline win() {
  c = ME.runs;
  reign[c].all_five = !HAS_MAJORITY(c);
  count = (reign[c].all_five && ME.tail != 0 && RULE(opening_spans)) * (MOST_UNACKNOWLEDGED + 1);
  skip_from_clock();
  append(count);
  record[records].spans = count > 0;
  reign[c].opening = records;
  if
  :: reign[c].all_five ->
    EACH_LIFE(set_named(EACH, (BALLOT(i, c) & BY_LIFE(j)) != 0 || (BALLOT(i, c) + j + VACANCIES(c) == 0)));
    for (i : 0 .. SEATS - 1) { set_vacant(i, BALLOT(i, c) == 0) }
  :: else
  fi;
  check_succession();
  for (i : 0 .. SEATS - 1) { BALLOT(i, c) = 0 }
  forget_excuses(c)
}

/* Primary::submit() */
#define CAN_WRITE \
  (writes < WRITES && reign[ME.runs].opening != 0 && reign[ME.runs].committed >= reign[ME.runs].opening && \
   record[ME.tail].number - record[reign[ME.runs].acknowledged].number < MOST_UNACKNOWLEDGED)
inline write() {
  writes++;
  c = ME.runs;
  append(1);
  record[records].is_write = true
}

/* Primary::consider_seating(), as a step of the life that is seated. A life that an earlier record named must
   have seen that it lost its seat. */
#define CAN_BE_SEATED(r) \
  (seatings < SEATINGS && reign[r].is_running && IS_OPEN(r) && !RUNS(s, r) && ME.epoch == reign[r].epoch && \
   record[ME.tail].by == r && !ME.joined && !HAS(ME.named, reign[r].end) && IS_HEARD_BY(r) && \
   ((record[reign[r].end].line & ME.named) >> ME.tail == 0 || !RULE(seat_after_unseating)))
inline be_seated() {
  seatings++;
  k = s;
  m = l;
  EACH_LIFE(if :: EACH.runs == c -> s = i; l = j :: else fi);
  append(0);
  for (j : 0 .. LIVES - 1) { set_named(seat[k].life[j], j == m) }
  set_vacant(k, false);
  RECEIVED(k, c) = 0;
  SYNCED(k, c) = 0;
  check_succession()
}

/* Peer::accept_primary(), Follower::match() and Seat::on_log_end(): cuts the log back to what it shares with
   the primary's, or else takes the next record. */
#define HEARS(r) \
  (reign[r].opening != 0 && ADMITS_PRIMARY(r) && (reign[r].epoch >= ME.epoch || !RULE(reject_old_epoch)))
#define CAN_FOLLOW(r) (HEARS(r) && ME.tail != reign[r].end)
inline follow() {
  take_cluster();
  enter_epoch_of_reign();
  if
  :: HOLDS(reign[c].end, ME.tail) ->
    k = reign[c].end;
    do :: record[k].parent != ME.tail -> k = record[k].parent :: else -> break od;
    ME.tail = k
  :: else ->
    do :: !HOLDS(reign[c].end, ME.tail) -> ME.tail = record[ME.tail].parent :: else -> break od
  fi;
  ME.joined = ME.joined && HAS(ME.named, ME.tail)
}

/* Seat::on_durable(). The sets are disjoint, so the comparison asks whether a durable record that names this
   life comes after the last one that does not. */
#define DURABLE(r) \
  (record[SYNCED_LOG(ME)].line & (RULE(join_when_acknowledged) -> record[reign[r].acknowledged].line : ~0))
#define CAN_JOIN(r) \
  (!ME.joined && HEARS(r) && HOLDS(reign[r].end, ME.tail) && \
   (record[ME.tail].line & ME.named & DURABLE(r)) > (record[ME.tail].line & ~ME.named))
inline join() {
  if :: ME.runs != c -> enter_epoch_of_reign() :: else fi;
  ME.joined = true;
  take_tenure();
  ME.founded = true;
  take_cluster();
  become_member();
  seat[s].has_bad_disk = seat[s].has_bad_disk && IS_REMAKING(ME)
}

/* Follower::confirm() and Quorum::on_confirm(), for every standby of reign c. */
#define IS_STANDBY \
  (EACH.exists && !RUNS(i, c) && (HAS(EACH.named, reign[c].end) || !RULE(only_seated_confirm)))
#define COUNTS (EACH.joined || IS_FOUNDING(c) || !RULE(only_joined_confirm))
inline raise(mark) {
  do :: !HOLDS(reign[c].end, k) || !HOLDS(EACH.tail, k) -> k = record[k].parent :: else -> break od;
  if :: k > mark -> mark = k :: else fi
}
inline confirm() {
  EACH_LIFE(
    if
    :: IS_STANDBY && COUNTS && MAY_CONFIRM(EACH) && EACH.epoch == reign[c].epoch ->
      k = EACH.tail;
      raise(RECEIVED(i, c));
      k = (RULE(acknowledge_synced) -> SYNCED_LOG(EACH) : EACH.tail);
      raise(SYNCED(i, c))
    :: EACH.runs == c -> m = (RULE(primary_syncs) -> EACH.disk : EACH.tail)
    :: else
    fi)
}

/* Primary::advance_marks(). `m` is the primary's own disk. */
#define REACHED(MARK, r) \
  ((MARK(0, c) >= r) + (MARK(1, c) >= r) + (MARK(2, c) >= r) + (MARK(3, c) >= r) + (MARK(4, c) >= r))
#define SYNCS_NEEDED (IS_FOUNDING(c) && RULE(all_five_sync) -> 4 - VACANCIES(c) : 2)
#define MAY_COMMIT(r) \
  (IS_OPEN(c) || (!RULE(commit_in_own_epoch) && r < reign[c].opening) || \
   (!RULE(opening_is_synced) && r >= reign[c].opening))
inline advance_marks() {
  for (k : reign[c].acknowledged + 1 .. reign[c].end) {
    if
    :: record[k].by == c && HOLDS(m, k) && REACHED(SYNCED, k) >= SYNCS_NEEDED -> reign[c].acknowledged = k
    :: else
    fi
  }
  for (k : reign[c].committed + 1 .. reign[c].end) {
    if
    :: HOLDS(reign[c].end, k) && MAY_COMMIT(k) && REACHED(RECEIVED, k) >= 1 + RULE(two_confirmations) ->
      reign[c].committed = k
    :: else
    fi
  }
  /* Confirmations that can raise no mark are forgotten, which merges states that differ only in them. */
  k = (RULE(commit_in_own_epoch) -> reign[c].opening : 0);
  for (i : 0 .. SEATS - 1) {
    if :: RECEIVED(i, c) <= reign[c].committed || RECEIVED(i, c) < k -> RECEIVED(i, c) = 0 :: else fi;
    if
    :: SYNCED(i, c) <= reign[c].acknowledged || SYNCED(i, c) < reign[c].opening -> SYNCED(i, c) = 0
    :: else
    fi
  }
}

/* InDoubt::on_marks() and fate(): what a deposed primary may say of its write, from reign r's history. */
#define DECIDES_DOUBTS(r) (reign[r].opening != 0 && (IS_OPEN(r) || !RULE(answer_when_open)))
#define IS_KEPT(write, r) HOLDS(reign[r].opening, write)

/* A new life, from what is on disk. An epoch that was only heard of may not have been saved yet. */
inline restart() {
  stop_running(s, l);
  for (k : 1 .. REIGNS) { BALLOT(s, k) = BALLOT(s, k) & ~BY_LIFE(l) }
  fall_back_on_old_files();
  forget_orders();
  ME.exists = true;
  ME.joined = false;
  ME.named = 0;
  ME.tail = ME.disk;
  ME.voted = ME.voted * RULE(vote_is_saved);
  ME.epoch = reign[ME.voted].epoch;
  if :: EPOCH_OF(ME.disk) > ME.epoch && RULE(epoch_from_log) -> ME.epoch = EPOCH_OF(ME.disk) :: else fi
}

/* A disk that holds the log in `choice`, and no vote. With an empty log it is an empty folder. */
inline restart_with_bad_disk() {
  ME.disk = choice;
  ME.voted = 0;
  remember_restore(0);
  ME.founded = choice != 0;
  take_cluster_of_disk();
  restart()
}
