"""Checks testing/model/sites with spin: the rules hold, each is needed, and together they let sites move.

`python3 testing/cluster/test_model_sites.py BOUND...` checks other bounds, as the model's README describes.
"""
import sys
from functools import partial

import pytest

import spin

MODEL = spin.MODELS / "sites" / "sites.pml"
search = partial(spin.search, MODEL)

# Each is searched exhaustively.
BOUNDS = [
    "COMMANDS=3 POWER_CUTS=2",
    "STRICT COMMANDS=4 WRITES=1",
    "STRICT COMMANDS=2 WRITES=1 SITES=3",
    "STRICT COMMANDS=3 WRITES=1 SITES=3 SYNCED",
    "COMMANDS=2 WRITES=3 CLIENT",
    "COMMANDS=2 WRITES=1 POWER_CUTS=1",
    "STRICT COMMANDS=2 WRITES=1 POWER_CUTS=1",
    "COMMANDS=1 WRITES=2 POWER_CUTS=2",
    "STRICT COMMANDS=3 POWER_CUTS=1",
    "WRITES=3 POWER_CUTS=3 ROLLBACKS=4 SYNCED",
]

# For each rule: bounds within which the model breaks without it, and the invariant that it breaks first.
RULES = {
    "copy_only_acknowledged": ("WRITES=1 POWER_CUTS=1", "discarded_write_stays_lost"),
    "cursor_is_checked": ("WRITES=1 COMMANDS=3 SITES=3", "number_names_one_history"),
    "warm_site_skips_nothing": ("WRITES=1 POWER_CUTS=1", "partner_can_copy"),
    "serve_when_settled": ("WRITES=2 COMMANDS=2 POWER_CUTS=1", "number_names_one_history"),
    "answer_when_settled": ("STRICT COMMANDS=1", "one_site_serves"),
    "answer_is_current": ("STRICT COMMANDS=1", "one_site_serves"),
    "answer_acknowledged": ("WRITES=1 COMMANDS=1", "confirmed_write_survives"),
    "only_partner_is_heard": ("WRITES=1 COMMANDS=1 SITES=3", "confirmed_write_survives"),
    "only_equal_moves_count": ("STRICT COMMANDS=3 WRITES=1", "one_site_serves"),
    "power_cut_holds": ("COMMANDS=1 POWER_CUTS=1", "one_site_serves"),
    "switch_holds": ("COMMANDS=2 POWER_CUTS=1", "one_site_serves"),
    "switch_keeps_the_pair": ("COMMANDS=1", "either_site_can_go_on"),
    "switch_when_caught_up": ("COMMANDS=3 POWER_CUTS=1 SYNCED", "promotions_land_apart"),
    "only_partner_is_promoted": ("STRICT COMMANDS=1 SITES=3", "one_site_serves"),
    "promotion_waits": ("STRICT COMMANDS=1", "one_site_serves"),
    "new_primary_waits_again": ("STRICT COMMANDS=1", "one_site_serves"),
    "lease_runs_from_asking": ("STRICT COMMANDS=1", "one_site_serves"),
    "held_copy_needs_statement": ("STRICT COMMANDS=3", "one_site_serves"),
    "unassured_copy_needs_statement": ("STRICT COMMANDS=2 POWER_CUTS=1", "one_site_serves"),
    "promotion_jumps": ("WRITES=1 COMMANDS=1", "number_names_one_history"),
    "jump_passes_dropped": ("COMMANDS=4 SITES=3 SYNCED", "promotions_land_apart"),
    "jump_passes_switched": ("COMMANDS=3", "promotions_land_apart"),
    "copy_is_not_ahead": ("WRITES=1 POWER_CUTS=1 ROLLBACKS=1", "serves_confirmed_writes"),
    "unseen_starts_count": ("WRITES=1 POWER_CUTS=1 ROLLBACKS=1", "serves_confirmed_writes"),
    "client_checks_last_write": ("CLIENT WRITES=2 COMMANDS=1", "requests_apply_once_in_order"),
}

GOALS = {
    "switched_and_back": "STRICT WRITES=1 COMMANDS=2",
    "back_from_a_power_cut": "STRICT WRITES=1 POWER_CUTS=1",
    "promoted_and_paired_anew": "STRICT WRITES=1 COMMANDS=2 SITES=3",
    "old_site_yielded": "WRITES=1 COMMANDS=1",
    "switch_taken_back": "STRICT COMMANDS=2",
    "client_went_on": "CLIENT WRITES=2 COMMANDS=1",
}


@pytest.mark.parametrize("bounds", BOUNDS)
def test_invariants_hold_in_every_state(bounds):
    spin.assert_holds(search(bounds))


@pytest.mark.parametrize("rule", RULES)
def test_model_breaks_without(rule):
    bounds, invariant = RULES[rule]
    report = search(f"WITHOUT={rule} {bounds}")
    assert f"assertion violated {invariant} " in report, report


def test_a_broken_switch_also_needs_the_statement_of_an_unassured_copy():
    report = search("WITHOUT=unassured_copy_needs_statement NEVER_ALONE STRICT COMMANDS=3 POWER_CUTS=1")
    assert "assertion violated one_site_serves " in report, report


@pytest.mark.parametrize("goal", GOALS)
def test_the_rules_allow(goal):
    report = search(f"REACH={goal} {GOALS[goal]}")
    assert "assertion violated goal_is_out_of_reach " in report, report


def test_every_rule_of_the_model_is_tried():
    assert sorted(spin.rules_of(MODEL)) == sorted(RULES)


if __name__ == "__main__":
    print(search(" ".join(sys.argv[1:]), megabytes=16000, table_bits=26))
