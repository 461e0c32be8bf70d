/* Checked after every step. Each is a variable, so that spin's report names it. README.md says what they mean. */

hidden byte one_site_serves;
hidden byte confirmed_write_survives;
hidden byte acknowledged_write_survives;
hidden byte discarded_write_stays_lost;
hidden byte number_names_one_history;
hidden byte promotions_land_apart;
hidden byte partner_can_copy;
hidden byte either_site_can_go_on;
hidden byte one_of_a_pair_yields;
hidden byte requests_apply_once_in_order;
hidden byte only_old_folders_are_behind;
hidden byte serves_confirmed_writes;
hidden byte goal_is_out_of_reach;

hidden byte one, other, most_moves;

#define check(invariant, holds) invariant = (holds); assert(invariant)
#define HAS(s, these) ((TAIL(s).writes & (these)) == (these))

/* Two histories that each went on to a further promotion can meet. */
#define NUMBERS_ARE_PROMISED (!split || promotions <= 2)

inline check_log() {
  k = 0;
  for (i : 1 .. site[one].tail) {
    if
    :: site[one].log[i].request -> k++; check(requests_apply_once_in_order, site[one].log[i].request == k)
    :: else
    fi;
    for (j : 1 .. writes) {
      check(number_names_one_history,
            site[one].log[i].number != number_of[j] || (site[one].log[i].writes & BIT(j)) || !NUMBERS_ARE_PROMISED)
    }
  }
  check(discarded_write_stays_lost, (TAIL(one).writes & discarded_writes) == 0);
  if
  :: LIVE(one) && TAIL(one).moves == most_moves ->
    check(confirmed_write_survives, HAS(one, confirmed_writes) || (split && SITES > 2));
    check(acknowledged_write_survives, HAS(one, acknowledged_writes) || promotions > 0)
  :: else
  fi
}

#define JUMPED(s, at) (site[s].log[at].number / JUMP)
#define IS_PROMOTION(s, at) (at > 0 && JUMPED(s, at) > JUMPED(s, at - 1))

inline check_two_sites() {
  check(one_site_serves, !(SERVES(one) && SERVES(other)) || misstated);
  check(one_of_a_pair_yields, !(LIVE(one) && LIVE(other) && TAIL(one).partner == other &&
                                TAIL(other).partner == one && TAIL(one).moves == TAIL(other).moves));
  found = 0;
  for (i : 0 .. site[one].tail) {
    for (j : 0 .. site[other].tail) {
      if
      :: site[one].log[i].number == site[other].log[j].number ->
        found = found || i == site[one].tail || j == site[other].tail;
        check(number_names_one_history, site[one].log[i].writes == site[other].log[j].writes || !NUMBERS_ARE_PROMISED)
      :: else
      fi;
      check(promotions_land_apart,
            !(IS_PROMOTION(one, i) && IS_PROMOTION(other, j) && JUMPED(one, i) == JUMPED(other, j) &&
              site[one].log[i].live != site[other].log[j].live && NUMBERS_ARE_PROMISED))
    }
  }
  check(partner_can_copy, found || promotions > 0)
}

inline check_sound_sites() {
  most_moves = 0;
  for (one : 0 .. SITES - 1) {
    most_moves = (TAIL(one).moves > most_moves -> TAIL(one).moves : most_moves)
  }
  for (one : 0 .. SITES - 1) {
    check_log();
    check(only_old_folders_are_behind,
          !(site[one].answer.sent && LIVE(one) && IS_AHEAD(one)) || promotions > 0 || WITHOUT);
    check(either_site_can_go_on, overridden || one > 1 || LIVE(one) || NAMES_PARTNER(TAIL(one), one));
    for (other : one + 1 .. SITES - 1) {
      check_two_sites()
    }
  }
}

/* A rollback loses acknowledged writes, and gives their numbers out again. */
inline check_rolled_back() {
  for (one : 0 .. SITES - 1) {
    check(serves_confirmed_writes, HAS(one, confirmed_writes) || !(SERVES(one) || WARM(one)))
  }
}

inline check_all() {
  if
  :: rollbacks > 0 -> check_rolled_back()
  :: else -> check_sound_sites()
  fi;
  check(goal_is_out_of_reach, !(REACH))
}
