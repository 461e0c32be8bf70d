"""A new replica starts while its cluster stalls, beside a drill that was founded from the same settings."""
import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, open_bug, tidecast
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
                       settings={"cluster_prefix": f'"{PREFIX}"'})
        eventually(lambda: machine.call(machine.lab.primary(), "PUT", "owner", owner)[0].isdigit())
    segment[0].lab.run("wipe", 5)
    return segment[0]


def read_during_a_stall(live, prefix):
    live.lab.run("pause", "voters")
    live.lab.run("start", 5, "--set", f'cluster_prefix="{prefix}"')
    eventually(lambda: {"serving:1", "hears"} & {*live.call(5, "INFO")})
    reply = live.call(5, "READ", "owner")
    live.lab.run("resume", "voters")
    return reply


def test_a_replica_with_the_whole_id_waits_for_its_own_cluster(live):
    whole, = [word.split(":")[1] for word in live.call(0, "INFO") if word.startswith("cluster_id:")]
    assert read_during_a_stall(live, whole)[0] == "STALE"
    eventually(lambda: live.call(5, "READ", "owner")[1:] == ["live"])


def test_a_replica_with_half_the_id_follows_neither_once_it_hears_both(live):
    read_during_a_stall(live, PREFIX)
    eventually(lambda: "follows neither" in live.lab.log(5), 20)
    eventually(lambda: "primary:" in live.call(5, "INFO"))
    assert live.call(5, "READ", "owner")[0] == "STALE"


def test_a_replica_with_half_the_id_follows_no_drill_during_the_stall(live):
    read_during_a_stall(live, PREFIX)
    ids = {word for node in (0, 5) for word in live.call(node, "INFO") if word.startswith("cluster_id:")}
    with open_bug("K851"):
        assert len(ids - {"cluster_id:"}) == 1
