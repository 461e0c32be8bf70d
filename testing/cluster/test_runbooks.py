"""The procedures of docs/guide/operations.md. test_package.py deploys, and test_restore.py restores."""
import json
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster import STEADY, Cluster
from harness import NEEDS_ROOT, eventually, tidecast
from load import Load
from operating import BRISK, can_stop, states, status
from test_restore import RECOVER_ALONE, assert_cluster_holds, back_up, deposit, lose_voters, start_voters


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
    eventually(lambda: states(lab).get(0) == "no_primary")  # Its first report may say `starting`.
    assert status(lab)["primary"] is None
    assert not can_stop(lab, 0)
    lab.run("start", 3)
    eventually(lambda: set(states(lab).values()) == {"serving"})
    assert lab.read(5, "k", after=number)[1] == b"v"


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


def test_voters_with_less_memory_than_the_restored_one_start_again(start_lab, tmp_path):
    lab = start_lab(5, "--set", "0:memory=48MiB")
    deposit(lab, [7])
    back_up(lab, tmp_path / "backup")
    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", tmp_path / "backup", "--data", folders[0])
    start_voters(lab, folders)
    last = eventually(lambda: lab.client().call("PUT", "balance", 8))
    lab.converge(last)
    lab.run("kill", "voters")
    lab.run("start", "voters")
    assert lab.read(4, "balance", after=last)[1] == b"8"


STRAY_WRITE = ("PUT", "note", "never acknowledged")


def recover_a_primary_that_was_cut_off(lab, tmp_path):
    """Returns it, and the number that both its last write and a lost one were given."""
    once = lab.client().once("stray", 1)
    deposit(lab, [0])
    survivor, stray = lab.primary(), lab.client()
    lab.run("partition", survivor)
    stray.send(*once, *STRAY_WRITE)
    eventually(lambda: lab.primary() != survivor)
    lost = eventually(lambda: lab.client().call("PUT", "balance", 1))
    folders = lose_voters(lab, tmp_path / "old")
    lab.run("heal")
    shutil.move(tmp_path / "old" / str(survivor), folders[survivor])
    tidecast(*RECOVER_ALONE, "--data", folders[survivor])
    start_voters(lab, folders)
    return survivor, lost


def test_a_number_that_the_survivor_and_the_lost_voters_gave_to_two_writes_is_refused(start_lab, tmp_path):
    lab = start_lab(6, settings=STEADY)
    assert_cluster_holds(lab, 0, recover_a_primary_that_was_cut_off(lab, tmp_path)[1])


def test_a_write_that_recover_kept_is_not_answered_with_a_lost_writes_number(start_lab, tmp_path):
    lab = start_lab(6, settings=STEADY)
    survivor, lost = recover_a_primary_that_was_cut_off(lab, tmp_path)
    last = eventually(lambda: lab.client().call("PUT", "reopened", 1))
    client = lab.client()
    assert client.call(*client.once("stray", 1), *STRAY_WRITE) == client.call("RECEIPT", "stray", 1) == 0
    assert eventually(lambda: client.call("ONCENAMES")) == [[b"stray", 1, 0]]

    def check_changes(*source):
        def lines(*options):
            printed = tidecast("changes", "--json", *source, *options).stdout
            return [json.loads(line) for line in printed.splitlines()]

        assert [line["seq_discarded"] for line in lines("--from", lost, "--until", lost)] == [True]
        after = lines("--from", lost + 1, "--until", last)
        assert after[0]["seq"] - after[0]["discarded"] <= lost
        assert not any("seq_discarded" in line for line in after)

    check_changes("--server", lab.address(lab.primary()))
    lab.run("stop", "voters")
    check_changes("--log", lab.node(survivor)["data"], "--uncommitted")


def test_changes_looks_past_a_recovery_beside_other_readers(start_lab, tmp_path):
    lab = start_lab(6, settings=STEADY)
    survivor, lost = recover_a_primary_that_was_cut_off(lab, tmp_path)
    lab.converge(eventually(lambda: lab.client().call("PUT", "reopened", 1)))
    cluster = Cluster(lab)
    with ExitStack() as streams:
        for voter in range(5):
            for _ in range(16):
                stream = streams.enter_context(cluster.client(voter))
                stream.call("PING")
                stream.send("CHANGES", "NOW", "RAW")
                stream.send("CHANGES", "NEXT", "RAW", "WAIT", 60000)
                assert not stream.socket.recv(1).startswith(b"-")
        printed = tidecast("changes", "--server", lab.address(survivor), "--follow", "--from", lost,
                           "--until", lost)
    assert printed.stdout.endswith("seq_discarded\n")


def test_recover_keeps_the_number_of_the_last_write_before_a_pause(start_lab, tmp_path):
    def write_and_pause():
        number = lab.client().call("PUT", "balance", 0)
        logged = lab.info(lab.primary())["acknowledged_bytes"]
        time.sleep(1)
        return lab.info(lab.primary())["acknowledged_bytes"] > logged and number

    lab = start_lab(6, settings={**STEADY, "timers.probe": "500ms"})
    last = eventually(write_and_pause)
    survivor = lab.primary()
    folders = lose_voters(lab, tmp_path / "old")
    shutil.move(tmp_path / "old" / str(survivor), folders[survivor])
    assert "does not show" not in tidecast(*RECOVER_ALONE, "--data", folders[survivor]).stdout
    start_voters(lab, folders)
    assert_cluster_holds(lab, 0, lost=last + 1)
    assert lab.read(5, "balance", after=last)[1] == b"0"
