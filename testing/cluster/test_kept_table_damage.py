"""The start of a stopped node's table is damaged."""
import pytest

from cluster import Cluster


@pytest.mark.parametrize("damage", [lambda table: table.write(b"?"), lambda table: table.write(bytes(8192)),
                                    lambda table: table.truncate(0)], ids=["changed", "zeroed", "emptied"])
def test_a_node_replaces_its_own_table_whatever_it_holds(lab, damage):
    cluster = Cluster(lab)
    number, _ = lab.converge(lab.client().call("PUT", "k", "v"))
    lab.run("stop", 3)
    with open(cluster.writable_table(3), "r+b") as table:
        damage(table)
    lab.run("start", 3)
    assert lab.read(3, "k", after=number)[1] == b"v"
