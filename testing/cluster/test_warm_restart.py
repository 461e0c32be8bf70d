"""A node that was stopped cleanly takes its table back. After anything else it reloads."""
import os
import shutil
from pathlib import Path

import pytest

from cluster import SMALL_LOG, VOTERS, Cluster, first_served
from harness import eventually, tidecast
from load import Load
from operating import BRISK

KEPT = "took its table back"


@pytest.fixture
def cluster(start_lab):
    cluster = Cluster(start_lab(6, settings=BRISK))
    values = [("PUT", f"old{i}", os.urandom(i)) for i in range(500)]
    removals = [("REMOVE", f"old{i}") for i in range(0, 500, 3)]
    cluster.lab.converge(cluster.lab.client().pipeline(values + removals)[-1])
    return cluster


def times_kept(cluster, node):
    return cluster.lab.log(node).count(KEPT)


def test_every_node_restarts_under_load_without_a_snapshot(cluster):
    with Load(cluster, sizes=(10, 3000)) as load:
        for node in cluster.nodes:
            cluster.run("stop", node)
            load.await_writes(30)
            cluster.run("start", node)
            cluster.await_serving()
            assert cluster.info(node)["snapshot_catchups"] == 0
            eventually(lambda: times_kept(cluster, node) == 1)
        load.await_reads()
    cluster.lab.converge()
    assert cluster.total("hash_mismatches") == 0


def test_a_local_reader_is_refused_meanwhile_and_then_sees_what_it_missed(cluster):
    with cluster.reader(5, "local") as reader:
        assert len(first_served(reader, "old7")) == 7
        cluster.run("stop", 5)
        cluster.lab.client().call("PUT", "old7", "changed")
        assert "stopped" in str(reader.read("old7"))
        cluster.run("start", 5)
        assert first_served(reader, "old7") == b"changed"
    eventually(lambda: times_kept(cluster, 5) == 1)


def test_the_whole_cluster_stops_and_starts(start_lab):
    cluster = Cluster(start_lab(5, settings={**SMALL_LOG, "timers.election": "150ms"}))
    last = cluster.lab.client().pipeline([("PUT", i % 50, os.urandom(4000)) for i in range(2000)], 32)[-1]
    cluster.lab.converge(last)
    values = cluster.lab.read(5, *range(50))[1:]
    cluster.run("stop", "all")
    cluster.run("start", "all")
    cluster.await_serving()
    assert cluster.lab.read(5, *range(50))[1:] == values
    cluster.lab.converge(last + 1)
    assert [times_kept(cluster, node) for node in cluster.nodes] == [1] * 6


def overwrite_table(cluster, node):
    with open(cluster.entries[node]["table"], "r+b") as table:
        table.seek(1 << 16)
        table.write(bytes(4 << 20))


def cut_note(cluster, node):
    os.truncate(cluster.entries[node]["table"] + ".kept", 2000)


def crash_after_a_clean_start(cluster, node):
    cluster.run("start", node)
    cluster.lab.converge(cluster.lab.client().call("PUT", "old1", "later"))
    cluster.run("kill", node)


def remove_folder(cluster, node):
    shutil.rmtree(cluster.entries[node]["data"])


@pytest.mark.parametrize("node, mishap", [(5, overwrite_table), (5, cut_note), (5, crash_after_a_clean_start),
                                          (4, remove_folder)])
def test_in_any_doubt_it_reloads(cluster, node, mishap):
    cluster.run("stop", node)
    mishap(cluster, node)
    before = times_kept(cluster, node)
    cluster.run("start", node)
    cluster.await_serving()
    cluster.lab.converge(cluster.lab.client().call("PUT", "last", 1))
    assert times_kept(cluster, node) == before and cluster.info(node)["hash_mismatches"] == 0


def test_kept_tables_do_not_hide_three_empty_folders(cluster):
    cluster.run("kill", "3-4")
    cluster.run("stop", "0-2")
    for node in range(3):
        remove_folder(cluster, node)
    cluster.run("start", "voters")
    assert [cluster.info(node)["applied_seq"] for node in range(3)] == [0] * 3


def test_a_replica_drops_a_kept_table_of_a_cluster_that_is_gone(cluster):
    cluster.run("stop", 5)
    cluster.run("wipe", "0-4,6")
    for node in VOTERS:
        tidecast("init", "--data", Path(cluster.entries[node]["data"]))
    cluster.run("start", "all")
    last = eventually(lambda: cluster.lab.client().call("PUT", "new", 1))
    assert cluster.lab.read(5, "old7", "new", after=last)[1:] == [None, b"1"]
