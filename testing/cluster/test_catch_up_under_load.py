"""Catch-up while the log grows faster than a transfer could carry it."""
import os
import subprocess
import threading
import time
from contextlib import contextmanager

import pytest

from cluster import SMALL_BUFFER, STEADY, VOTERS, Cluster
from harness import TIDECAST, eventually, tidecast
from load import Load
from test_catch_up import MIB, catch_ups, fill, giving, overwrite


@contextmanager
def flood(cluster):
    """Adds up to 16 MiB a second to the log. Yields a function that says how much so far."""
    stop, written = threading.Event(), [0]

    def write():
        with cluster.client(0) as client:
            while not stop.wait(0.002):
                client.call("PUT", "flood", os.urandom(MIB // 32))
                written[0] += MIB // 32

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield lambda: written[0]
    finally:
        stop.set()
        writer.join()


@pytest.mark.parametrize("joiner", [6, 3], ids=["replica", "standby"])
def test_a_snapshot_that_is_slower_than_the_log_ends_and_carries_no_writes(start_lab, joiner):
    cluster = Cluster(start_lab(6, settings={**giving("1MiB"), "retransmit_buffer": "8MiB"}))
    fill(cluster, 3 * MIB)
    cluster.run("wipe", joiner)
    with flood(cluster) as written:
        eventually(lambda: written() > 4 * MIB)
        cluster.run("start", joiner)
        before = written()
        eventually(lambda: catch_ups(cluster, joiner)["snapshot"])
        meanwhile = written() - before
    cluster.lab.converge()
    assert cluster.info(joiner)["snapshot_catchup_bytes"] < 3.5 * MIB < meanwhile
    assert cluster.total("snapshots_given") == cluster.total("snapshot_catchups") == 1
    if joiner in VOTERS:
        # Its checkpoint is that snapshot, with the writes put back in.
        last = cluster.lab.converge(cluster.call(0, "PUT", "last", 1))[0]
        cluster.run("kill", joiner)
        cluster.run("start", joiner)
        cluster.lab.converge(last)
        assert catch_ups(cluster, joiner)["snapshot"] == 0


def test_three_paused_replicas_and_a_wiped_one_take_no_other_with_them(start_lab):
    cluster, paused, wiped = Cluster(start_lab(11, settings={**SMALL_BUFFER, **STEADY})), [5, 6, 7], 8
    others = set(cluster.nodes) - {*paused, wiped}
    fill(cluster, 8 * MIB)
    with Load(cluster, via="local") as load, flood(cluster) as written:
        cluster.run("pause", "5-7")
        cluster.run("wipe", wiped)
        before = written()
        eventually(lambda: written() - before > 6 * MIB)
        cluster.run("resume", "5-7")
        cluster.run("start", wiped)
        load.await_reads()
    cluster.lab.converge()
    assert cluster.counts("snapshot_catchups") == {node: int(node == wiped) for node in cluster.nodes}
    assert cluster.total("hash_mismatches") == cluster.total("snapshot_catchups", others) == 0


def test_a_crowd_that_missed_more_than_the_retransmit_buffer_is_repaired_by_broadcast(start_lab):
    cluster = Cluster(start_lab(24, memory="64MiB", settings={**SMALL_BUFFER, **STEADY}))
    cluster.lab.converge(cluster.call(0, "PUT", "first", 1))
    cluster.run("partition", "replicas")
    last = overwrite(cluster, 12 * MIB)
    cluster.run("heal")
    cluster.lab.converge(last)
    assert cluster.total("snapshot_catchups") == 0
    assert cluster.total("logs_given") < len(cluster.replicas)


def test_a_gap_that_never_fills_comes_from_a_standbys_log(start_lab):
    cluster, mute = Cluster(start_lab(5, settings={**STEADY, "timers.transfer_idle": "1s"})), 5
    cluster.lab.converge(cluster.call(0, "PUT", "limit", 1))
    cluster.run("fault", "--to", mute, "--drop", 1)
    missed = cluster.call(0, "PUT", "limit", 2)
    # It hears the primary again, which hears none of its NACKs.
    cluster.run("fault", "--from", mute, "--to", 0, "--drop", 1)
    cluster.run("fault", "--to", mute, "--drop", 0)
    eventually(lambda: cluster.info(mute)["applied_seq"] >= missed)
    assert catch_ups(cluster, mute) == {"log": 1, "snapshot": 0}
    cluster.run("heal")
    assert cluster.lab.read(mute, "limit", after=missed)[1] == b"2"


def test_a_backup_to_a_destination_that_is_slower_than_the_log_ends(start_lab, tmp_path):
    table_size = 40 * MIB
    cluster = Cluster(start_lab(5, memory="64MiB", settings=STEADY))
    fill(cluster, table_size)
    command = [TIDECAST, "backup", "--server", cluster.lab.address(5), "-"]
    with flood(cluster) as written, subprocess.Popen(command, stdout=subprocess.PIPE) as backup:
        saved = bytearray()
        # One byte is read for each two that are logged, until the log has grown by most of a table.
        while written() < table_size * 3 // 4:
            saved += backup.stdout.read(max(written() // 2 - len(saved), 0))
            time.sleep(0.01)
        saved += backup.stdout.read()
    assert backup.returncode == 0
    assert table_size < len(saved) < table_size * 1.4
    (tmp_path / "backup").write_bytes(saved)
    tidecast("restore", tmp_path / "backup", "--data", tmp_path / "restored")
