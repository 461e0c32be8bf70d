/* The two proofs of freshness: the voters' word, and the primary's stamps beside it. It follows
   replication::VotersWord and Quorum. README.md has the bounds, and says what is abstracted. */

#ifndef WRITES
#define WRITES 0
#endif
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
#ifndef TWINS
#define TWINS 0
#endif

/* The rules that WITHOUT can remove. */
#define three_witnesses 1
#define three_standbys_commit 2
#define only_seated_witnesses 3
#define stamp_waits_for_commit 4
#define deadline_from_asking 5
#define answer_follows_question 6
#define roster_is_a_change 7
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

#define SEATS 5
/* A twin is a second process for seat 0 or 1, which starts empty. The first may live on, or never act again. */
#define PROCESSES (SEATS + TWINS)
#define RECORDS (2 + WRITES + ELECTIONS + TWINS)
#define EPOCHS (2 + ELECTIONS)
#define BIT(at) (1 << (at))
#define HAS(set, at) (((set) >> (at)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))

/* A log, a table and a mark are each named by their last record. Record 0 is the empty log. */
typedef Record {
  byte path;      /* A set of records: this one, and all before it. */
  byte epoch;
  byte roster;    /* A set of processes. */
  byte changed;   /* Log::last_change(), as a record. */
  byte confirmed; /* By these standbys, to its own epoch's primary, which may never hear them. */
};

Record record[RECORDS];
byte log[PROCESSES], epoch[PROCESSES], joined;
byte primary[EPOCHS], opening[EPOCHS], end[EPOCHS], committed[EPOCHS], needs_all; /* The last is a set. */
byte records, epochs, writes;
byte applied; /* The records that any node has applied. */

/* One question, or one stamp. `due` is what had been applied when it left, or was taken. */
byte is_asked, due, table, witnesses, stamped_in, held[PROCESSES];

byte a, b, c; /* The step being taken. Zero between steps. */
hidden byte i, r, voters, ok, word_is_fresh, stamp_is_fresh, applied_write_survives;

#define HOLDS(last, other) HAS(record[last].path, other)
#define PLACE(last) (record[last].epoch * 16 + COUNT(record[last].path))
#define SEAT(process) ((process) % SEATS)
#define IS_OPEN(e) (committed[e] != 0)
#define LEADS(e) ((e) != 0 && (e) <= epochs && epoch[primary[e]] == (e))
#define CHANGES 1
/* The first epoch's standbys that have no twin are all alike, so an election takes the last of them. */
#define IS_LAST_OF(set, v) ((v) < TWINS || !HAS(set, v) || HAS(set, (v) + 1))
#define IS_FIRST_OF_ITS_KIND \
  ((a < TWINS || a >= 3) && IS_LAST_OF(voters, 0) && IS_LAST_OF(voters, 1) && IS_LAST_OF(voters, 2))

inline append(e, members, is_change) {
  r = records;
  records++;
  record[r].path = record[end[e]].path | BIT(r);
  record[r].epoch = e;
  record[r].roster = members;
  record[r].changed = (is_change -> r : record[end[e]].changed);
  end[e] = r;
  log[primary[e]] = r
}

inline apply(last) {
  for (i : 1 .. records - 1) {
    applied_write_survives = !HAS(applied, i) || HOLDS(last, i) || HOLDS(i, last);
    assert(applied_write_survives)
  }
  applied = applied | record[last].path
}

/* Follower::confirm(): process `a` takes the log of epoch `b`, up to record `c`. */
inline follow() {
  epoch[a] = b;
  if
  :: !HOLDS(log[a], c) -> log[a] = c
  :: else
  fi;
  if
  :: !HAS(record[log[a]].roster, a) -> joined = joined & ~BIT(a)
  :: else
  fi;
  for (i : 1 .. records - 1) {
    if
    :: HOLDS(c, i) && record[i].epoch == b && HAS(record[i].roster, a) && HAS(record[end[b]].roster, a) &&
       (HAS(joined, a) || (HAS(needs_all, b) && i == opening[b])) ->
      record[i].confirmed = record[i].confirmed | BIT(a)
    :: else
    fi
  }
  /* Seat::on_durable() */
  if
  :: a >= SEATS && HAS(record[log[a]].roster, a) && HAS(record[committed[b]].roster, a) -> joined = joined | BIT(a)
  :: else
  fi
}

/* Process `a` wins the votes of the set `voters`. */
inline elect(members) {
  ok = 1;
  for (i : 0 .. PROCESSES - 1) { ok = ok && (!HAS(voters, i) || PLACE(log[i]) <= PLACE(log[a])) }
  if
  :: ok ->
    epochs++;
    for (i : 0 .. PROCESSES - 1) { epoch[i] = (HAS(voters, i) -> epochs : epoch[i]) }
    primary[epochs] = a;
    end[epochs] = log[a];
    ok = members;
    needs_all = needs_all | (COUNT(voters) == SEATS) << epochs;
    append(epochs, ok, (ok != record[end[epochs]].roster && RULE(roster_is_a_change)));
    opening[epochs] = r;
    printf("voter %d is elected, and opens with record %d\n", a, r)
  :: else
  fi
}

/* VotersWord::own() and count(), for process `a`. */
#define AGREES (PLACE(record[log[a]].changed) <= PLACE(table) && \
                (!RULE(only_seated_witnesses) || (HAS(joined, a) && HAS(record[table].roster, a))))

inline pick(variable, most) {
  do
  :: variable < most -> variable++
  :: break
  od;
  skip
}

init {
  d_step {
    record[0].path = 1;
    records = 1;
    epochs = 1;
    primary[1] = 4;
    append(1, 31, CHANGES);
    opening[1] = 1;
    committed[1] = 1;
    applied = record[1].path;
    joined = 31;
    for (i : 0 .. SEATS - 1) { log[i] = 1; epoch[i] = 1 }
    skip
  }
end_of_steps:
  do
  :: atomic {
    if
    :: pick(b, epochs);
      d_step {
        if
        :: writes < WRITES && LEADS(b) && IS_OPEN(b) ->
          writes++;
          append(b, record[end[b]].roster, CHANGES);
          printf("voter %d writes record %d\n", primary[b], r)
        :: else
        fi
      }
    :: pick(a, PROCESSES - 1); pick(b, epochs); pick(c, records - 1);
      d_step {
        if
        :: b != 0 && b >= epoch[a] && a != primary[b] && HOLDS(end[b], c) && record[c].epoch == b ->
          follow();
          printf("voter %d holds record %d\n", a, c)
        :: else
        fi
      }
    /* Primary::advance_marks() */
    :: pick(c, records - 1);
      d_step {
        b = record[c].epoch;
        if
        :: LEADS(b) && !HOLDS(committed[b], c) && (IS_OPEN(b) || c == opening[b]) &&
           COUNT(record[c].confirmed & record[end[b]].roster) >= (HAS(needs_all, b) && !IS_OPEN(b) -> 4 : 2) ->
          committed[b] = c;
          apply(c);
          printf("voter %d commits record %d\n", primary[b], c)
        :: else
        fi
      }
    /* VotersWord::learn_commits() */
    :: pick(c, records - 1);
      d_step {
        b = record[c].epoch;
        if
        :: IS_OPEN(b) && record[c].roster == record[committed[b]].roster &&
           COUNT(record[c].confirmed) >= (RULE(three_standbys_commit) -> 3 : 1) ->
          apply(c);
          printf("voter words commit record %d\n", c)
        :: else
        fi
      }
#if ELECTIONS
    :: epochs <= ELECTIONS -> pick(a, PROCESSES - 1); pick(b, PROCESSES - 1); pick(c, PROCESSES - 1);
      d_step {
        voters = BIT(a) | BIT(b) | BIT(c);
        if
        :: COUNT(voters & joined & record[log[a]].roster) == 3 && (epochs > 1 || IS_FIRST_OF_ITS_KIND) ->
          elect(record[log[a]].roster)
        :: else
        fi
      }
#endif
#if ELECTIONS && TWINS
    /* An election by all five, with the twins, as after a power cut or a retirement. */
    :: epochs <= ELECTIONS -> a = TWINS; pick(a, SEATS - 1);
      d_step { voters = 31 << TWINS; elect(voters) }
#endif
#if TWINS
    /* Primary::consider_seating() */
    :: a = SEATS; pick(a, PROCESSES - 1); pick(b, epochs);
      d_step {
        if
        :: LEADS(b) && IS_OPEN(b) && records < RECORDS - (WRITES - writes) - (ELECTIONS + 1 - epochs) &&
           SEAT(a) != SEAT(primary[b]) && !HAS(record[end[b]].roster, a) ->
          ok = record[end[b]].roster & ~BIT(SEAT(a)) | BIT(a);
          append(b, ok, RULE(roster_is_a_change));
          printf("voter %d is seated by record %d\n", a, r)
        :: else
        fi
      }
#endif
#ifdef STAMP
    /* Only a stamp that is taken while its primary's mark lacks something can mislead. */
    :: !is_asked -> pick(b, epochs);
      d_step {
        if
        :: LEADS(b) && (applied & ~record[committed[b]].path) ->
          is_asked = 1;
          due = applied;
          stamped_in = b;
          printf("voter %d takes a stamp\n", primary[b])
        :: else
        fi
      }
    :: is_asked -> pick(a, PROCESSES - 1);
      d_step {
        if
        :: epoch[a] == stamped_in && a != primary[stamped_in] && HAS(joined, a) && !held[a] ->
          held[a] = (record[log[a]].epoch == stamped_in -> log[a] : 1);
          printf("voter %d confirms the stamp\n", a)
        :: else
        fi
      }
    /* Quorum::vouched(). The primary has heard these two, so it commits at least what both hold. */
    :: is_asked -> pick(a, PROCESSES - 1); pick(b, PROCESSES - 1);
      d_step {
        c = committed[stamped_in];
        if
        :: a < b && held[a] && held[b] && LEADS(stamped_in) && IS_OPEN(stamped_in) &&
           COUNT(record[end[stamped_in]].roster & (BIT(a) | BIT(b))) == 2 &&
           (RULE(stamp_waits_for_commit) -> HOLDS(c, held[a]) && HOLDS(c, held[b])
                                          : HOLDS(c, held[a]) || HOLDS(c, held[b])) ->
          stamp_is_fresh = (due & ~record[c].path) == 0;
          assert(stamp_is_fresh)
        :: else
        fi
      }
#else
    /* Only a table that lacks something can mislead. One that the reader reaches later lacks nothing. */
    :: !table -> pick(c, records - 1);
      d_step {
        if
        :: c && HAS(applied, c) &&
           (applied != record[c].path || !RULE(deadline_from_asking) || !RULE(answer_follows_question)) ->
          table = c;
          due = applied;
          is_asked = RULE(answer_follows_question);
          printf("voter words are asked for, by a table at record %d\n", c)
        :: else
        fi
      }
    :: table && !is_asked -> d_step { is_asked = 1; due = applied }
    :: table -> pick(a, PROCESSES - 1);
      d_step {
        if
        :: AGREES -> witnesses = witnesses | BIT(SEAT(a)); printf("voter %d agrees\n", a)
        :: else
        fi
      }
    /* A plain opening changes nothing that a read can see. */
    :: is_asked && COUNT(witnesses) >= (RULE(three_witnesses) -> 3 : 2) ->
      d_step {
        ok = (RULE(deadline_from_asking) -> due : applied);
        for (i : 1 .. records - 1) {
          word_is_fresh = !HAS(ok, i) || HOLDS(table, record[i].changed);
          assert(word_is_fresh)
        }
        skip
      }
#endif
    fi;
    a = 0; b = 0; c = 0
  }
  od
}
