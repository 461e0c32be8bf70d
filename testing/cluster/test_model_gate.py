"""Checks testing/model/gate.pml with spin: no earlier release leads once the next format is in use."""
import re

import pytest

import spin

MODEL = spin.MODELS / "gate.pml"
# For each rule, bounds within which the model breaks without it.
RULES = {
    "only_second_record_is_use": "ELECTIONS=1",
    "second_waits_for_syncs": "ELECTIONS=1 RESTARTS=3",
    "second_waits_for_opening": "ELECTIONS=3",
    "earlier_release_refuses_record": "ELECTIONS=1 RESTARTS=1",
    "earlier_release_refuses_folder": "ELECTIONS=1 RESTARTS=1",
}
WITNESS_RULE = "objection_has_format_of_request"


@pytest.mark.parametrize("bounds", ["ELECTIONS=1 RESTARTS=3", "ELECTIONS=2 RESTARTS=2", "ELECTIONS=3",
                                    "ELECTIONS=1 RESTARTS=1 ROLLBACKS=1"])
def test_the_gate_holds_in_every_state(bounds):
    spin.assert_holds(spin.search(MODEL, bounds))


@pytest.mark.parametrize("rule", RULES)
def test_an_earlier_release_can_lead_without(rule):
    report = spin.search(MODEL, f"WITHOUT={rule} {RULES[rule]}")
    assert "assertion violated only_the_next_release_leads " in report, report


def test_voters_that_went_back_lose_a_record_if_they_cannot_read_their_witness():
    report = spin.search(MODEL, f"WITHOUT={WITNESS_RULE} ROLLBACKS=1")
    assert "assertion violated witnessed_record_survives " in report, report


def test_every_rule_of_the_model_is_tried():
    assert re.findall(r"^#define ([a-z_]+) \d+$", MODEL.read_text(), re.MULTILINE) == [*RULES, WITNESS_RULE]
