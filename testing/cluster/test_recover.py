"""The runbook "Recover from a survivor" of docs/guide/backup.md: no step of it destroys newer data."""
import os
import shutil
import threading
from contextlib import suppress
from pathlib import Path

import pytest

from harness import eventually, tidecast
from operating import BRISK, status
from relay import Relay
from resp_client import ReplyError
from test_restore import assert_cluster_holds, deposit, lose_voters, start_voters

ONLY_VOTER_4_KEEPS_LOG = {"retransmit_buffer": "4MiB", "storage.checkpoint_after": "1MiB",
                          "0-3:storage.retain_log": "1MiB", "0-3:storage.largest_share": 0}


@pytest.fixture
def lab(start_lab):
    return start_lab(6, settings=BRISK)


def outrun_voter_4(lab, early):
    """It returns by a snapshot, which leaves a hole in its log after write `early`."""
    lab.run("stop", 4)

    def is_outrun():
        lab.client().pipeline(("PUT", "filler", os.urandom(100_000)) for _ in range(20))
        return all(lab.info(voter)["oldest_logged_seq"] > early + 100 for voter in range(4))

    eventually(is_outrun)
    lab.run("start", 4)
    lab.run("wait", 4)


def recover(lab, voter, *account, replicas="none"):
    """By default it leaves the survivor to know of the replicas."""
    return tidecast("recover", "--accept-loss", "--node", voter, "--data", lab.node(voter)["data"], *account,
                    *(("--replicas", replicas) if replicas else ()), check=False)


def deposit_on(lab, voter, amounts):
    """Returns the last write's number. Only three voters run meanwhile, so that one must have synced it."""
    needed = {voter, lab.primary()}
    others = [node["node"] for node in lab.status()["nodes"][:5] if node["up"] and node["node"] not in needed]
    resting = others[3 - len(needed):]
    for node in resting:
        lab.run("pause", node)
    last = deposit(lab, amounts)[-1]
    for node in resting:
        lab.run("resume", node)
    return last


def assert_refused(done, words):
    assert done.returncode == 1 and words in done.stderr, done


def test_recover_refuses_a_survivor_that_is_behind_another(lab, tmp_path):
    deposit(lab, [0])
    lab.run("stop", 4)
    ask = ("--server", f"{lab.address(0)},{lab.address(5)}")
    assert_refused(recover(lab, 4, *ask, "--lost", "0-3"), "needs no recovery")
    last = deposit_on(lab, 3, range(100))
    lab.run("stop", 3)
    lab.run("kill", "all")
    lab.run("wipe", "0-2")
    lab.run("start", "replicas")
    eventually(lambda: any(node["node"] == 6 for node in status(lab, asked=5)["nodes"]))
    behind, ahead = Path(lab.node(4)["data"]), Path(lab.node(3)["data"])
    before = tidecast("inspect", behind).stdout

    assert_refused(tidecast("recover", "--accept-loss", "--data", behind, check=False), "every other node")
    assert_refused(recover(lab, 4, "--lost", "0-2"), "this folder lacks: 3,5-6.")
    assert_refused(recover(lab, 4, *ask, "--lost", "0-2"), "this folder lacks: 3.")
    has_more = f"node 3 holds up to write {last} "
    assert_refused(recover(lab, 4, "--lost", "0-2,5,6", "--survivor", f"3={ahead}"), has_more)
    assert_refused(recover(lab, 4, "--lost", "0-2,5,6", "--survivor", f"3={behind}"), "for two voters")
    (tmp_path / "mount").mkdir()
    assert_refused(recover(lab, 4, "--lost", "0-2,5,6", "--survivor", f"3={tmp_path}/mount"), "mounted")
    for wrong in ("0-", "3-0", "0-99999", "all"):
        assert_refused(recover(lab, 4, "--lost", wrong), "--lost takes")
    lab.run("start", 3)
    eventually(lambda: "node 3 holds the most" in " ".join(status(lab, asked=5)["warnings"]))
    assert_refused(recover(lab, 4, *ask, "--lost", "0-3"), has_more)
    assert tidecast("inspect", behind).stdout == before

    lab.run("stop", 3)
    assert recover(lab, 3, "--lost", "0-2,5-6", "--survivor", f"4={behind}").returncode == 0
    folders = [Path(lab.node(n)["data"]) for n in range(5)]
    shutil.move(behind, tmp_path / "behind")
    for folder in folders[:3]:
        shutil.rmtree(folder, ignore_errors=True)
    start_voters(lab, folders)
    assert_cluster_holds(lab, 99, lost=last + 1)


def test_a_voter_that_started_without_its_disk_is_not_accounted_for(lab, tmp_path):
    deposit(lab, [0])
    lab.run("stop", 4)
    last = deposit_on(lab, 3, range(100))
    lab.run("kill", "all")
    mount = Path(lab.node(3)["data"])
    shutil.move(mount, tmp_path / "disk")
    mount.mkdir(0o700)
    lab.run("start", 3)
    eventually(lambda: lab.info(3))
    gone = ("--lost", "0-2,5-6")
    assert_refused(recover(lab, 4, "--server", lab.address(3), *gone), "a recovery: 3.")
    assert_refused(recover(lab, 4, "--server", lab.address(3), *gone, "--survivor", f"3={tmp_path}/disk"),
                   f"node 3 holds up to write {last} ")
    lab.run("stop", 3)
    assert_refused(recover(lab, 4, "--survivor", f"3={mount}", *gone), "mounted")
    lab.run("start", 3)
    eventually(lambda: lab.info(3))
    assert recover(lab, 4, "--server", lab.address(3), "--lost", "0-3,5-6").returncode == 0


@pytest.mark.parametrize("is_running", [False, True])
def test_a_replaced_machine_is_no_account_of_its_voter(lab, tmp_path, is_running):
    deposit(lab, [0])
    lab.run("stop", 3)
    old, new = Path(lab.node(3)["data"]), tmp_path / "new"
    shutil.copytree(old, tmp_path / "old")
    lab.run("wipe", 3)
    lab.run("start", 3)
    eventually(lambda: lab.info(3)["joined"])
    eventually(lambda: lab.client().call("HANDOVER", 3))  # So voter 4 has surely heard the replacement.
    deposit(lab, [1])
    lab.run("stop", 4)
    last = deposit_on(lab, 3, range(100))
    lab.run("kill", "all")
    shutil.move(old, new)
    shutil.move(tmp_path / "old", old)
    account = ["--lost", "0-2,5-6"]
    account += ["--server", lab.address(3)] if is_running else ["--survivor", f"3={old}"]
    if is_running:
        lab.run("start", 3)
        eventually(lambda: lab.info(3))
    assert_refused(recover(lab, 4, *account), "have been replaced: 3.")
    assert_refused(recover(lab, 4, *account, "--survivor", f"3={new}"), f"node 3 holds up to write {last} ")
    assert recover(lab, 4, *account, "--lost", 3).returncode == 0


def test_a_voter_that_was_recovered_too_soon_passes_for_no_newer_than_it_is(lab):
    first = deposit_on(lab, 4, [0])
    lab.run("stop", 4)
    last = deposit_on(lab, 3, range(100))
    lab.run("kill", "all")
    for _ in range(2):
        assert f"Kept every write up to {first}." in recover(lab, 4, "--lost", "0-3,5-6").stdout
    lab.run("start", 4)
    eventually(lambda: lab.info(4))
    gone = ("--lost", "0-2,5-6")  # Voter 3's disk has turned up.
    assert_refused(recover(lab, 3, "--server", lab.address(4), *gone), "a recovery: 4.")
    lab.run("stop", 4)
    done = recover(lab, 3, "--survivor", f"4={lab.node(4)['data']}", *gone)
    assert f"Kept every write up to {last}." in done.stdout


def test_recover_does_not_go_on_if_no_server_answers(lab):
    """A replica that the survivor has never heard of could hold more."""
    deposit(lab, [0])
    lab.run("kill", "0-5")
    assert_refused(recover(lab, 4, "--server", lab.address(5), "--lost", "0-3,5-6"), "no --server answers")


def test_a_restore_keeps_the_unproven_writes_of_a_last_known_state_and_discards_their_numbers(lab, tmp_path):
    fill = (*lab.client().once("desk", 1), "PUT", "balance", 99)
    proven, unproven = deposit(lab, [0])[-1], []

    def write_after_the_last_proof(_, request):
        if b"LASTKNOWN" in request:
            unproven.append(lab.client().call(*fill))
            lab.converge(unproven[0])
        return request

    with Relay(lab.node(5)["port"]) as relay:
        relay.on_request = write_after_the_last_proof
        tidecast("backup", "--last-known", "--server", relay.address, tmp_path / "backup")
    folders = lose_voters(lab, tmp_path / "old")
    assert f"writes after {proven} " in tidecast("restore", tmp_path / "backup", "--data", folders[0]).stdout
    start_voters(lab, folders)
    assert_cluster_holds(lab, 99, lost=unproven[0])
    assert lab.read(5, "balance", after=proven)[1] == b"99"
    assert lab.client().call(*fill) == 0


@pytest.mark.parametrize("was_restarted", [False, True])
def test_writes_that_only_a_replica_holds_are_kept(lab, tmp_path, was_restarted):
    deposit(lab, [0])
    lab.run("stop", 4)
    deposit(lab, range(50))
    lab.run("partition", 5)
    last = lab.client().pipeline(("PUT", "balance", amount) for amount in range(50, 100))[-1]
    eventually(lambda: lab.client(6).call("STATEHASH")[0] >= last)
    folders = lose_voters(lab, tmp_path / "old")
    shutil.move(tmp_path / "old" / "4", folders[4])
    lab.run("heal")
    if was_restarted:
        lab.run("stop", 6)
        lab.run("start", 6)

    eventually(lambda: "node 6 holds the most" in " ".join(status(lab, asked=5)["warnings"]))
    refused = recover(lab, 4, "--server", lab.address(5), "--lost", "0-3")
    assert_refused(refused, f"node 6 holds up to write {last} ")
    assert "backup --last-known" in refused.stderr
    backup = tmp_path / "last.backup"
    assert_refused(tidecast("backup", "--server", lab.address(6), backup, check=False), "STALE")
    tidecast("backup", "--last-known", "--server", lab.address(6), backup)
    assert "may lack acknowledged writes" in tidecast("inspect", backup).stdout

    shutil.move(folders[4], tmp_path / "old" / "4")
    assert "may lack acknowledged writes" in tidecast("restore", backup, "--data", folders[4]).stdout
    start_voters(lab, folders)
    assert_cluster_holds(lab, 99, lost=last + 1)
    assert lab.read(5, "balance", after=last)[1] == b"99"


def test_every_role_gives_a_whole_state_after_voters_are_lost_under_load(lab, tmp_path):
    acknowledged = []

    def write():
        with suppress(OSError, ReplyError):
            while all(isinstance(number, int) for number in client.pipeline(batch)):
                acknowledged.append(client.call("PUT", "last", 1))

    primary, client = lab.primary(), lab.client()
    batch = [("PUT", f"key{number}", number) for number in range(50)]
    standby, *lost = (voter for voter in range(5) if voter != primary)
    writer = threading.Thread(target=write)
    writer.start()
    eventually(lambda: len(acknowledged) > 5)
    lab.run("kill", ",".join(map(str, lost)))
    eventually(lambda: not any(lab.info(node)["primary"] for node in (primary, standby, 5)))
    for node in (primary, standby, 5):
        tidecast("backup", "--last-known", "--server", lab.address(node), tmp_path / str(node))
        shown = tidecast("inspect", tmp_path / str(node)).stdout
        assert f"write {lab.info(node)['applied_seq']} in" in shown and "loading them" in shown
    assert lab.info(primary)["applied_seq"] >= acknowledged[-1]
    lab.run("kill", primary)
    writer.join()


def test_an_empty_replica_has_no_last_known_state(lab, tmp_path):
    deposit(lab, [0])
    lab.run("kill", "all")
    lab.run("start", 5)
    eventually(lambda: lab.info(5))
    save = ("backup", "--last-known", tmp_path / "backup", "--server")
    assert_refused(tidecast(*save, lab.address(5), check=False), "table is empty")
    assert_refused(tidecast(*save, f"{lab.address(5)},{lab.address(6)}", check=False), "one --server")
    assert not list(tmp_path.glob("backup*"))
