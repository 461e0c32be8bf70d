"""Folders, backups and logs that hold another cluster's history, or an earlier part of this one's."""
import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import TIDECAST, eventually, tidecast
from test_archive import changes
from test_recover import ONLY_VOTER_4_KEEPS_LOG, deposit_on, outrun_voter_4
from test_restore import deposit


def unpack(name, tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "data" / f"{name}.tar.gz", tmp_path / name)
    return tmp_path / name


def test_a_recovered_folder_is_not_ranked_against_an_unrelated_cluster(tmp_path):
    folder = unpack("written-by-0.7", tmp_path) / "folder"
    stranger = unpack("archived-by-0.5.1-with-a-claim", tmp_path) / "backup"
    assert "cannot be compared" in tidecast("inspect", folder, stranger, check=False).stderr
    tidecast("recover", "--accept-loss", "--node", 0, "--data", folder, "--lost", "1-6", "--replicas", "5-6")
    assert "cannot be compared" in tidecast("inspect", folder, stranger, check=False).stderr
    tidecast("restore", stranger, "--data", tmp_path / "restored")
    assert "cannot be compared" in tidecast("inspect", folder, tmp_path / "restored", check=False).stderr
    assert "holds the most" in tidecast("inspect", stranger, tmp_path / "restored").stdout
    unnamed = tmp_path / "restored/checkpoint"
    assert "no epoch in common" in tidecast("inspect", folder, unnamed, check=False).stderr
    assert "holds the most" in tidecast("inspect", stranger, unnamed).stdout


def test_a_later_archive_that_names_no_cluster_is_not_applied_to_a_strangers_backup(start_lab, tmp_path):
    lab, archive = start_lab(4), tmp_path / "archive"
    stranger = unpack("archived-by-0.5.1-with-no-cluster", tmp_path)

    def writes_in_the_first_epoch():  # As the stranger did.
        lab.run("wipe", "all")
        for voter in range(5):
            tidecast("init", "--data", lab.node(voter)["data"])
        lab.run("start", "voters")
        lab.run("wait", "voters")
        return deposit(lab, [1000]) + deposit(lab, [0]) == [1, 2] and lab.info(0)["epoch"] == 1

    eventually(writes_in_the_first_epoch)
    command = [TIDECAST, "archive", archive, "--from", "2", "--server", lab.address(0)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as archiver:
        try:
            eventually(lambda: json.loads(archiver.stdout.readline())["archived_seq"] >= 2)
        finally:
            archiver.terminate()
    restore = ("restore", stranger / "backup", "--log", archive, "--data")
    assert "and the backup is of" in tidecast(*restore, tmp_path / "named", check=False).stderr
    shutil.copy(stranger / "archive/archive", archive)  # A label with no cluster.
    refused = tidecast(*restore, tmp_path / "unnamed", check=False)
    assert refused.returncode == 1 and "--log-cluster" in refused.stderr
    printed = tidecast("changes", "--backup", stranger / "backup", "--log", archive, check=False)
    assert printed.returncode == 1 and "--log-cluster" in printed.stderr
    stated = (*restore, tmp_path / "stated", "--log-cluster")
    assert "different clusters" in tidecast(*stated, "1" * 16, check=False).stderr
    assert "up to 2." in tidecast(*stated, refused.stderr.split()[-1]).stdout


@pytest.mark.parametrize("command", ["changes", "restore"])
def test_each_command_reads_the_log_from_before_a_snapshot(start_lab, tmp_path, command):
    lab = start_lab(4, settings=ONLY_VOTER_4_KEEPS_LOG)
    deposit(lab, [1000])
    tidecast("backup", "--server", lab.address(0), tmp_path / "backup")
    early = deposit_on(lab, 4, [500, 400]) - 1
    outrun_voter_4(lab, early)
    deposit_on(lab, 4, [0])
    lab.run("stop", 4)
    part = ("--log", lab.node(4)["data"], "--until", early)
    write, = changes("--from", early, *part)
    start = {"changes": ("--from-time", write["time"]),
             "restore": (tmp_path / "backup", "--data", tmp_path / "new")}[command]
    if command == "changes":
        assert changes(*start, *part) == [write]
    else:
        assert f"up to {early}." in tidecast(command, *start, *part).stdout
        time = changes("--from", early - 1, *part)[0]["time"]
        by_time = (tmp_path / "backup", "--data", tmp_path / "timed", *part[:2], "--until-time", time)
        assert f"up to {early - 1}." in tidecast(command, *by_time).stdout
        start = (tmp_path / "backup", "--data", tmp_path / "beyond")
    assert "has a gap" in tidecast(command, *start, *part[:-1], early + 50, check=False).stderr
