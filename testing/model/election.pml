/* Election, commit and joining among Tidecast's five voters, under every order of steps within the bounds. */

#include "state.pml"
#include "rules.pml"
#include "invariants.pml"
#include "history.pml"

mtype = { STANDS, VOTES_IN, WINS, WRITES_ONE, FOLLOWS, SYNCS, IS_SEATED, JOINS, RESTARTS_INTACT, LOSES_DISK,
          GETS_TWIN, CUTS_POWER, GETS_RESTORED_OR_OLD_FOREIGN_DISK, GETS_FOREIGN_DISK, GETS_INIT, VOTES_AGAIN,
          MATCHES, LOADS_SNAPSHOT, LOSES_FILES, FINISHES_FOLDER, MAKES_RESTORE, STARTS_RESTORED,
          IS_OVERTAKEN, HEARS_BEACON, IS_RETIRED, IS_WITNESSED, WITNESS_SYNCS, WITNESS_RESTARTS,
          ROLLS_BACK };
mtype step;

/* Offers a step for each reign that allows it. */
#define FOR_REIGN(r, CAN, kind) :: r <= reigns && CAN(r) -> c = r; step = kind
#if REIGNS <= 3
#define FOR_REIGNS(CAN, kind) FOR_REIGN(1, CAN, kind) FOR_REIGN(2, CAN, kind) FOR_REIGN(3, CAN, kind)
#else
#define FOR_REIGNS(CAN, kind) \
  FOR_REIGN(1, CAN, kind) FOR_REIGN(2, CAN, kind) FOR_REIGN(3, CAN, kind) FOR_REIGN(4, CAN, kind) \
  FOR_REIGN(5, CAN, kind)
#endif

/* Beyond the promise, with THIRD_EMPTY: a third bad disk, if all three are empty. Beside a witness, any. */
#ifdef THIRD_EMPTY
#define MAY_SPOIL true
#define NEWEST_OLD_LOG 0
#elif defined(WITNESS) || defined(KEPT_WITNESS)
#define MAY_SPOIL true
#define NEWEST_OLD_LOG records
#else
#define MAY_SPOIL (IS_SPOILED(s) || SPOILED_SEATS < 2)
#define NEWEST_OLD_LOG records
#endif

/* Any log that is not newer than the disk's: also one that it once held and has since cut off. */
inline choose_old_log() {
  select (choice : 0 .. NEWEST_OLD_LOG);
  if
  :: EPOCH_OF(choice) > ME.epoch || (choice != ME.disk && HOLDS(choice, ME.disk)) -> choice = 0
  :: else
  fi
}

#ifdef NEW_CLUSTER
#define MOST_CAMPAIGNS (CAMPAIGNS + 1)
#else
#define MOST_CAMPAIGNS CAMPAIGNS
#endif

/* A candidate may have heard of any epoch so far. */
inline choose_epoch() {
  choice = ME.epoch + 1;
  do :: choice <= highest_epoch -> choice++ :: break od
}

/* With IN_TURN, nothing else happens during a campaign. That leaves out races, but allows far wider bounds. */
#ifdef IN_TURN
#define AWAITS_VOTES (reign[reigns].is_running && reign[reigns].opening == 0)
#else
#define AWAITS_VOTES false
#endif

inline choose_other_step() {
  if
  :: campaigns < MOST_CAMPAIGNS && !IS_REMAKING(ME) && !AWAITS_RESTORE -> choose_epoch(); step = STANDS
  :: CAN_WRITE -> step = WRITES_ONE
  FOR_REIGNS(CAN_FOLLOW, FOLLOWS)
#ifdef HISTORY
  FOR_REIGNS(CAN_COMPARE, MATCHES)
  FOR_REIGNS(CAN_COMPARE, LOADS_SNAPSHOT)
#endif
  :: ME.disk != ME.tail && !IS_REMAKING(ME) -> step = SYNCS
#if REMAKES > 0
  :: remakes < REMAKES -> step = LOSES_FILES
  :: IS_REMAKING(ME) -> step = FINISHES_FOLDER
#endif
#ifdef REPLACEMENT
  :: CAN_HEAR_BEACON -> step = HEARS_BEACON
#endif
#ifdef KEPT_WITNESS
  FOR_REIGNS(CAN_BE_WITNESSED, IS_WITNESSED)
  :: s + l == 0 && rollbacks < ROLLBACKS -> select (choice : 1 .. records); step = ROLLS_BACK
#ifndef MISSES_CALLS
  :: s + l == 0 && witness != synced_witness -> step = WITNESS_SYNCS
  :: s + l == 0 && witness != 0 -> step = WITNESS_RESTARTS
#endif
#endif
  FOR_REIGNS(CAN_BE_SEATED, IS_SEATED)
  FOR_REIGNS(CAN_JOIN, JOINS)
  :: restarts < RESTARTS -> step = RESTARTS_INTACT
  :: bad_disks < BAD_DISKS && MAY_SPOIL -> choose_old_log(); step = LOSES_DISK
  :: twins < TWINS && MAY_SPOIL && !HAS_TWIN(s) -> choose_old_log(); step = GETS_TWIN
  :: wrong_disks < WRONG_DISKS && MAY_SPOIL && IS_OPEN(1) ->
    if
    :: choose_old_log(); step = GETS_RESTORED_OR_OLD_FOREIGN_DISK
    :: step = GETS_FOREIGN_DISK
    fi
  :: inits < INITS && MAY_SPOIL -> step = GETS_INIT
#if RETIREMENTS > 0
  :: retirements < RETIREMENTS && MAY_SPOIL && l == 0 -> step = IS_RETIRED
#endif
#if RESTORES > 0
  :: restores_made < RESTORES && s == 0 -> select (choice : 1 .. records); step = MAKES_RESTORE
  :: restores_started < RESTORES && s == 0 ->
    select (choice : 1 .. records);
    step = (HAS(restores, choice) -> STARTS_RESTORED : 0)
  :: s == 0 && MAY_BE_OVERTAKEN -> step = IS_OVERTAKEN
#endif
  :: power_cuts < POWER_CUTS && s + l == 0 -> step = CUTS_POWER
  :: else
  fi;
#ifdef HISTORY
  if
  :: step == MATCHES || step == LOADS_SNAPSHOT ->
    choose_applied(ME.tail, choice);
    choose_applied(reign[c].end, primary_applied)
  :: else
  fi
#endif
}

inline choose_step() {
  if :: s = 0 :: s = 1 :: s = 2 :: s = 3 :: s = 4 fi;
  if :: l = 0 :: HAS_TWIN(s) -> l = 1 fi;
  if
  FOR_REIGNS(CAN_VOTE, VOTES_IN)
  FOR_REIGNS(CAN_VOTE_AGAIN, VOTES_AGAIN)
  :: CAN_WIN -> step = WINS
  :: !AWAITS_VOTES -> choose_other_step()
  :: else
  fi
}

inline take_step() {
  if
  :: step == STANDS -> campaigns++; stand()
  :: step == VOTES_IN -> vote()
  :: step == VOTES_AGAIN -> BALLOT(s, c) = BALLOT(s, c) | AGAIN
#ifdef KEPT_WITNESS
  :: step == WINS -> check_winner(); win()
  :: step == IS_WITNESSED -> witness = reign[c].acknowledged
  :: step == WITNESS_SYNCS -> synced_witness = witness
  :: step == WITNESS_RESTARTS -> restart_witness()
  :: step == ROLLS_BACK -> roll_back()
#else
  :: step == WINS -> win()
#endif
  :: step == WRITES_ONE -> write()
  :: step == FOLLOWS -> follow()
#ifdef HISTORY
  :: step == MATCHES -> match()
  :: step == LOADS_SNAPSHOT -> load_snapshot()
#endif
  :: step == SYNCS -> ME.disk = ME.tail
#if REMAKES > 0
  :: step == LOSES_FILES -> lose_files()
  :: step == FINISHES_FOLDER -> finish_remake()
#endif
#ifdef REPLACEMENT
  :: step == HEARS_BEACON -> KNOWS(ME) = true
#endif
  :: step == IS_SEATED -> be_seated()
  :: step == JOINS -> join()
  :: step == RESTARTS_INTACT -> restarts++; restart()
  :: step == LOSES_DISK -> bad_disks++; seat[s].has_bad_disk = true; restart_with_bad_disk()
  :: step == GETS_TWIN -> twins++; l = 1; restart_with_bad_disk()
#if IDENTITY
  :: step == GETS_RESTORED_OR_OLD_FOREIGN_DISK || step == GETS_FOREIGN_DISK ->
    wrong_disks++;
    seat[s].has_bad_disk = true;
    make_wrong_disk((step == GETS_FOREIGN_DISK))
  :: step == GETS_INIT -> inits++; seat[s].has_bad_disk = true; restart_with_bad_disk(); ME.founded = true
#endif
#if RESTORES > 0
  :: step == MAKES_RESTORE -> restores_made++; make_restore()
  :: step == STARTS_RESTORED -> restores_started++; start_restored()
  :: step == IS_OVERTAKEN -> overtakings++; overtake()
#endif
#if RETIREMENTS > 0
  :: step == IS_RETIRED -> give_order()
#endif
  :: step == CUTS_POWER ->
    power_cuts++;
    EACH_LIFE(s = i; l = j; if :: ME.exists -> restart() :: else fi)
  fi
}

/* What is never worth delaying: confirmations, marks, and syncs that no crash is left to interrupt. */
inline settle() {
  if
  :: restarts == RESTARTS && power_cuts == POWER_CUTS ->
    EACH_LIFE(EACH.disk = (IS_REMAKING(EACH) -> EACH.disk : EACH.tail))
  :: else
  fi;
  for (c : 1 .. reigns) {
    if
    :: reign[c].is_running && reign[c].opening != 0 -> confirm(); advance_marks(); retire_folders()
    :: else
    fi
  }
}

/* Either five folders fresh from `tidecast init`, or a cluster whose first epoch is open. With UPGRADE,
   release 0.3.0 ran that epoch, and has stopped. With REJOINED, one voter has joined since an order named it. */
inline begin() {
  record[0].line = 1;
  for (i : 0 .. SEATS - 1) { name[i] = i; seat[i].life[0].exists = true; seat[i].life[0].founded = true }
#ifndef NEW_CLUSTER
  choice = 1;
  stand();
  append(0);
  reign[c].opening = records;
  reign[c].committed = records;
  reign[c].acknowledged = records;
  for (s : 0 .. SEATS - 1) { ME.tail = records; ME.disk = records; set_named(ME, 1); BALLOT(s, c) = 0; join() }
#endif
#ifdef REJOINED
  s = SEATS - 1;
  give_order();
  seat[s].has_bad_disk = false
#endif
#ifdef UPGRADE
  reign[c].cluster = 0;
  for (s : 0 .. SEATS - 1) { restart(); ME.cluster = 0; ME.is_member = false }
#endif
}

inline forget_step() { s = 0; l = 0; c = 0; choice = 0; primary_applied = 0; step = 0 }

inline run_step() {
  printf("voter %d.%d (log %d, disk %d) ", name[s], l, ME.tail, ME.disk);
  printm(step);
  printf(" reign %d choice %d\n", c, choice);
  take_step();
  settle();
#ifdef KEPT_WITNESS
  is_beyond_promise = is_beyond_promise || SPOILED_SEATS > 2;
  check_witness();
  if :: !is_beyond_promise -> check_invariants() :: else fi;
#else
  check_invariants();
#endif
  check_restored();
  sort_seats()
}

active proctype voters() {
  d_step { begin(); sort_seats(); forget_step() }
  do
  :: atomic {
      choose_step();
      d_step { if :: step != 0 -> run_step() :: else fi; forget_step() }
    }
  od
}
