"""Nodes that must come back while the log grows several times as fast as their transfer."""
import os
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import SMALL_LOG, VOTERS, Cluster, appliers
from harness import eventually, open_bug
from test_catch_up import MIB, await_loading, catch_ups, fill, giving

# The table is large enough for the donor's and the receiver's further threads to start.
TABLE, TRANSFER = 16 * MIB, 2 * MIB
VALUE = MIB // 8


@contextmanager
def steady_writes(cluster, rate):
    """Puts values that differ, and makes up for no stall. Yields a function that says how much so far."""
    stop, written = threading.Event(), [0]

    def write():
        with cluster.client(0) as client:
            due = time.monotonic()
            while not stop.wait(due - time.monotonic()):
                client.call("PUT", f"hot{written[0] // VALUE % 4}", os.urandom(VALUE))
                written[0] += VALUE
                due = max(due + VALUE / rate, time.monotonic() - 0.02)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield lambda: written[0]
        assert writer.is_alive()
    finally:
        stop.set()
        writer.join()


def checkpoint_bytes(cluster, voter):
    sizes = [0]
    for file in Path(cluster.entries[voter]["data"]).glob("checkpoint*"):
        try:
            sizes.append(file.stat().st_size)
        except FileNotFoundError:
            continue
    return max(sizes)


@pytest.mark.parametrize("node, fault", [(5, "wipe"), (3, "wipe"), (3, "kill")],
                         ids=["wiped-replica", "wiped-voter", "overtaken-voter"])
def test_a_node_arrives_while_the_log_is_five_times_as_fast_as_its_snapshot(start_lab, node, fault):
    cluster = Cluster(start_lab(5, memory="64MiB", settings={**giving(f"{TRANSFER}"), **SMALL_LOG,
                                                             "storage.retain_log": "32MiB"}))
    fill(cluster, TABLE)
    cluster.run(fault, node)
    if fault == "kill":
        logged = cluster.info(0)["applied_seq"]
        with steady_writes(cluster, 100 * MIB):
            others = set(VOTERS) - {node}
            eventually(lambda: min(cluster.counts("oldest_logged_seq", others).values()) > logged + 100, 120)
    stored = []

    def has_arrived():
        stored.append(checkpoint_bytes(cluster, node) if node in VOTERS else 0)
        info = cluster.info(node)
        return info["serving"] and not info.get("log_paused")

    with steady_writes(cluster, 5 * TRANSFER):
        cluster.run("start", node)
        eventually(has_arrived, 90)
    assert catch_ups(cluster, node)["snapshot"] >= 1
    assert max(stored) < 4 * TABLE
    last = cluster.lab.converge(cluster.call(0, "PUT", "last", 1))[0]
    if node in VOTERS:  # Its folder holds it all.
        cluster.run("kill", node)
        cluster.run("start", node)
        cluster.lab.converge(last)
        assert catch_ups(cluster, node)["snapshot"] == 0


def test_a_standbys_appliers_help_to_replay_the_writes_that_come_while_it_loads(start_lab):
    """Healthy nodes apply on those threads, so without them the log outruns it at the highest rates."""
    cluster = Cluster(start_lab(4, memory="64MiB", settings={**giving(f"{MIB // 4}"), **appliers({3: 2})}))
    fill(cluster, TABLE)
    cluster.run("wipe", 3)
    cluster.run("start", 3)
    await_loading(cluster, 3)
    before = cluster.info(3)
    with steady_writes(cluster, MIB):
        eventually(lambda: cluster.info(3)["catchup_bytes"] > before["catchup_bytes"] + MIB // 2)
    after = cluster.info(3)
    assert after["snapshot_catchups"] == 0
    with open_bug("K2149"):
        assert after["applier_busy_turns"] > before["applier_busy_turns"]
