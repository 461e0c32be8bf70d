"""No command passes over, or lets go of, the last copy of an acknowledged write."""
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import TIDECAST, eventually, tidecast
from operating import BRISK, can_stop
from test_recover import ONLY_VOTER_4_KEEPS_LOG, assert_refused, deposit_on, outrun_voter_4, recover
from test_restore import deposit


@pytest.fixture
def lab(start_lab):
    return start_lab(6, settings=BRISK)


def every_server(lab):
    return "--server", ",".join("{host}:{port}".format(**node) for node in lab.status()["nodes"])


def advice(*server):
    return " ".join(json.loads(tidecast("status", "--json", *server).stdout)["warnings"])


def archive_up_to(last, server, folder):
    command = [TIDECAST, "archive", folder, "--server", server]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as archiver:
        try:
            eventually(lambda: json.loads(archiver.stdout.readline())["archived_seq"] >= last)
        finally:
            archiver.terminate()


def test_recover_wants_an_account_of_a_replica_that_the_survivor_never_knew(lab):
    lab.run("wipe", "all")
    for voter in range(5):
        tidecast("init", "--data", lab.node(voter)["data"])
    lab.run("start", "voters")
    lab.run("wait", "voters")
    deposit_on(lab, 4, [1000])
    lab.run("stop", 4)
    lab.run("start", 5)
    last = deposit(lab, [0])[-1]
    lab.run("wipe", "0-3")
    assert_refused(recover(lab, 4, "--lost", "0-3", replicas=None), "--replicas")
    assert_refused(recover(lab, 4, "--lost", "0-3", replicas=5), "this folder lacks: 5.")
    eventually(lambda: not lab.info(5)["primary"])
    assert_refused(recover(lab, 4, "--lost", "0-3", "--server", lab.address(5), replicas=5),
                   f"node 5 holds up to write {last} ")


def test_a_restored_or_copied_folder_is_no_account_of_a_voter(lab, tmp_path):
    deposit_on(lab, 4, [1000])
    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    lab.run("stop", 4)
    last = deposit_on(lab, 3, [0])
    lab.run("kill", "all")
    restored, gone = lab.node(3)["data"], ("--lost", "0-2,5-6")
    shutil.move(restored, tmp_path / "real")
    tidecast("restore", tmp_path / "backup", "--data", restored)
    shutil.copytree(lab.node(4)["data"], tmp_path / "copy")
    for wrong in (restored, tmp_path / "copy"):
        assert_refused(recover(lab, 4, *gone, "--survivor", f"3={wrong}"), "a recovery: 3.")
    assert_refused(recover(lab, 3, *gone, "--survivor", f"4={lab.node(4)['data']}"), "a recovery: 3.")
    assert_refused(recover(lab, 4, *gone, "--survivor", f"3={tmp_path}/real"), f"holds up to write {last} ")


def test_a_machine_whose_replacement_no_survivor_knew_is_no_account_of_its_voter(lab, tmp_path, monkeypatch):
    monkeypatch.delenv("TIDECAST_NONE_WAS_REPLACED")
    deposit(lab, [1000])
    lab.run("stop", "3-4")
    shutil.copytree(lab.node(3)["data"], tmp_path / "old")
    for verb in ("wipe", "start", "wait"):
        lab.run(verb, 3)
    deposit_on(lab, 3, [0])
    lab.run("kill", "all")
    done = recover(lab, 4, "--lost", "0-2,5-6", "--survivor", f"3={tmp_path}/old")
    assert_refused(done, "--none-was-replaced")
    newest = ("--survivor", f"3={lab.node(3)['data']}", "--none-was-replaced")
    assert_refused(recover(lab, 4, "--lost", "0-2,5-6", *newest), "node 3 holds up to write")


def test_an_archive_or_a_backup_of_a_higher_epoch_holds_more_than_a_longer_log(start_lab, tmp_path):
    lab = start_lab(4)
    deposit(lab, [1000])
    survivor = lab.primary()
    others = [voter for voter in range(5) if voter != survivor]
    lost, folder = ",".join(map(str, others)), lab.node(survivor)["data"]
    writer = lab.client(survivor)
    lab.run("partition", survivor)
    for number in range(50):
        writer.send("PUT", "never acknowledged", number)
    eventually(lambda: lab.primary() != survivor)
    last = eventually(lambda: lab.client().call("PUT", "balance", 0))
    archive, backup, primary = tmp_path / "archive", tmp_path / "backup", lab.address(lab.primary())
    archive_up_to(last, primary, archive)
    tidecast("backup", "--server", primary, backup)
    lab.run("stop", survivor)
    lab.run("kill", lost)
    before = tidecast("inspect", folder).stdout
    assert int(before.split("log ends at:")[1].split()[1]) > last
    for path in (archive, backup):
        assert_refused(recover(lab, survivor, "--lost", lost, "--compare", path),
                       f"{path} holds up to write {last} ")
        assert f"holds the most: {path}, up to write {last} " in tidecast("inspect", folder, path).stdout
    assert tidecast("inspect", folder).stdout == before
    assert "higher epoch" in recover(lab, survivor, "--lost", lost).stdout
    assert f"holds the most: {archive}," in tidecast("inspect", folder, archive).stdout


def test_a_recovery_keeps_the_log_from_before_a_snapshot(start_lab):
    lab = start_lab(4, settings=ONLY_VOTER_4_KEEPS_LOG)
    early = deposit_on(lab, 4, [500])
    outrun_voter_4(lab, early)
    last = deposit_on(lab, 4, [0])
    assert "loaded a snapshot" in lab.log(4)
    lab.run("stop", 4)
    lab.run("wipe", "0-3")
    assert recover(lab, 4, "--lost", "0-3").returncode == 0
    changes, folder = ("changes", "--from", early, "--until"), ("--log", lab.node(4)["data"])
    assert '"500"' in tidecast(*changes, early, *folder).stdout
    assert_refused(tidecast(*changes, last, *folder, check=False), f"lacks writes {early + 1} to ")
    for voter in range(4):
        tidecast("init", "--data", lab.node(voter)["data"])
    lab.run("start", "voters")
    lab.run("wait", "voters")
    assert '"500"' in tidecast(*changes, early, "--server", lab.address(4)).stdout


def test_a_replica_with_the_last_copy_may_not_stop(lab):
    deposit(lab, [1000])
    lab.run("stop", "3-4,6")
    last = deposit_on(lab, 2, [0])
    lab.run("kill", "0-2")
    lab.run("start", "3-4,6")
    eventually(lambda: all(lab.info(node) for node in (3, 4, 6)) and not lab.info(5)["primary"])
    eventually(lambda: can_stop(lab, 6, asked=3))
    assert not can_stop(lab, 5, asked=3) and not can_stop(lab, 5, asked=5)

    lab.run("partition", 5)
    eventually(lambda: "node 5 holds" not in advice("--server", lab.address(3)))
    assert not can_stop(lab, 5, asked=3)
    assert f"node 5 holds the most, up to write {last} " in advice(*every_server(lab))
    lab.run("heal")
    lab.run("start", 2)
    eventually(lambda: can_stop(lab, 5, asked=3))


@pytest.mark.parametrize("folder", ["retired", "from init"])
def test_a_first_server_with_a_wrong_folder_hides_no_voter(lab, folder):
    deposit(lab, [1000])
    lab.run("kill", "all")
    if folder == "retired":
        lab.run("start", "1-4")
        eventually(lambda: lab.info(1) and "tidecast retire 0" in advice("--server", lab.address(1)))
        tidecast("retire", 0, "--server", lab.address(1))
        lab.converge(eventually(lambda: lab.client().call("PUT", "balance", 0)))
        lab.run("kill", "1-4")
    else:
        lab.run("wipe", 0)
        tidecast("init", "--data", lab.node(0)["data"])
    lab.run("start", "voters")
    eventually(lambda: lab.info(0) and lab.info(1) and "retire 0" in advice("--server", lab.address(1)))
    said = advice(*every_server(lab))
    assert "Start or reconnect: 0." in said and "holds the most" not in said
    if folder == "retired":
        eventually(lambda: "no longer a voter" in advice("--server", lab.address(0)))
        assert "holds the most" not in advice("--server", lab.address(0))
    tidecast("retire", 0, *every_server(lab))
    assert lab.read(1, "balance")[1] == (b"0" if folder == "retired" else b"1000")


def test_a_new_archive_starts_at_the_oldest_write_of_any_voter(start_lab, tmp_path):
    lab = start_lab(4, settings={"retransmit_buffer": "4MiB"})
    first = deposit(lab, [1000])[-1]
    tidecast("backup", "--server", lab.address(0), tmp_path / "backup")
    lab.client().pipeline(("PUT", "filler", os.urandom(100_000)) for _ in range(100))
    for verb in ("wipe", "start", "wait"):
        lab.run(verb, 4)
    eventually(lambda: lab.primary() == 4 or lab.client().call("HANDOVER", 4))
    last = eventually(lambda: lab.client(4).call("PUT", "balance", 0))
    assert lab.info(4)["oldest_logged_seq"] > first + 1
    archive_up_to(last, lab.address(4), tmp_path / "archive")
    restored = tidecast("restore", tmp_path / "backup", "--log", tmp_path / "archive",
                        "--data", tmp_path / "new")
    assert f"Kept every write up to {last}." in restored.stdout and "last known" not in restored.stdout


@pytest.mark.parametrize("fault", ["removed", "moved"])
def test_a_voter_notes_its_last_batch_again(start_lab, tmp_path, fault):
    lab = start_lab(4)
    deposit_on(lab, 4, ["the last confirmed value"])
    folder = Path(lab.node(4)["data"])
    note = folder / "last-batch"
    note.unlink() if fault == "removed" else note.rename(tmp_path / "moved")
    eventually(lambda: note.exists() and note.read_bytes(), 20)
    lab.run("kill", 4)
    segment, = (file for file in folder.glob("log-*") if b"last confirmed" in file.read_bytes())
    segment.write_bytes(segment.read_bytes().replace(b"last confirmed", b"lost confirmed"))
    assert_refused(tidecast("inspect", folder, check=False), "is not valid")
