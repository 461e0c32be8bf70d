"""The cluster's capacity is in its log: a node with less memory is refused, and more raises it."""
import os

from cluster import SMALL_BUFFER, SMALL_LOG, VOTERS, Cluster
from harness import eventually, tidecast
from operating import BRISK, status

MIB = 1 << 20


def put_all(lab, values):
    """Returns the keys that were stored."""
    replies = lab.client().pipeline((("PUT", *item) for item in values.items()), 32)
    return [key for key, reply in zip(values, replies) if isinstance(reply, int)]


def fill(cluster):
    """Replacing the values brings a checkpoint, which must keep the capacity."""
    for _ in range(3):
        values = {f"key{i}": os.urandom(4000) for i in range(2000)}
        stored = put_all(cluster.lab, values)
    assert 0 < len(stored) < len(values)
    eventually(lambda: all(cluster.counts("checkpoints", VOTERS).values()))
    return values, stored


def await_refusal(lab, node, capacity):
    lab.may_fail.add(node)
    eventually(lambda: lab.node(node)["ended"] == "exit 1")
    assert f"capacity is {capacity} bytes" in lab.log(node)


def test_memory_and_the_buffer_are_raised_one_node_at_a_time(start_lab):
    lab = start_lab(5, memory="4MiB", settings={**BRISK, **SMALL_LOG, **SMALL_BUFFER})
    cluster = Cluster(lab)
    values, stored = fill(cluster)
    for node in cluster.nodes:
        if node == 5:
            eventually(lambda: "once these do too: 5" in str(status(lab)["warnings"]))
            assert put_all(lab, values) == stored, "the larger tables wait for the last small one"
        lab.run("stop", node)
        last = eventually(lambda: lab.client().call("PUT", stored[0], values[stored[0]]))
        lab.run("start", node, "--set=memory=16MiB", "--set=retransmit_buffer=8MiB")
        cluster.await_serving()
        assert lab.read(node, *stored[-200:], after=last)[1:] == [values[key] for key in stored[-200:]]
    eventually(lambda: set(cluster.counts("memory_capacity").values()) == {16 * MIB})
    assert put_all(lab, values) == list(values)
    lab.converge()

    lab.run("stop", 5)
    lab.run("start", 5, "--set=memory=8MiB", check=False)
    await_refusal(lab, 5, 16 * MIB)
    cluster.await_serving(VOTERS)


def test_a_voter_with_more_memory_wins_a_cold_start_and_changes_nothing(start_lab):
    lab = start_lab(5, memory="4MiB", settings={**BRISK, **SMALL_LOG})
    cluster = Cluster(lab)
    values, stored = fill(cluster)
    lab.run("kill", "all")
    lab.run("start", 2, "--set=memory=16MiB")
    lab.run("start", "all")
    cluster.await_serving()
    eventually(lambda: lab.client().call("HANDOVER", 2) == 2)
    assert eventually(lambda: put_all(lab, values)) == stored
    lab.converge()


def test_a_new_cluster_takes_what_most_voters_have_and_refuses_only_the_odd_one(new_lab):
    lab = new_lab()
    lab.up(5, "--no-wait", memory="8MiB", settings={**BRISK, "0:memory": "4MiB"})
    await_refusal(lab, 0, 8 * MIB)
    lab.run("wait", "1-5")
    assert lab.info(5)["memory_capacity"] == 8 * MIB


def test_a_restore_may_choose_less_memory(lab, tmp_path):
    lab.converge(lab.client().call("PUT", "key", "kept"))
    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    lab.run("wipe", "all")
    for node in VOTERS:
        tidecast("restore", tmp_path / "backup", "--data", lab.node(node)["data"], "--memory", "2MiB")
    lab.run("start", "all", "--set=memory=2MiB")
    assert lab.read(5, "key")[1] == b"kept"
    eventually(lambda: lab.info(5)["memory_capacity"] == 2 * MIB)
