"""A node that was stopped cleanly takes its table back. After anything else it reloads."""
import os
import re
import shutil
import tomllib
from itertools import takewhile
from pathlib import Path

import pytest

from cluster import SMALL_LOG, VOTERS, Cluster, first_served
from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from load import Load
from operating import BRISK
from test_archive import Archiver
from test_restore import back_up, lose_voters, release_replicas, start_voters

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
    def put_all():
        """An election refuses the rest, which are then for the next primary."""
        replies = cluster.lab.client().pipeline(unwritten, 32)
        del unwritten[:len(list(takewhile(lambda reply: isinstance(reply, int), replies)))]
        return not unwritten and replies[-1]

    cluster = Cluster(start_lab(5, settings={**SMALL_LOG, "timers.election": "150ms"}))
    unwritten = [("PUT", i % 50, os.urandom(4000)) for i in range(2000)]
    last = eventually(put_all)
    cluster.lab.converge(last)
    values = cluster.lab.read(5, *range(50))[1:]
    cluster.run("stop", "all")
    cluster.run("start", "all")
    cluster.await_serving()
    assert cluster.lab.read(5, *range(50))[1:] == values
    cluster.lab.converge(last + 1)
    assert [times_kept(cluster, node) for node in cluster.nodes] == [1] * 6


def overwrite_table(cluster, node):
    with open(cluster.writable_table(node), "r+b") as table:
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
    release_replicas(cluster.lab)
    for node in VOTERS:
        tidecast("init", "--data", Path(cluster.entries[node]["data"]))
    cluster.run("start", "all")
    last = eventually(lambda: cluster.lab.client().call("PUT", "new", 1))
    assert cluster.lab.read(5, "old7", "new", after=last)[1:] == [None, b"1"]


def test_a_replica_drops_its_kept_table_when_the_cluster_is_restored_from_an_archive(cluster, tmp_path):
    lab, backup, archive = cluster.lab, tmp_path / "backup", tmp_path / "archive"
    with Archiver(lab, archive) as archiver:
        archiver.reach(1)
        back_up(lab, backup)
        # The restore leaves out the record that seats this voter. A write of the same size makes up for it,
        # so the restored log ends where the kept table stands.
        ends = [cluster.info(0)["bytes_sent"]]
        cluster.run("kill", 4)
        cluster.run("start", 4)
        cluster.await_serving()
        ends.append(cluster.info(0)["bytes_sent"])
        lab.converge(lab.client().call("PUT", "seen", bytes(8)))
        ends.append(cluster.info(0)["bytes_sent"])
        cluster.run("stop", 6)
        missed = bytes(8 + (ends[1] - ends[0]) - (ends[2] - ends[1]))
        archiver.reach(lab.client().call("PUT", "late", missed))
    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", backup, "--data", folders[0], "--log", archive)
    start_voters(lab, folders)
    cluster.run("start", 6)
    last = eventually(lambda: lab.client().call("PUT", "new", 3))
    assert lab.read(6, "seen", "late", "new", after=last)[1:] == [bytes(8), missed, b"3"]
    assert times_kept(cluster, 6) == 1 and cluster.info(6)["snapshot_catchups"] == 1


BAD_SETTINGS = {"catchup.listen": "192.0.2.1:7500", "core": 1023, "memory": "500GiB",
                "table_group": "no-such-group", "clients.passwords_file": "/no/such/file"}
BAD_ON_A_VOTER = {"cluster": "0123456789abcdef", "memory": "1MiB"}


def setting_of(lab, node, key):
    settings = tomllib.loads((lab.dir / f"node-{node}" / "config.toml").read_text())
    section, _, name = key.rpartition(".")
    return (settings[section] if section else settings).get(name, "")


@pytest.mark.parametrize("node", [4, 5])
def test_a_start_that_fails_leaves_the_table_in_place(cluster, node):
    lab, undo = cluster.lab, []
    good = {key: setting_of(lab, node, key) for key in BAD_SETTINGS | BAD_ON_A_VOTER}
    eventually(lambda: "capacity is now" in lab.log(0))
    lab.converge(lab.client().call("PUT", "after", "that"))
    cluster.run("stop", node)
    lab.may_fail.add(node)
    for key, value in [*BAD_SETTINGS.items(), *(BAD_ON_A_VOTER.items() if node in VOTERS else [])]:
        cluster.run("start", node, *undo, f"--set={key}={value}", check=False)
        eventually(lambda: lab.node(node)["ended"] == "exit 1", 20)
        assert os.path.exists(cluster.entries[node]["table"] + ".kept"), key
        undo.append(f"--set={key}={good[key]}")
    before = times_kept(cluster, node)
    cluster.run("start", node, *undo)
    cluster.await_serving()
    lab.converge(lab.client().call("PUT", "last", 1))
    assert times_kept(cluster, node) == before + 1 and cluster.info(node)["snapshot_catchups"] == 0


@NEEDS_ROOT
def test_a_wrong_folder_leaves_the_table_in_place(cluster, tmp_path):
    lab, data = cluster.lab, cluster.entries[4]["data"]
    cluster.run("stop", 4)
    settings = (lab.dir / "node-4" / "config.toml").read_text().replace(data, "/dev/null/data")
    settings = re.sub(r"(?m)^\w+_fd = .*", "", settings).replace("10.1.0.4:7500", "127.0.0.1:7500")
    (tmp_path / "wrong.toml").write_text(settings)
    beside_node_3 = ["nsenter", "--target", lab.node(3)["pid"], "--net", TIDECAST]
    failed = tidecast("serve", "--config", tmp_path / "wrong.toml", program=beside_node_3, check=False)
    assert failed.returncode == 1 and "/dev/null" in failed.stderr
    cluster.run("start", 4)
    eventually(lambda: times_kept(cluster, 4) == 1, 20)
