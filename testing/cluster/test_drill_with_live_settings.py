"""A new replica starts while its cluster stalls, beside a drill that was founded from the same settings."""
import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from test_identity import segment  # noqa: F401

pytestmark = NEEDS_ROOT

PREFIX = "5eed0a1b"


@pytest.fixture
def live(segment, new_lab, tmp_path):  # noqa: F811
    """Its replica 5 is wiped."""
    tidecast("keygen", tmp_path / "key")
    for machine, nodes, owner in zip(segment, ("0-5", "0-4"), ("live", "drill")):
        machine.lab = new_lab(program=(*machine.enter, TIDECAST))
        machine.lab.up(None, "--nodes", nodes, "--trunk", "wire", "--catchup-host", "127.0.0.1",
                       "--key-file", tmp_path / "key",
                       settings={"0-4:cluster_prefix": f'"{PREFIX}"'})
        eventually(lambda: machine.call(machine.lab.primary(), "PUT", "owner", owner)[0].isdigit())
    segment[0].lab.run("wipe", 5)
    return segment[0]


def read_during_a_stall(live, prefix, node=5):
    live.lab.run("pause", "voters")
    live.lab.run("start", node, "--set", f'cluster_prefix="{prefix}"')
    eventually(lambda: {"serving:1", "hears"} & {*live.call(node, "INFO")})
    reply = live.call(node, "READ", "owner")
    live.lab.run("resume", "voters")
    return reply


def test_a_replica_with_the_whole_id_waits_for_its_own_cluster(live):
    whole, = [word.split(":")[1] for word in live.call(0, "INFO") if word.startswith("cluster_id:")]
    assert read_during_a_stall(live, whole)[0] == "STALE"
    eventually(lambda: live.call(5, "READ", "owner")[1:] == ["live"])


@pytest.mark.parametrize("node", [4, 5], ids=["voter", "replica"])
def test_an_empty_node_with_half_the_id_joins_neither(live, node):
    live.lab.run("wipe", node)
    assert read_during_a_stall(live, PREFIX, node)[0] == "STALE"
    assert "cluster_id:" in live.call(node, "INFO")
    eventually(lambda: "joins none by half an id" in live.lab.log(node))
