"""A flipped bit in a table's header does not end a node that is loading its table."""
import time

import pytest

from cluster import SMALL_BUFFER, Cluster
from harness import eventually
from test_damaged_tables import mapped_table

CONDITION = 168  # The header's byte that says why reads are refused.


@pytest.mark.parametrize("loads_after", ["restart", "damage"])
def test_a_flipped_bit_in_the_header_ends_no_node(start_lab, loads_after):
    lab = start_lab(5, settings={**SMALL_BUFFER, "catchup.bytes_per_second": "2MiB"})
    cluster = Cluster(lab)
    number, _ = lab.converge(lab.client().pipeline(("PUT", key, bytes(8000)) for key in range(1000))[-1])
    lab.may_fail.add(5)
    if loads_after == "restart":
        lab.run("kill", 5)
        lab.run("start", 5)
    else:
        lab.run("partition", 5)
        cluster.damage(5, b"TIDETABL")
    eventually(lambda: lab.info(5)["reason"] == "loading" or "UNSOUND" in lab.log(5))
    time.sleep(0.3)
    with mapped_table(cluster, 5) as table:
        table[CONDITION] ^= 0x80
    time.sleep(1)
    assert lab.node(5)["up"], lab.log(5)[-100:]
    lab.run("heal")
    assert lab.read(5, 0, after=number)[1] == bytes(8000)
