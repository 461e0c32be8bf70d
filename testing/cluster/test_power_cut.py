"""Every node stops at once, and a file system forgets what was not synced."""
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import SMALL_LOG, VOTERS, Cluster, always
from harness import eventually, tidecast
from load import Load
from loop_disk import loop_disk
from resp_client import ReplyError
from test_archive import Archiver, changes
from test_mirror import connect
from test_restore import deposit
from test_retire import advice, start_without


@pytest.fixture
def disk(tmp_path):
    with loop_disk(tmp_path / "disk.img", tmp_path / "disk", "1G") as disk:
        yield disk


def test_a_cut_keeps_only_what_was_synced(disk):
    (disk.folder / "synced").write_text("kept")
    subprocess.run(["sync", "--file-system", disk.folder], check=True)
    (disk.folder / "unsynced").write_text("lost")
    # Like a lab that starts meanwhile, this holds the file system in a mount namespace of its own.
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", "echo; cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other:
        other.stdout.readline()
        disk.cut_power()
    assert (disk.folder / "synced").read_text() == "kept"
    assert not (disk.folder / "unsynced").exists()


@pytest.mark.parametrize("settings", [{}, SMALL_LOG], ids=["log", "checkpoints"])
def test_no_acknowledged_write_is_lost(disk, start_lab, settings):
    lab = start_lab(5, "--data", disk.folder, settings=settings)
    with Load(Cluster(lab), rate=1000, sizes=(0, 3000)) as load:
        for _ in range(3):
            load.await_writes(700)
            lab.run("kill", "all")
            disk.cut_power()
            lab.run("start", "all")
        load.await_writes()
        load.await_reads()


def test_no_acknowledged_write_is_lost_with_voters_that_are_retired(disk, start_lab):
    lab = start_lab(5, "--data", disk.folder)
    with Load(Cluster(lab), rate=1000, sizes=(0, 3000)) as load:
        for cut in range(int(os.environ.get("POWER_CUTS", "2"))):
            load.await_writes(300)
            primary = lab.primary()
            lost = [primary, (primary + 1) % 5][:1 + cut % 2]
            lab.run("kill", "all")
            disk.cut_power()
            for voter in lost:
                lab.run("wipe", voter)
            start_without(lab, *lost)
            assert f"Voter {primary} is retired" in tidecast(*advice(lab)).stdout
            load.await_writes(100)
            load.await_reads([5])
            lab.run("start", ",".join(map(str, lost)))
            eventually(lambda: all(lab.info(voter)["serving"] for voter in VOTERS))


def test_five_folders_that_are_being_made_again_never_start_an_empty_cluster(disk, start_lab):
    lab = start_lab(5, "--data", disk.folder, "--machine-faults", settings=SMALL_LOG)
    cluster = Cluster(lab)
    lab.converge(lab.client().call("PUT", "limit", "set"))
    folders = [Path(cluster.entries[voter]["data"]) for voter in VOTERS]
    lab.run("disk", "voters", "--sync-delay", "300ms")  # So that the cut falls between two steps.
    for folder in folders:
        shutil.rmtree(folder.rename(folder.with_name("gone")))
    eventually(lambda: all((folder / "promise").exists() for folder in folders))
    lab.run("kill", "all")
    disk.cut_power()
    lab.run("disk", "voters", "--sync-delay", 0, check=False)
    lab.may_fail.update(VOTERS)
    lab.run("start", "all", check=False)

    def has_refused(voter):
        return lab.node(voter)["ended"] == "exit 1" and "with an empty folder" in lab.log(voter)

    def is_settled():
        """Either it cannot start, and says why, or it has all that it had."""
        return any(map(has_refused, VOTERS)) or cluster.info(5)["serving"]

    def refuses_or_is_whole():
        with cluster.reader(5, "resp") as reader:
            reply = reader.read("limit")
        return isinstance(reply, ReplyError) or reply[1] == b"set"

    eventually(is_settled)
    always(refuses_or_is_whole, 2)


def test_a_folder_that_root_made_keeps_its_owner(disk):
    nobody = 65534
    os.chown(disk.folder, nobody, nobody)
    tidecast("init", "--data", disk.folder / "data")
    disk.cut_power()
    for path in ("data", "data/promise"):
        assert (disk.folder / path).stat().st_uid == nobody


@pytest.mark.parametrize("command", ["backup", "export"])
def test_a_copy_that_succeeded_outlasts_a_cut(disk, lab, command):
    file = disk.folder / "copy"
    for amount in (1000, 250):  # The second replaces the first.
        deposit(lab, [amount])
        tidecast(command, "--server", lab.address(5), "--force", file)
        written = file.read_bytes()
        disk.cut_power()
        assert file.read_bytes() == written


def test_a_write_that_was_reported_as_archived_outlasts_a_cut(disk, lab):
    archive, numbers = disk.folder / "archive", []
    for _ in range(2):  # The second archiver goes on from what the cut left.
        with Archiver(lab, archive) as archiver:
            numbers += deposit(lab, range(200))
            archiver.reach(numbers[-1])
        disk.cut_power()
        assert [write["seq"] for write in changes("--log", archive, "--from", numbers[0])] == numbers


def test_a_mirrors_save_outlasts_a_cut(disk, lab):
    file = disk.folder / "saved"
    with connect(lab).follow("balance", file) as feed:
        last, = deposit(lab, [1000])
        assert feed.next(60).sequence == last
        before = file.read_bytes()
        feed.mirror.save()
    written = file.read_bytes()
    disk.cut_power()
    assert file.read_bytes() == written != before
