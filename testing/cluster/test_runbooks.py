"""The procedures of docs/guide/operations.md. test_package.py deploys, and test_restore.py restores."""
import os
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, VOTERS, Cluster
from harness import NEEDS_ROOT, eventually, tidecast
from load import Load
from operating import BRISK, can_stop, states, status


@pytest.fixture
def lab(start_lab):
    return start_lab(5, settings=BRISK)


def restart_in_turn(cluster, load, setting):
    for node in reversed(cluster.nodes):
        eventually(lambda: can_stop(cluster.lab, node))
        cluster.run("stop", node)
        load.await_writes()
        cluster.run("start", node, "--set", setting)
        cluster.await_serving([node])


def warns(lab, words):
    return any(words in warning for warning in status(lab)["warnings"])


def test_rotate_the_key_by_rolling_restarts(lab, tmp_path):
    old_file = Path(lab.status()["key_file"])
    tidecast("keygen", tmp_path / "new.key")
    old, new = old_file.read_text(), (tmp_path / "new.key").read_text()
    cluster = Cluster(lab)
    with Load(cluster) as load:
        for step, keys in enumerate([old + new, new + old, new]):
            file = tmp_path / f"step{step}.key"
            file.touch(0o600)
            file.write_text(keys)
            restart_in_turn(cluster, load, f"key_file={file}")
    assert cluster.total("unauthentic_frames") == 0
    assert "handing over" in lab.log(0)

    lab.run("stop", 5)
    lab.run("start", 5, "--set", f"key_file={old_file}")
    eventually(lambda: warns(lab, "another key"))
    assert cluster.refuses(5)


def test_replace_a_voter(lab):
    cluster = Cluster(lab)
    with Load(cluster) as load:
        lab.run("wipe", 2)
        eventually(lambda: states(lab).get(2) == "unheard")
        lab.run("start", 2)
        eventually(lambda: states(lab).get(2) == "serving")
        # The new voter counts: without it, only two would be left.
        lab.run("kill", "0-1")
        load.await_writes()


def test_after_a_power_cut_status_names_the_missing_voter(lab):
    number = lab.client().call("PUT", "k", "v")
    lab.run("kill", "all")
    lab.run("start", "0-2,4-5")
    eventually(lambda: warns(lab, "Start or reconnect: 3."))
    assert status(lab)["primary"] is None and states(lab)[0] == "no_primary"
    assert not can_stop(lab, 0)
    lab.run("start", 3)
    eventually(lambda: set(states(lab).values()) == {"serving"})
    assert lab.read(5, "k", after=number)[1] == b"v"


def test_raise_memory_and_the_buffer_by_stopping_every_node(start_lab):
    lab = start_lab(5, memory="4MiB", settings={**BRISK, **SMALL_LOG, **SMALL_BUFFER})
    cluster, larger = Cluster(lab), ("--set=memory=16MiB", "--set=retransmit_buffer=8MiB")

    def put_all():
        return lab.client().pipeline((("PUT", *item) for item in values.items()), 32)

    # Replacing the values brings a checkpoint, which records the old capacity.
    for _ in range(3):
        values = {f"key{i}": os.urandom(4000) for i in range(2000)}
        stored = [key for key, reply in zip(values, put_all()) if isinstance(reply, int)]
    assert 0 < len(stored) < len(values)
    eventually(lambda: all(cluster.counts("checkpoints", VOTERS).values()))

    lab.run("stop", 5)
    lab.run("start", 5, *larger, check=False)
    eventually(lambda: lab.node(5)["ended"] == "exit 1")
    assert "must be the primary's" in lab.log(5)

    lab.run("stop", "all")
    lab.run("start", "all", *larger)
    cluster.await_serving()
    assert lab.read(5, *stored[-200:])[1:] == [values[key] for key in stored[-200:]]
    assert cluster.info(5)["keys"] == len(stored)
    numbers = put_all()
    assert all(isinstance(number, int) for number in numbers)
    lab.converge(numbers[-1])


def test_a_replica_that_is_cut_off_says_why(lab):
    lab.run("partition", 5)
    eventually(lambda: states(lab, asked=0).get(5) == "unheard")
    eventually(lambda: states(lab, asked=5).get(5) == "no_primary")


@NEEDS_ROOT
def test_frames_of_another_version_are_reported(lab):
    frame = bytes.fromhex("ffffffffffff 020000000063 88b5 01") + bytes(60)
    send = f"import socket; socket.socket(socket.AF_PACKET, socket.SOCK_RAW).sendto({frame}, ('frames0', 0))"
    subprocess.run(["nsenter", "--target", str(lab.node(5)["pid"]), "--net", sys.executable, "-c", send],
                   check=True)
    eventually(lambda: warns(lab, "incompatible version"))
    eventually(lambda: "incompatible version" in lab.log(0))
