"""The runbooks of docs/guide/backup.md: restore, roll forward, and recover from one survivor."""
import json
import os
import shutil
from pathlib import Path

import pytest

from harness import eventually, tidecast
from resp_client import ReplyError

# For any voter's folder, if nothing else is left. test_recover.py accounts for other nodes.
RECOVER_ALONE = ("recover", "--accept-loss", "--node", 0, "--replicas", "5-6", "--lost", "0-6")


def back_up(lab, file):
    tidecast("backup", "--server", lab.address(5), file)


def deposit(lab, amounts):
    """Writes each amount to the balance, in a pipeline, and returns the sequence numbers."""
    numbers = lab.client().pipeline(("PUT", "balance", amount) for amount in amounts)
    lab.converge(numbers[-1])
    return numbers


def lose_voters(lab, aside):
    """Kills the voters, moves their folders into `aside`, and returns where the folders were."""
    lab.run("kill", "voters")
    folders = [Path(lab.node(number)["data"]) for number in range(5)]
    aside.mkdir()
    for number, folder in enumerate(folders):
        shutil.move(folder, aside / str(number))
    return folders


def release_replicas(lab):
    """Kills them, and lets their next start follow a new cluster."""
    lab.run("kill", "replicas")
    for node in lab.status()["nodes"]:
        Path(f"{node['table']}.cluster").unlink(missing_ok=True)


def start_voters(lab, folders):
    for folder in folders:
        if not folder.exists():
            tidecast("init", "--data", folder)
    lab.run("start", "voters")
    release_replicas(lab)
    lab.run("start", "replicas")


def assert_discarded(lab, number):
    """Even as one of this cluster's own, so no write of its own has that number."""
    with lab.client(5, patience=10) as client, pytest.raises(ReplyError, match="discarded"):
        client.call("READAFTER", client.own(number), "balance")


def assert_cluster_holds(lab, balance, lost):
    """Every node has this balance, and refuses the number of a lost write."""
    last = eventually(lambda: lab.client().call("PUT", "reopened", 1))
    assert last > lost + 2**31
    for number in range(7):
        assert lab.read(number, "balance", after=last)[1] == str(balance).encode()
    lab.converge(last)
    assert_discarded(lab, lost)


@pytest.mark.parametrize("restored", [[3], [0, 1, 2, 3, 4]])
def test_restore_returns_to_the_backup(lab, tmp_path, restored):
    deposit(lab, range(100))
    back_up(lab, tmp_path / "backup")
    assert lab.converge()[1].decode() in tidecast("inspect", tmp_path / "backup").stdout
    later = deposit(lab, range(100, 200))
    folders = lose_voters(lab, tmp_path / "old")
    for number in restored:
        tidecast("restore", tmp_path / "backup", "--data", folders[number])
    start_voters(lab, folders)
    assert_cluster_holds(lab, 99, lost=later[0])


@pytest.mark.parametrize("until", [None, 42])
def test_restore_rolls_forward_from_an_old_log(lab, tmp_path, until):
    deposit(lab, range(100))
    back_up(lab, tmp_path / "backup")
    later = deposit(lab, range(100, 200))
    primary = lab.primary()
    folders = lose_voters(lab, tmp_path / "old")
    options = ["--log", tmp_path / "old" / str(primary)] + (["--until", later[until]] if until else [])
    done = tidecast("restore", tmp_path / "backup", "--data", folders[1], *options)
    kept = until or 99
    assert f"up to {later[kept]}." in done.stdout
    start_voters(lab, folders)
    assert_cluster_holds(lab, 100 + kept, lost=later[kept] + 1)


def test_recover_starts_again_from_a_survivor_that_lacks_writes(lab, tmp_path):
    deposit(lab, range(100))
    survivor = lab.node(4)["data"]
    assert "in use" in tidecast(*RECOVER_ALONE, "--data", survivor, check=False).stderr
    lab.run("stop", 4)
    later = deposit(lab, range(100, 200))
    folders = lose_voters(lab, tmp_path / "old")
    shutil.move(tmp_path / "old" / "4", survivor)
    refused = tidecast("recover", "--data", survivor, check=False)
    assert refused.returncode == 1 and "--accept-loss" in refused.stderr
    recovered = tidecast(*RECOVER_ALONE, "--data", survivor)
    assert "This log ended at write" in recovered.stdout
    start_voters(lab, folders)
    assert_cluster_holds(lab, 99, lost=later[0])


@pytest.mark.parametrize("second", ["recover", "restore"])
def test_a_recovered_folder_can_be_recovered_or_restored_again(lab, tmp_path, second):
    back_up(lab, tmp_path / "backup")
    last = deposit(lab, range(100))[-1]
    survivor = tmp_path / "old" / str(lab.primary())
    folders = lose_voters(lab, tmp_path / "old")
    tidecast(*RECOVER_ALONE, "--data", survivor)
    if second == "recover":
        tidecast(*RECOVER_ALONE, "--data", shutil.move(survivor, folders[0]))
    else:
        tidecast("restore", tmp_path / "backup", "--log", survivor, "--data", folders[0])
    start_voters(lab, folders)
    assert_cluster_holds(lab, 99, lost=last + 1)


def test_two_restores_of_a_restored_cluster_s_backup_share_no_number(lab, tmp_path):
    def restore(backup, aside):
        folders = lose_voters(lab, tmp_path / aside)
        tidecast("restore", tmp_path / backup, "--data", folders[0])
        start_voters(lab, folders)
        return lab.converge(eventually(lambda: lab.client().call("PUT", "balance", aside)))[0]

    deposit(lab, [0])
    back_up(lab, tmp_path / "first")
    restore("first", "a")
    eventually(lambda: lab.info(5)["serving"])
    back_up(lab, tmp_path / "second")
    lost = restore("second", "b")
    assert restore("second", "c") > lost
    assert_discarded(lab, lost)


def test_power_cuts_between_two_restores_give_no_number_to_two_writes(lab, tmp_path):
    def restore(aside, power_cuts):
        folders = lose_voters(lab, tmp_path / aside)
        tidecast("restore", tmp_path / "backup", "--data", folders[0])
        start_voters(lab, folders)
        for _ in range(power_cuts):
            eventually(lambda: lab.client().call("PUT", "balance", aside))
            lab.run("kill", "voters")
            lab.run("start", "voters")
        return lab.converge(eventually(lambda: lab.client().call("PUT", "balance", aside)))[0]

    deposit(lab, [0])
    back_up(lab, tmp_path / "backup")
    lost = restore("a", power_cuts=2)
    assert restore("b", power_cuts=0) > lost
    assert_discarded(lab, lost)


def test_a_restore_that_is_started_after_a_later_one_shares_no_number_with_it(lab, tmp_path):
    deposit(lab, [0])
    back_up(lab, tmp_path / "backup")
    numbers = {}
    for name in ("earlier", "later"):
        tidecast("restore", tmp_path / "backup", "--data", tmp_path / name)
    for name in ("later", "earlier"):
        folders = lose_voters(lab, tmp_path / f"before-{name}")
        shutil.move(tmp_path / name, folders[0])
        start_voters(lab, folders)
        numbers[name] = lab.converge(eventually(lambda: lab.client().call("PUT", "balance", name)))[0]
    assert numbers["earlier"] > numbers["later"]
    assert_discarded(lab, numbers["later"])


def test_a_restore_that_fails_on_an_option_founds_no_empty_cluster(lab, tmp_path):
    deposit(lab, [7])
    back_up(lab, tmp_path / "backup")
    folders = lose_voters(lab, tmp_path / "old")
    restore = ("restore", tmp_path / "backup", "--data", folders[0])
    assert tidecast(*restore, "--no-such-option", check=False).returncode != 0
    folders[0].mkdir()
    start_voters(lab, folders)
    eventually(lambda: "run `restore` there" in lab.info(1)["membership"])
    lab.run("kill", 0)
    shutil.rmtree(folders[0])
    tidecast(*restore)
    lab.run("start", 0)
    assert_cluster_holds(lab, 7, lost=100)


@pytest.mark.parametrize("words", [("restore", "backup", "--data", "new", "--log"),
                                   ("changes", "--from", 1, "--log", "old", "--backup")])
def test_an_empty_path_is_not_taken_for_none(tmp_path, words):
    refused = tidecast(*words, "", check=False, cwd=tmp_path)
    assert refused.returncode != 0 and f"{words[-1]}: the name is empty" in refused.stderr


@pytest.mark.parametrize("command", ["restore", "recover"])
def test_voters_whose_clocks_are_behind_the_backup_found_no_cluster(lab, tmp_path, command):
    deposit(lab, [7])
    back_up(lab, tmp_path / "backup")
    os.utime(tmp_path / "backup", (0, (tmp_path / "backup").stat().st_mtime + 3600))
    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", tmp_path / "backup", "--data", folders[0])
    start_voters(lab, folders)
    eventually(lambda: "--ignore-dates" in lab.info(0).get("membership", ""))
    eventually(lambda: "--ignore-dates" in Path(lab.node(0)["log"]).read_text())
    assert lab.info(0)["role"] != "primary"
    lab.run("kill", 0)
    if command == "restore":
        shutil.rmtree(folders[0])
    words = ("restore", tmp_path / "backup") if command == "restore" else RECOVER_ALONE
    tidecast(*words, "--data", folders[0], "--ignore-dates")
    lab.run("start", 0)
    assert_cluster_holds(lab, 7, lost=100)


def test_a_recovered_survivor_gives_no_hash_until_its_cluster_opens(lab, tmp_path):
    deposit(lab, [7])
    survivor = lab.primary()
    folders = lose_voters(lab, tmp_path / "old")
    shutil.move(tmp_path / "old" / str(survivor), folders[0])
    tidecast(*RECOVER_ALONE, "--data", folders[0])
    lab.run("start", 0)
    eventually(lambda: lab.info(0)["keys"] == 1)
    with pytest.raises(ReplyError, match="STALE"):
        lab.client(0).call("STATEHASH")
    start_voters(lab, folders)
    assert_cluster_holds(lab, 7, lost=100)


# Each archive names its state by the hash of its own format, which loading verifies. These are the same
# states by the hash of format 3.
FORMAT_3_HASHES = {"0.1": "68c6a9b41426ef1b",
                   "0.2": "ddf91446bd6b5f41",
                   "0.3": "cf4e5906aee22ecd",
                   "0.4": "0c14c20f667b7b4f"}


@pytest.mark.parametrize("release", ["0.1", "0.2", "0.3", "0.4", "0.5", "0.6", "0.7", "0.8"])
def test_files_written_by_an_earlier_release_open_whole(lab, tmp_path, release):
    """The archives are never regenerated. Each folder has a checkpoint, then a log with every kind of record.
    From 0.2 on, the checkpoint omits the writes made during its scan, which only the log holds."""
    shutil.unpack_archive(Path(__file__).parent / "data" / f"written-by-{release}.tar.gz", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    state_hash = FORMAT_3_HASHES.get(release, expected["hash"])
    assert f"write {expected['sequence']} in" in tidecast("inspect", tmp_path / "folder").stdout
    tidecast("restore", tmp_path / "backup", "--data", tmp_path / "restored", "--log", tmp_path / "folder")
    assert state_hash in tidecast("inspect", tmp_path / "restored").stdout

    folders = lose_voters(lab, tmp_path / "old")
    for folder in folders:
        shutil.copytree(tmp_path / "folder", folder)
    start_voters(lab, folders)
    next_request = (*eventually(lambda: lab.client().once("desk", expected["once"] + 1)), "PUT", "new", 1)
    last = eventually(lambda: lab.client().call(*next_request))
    values = lab.read(0, *expected["values"], after=last)[1:]
    assert [None if value is None else value.hex() for value in values] == list(expected["values"].values())
