"""Checks testing/model/word.pml with spin: both proofs of freshness hold, and each rule is needed."""
import re
from functools import partial

import pytest

import spin

MODEL = spin.MODELS / "word.pml"
search = partial(spin.search, MODEL)

BOUNDS = [
    "WRITES=1 ELECTIONS=1",
    "WRITES=1 TWINS=1",
    "TWINS=2",
    "ELECTIONS=1 TWINS=1",
    "STAMP WRITES=2",
    "STAMP WRITES=1 ELECTIONS=1",
    "STAMP WRITES=1 TWINS=1",
]

# For each rule: bounds within which the model breaks without it, and the invariant that it breaks first.
RULES = {
    "three_witnesses": ("WRITES=1", "word_is_fresh"),
    "three_standbys_commit": ("WRITES=1", "word_is_fresh"),
    "only_seated_witnesses": ("WRITES=1 TWINS=1", "word_is_fresh"),
    "stamp_waits_for_commit": ("STAMP WRITES=1", "stamp_is_fresh"),
    "deadline_from_asking": ("WRITES=1", "word_is_fresh"),
    "answer_follows_question": ("WRITES=1", "word_is_fresh"),
    "roster_is_a_change": ("WRITES=1 TWINS=1", "word_is_fresh"),
}


@pytest.mark.parametrize("bounds", BOUNDS)
def test_both_proofs_hold_in_every_state(bounds):
    spin.assert_holds(search(bounds))


@pytest.mark.parametrize("rule", RULES)
def test_a_read_can_be_stale_without(rule):
    bounds, invariant = RULES[rule]
    report = search(f"WITHOUT={rule} {bounds}")
    assert f"assertion violated {invariant} " in report, report


def test_every_rule_of_the_model_is_tried():
    assert re.findall(r"^#define ([a-z_]+) \d+$", MODEL.read_text(), re.MULTILINE) == list(RULES)
