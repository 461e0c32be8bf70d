"""Restores and searches by time, after the voters' date has been set back."""
import os
import shutil
import struct
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY
from harness import NEEDS_ROOT, eventually, run, tidecast
from resp_client import ReplyError
from test_archive import Archiver, changes, refusal
from test_restore import back_up, lose_voters, start_voters
from test_sites import put_at_both, site, start_sites  # noqa: F401


def shiftable_date(tmp_path):
    """A function that shifts the date, and the environment of the programs that see it."""
    def shift(hours, only_pid=0):
        with open(tmp_path / "shift", "r+b") as file:
            file.write(struct.pack("<qq", 3600 * hours, only_pid))

    (tmp_path / "shift").write_bytes(bytes(8))
    run("cc", "-shared", "-fPIC", Path(__file__).with_name("clients") / "date.c", "-o", tmp_path / "date.so")
    return shift, {**os.environ, "LD_PRELOAD": tmp_path / "date.so", "DATE_SHIFT": tmp_path / "shift"}


@pytest.fixture
def stepped(start_lab, tmp_path):
    """A lab whose second write is two hours ahead, a function that shifts its date, and an hour from now."""
    shift, env = shiftable_date(tmp_path)
    settings = {**STEADY, **SMALL_BUFFER, **SMALL_LOG, "storage.retain_log": "256MiB"}
    lab = start_lab(5, memory="8MiB", settings=settings, env=env)
    with lab.client() as client:
        for hours, key in ((0, "first"), (2, "late"), (0, "third")):
            shift(hours)
            client.call("PUT", key, "v")
    return lab, shift, datetime.now(timezone.utc) + timedelta(hours=1)


def text(moment):
    return moment.strftime("%Y-%m-%dT%H:%M:%SZ")


def numbers_given(client, request):
    try:
        return str([write[0] for write in client.call(*request)[2]])
    except ReplyError as error:
        if str(error).startswith("GONE"):
            return "GONE"
        raise


def test_a_backup_that_holds_a_later_write_serves_no_earlier_time(stepped, tmp_path):
    lab, shift, moment = stepped
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    with Archiver(lab, archive) as archiver:
        back_up(lab, backup)
        shift(4)
        archiver.reach(lab.client().call("PUT", "last", "v"))
    restore = ("restore", backup, "--log", archive, "--data")
    assert "use an older backup" in refusal(*restore, tmp_path / "early", "--until-time", text(moment))
    for option in ("--from-time", "--until-time"):
        assert "older backup" in refusal("changes", "--backup", backup, "--log", archive,
                                         option, text(moment))
    later = text(moment + timedelta(hours=2))
    assert "up to 3." in tidecast(*restore, tmp_path / "later", "--until-time", later).stdout


def test_a_log_that_begins_after_the_step_skips_no_write_by_time(stepped):
    lab, _, moment = stepped
    replaced = (lab.primary() + 1) % 5
    lab.client().pipeline(("PUT", "other", os.urandom(200_000)) for _ in range(200))
    lab.run("wipe", replaced)
    lab.run("start", replaced)
    last = lab.client().call("PUT", "last", "v")
    for node in (replaced, 5):
        lab.read(node, "last", after=last)
    assert lab.info(replaced)["oldest_logged_seq"] > 2

    request = ("CHANGES", f"@{int(moment.timestamp() * 1e6)}", "PREFIX", "late")
    for node in (replaced, 5):
        assert eventually(lambda: numbers_given(lab.client(node), request)) == "GONE"
    assert eventually(lambda: numbers_given(lab.client(), request)) == "[2]"
    printed = tidecast("changes", "--server", lab.address(replaced), "--key", "late",
                       "--from-time", text(moment))
    assert "late" in printed.stdout


def test_data_of_0_7_0_is_searched_by_time_from_the_upgrade_on(lab, tmp_path):
    def search():
        """The second of two new writes, and what a replica gives for a time between them."""
        lab.converge(eventually(lambda: lab.client().call("PUT", "other", 1)))
        lab.converge(lab.client().call("PUT", "other", 2))  # The replica's snapshot may hold the first.
        request = ("CHANGES", f"@{time.time_ns() // 1000}", "PREFIX", "wanted", "WAIT", 5000)
        wanted = lab.client().call("PUT", "wanted", 1)
        lab.converge(wanted)
        return wanted, eventually(lambda: numbers_given(lab.client(5), request))

    shutil.unpack_archive(Path(__file__).parent / "data/written-by-0.7.tar.gz", tmp_path)
    folders = lose_voters(lab, tmp_path / "old")
    for folder in folders:
        shutil.copytree(tmp_path / "folder", folder)
    start_voters(lab, folders)
    wanted, given = search()
    assert given == f"[{wanted}]"
    assert eventually(lambda: numbers_given(lab.client(5), ("CHANGES", "@1000000"))) == "GONE"


def test_a_backup_with_writes_of_0_7_0_serves_a_time(lab, tmp_path):
    def by_time(backup, log):
        """The last write but one of that log, and the words of two commands that name its time."""
        lines = changes("--log", log, "--backup", backup, "--uncommitted")
        write = [line for line in lines if "changes" in line][-2]
        return (write["seq"], ("restore", backup, "--log", log, "--data", tmp_path / f"at-{write['seq']}",
                               "--until-time", write["time"]),
                ("--backup", backup, "--log", log, "--from-time", write["time"], "--until", write["seq"]))

    shutil.unpack_archive(Path(__file__).parent / "data/written-by-0.7.tar.gz", tmp_path)
    number, restore, listing = by_time(tmp_path / "backup", tmp_path / "folder")
    assert f"up to {number}." in tidecast(*restore).stdout
    assert changes(*listing)[-1]["seq"] == number

    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", tmp_path / "backup", "--data", folders[0])
    start_voters(lab, folders)
    lab.converge(eventually(lambda: lab.client().call("PUT", "k", "first")))
    back_up(lab, tmp_path / "later")
    for value in range(4):
        lab.converge(lab.client().call("PUT", "k", value))
    primary = lab.primary()
    lab.client().call("PUT", "k", "last")
    lab.run("stop", "all")
    number, restore, listing = by_time(tmp_path / "later", folders[primary])
    assert f"up to {number}." in tidecast(*restore).stdout
    assert changes(*listing)[-1]["seq"] == number


@NEEDS_ROOT
def test_a_time_after_the_seeds_last_write_is_found(start_sites):  # noqa: F811
    old, new, _ = start_sites(strict=None)
    old.converge(old.client().call("PUT", "early", 1))
    moment = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    new.run("seed", "--strict", "no")
    site(old, "switch")
    put_at_both(new, "wanted")
    assert "wanted" in tidecast("changes", "--server", new.address(0), "--from-time", moment).stdout
