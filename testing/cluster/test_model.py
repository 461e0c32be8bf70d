"""Checks testing/model/election.pml with spin: the rules hold within the bounds, and each rule is needed.

`python3 testing/cluster/test_model.py BOUND...` checks other bounds, as testing/model/README.md describes.
"""
import sys
from functools import partial

import pytest

import spin

MODEL = spin.MODELS / "election.pml"
search = partial(spin.search, MODEL)

# Each is searched exhaustively.
BOUNDS = [
    "CAMPAIGNS=1 BAD_DISKS=5 SEATINGS=2",
    "HISTORY=2 CAMPAIGNS=3 WRITES=1 IN_TURN",
    "HISTORY=1 CAMPAIGNS=2 BAD_DISKS=1 SEATINGS=1",
    "CAMPAIGNS=3 WRITES=1",
    "CAMPAIGNS=1 REMAKES=1 RESTARTS=1 SEATINGS=1 BAD_DISKS=1",
    "CAMPAIGNS=1 WRITES=1 REMAKES=2 RESTARTS=1",
    "CAMPAIGNS=1 TWINS=1 SEATINGS=3",
    "CAMPAIGNS=1 TWINS=1 SEATINGS=2 REPLACEMENT",
    "CAMPAIGNS=2 BAD_DISKS=1 SEATINGS=1",
    "CAMPAIGNS=1 BAD_DISKS=2 SEATINGS=2",
    "CAMPAIGNS=2 BAD_DISKS=1 NEW_CLUSTER",
    "CAMPAIGNS=2 POWER_CUTS=1",
    "CAMPAIGNS=1 POWER_CUTS=1 BAD_DISKS=2",
    "CAMPAIGNS=1 POWER_CUTS=1 WRITES=2",
    "CAMPAIGNS=1 WRITES=1 RESTARTS=1 SEATINGS=1",
    "CAMPAIGNS=1 WRITES=1 BAD_DISKS=3 THIRD_EMPTY",
    "CAMPAIGNS=1 WRITES=1 BAD_DISKS=2",
    "CAMPAIGNS=1 WRITES=1 BAD_DISKS=3 WITNESS",
    "CAMPAIGNS=1 WRITES=1 BAD_DISKS=3 KEPT_WITNESS",
    "CAMPAIGNS=2 WRITES=1 ROLLBACKS=1 KEPT_WITNESS MISSES_CALLS IN_TURN",
    "CAMPAIGNS=1 WRITES=1 WRONG_DISKS=1 INITS=1",
    "CAMPAIGNS=1 WRONG_DISKS=2 UPGRADE",
    "CAMPAIGNS=2 BAD_DISKS=1 UPGRADE",
    "CAMPAIGNS=1 WRITES=1 INITS=3 THIRD_EMPTY",
    "RESTORES=1 CAMPAIGNS=1 WRITES=5",
    "RESTORES=2 CAMPAIGNS=1 WRITES=1",
    "RESTORES=1 CAMPAIGNS=2 BAD_DISKS=1 IN_TURN",
    "RESTORES=2 CAMPAIGNS=1 WRITES=1 ALL_RESTORED",
    "RESTORES=1 OVERTAKINGS=1 CAMPAIGNS=2 WRITES=1",
    "RETIREMENTS=2 CAMPAIGNS=1 WRITES=1 POWER_CUTS=1",
    "RETIREMENTS=1 CAMPAIGNS=1 WRITES=1 BAD_DISKS=1",
    "RETIREMENTS=1 CAMPAIGNS=1 WRITES=1 BAD_DISKS=2 REJOINED",
    "RETIREMENTS=3 CAMPAIGNS=1 WRITES=1 THIRD_EMPTY",
    "RETIREMENTS=1 CAMPAIGNS=1 POWER_CUTS=1 SEATINGS=1 REPLACEMENT",
]

# For each rule: bounds within which the model breaks without it, and the invariant that it breaks first.
RULES = {
    "unknown_is_not_zero": (
        "ALSO_WITHOUT=unapplied_epochs_are_known MAY_STALL HISTORY=2 CAMPAIGNS=3 WRITES=1 IN_TURN",
        "snapshot_holds_what_is_shared"),
    "unapplied_epochs_are_known": ("HISTORY=3 CAMPAIGNS=3 IN_TURN", "voter_gets_its_snapshot"),
    "no_epoch_is_left_out": (
        "MAY_STALL HISTORY=2 CAMPAIGNS=3 WRITES=1 IN_TURN", "snapshot_holds_what_is_shared"),
    "reigns_are_remembered": ("HISTORY=1 CAMPAIGNS=1 WRITES=1", "deposed_primary_is_told"),
    "lineage_ends_at_last_restore": ("RESTORES=2 CAMPAIGNS=1", "restore_can_found"),
    "late_restore_skips_from_clock": ("RESTORES=1 CAMPAIGNS=1 WRITES=5", "restore_shares_no_number"),
    "every_founding_skips_from_clock": (
        "RESTORES=1 OVERTAKINGS=1 CAMPAIGNS=2 WRITES=1", "restore_shares_no_number"),
    "restore_is_remembered": ("RESTORES=1 CAMPAIGNS=2 BAD_DISKS=1 IN_TURN", "restore_is_in_force"),
    "all_five_vote_again": ("CAMPAIGNS=1 BAD_DISKS=5 SEATINGS=2", "acknowledged_write_survives"),
    "opening_is_synced": ("CAMPAIGNS=2 WRITES=2 POWER_CUTS=1 IN_TURN", "number_is_never_reused"),
    "seat_after_unseating": ("CAMPAIGNS=1 TWINS=1 SEATINGS=3", "deposed_primary_is_silent"),
    "all_five_sync": ("CAMPAIGNS=2 TWINS=1 NEW_CLUSTER", "acknowledged_write_survives"),
    "replaced_is_ignored": ("CAMPAIGNS=1 TWINS=1 SEATINGS=2 REPLACEMENT", "replaced_folder_stays_out"),
    "votes_carry_tenures": ("CAMPAIGNS=1 TWINS=1 SEATINGS=2 REPLACEMENT", "replaced_folder_stays_out"),
    "every_voter_is_told": (
        "RETIREMENTS=1 CAMPAIGNS=1 WRITES=1 BAD_DISKS=2 REJOINED", "acknowledged_write_survives"),
    "order_ends_with_process": (
        "RETIREMENTS=1 CAMPAIGNS=1 WRITES=1 BAD_DISKS=2 REJOINED", "acknowledged_write_survives"),
    "retired_is_not_founded": (
        "RETIREMENTS=3 CAMPAIGNS=1 WRITES=1 THIRD_EMPTY", "acknowledged_write_survives"),
    "opening_retires": (
        "RETIREMENTS=1 CAMPAIGNS=1 POWER_CUTS=1 SEATINGS=1 REPLACEMENT", "replaced_folder_stays_out"),
    "commit_in_own_epoch": ("CAMPAIGNS=3 WRITES=1 IN_TURN", "committed_write_survives"),
    "answer_when_open": ("CAMPAIGNS=2 WRITES=1", "deposed_primary_is_exact"),
    "one_vote_an_epoch": ("CAMPAIGNS=2", "one_primary_an_epoch"),
    "vote_for_complete_log": ("CAMPAIGNS=1 WRITES=1", "acknowledged_write_survives"),
    "vote_is_saved": ("CAMPAIGNS=2 POWER_CUTS=1", "one_primary_an_epoch"),
    "reject_old_epoch": ("CAMPAIGNS=1 WRITES=1", "deposed_primary_is_silent"),
    "epoch_from_log": ("CAMPAIGNS=1 POWER_CUTS=1 BAD_DISKS=2", "acknowledged_write_survives"),
    "two_confirmations": ("CAMPAIGNS=1 WRITES=1", "committed_write_survives"),
    "acknowledge_synced": ("WRITES=1 POWER_CUTS=1 BAD_DISKS=1", "acknowledged_write_survives"),
    "primary_syncs": ("WRITES=1 POWER_CUTS=1 BAD_DISKS=2", "acknowledged_write_survives"),
    "new_log_confirms_nothing": ("WRITES=1 REMAKES=1 BAD_DISKS=2", "acknowledged_write_survives"),
    "only_joined_vote": ("CAMPAIGNS=1 WRITES=1 BAD_DISKS=1", "acknowledged_write_survives"),
    "only_joined_confirm": ("CAMPAIGNS=1 BAD_DISKS=1 SEATINGS=1", "acknowledged_write_survives"),
    "only_seated_vote": ("CAMPAIGNS=1 TWINS=1 SEATINGS=1 WRITES=1", "acknowledged_write_survives"),
    "only_seated_confirm": ("CAMPAIGNS=1 TWINS=1 SEATINGS=1", "deposed_primary_is_silent"),
    "join_when_acknowledged": ("CAMPAIGNS=1 BAD_DISKS=1 SEATINGS=1", "acknowledged_write_survives"),
    "all_five_vote": ("CAMPAIGNS=1 WRITES=1 BAD_DISKS=2", "acknowledged_write_survives"),
    "three_founded": ("CAMPAIGNS=1 WRITES=1 BAD_DISKS=3 THIRD_EMPTY", "acknowledged_write_survives"),
    "last_call": ("CAMPAIGNS=1 WRITES=1 BAD_DISKS=3 WITNESS", "acknowledged_write_survives"),
    "witness_is_saved": ("CAMPAIGNS=1 WRITES=1 BAD_DISKS=3 KEPT_WITNESS", "witnessed_write_survives"),
    "witness_keeps_its_epoch": ("CAMPAIGNS=1 KEPT_WITNESS", "witness_accuses_no_sound_voter"),
    "era_is_looked_up": (
        "CAMPAIGNS=3 ROLLBACKS=3 KEPT_WITNESS MISSES_CALLS IN_TURN", "witness_judges_exactly"),
    "era_ends_with_an_epoch": (
        "CAMPAIGNS=2 WRITES=1 ROLLBACKS=1 KEPT_WITNESS MISSES_CALLS IN_TURN", "witness_judges_exactly"),
    "opening_spans": ("CAMPAIGNS=1 WRITES=1 POWER_CUTS=1", "number_is_never_reused"),
    "only_own_cluster": ("CAMPAIGNS=1 WRITES=1 WRONG_DISKS=1", "acknowledged_write_survives"),
    "founder_is_related": ("CAMPAIGNS=1 WRONG_DISKS=1 UPGRADE", "acknowledged_write_survives"),
    "init_only_founds": ("CAMPAIGNS=1 WRITES=1 INITS=3 THIRD_EMPTY", "acknowledged_write_survives"),
}


def without(rule):
    return f"WITHOUT={rule} {RULES[rule][0]}"


@pytest.mark.parametrize("bounds", BOUNDS)
def test_invariants_hold_in_every_state(bounds):
    spin.assert_holds(search(bounds))


@pytest.mark.parametrize("rule", RULES)
def test_model_breaks_without(rule):
    report = search(without(rule))
    assert f"assertion violated {RULES[rule][1]} " in report, report


def test_all_five_sync_by_itself_stops_a_bad_disk():
    """A second round of votes stops that loss too, so with both only a twin shows that the rule is needed."""
    bounds = "WITHOUT=all_five_vote_again CAMPAIGNS=2 BAD_DISKS=1 NEW_CLUSTER"
    test_invariants_hold_in_every_state(bounds)
    report = search(f"{bounds} ALSO_WITHOUT=all_five_sync")
    assert "assertion violated acknowledged_write_survives " in report, report


def test_interrupted_retirements_shut_out_a_third_folder_only_without_the_pardon():
    tenures = partial(spin.search, spin.MODELS / "tenures.pml")
    spin.assert_holds(tenures("ELECTIONS=2"))
    assert "assertion violated at_most_two_are_shut_out " in tenures("ELECTIONS=2 NO_PARDON")


def test_a_newcomer_that_is_answered_during_an_opening_is_retired_by_it():
    report = spin.search(spin.MODELS / "tenures.pml", "ELECTIONS=1 ANSWER_WHILE_OPENING")
    assert "assertion violated only_a_later_election_retires_a_newcomer " in report, report


def test_every_rule_of_the_model_is_tried():
    assert sorted(spin.rules_of(MODEL)) == sorted(RULES)


if __name__ == "__main__":
    print(search(" ".join(sys.argv[1:]), megabytes=9000, table_bits=27))
