"""The capacity is in the log: a node with less memory is refused, and only an operator raises it."""
import os
import time

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster, always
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


def raise_capacity(lab, *words):
    return tidecast("capacity", *words, "--server", lab.address(0), check=False)


def restart_with(cluster, memory, nodes):
    for node in nodes:
        cluster.run("stop", node)
        cluster.run("start", node, f"--set=memory={memory}")
        cluster.await_serving([node])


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
    eventually(lambda: f"run `tidecast capacity {16 * MIB}`" in str(status(lab)["warnings"]))
    assert put_all(lab, values) == stored, "it does not rise by itself"
    eventually(lambda: raise_capacity(lab, "16MiB").stdout == f"The capacity is {16 * MIB} bytes.\n")
    eventually(lambda: set(cluster.counts("memory_capacity").values()) == {16 * MIB})
    assert put_all(lab, values) == list(values)
    lab.converge()

    lab.run("stop", 5)
    lab.run("start", 5, "--set=memory=8MiB", check=False)
    await_refusal(lab, 5, 16 * MIB)
    cluster.await_serving(VOTERS)


def test_replicas_that_are_cut_off_while_the_voters_grow_carry_on(start_lab):
    lab = start_lab(6, memory="4MiB", settings=BRISK)
    cluster = Cluster(lab)
    lab.run("fault", "--to", "5-6", "--drop", 1)
    lab.run("fault", "--from", "5-6", "--drop", 1)
    restart_with(cluster, "16MiB", VOTERS)
    always(lambda: set(cluster.counts("memory_capacity", VOTERS).values()) == {4 * MIB}, 1)
    eventually(lambda: "bytes: node 5 is unheard, node 6 is unheard" in raise_capacity(lab, "16MiB").stderr)
    lab.run("heal")
    cluster.await_serving()
    assert set(cluster.counts("memory_capacity").values()) == {4 * MIB}


def test_a_replica_that_is_down_is_missed_after_all_the_voters_have_restarted(start_lab):
    lab = start_lab(5, memory="4MiB", settings=BRISK)
    eventually(lambda: "node 5 has only" in raise_capacity(lab, "16MiB").stderr)
    lab.run("stop", 5)
    lab.run("stop", "voters")
    lab.run("start", "voters", "--set=memory=16MiB")
    lab.run("wait", "voters")
    assert "node 5 is unheard" in raise_capacity(lab, "16MiB").stderr


def test_it_rises_without_a_node_only_if_the_operator_names_it(start_lab):
    lab = start_lab(6, memory="4MiB", settings=BRISK)
    cluster = Cluster(lab)
    restart_with(cluster, "16MiB", [0, 1])
    eventually(lambda: lab.client().call("HANDOVER", 0) == 0)
    assert "two standbys have room" in raise_capacity(lab, "16MiB", "--without", "1,2,3,4,5,6").stderr
    restart_with(cluster, "16MiB", [2, 3, 4])
    lab.run("stop", 6)
    faults = f"bytes: node 5 has only {4 * MIB} bytes of `memory`, node 6 is unheard"
    eventually(lambda: faults in raise_capacity(lab, "16MiB").stderr)
    for words, why in [(["16MiB", "--without", "5"], "node 6 is unheard"), (["2MiB"], "never falls"),
                       (["16MiB", "--without", "five"], "a node's number"), (["0"], "a number of bytes")]:
        refused = raise_capacity(lab, *words)
        assert refused.returncode == 1 and why in refused.stderr
    assert lab.info(0)["memory_capacity"] == 4 * MIB

    lab.may_fail.add(5)
    eventually(lambda: raise_capacity(lab, "--without", "5", "--without", "6", "16MiB").returncode == 0)
    await_refusal(lab, 5, 16 * MIB)
    assert raise_capacity(lab, "16MiB").returncode == 0, "it may be asked for again"


def test_the_least_buffer_has_room_for_an_election_behind_all_that_can_be_uncommitted(start_lab):
    lab = start_lab(4, settings=STEADY)
    client = lab.client(0)
    kept = lab.converge(client.call("PUT", "kept", 1))[0]
    lab.run("kill", "2-4")

    def waiting():
        return client.info()["unacknowledged_bytes"]

    def add(size):
        """Returns how much the log grows. That is nothing once the primary holds the write back."""
        before = waiting()
        lab.client(0).send("PUT", f"key{before:08}", os.urandom(size))
        end = time.monotonic() + 0.5
        while waiting() < before + size and time.monotonic() < end:
            time.sleep(0.005)
        return waiting() - before

    overhead = add(1000) - 1000
    while (left := 4 * MIB - 60 - waiting()) > overhead:
        if not add(min(200_000, left - 5000) if left > 6000 else left - overhead):
            break
    assert waiting() > 4 * MIB - 6000
    lab.run("kill", "0-1")
    lab.run("start", "all", "--set=retransmit_buffer=4MiB", "--set=timers.election=150ms")
    assert lab.read(2, "kept", after=kept)[1] == b"1"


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


def test_a_new_clusters_first_writes_are_held_to_what_most_voters_have(start_lab):
    lab = start_lab(4, "--no-wait", memory="2MiB", settings={"timers.scale": 40, "0:memory": "32MiB"})
    client = eventually(lambda: lab.client(0))
    while client.info()["role"] != "primary":
        pass
    replies = client.pipeline((("PUT", f"key{i}", bytes(100_000)) for i in range(40)), 40)
    stored = [reply for reply in replies if isinstance(reply, int)]
    assert 0 < len(stored) < 2 * MIB / 100_000
    lab.converge(max(stored))


def test_a_restore_may_choose_less_memory(lab, tmp_path):
    lab.converge(lab.client().call("PUT", "key", "kept"))
    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    lab.run("wipe", "all")
    for node in VOTERS:
        tidecast("restore", tmp_path / "backup", "--data", lab.node(node)["data"], "--memory", "2MiB")
    lab.run("start", "all", "--set=memory=2MiB")
    assert lab.read(5, "key")[1] == b"kept"
    eventually(lambda: lab.info(5)["memory_capacity"] == 2 * MIB)
