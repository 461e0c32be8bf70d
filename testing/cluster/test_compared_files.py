"""`recover` and `inspect` rank no file that is damaged or foreign, and an archive starts with no gap."""
import shutil

import pytest

from harness import eventually, tidecast
from operating import BRISK
from test_last_copies import archive_up_to
from test_disk_faults import ruin_batch
from test_recover import ONLY_VOTER_4_KEEPS_LOG, deposit_on, outrun_voter_4, recover
from test_restore import deposit


@pytest.mark.parametrize("damage", ["label", "last batch", "removed", pytest.param(None, id="control")])
def test_recover_refuses_an_archive_that_held_more(start_lab, tmp_path, damage):
    lab, archive = start_lab(4, settings=BRISK), tmp_path / "archive"
    first = deposit_on(lab, 4, [1000])
    archive_up_to(first, lab.address(0), archive)
    lab.run("stop", 4)
    last = deposit(lab, ["acknowledged"])[-1]
    archive_up_to(last, lab.address(0), archive)
    lab.run("wipe", "0-3")
    segment, = (file for file in archive.glob("log-*") if b"acknowledged" in file.read_bytes())
    if damage == "removed":
        segment.unlink()
    elif damage:
        ruin_batch(segment, 20 if damage == "label" else segment.read_bytes().index(b"acknowledged"))
    assert tidecast("inspect", archive, check=False).returncode == (1 if damage else 0)
    done = recover(lab, 4, "--lost", "0-3", "--compare", archive)
    assert done.returncode == 1, done


@pytest.mark.parametrize("is_recovered", [True, pytest.param(False, id="control")])
def test_a_backup_of_another_cluster_never_holds_the_most(start_lab, tmp_path, is_recovered):
    lab, survivor = start_lab(4, settings=BRISK), tmp_path / "survivor"
    deposit_on(lab, 4, [1000])
    tidecast("backup", "--server", lab.address(4), tmp_path / "old.backup")
    deposit_on(lab, 4, [0])
    lab.run("kill", "all")
    shutil.copytree(lab.node(4)["data"], survivor)

    lab.run("wipe", "all")  # The same hosts stand in for the drill.
    tidecast("restore", tmp_path / "old.backup", "--data", lab.node(4)["data"])
    for voter in range(4):
        tidecast("init", "--data", lab.node(voter)["data"])
    lab.run("start", "voters")
    lab.converge(eventually(lambda: lab.client().call("PUT", "practice", 1)))
    tidecast("backup", "--server", lab.address(lab.primary()), drill := tmp_path / "drill.backup")

    if is_recovered:
        tidecast("recover", "--accept-loss", "--node", 4, "--data", survivor, "--lost", "0-3",
                 "--replicas", "none")
    assert "cannot be compared" in tidecast("inspect", survivor, drill, check=False).stderr


@pytest.mark.parametrize("owner", [2, pytest.param(3, id="control")])
def test_a_folder_accounts_only_for_its_own_voter(start_lab, owner):
    lab = start_lab(4, settings=BRISK)
    deposit_on(lab, 2, [500])
    deposit_on(lab, 4, [1000])
    lab.run("stop", "2,4")
    deposit_on(lab, 3, [0])
    lab.run("kill", "all")
    done = recover(lab, 4, "--lost", "0-2", "--survivor", f"3={lab.node(owner)['data']}")
    assert done.returncode == 1, done.stdout


def test_a_new_archive_starts_after_a_hole_in_the_voters_logs(start_lab, tmp_path):
    lab = start_lab(4, settings=ONLY_VOTER_4_KEEPS_LOG)
    early = deposit_on(lab, 4, [500])
    outrun_voter_4(lab, early)
    archive_up_to(deposit(lab, [0])[-1], lab.address(0), tmp_path / "archive")
    assert "gap:" not in tidecast("inspect", tmp_path / "archive").stdout
