/* What sites do. Each RULE(name) holds unless the model is built with -DWITHOUT=name. */

#define copy_only_acknowledged 1
#define cursor_is_checked 2
#define warm_site_skips_nothing 3
#define serve_when_settled 4
#define answer_when_settled 5
#define answer_is_current 6
#define answer_acknowledged 7
#define only_partner_is_heard 8
#define only_equal_moves_count 9
#define power_cut_holds 10
#define switch_holds 11
#define switch_keeps_the_pair 12
#define switch_when_caught_up 13
#define only_partner_is_promoted 14
#define promotion_waits 15
#define new_primary_waits_again 16
#define lease_runs_from_asking 17
#define held_copy_needs_statement 18
#define promotion_jumps 19
#define jump_passes_dropped 20
#define jump_passes_switched 21
#define client_checks_last_write 22
#define unassured_copy_needs_statement 23
#define copy_is_not_ahead 24
#define unseen_starts_count 25
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(rule) (WITHOUT != rule)

#define WARM(s) (TAIL(s).live != s)
#define LIVE(s) (TAIL(s).live == s && TAIL(s).bond != YIELDED)
#define BOUND(record) (record.bond == PAIRED || record.bond == HELD)

/* No site record waits to be acknowledged. At most two records do. */
#define SETTLED(s) \
  (site[s].tail == site[s].acknowledged || (TAIL(s).write && site[s].log[site[s].acknowledged + 1].write))

#define LETS_SERVE(s, record) \
  (record.live == s && (record.bond == ALONE || \
                        (record.bond == PAIRED && (site[s].leased == BIT(record.partner) || !record.strict))))

/* Whichever of its unacknowledged records last. */
#define SERVES(s) \
  (!site[s].off && LETS_SERVE(s, TAIL(s)) && \
   (SETTLED(s) || !RULE(serve_when_settled) || \
    (LETS_SERVE(s, ACKNOWLEDGED(s)) && LETS_SERVE(s, site[s].log[site[s].acknowledged + 1]))))

/* Which pairing a record is of, and after how many moves. Never 0. */
#define STANDING(record) (1 + record.pairing + (COMMANDS + 1) * record.moves)

#define NAMES_PARTNER(record, s) (BOUND(record) && (record.partner == s || !RULE(only_partner_is_promoted)))

inline assign(to, from) {
  to.number = from.number; to.write = from.write; to.request = from.request; to.moves = from.moves;
  to.live = from.live; to.partner = from.partner; to.bond = from.bond; to.strict = from.strict;
  to.drops = from.drops; to.starts = from.starts; to.pairing = from.pairing; to.writes = from.writes
}

hidden Record blank;

inline append(numbers) {
  site[s].tail++;
  site[s].caught_up = 0;
  assign(TAIL(s), site[s].log[site[s].tail - 1]);
  TAIL(s).number = TAIL(s).number + (numbers);
  TAIL(s).write = 0;
  TAIL(s).request = 0
}

inline drop_tail() {
  assign(TAIL(s), blank);
  site[s].tail--
}

inline drop_answer() {
  site[s].answer.sent = 0; site[s].answer.from = 0; site[s].answer.moves = 0;
  site[s].answer.acknowledged = 0; site[s].answer.timely = 0; site[s].answer.is_copy = 0;
  site[s].answer.starts = 0
}

inline forget_partner() {
  site[s].caught_up = 0;
  site[s].assured = 0;
  site[s].leased = 0
}

inline start_primary() {
  forget_partner();
  drop_answer();
  site[s].answered = RULE(new_primary_waits_again)
}

/* Writing */

inline decide_write(numbered) {
  writes++;
  append(1);
  TAIL(s).write = writes;
  TAIL(s).request = numbered;
  TAIL(s).writes = TAIL(s).writes | BIT(writes);
  number_of[writes] = TAIL(s).number
}

inline acknowledge() {
  site[s].acknowledged++;
  if
  :: ACKNOWLEDGED(s).live == s -> acknowledged_writes = acknowledged_writes | ACKNOWLEDGED(s).writes
  :: else
  fi
}

inline acknowledge_all() {
  do
  :: site[s].acknowledged < site[s].tail -> acknowledge()
  :: else -> break
  od;
  skip
}

/* The client sends its request, perhaps again. A site that has its receipt gives the first outcome. */
inline send_request() {
  found = !RULE(client_checks_last_write);
  k = 0;
  for (i : 0 .. site[s].tail) {
    found = found || site[s].log[i].number == last_acknowledged;
    k = (site[s].log[i].request == request -> i : k)
  }
  if
  :: found && k == 0 && writes < WRITES && HAS_ROOM(s) -> decide_write(request)
  :: found && k > 0 && k <= site[s].acknowledged -> last_acknowledged = site[s].log[k].number; request++
  :: else
  fi
}

/* Copying */

/* The warm site `s` asks `t` for the record after its own last number. A number that `t` discarded gets none. */
inline copy() {
  k = (RULE(copy_only_acknowledged) -> site[t].acknowledged : site[t].tail);
  found = 0;
  for (i : 1 .. k) {
    if
    :: site[t].log[i].number > TAIL(s).number && site[t].log[i - 1].number <= TAIL(s).number &&
       (site[t].log[i - 1].number == TAIL(s).number || !RULE(cursor_is_checked)) -> found = i
    :: else
    fi
  }
  if
  :: found ->
    k = TAIL(s).writes;
    site[s].tail++;
    assign(TAIL(s), site[t].log[found]);
    /* The copy counts the starts that it has copied. */
    TAIL(s).starts = site[s].log[site[s].tail - 1].starts + site[t].log[found].starts - site[t].log[found - 1].starts;
    TAIL(s).writes = k | (TAIL(s).write -> BIT(TAIL(s).write) : 0)
  :: else
  fi
}

/* Asking */

#define MAY_PAIR(s) (LIVE(s) && TAIL(s).bond == ALONE && commands < COMMANDS)
#define MAY_ASK(s, t) \
  ((TAIL(s).live == s && TAIL(s).partner == t) || (TAIL(s).live == t && TAIL(s).partner == s) || \
   MAY_PAIR(s) || !RULE(only_partner_is_heard))
#define MAY_ANSWER(t) (SETTLED(t) || !RULE(answer_when_settled))

/* `s` sends SITE, and `t` answers. A deposed primary of `t` would answer from `behind` records earlier. */
inline ask(behind) {
  k = site[t].acknowledged - behind;
  site[s].answer.sent = 1;
  site[s].answer.from = t;
  site[s].answer.moves = site[t].log[k].moves;
  site[s].answer.acknowledged = (RULE(answer_acknowledged) -> site[t].log[k].number : TAIL(t).number);
  site[s].answer.starts = site[t].log[k].starts;
  site[s].answer.timely = 1;
  site[s].answer.is_copy = site[t].log[k].live == s;
  if
  :: SETTLED(s) && TAIL(s).live == s && TAIL(s).partner == t && TAIL(s).bond == PAIRED && TAIL(s).strict &&
     commands < COMMANDS -> site[t].assured = STANDING(TAIL(s))
  :: else
  fi;
  site[t].answered = site[t].answered || (behind == 0 && site[t].log[k].live == s)
}

#define GIVES_LEASE(s) (site[s].answer.timely || !RULE(lease_runs_from_asking))

/* The copy has records that this log lacks. */
#define UNSEEN_STARTS(s) (TAIL(s).starts - site[s].answer.starts)
#define IS_AHEAD(s) \
  (RULE(copy_is_not_ahead) && site[s].answer.is_copy && site[s].answer.moves == TAIL(s).moves && \
   (UNSEEN_STARTS(s) < 0 || \
    site[s].answer.acknowledged + RULE(unseen_starts_count) * UNSEEN_STARTS(s) * SKIP > TAIL(s).number))

inline hear() {
  /* So that a strict pairing begins with a lease. */
  if
  :: MAY_PAIR(s) && site[s].answer.is_copy && site[s].answer.moves == TAIL(s).moves && GIVES_LEASE(s) ->
    site[s].leased = BIT(site[s].answer.from)
  :: else
  fi;
  if
  :: LIVE(s) && (site[s].answer.from == TAIL(s).partner || !RULE(only_partner_is_heard)) ->
    if
    :: site[s].answer.moves > TAIL(s).moves -> append(0); TAIL(s).bond = YIELDED; forget_partner()
    :: BOUND(TAIL(s)) && !IS_AHEAD(s) &&
                         (site[s].answer.moves == TAIL(s).moves ||
                          (site[s].answer.moves < TAIL(s).moves && !RULE(only_equal_moves_count))) ->
      site[s].caught_up = site[s].answer.acknowledged == TAIL(s).number && commands < COMMANDS;
      site[s].leased = (TAIL(s).strict && GIVES_LEASE(s) -> BIT(TAIL(s).partner) : site[s].leased);
      /* WAITREMOTE now answers for these. */
      for (i : 0 .. site[s].acknowledged) {
        if
        :: site[s].log[i].number <= site[s].answer.acknowledged ->
          confirmed_writes = confirmed_writes | site[s].log[i].writes
        :: else
        fi
      }
      if
      :: TAIL(s).bond == HELD -> append(1); TAIL(s).bond = PAIRED
      :: else
      fi
    :: else
    fi
  :: else
  fi;
  drop_answer()
}

/* The length of a lease passes in which `s` gives none. Until then a lease runs on, which is the worst case. */
inline wait_out_leases() {
  site[s].answered = 0;
  for (i : 0 .. SITES - 1) {
    site[i].leased = site[i].leased & ~BIT(s);
    site[i].answer.timely = site[i].answer.timely && site[i].answer.from != s
  }
}

/* Failing */

/* A write in the log is committed. Any other record may have reached too few voters. */
#define MAY_BE_UNCOMMITTED(s) (site[s].tail > site[s].acknowledged && (WARM(s) || !TAIL(s).write))

inline lose_unsynced() {
  if
  :: !WARM(s) && TAIL(s).write -> discarded_writes = discarded_writes | BIT(TAIL(s).write)
  :: else
  fi;
  drop_tail()
}

/* The voters get old copies of their folders, which lack one more record. */
inline roll_back() {
  rollbacks++;
  drop_tail();
  site[s].acknowledged = site[s].tail
}

/* All five voters elect a primary. Nothing is served or answered before its opening is acknowledged. */
inline start_site() {
  site[s].off = 0;
  if
  :: LIVE(s) || !RULE(warm_site_skips_nothing) ->
    append(SKIP);
    TAIL(s).starts++;
    TAIL(s).bond = (TAIL(s).bond == PAIRED && RULE(power_cut_holds) -> HELD : TAIL(s).bond)
  :: else
  fi;
  acknowledge_all()
}

/* Operators' commands */

inline end_pairing(on_word) {
  split = split || (overridden & BIT(TAIL(s).pairing));
  misstated = misstated || ((on_word -> overridden : stated) & BIT(TAIL(s).pairing));
  overridden = overridden | BIT(TAIL(s).pairing);
  TAIL(s).bond = ALONE;
  forget_partner()
}

inline site_pair(strictly) {
  pairings++;
  append(1);
  TAIL(s).partner = t;
  TAIL(s).bond = PAIRED;
  TAIL(s).strict = strictly;
  TAIL(s).pairing = pairings
}

/* The operator states that the partner was not promoted. One who has not stopped it also answers for its future.
   The site still asks it, and so yields if it is promoted. */
inline site_alone() {
  append(1);
  TAIL(s).drops++;
  end_pairing(1);
  stated = stated | ((!site[TAIL(s).partner].off) << TAIL(s).pairing)
}

#define MAY_SWITCH(s) (LIVE(s) && TAIL(s).bond == PAIRED && (site[s].caught_up || !RULE(switch_when_caught_up)))

inline site_switch() {
  append(1);
  TAIL(s).moves++;
  TAIL(s).live = TAIL(s).partner;
  TAIL(s).partner = s;
  TAIL(s).bond = (RULE(switch_keeps_the_pair) -> (RULE(switch_holds) -> HELD : PAIRED) : ALONE);
  forget_partner()
}

#define MAY_PROMOTE(s) (WARM(s) && NAMES_PARTNER(TAIL(s), s))

/* The operator must state that nobody has ended the pairing at the other site, which may also have to be stopped. */
#define NEEDS_A_STOP(s) (!TAIL(s).strict || (TAIL(s).bond == HELD && RULE(held_copy_needs_statement)))
#define NEEDS_STATEMENT(s) \
  (NEEDS_A_STOP(s) || \
   (TAIL(s).bond == PAIRED && site[s].assured != STANDING(TAIL(s)) && RULE(unassured_copy_needs_statement)))

/* Another copy may be promoted from an earlier record: a dropped partner, or one that missed the switch. */
#define JUMPS(s) \
  (RULE(promotion_jumps) + 2 * TAIL(s).drops * RULE(jump_passes_dropped) + \
   (TAIL(s).bond == HELD && RULE(jump_passes_switched)))

inline site_promote() {
  if
  :: site[s].answered && RULE(promotion_waits) -> wait_out_leases()
  :: else
  fi;
  promotions++;
  misstated = misstated || (NEEDS_A_STOP(s) && !site[TAIL(s).live].off);
  found = NEEDS_STATEMENT(s);
  k = JUMPS(s);
  append(k * JUMP + 1);
  TAIL(s).drops = 0;
  TAIL(s).moves++;
  TAIL(s).partner = TAIL(s).live;
  TAIL(s).live = s;
  end_pairing(found)
}
