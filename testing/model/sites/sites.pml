/* The steps, faults and commands that may happen next. README.md describes the model. */

#include "state.pml"
#include "rules.pml"
#include "goals.pml"
#include "invariants.pml"

#ifdef SYNCED
#define SYNC() acknowledge_all()
#else
#define SYNC() skip
#endif

#define STEP(name, guard, action) :: d_step { (guard) -> printf("site %d ", s); printf(name); action; SYNC(); check_all() }
#define RUNNING(name, guard, action) STEP(name, !site[s].off && (guard), action)
#define COMMAND(name, guard, action) RUNNING(name, commands < COMMANDS && HAS_ROOM(s) && (guard), commands++; action)

proctype by_itself(byte s) {
end:
  do
#ifdef CLIENT
  RUNNING("gets the client's request\n", SERVES(s), send_request())
#else
  RUNNING("commits a write\n", SERVES(s) && writes < WRITES && HAS_ROOM(s), decide_write(0))
#endif
  RUNNING("acknowledges a record\n", site[s].acknowledged < site[s].tail, acknowledge())
  RUNNING("hears an answer\n", site[s].answer.sent && HAS_ROOM(s), hear())
  RUNNING("fails over\n", true, start_primary())
  RUNNING("fails over, and loses a record\n", MAY_BE_UNCOMMITTED(s), drop_tail(); start_primary())
  RUNNING("loses power\n", power_cuts < POWER_CUTS, power_cuts++; site[s].off = 1; start_primary())
  STEP("had not synced a record\n", site[s].off && site[s].tail > site[s].acknowledged, lose_unsynced())
  STEP("is rolled back\n", site[s].off && LIVE(s) && site[s].tail > 0 && rollbacks < ROLLBACKS, roll_back())
  STEP("starts\n", site[s].off, start_site())
#ifndef NEVER_ALONE
  COMMAND("runs alone\n", LIVE(s) && BOUND(TAIL(s)), site_alone())
#endif
  COMMAND("runs switch\n", MAY_SWITCH(s), site_switch())
  COMMAND("runs promote\n", MAY_PROMOTE(s), site_promote())
  od
}

/* Any address may lead to any site, as after a mistake in the settings. */
proctype towards(byte s; byte t) {
end:
  do
  RUNNING("copies\n", WARM(s) && !site[t].off && HAS_ROOM(s), copy())
  RUNNING("asks\n", MAY_ASK(s, t) && !site[t].off && MAY_ANSWER(t), ask(0))
  RUNNING("asks a deposed primary\n", !RULE(answer_is_current) && site[t].acknowledged > 0, ask(1))
  COMMAND("runs pair\n", LIVE(s) && TAIL(s).bond == ALONE, site_pair(0))
  COMMAND("runs pair, strictly\n", LIVE(s) && TAIL(s).bond == ALONE, site_pair(1))
  od
}

/* Site 0 is live, with site 1 as its partner. Any other is a further copy. */
init {
  byte s, t;
  atomic {
    for (s : 0 .. SITES - 1) {
      TAIL(s).partner = 1;
      TAIL(s).bond = PAIRED;
      TAIL(s).strict = STRICT;
      run by_itself(s);
      for (t : 0 .. SITES - 1) {
        if
        :: s != t -> run towards(s, t)
        :: else
        fi
      }
    }
  }
}
