"""Machines that are half broken. The primary gives way to a healthier voter, and frames fit the path."""
import json
import os
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster, always, names
from harness import eventually, run, tidecast
from load import Load

# Beacons come every 50 ms, so a verdict takes a few seconds.
BRISK = {"timers.scale": 10, "timers.election": "250ms", "timers.probe": "500ms"}
LARGE = "x" * 20_000


@pytest.fixture
def cluster(start_lab):
    return Cluster(start_lab(6, "--machine-faults", settings=BRISK))


def lead_with_node_0(cluster):
    """Elections are quick here, so a stall may have moved the role before the test stages its fault."""
    eventually(lambda: cluster.call(cluster.await_primary(), "HANDOVER", 0) == 0)


def put(cluster, key, value, among=VOTERS):
    """As a client would, through any election."""
    return eventually(lambda: cluster.call(cluster.await_primary(among), "PUT", key, value))


def warnings(cluster, node=0):
    answer = tidecast("status", "--json", "--server", cluster.lab.address(node), check=False)
    return " ".join(json.loads(answer.stdout)["warnings"])


def set_mtu(cluster, node, mtu):
    enter = ["nsenter", "--target", cluster.lab.node(node)["pid"], "--net"]
    run(*enter, "ip", "link", "set", "frames0", "mtu", mtu)


def assert_large_writes_reach_all(cluster):
    written = cluster.call(0, "PUT", "large", LARGE)
    for node in cluster.nodes:
        assert cluster.lab.read(node, "large", after=written)[1].decode() == LARGE


@pytest.mark.parametrize("narrow", ["every-other-node", "one-replica", "the-switch"])
def test_frames_fit_what_the_path_carries(cluster, narrow):
    lead_with_node_0(cluster)
    if narrow == "the-switch":
        cluster.run("fault", "--mtu", 1500)
    for node in {"every-other-node": cluster.nodes[1:], "one-replica": [6], "the-switch": []}[narrow]:
        set_mtu(cluster, node, 1500)
    assert_large_writes_reach_all(cluster)
    eventually(lambda: "1500 bytes" in warnings(cluster))
    eventually(lambda: "sending frames of 1500 bytes" in cluster.lab.log(0))
    transfers = cluster.total("log_catchups") + cluster.total("snapshot_catchups")
    assert_large_writes_reach_all(cluster)
    assert cluster.total("log_catchups") + cluster.total("snapshot_catchups") == transfers
    assert cluster.call(0, "HANDOVER", 1) == 1


def test_a_gap_that_no_repair_can_fill_is_fetched_over_tcp(start_lab):
    cluster = Cluster(start_lab(6, settings={**BRISK, **STEADY}))
    cluster.run("fault", "--to", 6, "--mtu", 600)
    assert_large_writes_reach_all(cluster)
    eventually(lambda: "fetching the log" in cluster.lab.log(6))


@pytest.mark.parametrize("faults, reason", [
    ([("disk", 0, "--sync-delay", "400ms")], "disk is slow"),
    ([("fault", "--from", 0, "--drop", 0.3), ("fault", "--to", 0, "--drop", 0.3)], "its link"),
    ([("fault", "--from", 0, "--to", "replicas", "--drop", 1),
      ("fault", "--from", "replicas", "--to", 0, "--drop", 1)], "link to the other nodes is better"),
    ([("fault", "--from", "replicas", "--to", 0, "--drop", 1)], "link to the other nodes is better"),
    ([("fault", "--to", 0, "--drop", 0.7)], "commits are late"),
    ([("clock", 0, "--slow", 0.2)], "clock disagrees")],
    ids=["slow-disk", "lossy-link", "no-replica", "hears-no-replica", "lossy-receiver",
         "drifting-clock"])
def test_an_ailing_primary_gives_way_once(cluster, faults, reason):
    with Load(cluster, rate=200) as load:
        lead_with_node_0(cluster)
        for fault in faults:
            cluster.run(*fault)
        successor = cluster.await_primary(VOTERS[1:])
        load.await_writes(100)
        load.await_reads(cluster.nodes[1:])
        always(lambda: cluster.info(successor)["health_handovers"] == 0, 2)
        eventually(lambda: reason in cluster.lab.log(0))
        cluster.run("heal")
        cluster.run("disk", 0, "--sync-delay", 0)
        cluster.run("clock", 0, "--reset")


def test_a_primary_that_is_short_of_cpu_gives_way(start_lab):
    # Its stalls are far too short for an election, and far too long for the bound.
    settings = {**BRISK, "timers.staleness": "20ms", "timers.election": "300ms"}
    cluster = Cluster(start_lab(5, settings=settings))
    pid = cluster.lab.node(0)["pid"]

    def starve():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.07)
        os.kill(pid, signal.SIGCONT)
        return "commits are late" in cluster.lab.log(0)

    lead_with_node_0(cluster)
    eventually(starve)
    eventually(lambda: all(starve() for _ in range(10)) and "late in reaching" in warnings(cluster, 5))
    put(cluster, "limit", "set", VOTERS[1:])


def test_nobody_gives_way_when_all_voters_are_equally_bad_but_status_warns(cluster):
    with Load(cluster, rate=200):
        cluster.run("disk", "voters", "--sync-delay", "600ms")
        cluster.run("fault", "--drop", 0.2)
        eventually(lambda: "over a sync" in warnings(cluster))
        always(lambda: cluster.total("health_handovers", VOTERS) == 0, 6)
        cluster.run("disk", "voters", "--sync-delay", 0)
        cluster.run("heal")


def test_nobody_gives_way_while_checkpoints_run(start_lab):
    cluster = Cluster(start_lab(6, settings={**BRISK, **SMALL_LOG}))
    with Load(cluster, rate=100, sizes=(5000, 10_000)):
        # The slowest verdict takes 120 beacons, which are 10 s.
        always(lambda: cluster.total("health_handovers", VOTERS) == 0, 12)
        eventually(lambda: all(cluster.info(voter)["checkpoints"] >= 3 for voter in VOTERS))
    assert cluster.total("health_handovers", VOTERS) == 0


def test_a_handover_does_not_wait_for_a_slow_disk(cluster):
    lead_with_node_0(cluster)
    cluster.run("disk", 0, "--sync-delay", "5s")
    with cluster.client(0) as writer:
        writer.send("PUT", "limit", "unsynced")
        eventually(lambda: cluster.call(1, "READ", "limit")[1])
        assert cluster.call(0, "HANDOVER", 2) == 2
        assert writer.receive() == cluster.call(2, "READ", "limit")[0]
    cluster.run("disk", 0, "--sync-delay", 0)
    assert cluster.lab.read(2, "limit")[1] == b"unsynced"


def test_status_warns_within_a_second_while_writes_hang(start_lab):
    cluster = Cluster(start_lab(4, "--machine-faults"))
    cluster.run("disk", "voters", "--sync-delay", "5s")
    with cluster.client(0) as writer:
        writer.send("PUT", "limit", "waiting")
        eventually(lambda: cluster.info(0)["unacknowledged_bytes"])
        time.sleep(1)
        assert "Writes have waited" in warnings(cluster)
    cluster.run("disk", "voters", "--sync-delay", 0)


def test_status_warns_of_a_replica_that_refuses_a_fifth_of_the_time(start_lab):
    cluster = Cluster(start_lab(5, settings={**STEADY, "timers.staleness": "20ms", "timers.probe": "100ms"}))
    pid = cluster.lab.node(5)["pid"]
    done = threading.Event()

    def keep_pausing():
        while not done.wait(0.18):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.07)
            os.kill(pid, signal.SIGCONT)

    with ThreadPoolExecutor() as pool:
        pool.submit(keep_pausing)
        try:
            eventually(lambda: cluster.info(5)["refusal_episodes"] > 5 and "5" in warnings(cluster))
            for _ in range(3):
                eventually(lambda: re.search(r"Nodes? [-,\d ]*5:", warnings(cluster)), timeout=1)
                time.sleep(0.3)
        finally:
            done.set()


def test_a_reloading_voter_keeps_its_seat_while_another_is_dead(start_lab):
    election = 0.1
    settings = {**SMALL_BUFFER, **SMALL_LOG, "timers.scale": 4, "timers.transfer_idle": "500ms",
                "catchup.bytes_per_second": "2MiB"}
    cluster = Cluster(start_lab(4, settings=settings))
    reloading = (cluster.await_primary() + 2) % 5
    others = [voter for voter in VOTERS if voter != reloading]
    cluster.run("partition", reloading)

    def has_trimmed_its_log(voter):
        for number in range(30):
            put(cluster, f"ballast:{number}", os.urandom(200_000))
        return cluster.info(voter)["oldest_logged_seq"] > 30

    for voter in others:
        eventually(lambda: has_trimmed_its_log(voter))
    cluster.run("heal")
    eventually(lambda: cluster.info(reloading)["catchup_bytes"])
    cluster.run("partition", reloading)
    primary = cluster.await_primary(others)
    dead, cut_off, last = (voter for voter in others if voter != primary)
    cluster.run("kill", names([dead, primary]))
    time.sleep(1)  # Its transfer is given up.
    cluster.run("heal")
    cluster.run("partition", cut_off)
    always(lambda: cluster.info(reloading)["joined"], 50 * election)
    cluster.run("heal")
    put(cluster, "limit", "set", [cut_off, last])
    cluster.await_serving([reloading])


def test_three_voters_without_tables_reload_them_from_disk_and_keep_their_seats(start_lab):
    cluster = Cluster(start_lab(4, settings={**SMALL_LOG, "timers.scale": 4}))
    for number in range(30):
        put(cluster, f"ballast:{number % 3}", os.urandom(200_000))
    eventually(lambda: all(cluster.counts("checkpoints").values()))
    cluster.lab.converge(put(cluster, "limit", "one million"))
    left = [0, 1, 2]
    cluster.run("kill", "3-4")
    cluster.run("fault", "--drop", 1)
    for voter in left:
        eventually(lambda: not cluster.info(voter)["primary"])
    for voter in left:
        cluster.damage(voter, b"one million")
        eventually(lambda: cluster.info(voter)["hash_mismatches"])
    cluster.run("heal")
    put(cluster, "other", "set", left)
    assert all(cluster.lab.read(voter, "limit")[1] == b"one million" for voter in left)
    assert any("from this node's disk" in cluster.lab.log(voter) for voter in left)


def test_a_successor_that_ails_at_once_gives_way_too(start_lab):
    cluster = Cluster(start_lab(5, settings={**BRISK, "timers.staleness": "20ms"}))
    lead_with_node_0(cluster)
    ailing, failovers = 0, cluster.counts("failovers", VOTERS)
    for _ in range(2):
        cluster.run("fault", "--from", ailing, "--delay", "40ms")
        ailing = cluster.await_primary([voter for voter in VOTERS if voter != ailing])
        cluster.run("heal")
    cluster.await_serving()
    assert cluster.total("health_handovers", VOTERS) >= 2
    assert cluster.counts("failovers", VOTERS) == failovers
    cluster.run("kill", ailing)
    successor = cluster.await_primary([voter for voter in VOTERS if voter != ailing])
    eventually(lambda: cluster.info(successor)["failovers"] > failovers[successor])
