"""With `memory_ceiling`, a reload and `tidecast capacity` grow a cluster that goes on serving."""
import json
import os
import re
import signal
import sys
import tomllib
from pathlib import Path

import pytest

from cluster import SMALL_LOG, STEADY, VOTERS, Cluster, appliers, own_cores
from harness import NEEDS_ROOT, PYTHON_LIBRARY, eventually, open_bug, run, tidecast
from load import Load
from operating import BRISK, status
from test_capacity import MIB, put_all, raise_capacity
from test_deployed import deploy  # noqa: F401
from test_sites import start_sites  # noqa: F401
from test_warm_restart import times_kept


def reload_with(lab, node, memory):
    entry = lab.node(node)
    settings = Path(entry["config"])
    settings.write_text(re.sub(r"(?m)^memory = .*", f"memory = '{memory}'", settings.read_text(), 1))
    os.kill(entry["pid"], signal.SIGHUP)


def grow(lab, nodes, mebibytes):
    for node in nodes:
        reload_with(lab, node, f"{mebibytes}MiB")
    for node in nodes:
        eventually(lambda: lab.info(node)["memory_reserved"] == mebibytes * MIB)


def positions(count):
    return {f"pos:{i % 7}:{i}": os.urandom(4000) for i in range(count)}


def test_a_loaded_cluster_grows_with_no_restart_and_no_refusal(start_lab, tmp_path):
    # Under this bound only a node that withdraws its table refuses. benchmarks/growth.py has the real one.
    lab = start_lab(6, memory="4MiB", settings={
        **BRISK, **STEADY, **SMALL_LOG, **appliers({"1,5": 2}), "timers.staleness": "10s",
        "0:sequencer_cores": own_cores(2), "0:idle": "yield",
        "find.patterns": json.dumps(["pos:?:*"]), "memory_ceiling": "24MiB", "1,5:memory_ceiling": "600MiB",
        "2:memory": "8MiB", "6:memory": "24MiB"})
    cluster = Cluster(lab)
    eventually(lambda: lab.client().call("HANDOVER", 0) == 0)
    values = positions(4000)
    stored = put_all(lab, values)
    assert 0 < len(stored) < 1100
    lab.converge(lab.client().pipeline(("REMOVE", key) for key in stored[-100:])[-1])
    pids, snapshots = [lab.node(node)["pid"] for node in cluster.nodes], cluster.counts("snapshot_catchups")
    room_for_groups = cluster.info(0)["find_memory"]

    with Load(cluster, via="local") as load:
        load.await_reads()
        grow(lab, range(6), 24)
        eventually(lambda: f"run `tidecast capacity {24 * MIB}`" in str(status(lab)["warnings"]))
        assert set(cluster.counts("memory_capacity").values()) == {4 * MIB}, "it does not rise by itself"
        eventually(lambda: raise_capacity(lab, "24MiB").returncode == 0)
        assert put_all(lab, values) == list(values)
        load.await_writes()
        load.await_reads()
    # A read with no patience is `busy` whenever it meets an applier in the middle of a write.
    assert {reason for reasons in load.refused.values() for reason in reasons} <= {"busy"}
    assert [lab.node(node)["pid"] for node in cluster.nodes] == pids
    assert cluster.counts("snapshot_catchups") == snapshots
    assert cluster.info(0)["find_memory"] > room_for_groups
    assert cluster.total("find_overflows") == 0

    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    assert f"{24 * MIB} bytes" in tidecast("inspect", tmp_path / "backup").stdout
    for node, verb in [(3, "stop"), (5, "stop"), (4, "kill")]:
        lab.run(verb, node)
        lab.run("start", node, "--set=memory=24MiB")
        cluster.await_serving()
        assert times_kept(cluster, node) == (verb == "stop")
        assert lab.read(node, *list(values)[-50:])[1:] == list(values.values())[-50:]
    lab.converge()


def test_a_reload_that_cannot_grow_leaves_the_old_size(start_lab):
    lab = start_lab(5, memory="4MiB", settings={**BRISK, "0-3,5:memory_ceiling": "8MiB"})
    for node, memory, why in [(4, "8MiB", "only a restart raises that"), (5, "9MiB", "takes a restart"),
                              (3, "plenty", "is not a size")]:
        reload_with(lab, node, memory)
        eventually(lambda: "its last reload failed" in lab.info(node)["trouble"])
        eventually(lambda: re.search(f"cannot reload.*{why}", lab.log(node)))
        assert lab.info(node)["memory_reserved"] == 4 * MIB
    grow(lab, [0, 1, 2, 3, 5], 8)
    eventually(lambda: lab.info(5)["troubles"] == 0)
    eventually(lambda: "bytes: node 4 has only" in raise_capacity(lab, "8MiB").stderr)

    reload_with(lab, 5, "6MiB")
    eventually(lambda: "only a restart lowers it" in lab.log(5))
    assert lab.info(5)["memory_reserved"] == 8 * MIB
    lab.converge(lab.client().call("PUT", "key", "value"))


def bytes_of_table(pid):
    pieces = [fd for fd in Path(f"/proc/{pid}/fd").iterdir() if "tidecast-table" in os.path.realpath(fd)]
    return sum(piece.stat().st_blocks * 512 for piece in pieces)


@NEEDS_ROOT
@pytest.mark.parametrize("steps", ["lock(); reader = Reader(table)", "reader = Reader(table); lock()"],
                         ids=["before", "after"])
def test_a_reader_that_locks_its_memory_takes_none_of_the_unused_ceiling(start_lab, steps):
    node = start_lab(5, memory="4MiB", settings={"5:memory_ceiling": "64MiB"}).node(5)
    before = bytes_of_table(node["pid"])
    program = ("import ctypes, sys; from tidecast import Reader; table = sys.argv[1]; "
               f"lock = lambda: print(ctypes.CDLL(None).mlockall(3)); {steps}")  # MCL_CURRENT | MCL_FUTURE
    locked = run(sys.executable, "-c", program, node["table"], env={"PYTHONPATH": PYTHON_LIBRARY})
    after = bytes_of_table(node["pid"])
    with open_bug("K1940", shows=steps.endswith("lock()") and locked.stdout == "0\n"):
        assert 0 < before == after


@NEEDS_ROOT
def test_two_sites_grow(start_sites):  # noqa: F811
    live, warm, _ = start_sites(settings={**STEADY, "memory": "2MiB", "memory_ceiling": "8MiB"})
    for lab in (warm, live):
        grow(lab, range(6), 8)
        eventually(lambda: raise_capacity(lab, "8MiB").returncode == 0)
    values = positions(1500)
    assert put_all(live, values) == list(values)
    hashed = live.converge()
    eventually(lambda: all(warm.info(node)["applied_seq"] >= hashed[0] for node in range(6)))
    assert warm.info(5)["memory_used"] == live.info(5)["memory_used"] > 5 * MIB


def test_configure_sets_a_ceiling_and_keeps_it_while_memory_grows_under_it(tmp_path):
    (tmp_path / "hosts").write_text("".join(f"10.0.0.{node + 1} eth1\n" for node in VOTERS))
    (tmp_path / "more.toml").write_text("memory_ceiling = '100MiB'\n")

    def ceiling_for(memory, *options):
        tidecast("configure", tmp_path / "hosts", "--out", tmp_path / "site", "--memory", memory, *options)
        return tomllib.loads((tmp_path / "site/node-3/node.toml").read_text())["memory_ceiling"]

    for memory, ceiling in [(8, 16), (12, 16), (16, 16), (17, 34), (4, 8), (300 << 10, 512 << 10)]:
        assert ceiling_for(f"{memory}MiB") == str(ceiling * MIB)
    assert ceiling_for("8MiB", "--settings", tmp_path / "more.toml") == "100MiB"


@NEEDS_ROOT
def test_a_deployed_cluster_grows_as_the_manual_says(deploy):  # noqa: F811
    cluster = deploy(settings=STEADY)
    tidecast("configure", cluster.folder / "hosts", "--out", cluster.site, "--memory", "16MiB",
             "--settings", cluster.folder / "common.toml")
    for node in cluster.nodes:
        cluster.copy_files(node, "*")
        assert cluster.reload(node) and cluster.check(node).returncode == 0
    eventually(lambda: f"run `tidecast capacity {16 * MIB}`" in str(cluster.status()["warnings"]))
    cluster.command("capacity", "16MiB")
    eventually(lambda: cluster.info(5)["memory_capacity"] == 16 * MIB)

    settings = cluster.etc(5) / "node.toml"
    settings.write_text(settings.read_text().replace("16MiB", "8MiB"))
    assert "less than the running node has" in cluster.check(5).stderr
