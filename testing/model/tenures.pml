/* The tenures of five folders under elections by all five, each of which may retire one or two of them, and may
   be interrupted at any step. It follows replication::Succession and Retirement. README.md has the bounds. */

#define SEATS 5
#define HAS(set, at) (((set) >> (at)) & 1)
#define raise(tenure, to) tenure = ((to) > tenure -> (to) : tenure)

typedef Voter {
  byte own;
  byte newest[SEATS];
  byte log; /* Its last opening record. */
  byte epoch;
};

typedef Opening {
  byte primary;
  byte vacant;         /* A set of seats. */
  byte vacated[SEATS]; /* Log::vacated() */
  byte confirmed;      /* A set of seats. */
};

Voter voter[SEATS];
Opening opening[ELECTIONS + 1];
byte elections;
byte expected; /* By an empty machine for the last seat, if the last election's winner has answered it. */
byte a, b, excused; /* The step being taken. Zero between steps. */
hidden byte i, j, count, may_win, at_most_two_are_shut_out, only_a_later_election_retires_a_newcomer;

#define IS_SHUT_OUT(v) (voter[v].own < voter[v].newest[v])
/* Succession::admits() */
#define ADMITS(v, sender) (!IS_SHUT_OUT(v) && voter[sender].own >= voter[v].newest[sender])
#define NEW opening[elections]
#define OWN opening[voter[a].epoch]

inline learn(v, sender) { for (j : 0 .. SEATS - 1) { raise(voter[v].newest[j], voter[sender].newest[j]) } }

/* Retirement::on_victory() */
inline elect() {
  may_win = !HAS(excused, a);
  for (i : 0 .. SEATS - 1) {
    may_win = may_win && (HAS(excused, i) || (ADMITS(a, i) && ADMITS(i, a) && voter[a].log >= voter[i].log))
  }
  if
  :: may_win ->
    printf("voter %d wins without the set %d\n", a, excused);
    elections++;
    expected = 0;
    for (i : 0 .. SEATS - 1) { if :: !HAS(excused, i) -> voter[i].epoch = elections; learn(a, i) :: else fi }
    NEW.primary = a;
    NEW.vacant = excused;
    for (i : 0 .. SEATS - 1) {
      NEW.vacated[i] = opening[voter[a].log].vacated[i];
      if :: HAS(excused, i) -> raise(NEW.vacated[i], voter[a].newest[i]); NEW.vacated[i]++ :: else fi
    }
  :: else
  fi
}

/* Membership::seek_pardon(), the confirmation that waits for it, and Succession::on_open(). */
inline sync_opening() {
  printf("voter %d syncs opening %d\n", a, voter[a].epoch);
  voter[a].log = voter[a].epoch;
#ifndef NO_PARDON
  if :: OWN.vacant != 0 -> raise(voter[a].own, OWN.vacated[a]); raise(voter[a].newest[a], voter[a].own) :: else fi;
#endif
  b = OWN.primary;
  OWN.confirmed = OWN.confirmed | (ADMITS(b, a) && voter[b].epoch == voter[a].epoch) << a;
  for (i : 0 .. SEATS - 1) {
    if
    :: (OWN.confirmed | OWN.vacant) == 31 && HAS(OWN.vacant, i) -> raise(voter[b].newest[i], OWN.vacated[i])
    :: else
    fi
  }
  skip
}

/* Succession::admits() at a primary, and on_welcome(). */
inline answer_newcomer() {
#ifndef ANSWER_WHILE_OPENING
  may_win = !HAS(OWN.vacant, SEATS - 1) || voter[a].newest[SEATS - 1] >= OWN.vacated[SEATS - 1];
#else
  may_win = true;
#endif
  if
  :: may_win && !IS_SHUT_OUT(a) ->
    printf("voter %d answers a newcomer\n", a);
    expected = voter[a].newest[SEATS - 1] + 1
  :: else
  fi
}

inline check() {
  only_a_later_election_retires_a_newcomer =
    expected == 0 || voter[NEW.primary].newest[SEATS - 1] < expected || !HAS(NEW.vacant, SEATS - 1);
  assert(only_a_later_election_retires_a_newcomer);
  count = 0;
  for (i : 0 .. SEATS - 1) { count = count + IS_SHUT_OUT(i) }
  at_most_two_are_shut_out = count <= 2;
  assert(at_most_two_are_shut_out);
  a = 0;
  b = 0;
  excused = 0
}

inline choose(v) { if :: v = 0 :: v = 1 :: v = 2 :: v = 3 :: v = 4 fi }

active proctype voters() {
  do
  :: atomic {
      /* All seats are alike before the first. */
      elections == 0 -> if :: excused = 16 :: excused = 24 fi; d_step { elect(); check() }
    }
  :: atomic {
      elections > 0 && elections < ELECTIONS ->
      if :: choose(a); choose(b); excused = 1 << a | 1 << b :: skip fi;
      choose(a);
      d_step { elect(); check() }
    }
  :: atomic {
      choose(a);
      d_step { if :: voter[a].epoch > 0 && ADMITS(a, OWN.primary) -> sync_opening() :: else fi; check() }
    }
  :: atomic { elections > 0 && expected == 0 -> a = NEW.primary; d_step { answer_newcomer(); check() } }
  :: atomic {
      /* A beacon. Even a folder that is shut out sends them, and learns from them. */
      choose(a);
      choose(b);
      d_step {
        if :: voter[b].own >= voter[a].newest[b] -> printf("voter %d hears %d\n", a, b); learn(a, b); skip :: else fi;
        check()
      }
    }
  od
}
