"""A host's date or clock source goes wrong while its node runs."""
import time

from cluster import STEADY
from harness import eventually
from operating import status
from test_date_steps import shiftable_date


def test_a_primary_whose_date_the_others_dispute_gives_way_and_is_named(start_lab, tmp_path):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, settings=STEADY, env=env)
    lab.client().call("LAYOUT", "mark", "INT")

    def reserve():
        return lab.client().call("PUTINT", "mark", time.time_ns() // 1000, "RECENT", "mark", "value", 60_000_000)

    eventually(reserve)
    first = lab.primary()
    shift(1, lab.node(first)["pid"])
    eventually(lambda: lab.info(first)["date_disputed"])
    eventually(reserve)
    assert lab.primary() != first
    eventually(lambda: f"Node {first}: its date is not that of two other voters" in " ".join(status(lab)["warnings"]))
