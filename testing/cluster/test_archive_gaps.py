"""An archiver that was away for longer than the voters' log lasts."""
import itertools
import json
import os
import re
import resource
import time
import urllib.request
from contextlib import ExitStack

import pytest

from cluster import SMALL_LOG, STEADY, VOTERS, Cluster, always, cursor_at
from harness import eventually, tidecast
from test_archive import changes, refusal
from test_archive_faults import Archiver
from test_restore import back_up, deposit, lose_voters, start_voters


def outrun(lab, write, voters=VOTERS):
    """Writes until these voters have dropped the write after that one. Returns the last."""
    def has_dropped(voter):
        """A log that was resumed from a checkpoint still gives some writes before its `oldest_logged_seq`."""
        with lab.client(voter) as client:
            if client.info()["oldest_logged_seq"] <= write + 1:
                return False
            client.send("CHANGES", cursor, "PREFIX", "no key")
            return str(client.receive()).startswith("GONE")

    def is_trimmed():
        last = deposit(lab, [os.urandom(100_000) for _ in range(20)])[-1]
        return all(map(has_dropped, voters)) and last

    cursor = cursor_at(lab, write)
    return eventually(is_trimmed)


@pytest.fixture
def away(start_lab, tmp_path):
    """A cluster, a backup of write 1, and an archive that ends at write 3."""
    lab, archive = start_lab(6, settings={**STEADY, **SMALL_LOG}), tmp_path / "archive"
    lab.converge(deposit(lab, [1])[-1])
    back_up(lab, tmp_path / "old.backup")
    with Archiver(lab, archive) as archiver:
        archiver.reach(deposit(lab, [2, 3])[-1])
        assert archiver.reports[-1]["gaps"] == 0
    return lab, archive


def test_it_goes_on_from_a_backup_and_nothing_crosses_the_gap(away, tmp_path, free_address):
    lab, archive = away
    old, stored = tmp_path / "old.backup", archive / "gap-4.backup"
    lab.client().call("PUT", "in the gap", "kept")
    missed_time = changes("--server", lab.address(0), "--from", 4)[0]["time"]
    back = outrun(lab, 4)
    (archive / "gap-4.backup.partial-AbCdEf").write_text("left by a kill")
    for amount in (7, 8):  # The gap is remembered, and not met again.
        with Archiver(lab, archive, "--metrics", free_address) as archiver:
            archiver.reach(back)
            archiver.reach(last := deposit(lab, [amount])[-1])
            assert archiver.reports[-1]["gaps"] == 1 and list(archive.glob("gap-*")) == [stored]
            with urllib.request.urlopen(f"http://{free_address}/metrics") as page:
                stamp = re.search(r"\ntidecast_archive_gap_timestamp_seconds (\d+)", page.read().decode())[1]
            assert abs(time.time() - int(stamp)) < 600

    end = int(re.search(r"gap: +writes 4 to (\d+)", tidecast("inspect", archive).stdout)[1])
    assert end < back  # It has fetched what the voters still had.
    after = changes("--log", archive, "--from", end + 1)
    assert [write["seq"] for write in after] == list(range(end + 1, last + 1))
    assert changes("--log", archive, "--from-time", after[-1]["time"]) == after[-1:]
    assert [write["seq"] for write in changes("--log", archive, "--from", 1, "--until", 3)] == [1, 2, 3]
    assert changes("--log", archive, "--backup", stored)[-1]["changes"][0]["before"] == "7"
    gap = f"has a gap: it lacks writes 4 to {end}"
    for options in (("--from", 1), ("--from", 4), ("--from", end), ("--from", 1, "--until", 4),
                    ("--from", 1, "--key", "in the gap"), ("--from-time", missed_time),
                    ("--from", 1, "--until-time", missed_time), ("--backup", old, "--from", last)):
        refused = tidecast("changes", "--json", "--log", archive, *options, check=False)
        assert refused.returncode == 1 and gap in refused.stderr, options
        assert all(json.loads(line)["seq"] <= 3 for line in refused.stdout.splitlines()), options

    def restore(backup, name, *options):
        return ("restore", backup, "--data", tmp_path / name, "--log", archive, *options)

    for options in ((), ("--until", 4), ("--until", last), ("--until-time", missed_time)):
        assert re.search(f"{gap}.*{stored.name}", refusal(*restore(old, "across", *options))), options
    assert "up to 3." in tidecast(*restore(old, "before", "--until", 3)).stdout
    by_time = restore(stored, "after", "--until-time", after[-2]["time"])
    assert f"up to {last - 1}." in tidecast(*by_time).stdout
    folders = lose_voters(lab, tmp_path / "lost")
    assert f"up to {last}." in tidecast(*restore(stored, folders[0])).stdout
    start_voters(lab, folders)
    assert eventually(lambda: lab.client().call("READ", "in the gap", "balance"))[1:] == [b"kept", b"8"]


def test_it_waits_for_a_stopped_voter_but_not_for_ever(away, tmp_path):
    lab, archive = away
    stopped = (lab.primary() + 1) % 5
    lab.run("stop", stopped)
    last = outrun(lab, 3, set(VOTERS) - {stopped})
    with Archiver(lab, archive) as archiver:
        archiver.reach(3)
        always(lambda: archiver.process.poll() is None and not list(archive.glob("gap-*")), 2)
    for gaps in (1, 2):
        with Archiver(lab, archive, "--gap-after", "200ms") as archiver:
            archiver.reach(last)
            assert archiver.reports[-1]["gaps"] == gaps
        last = outrun(lab, last, set(VOTERS) - {stopped})
    assert tidecast("inspect", archive).stdout.count("gap:") == 2

    # As if it had been killed as soon as it had stored the first backup.
    for file in [archive / "last-batch", *sorted(archive.glob("log-*"))[1:]]:
        file.unlink()
    assert "where it has a gap" in refusal("changes", "--log", archive, "--from", 1)
    assert "where it has a gap" in refusal("restore", tmp_path / "old.backup", "--data", tmp_path / "new",
                                           "--log", archive)


def test_a_passing_refusal_of_a_retained_log_makes_no_gap(start_lab, tmp_path):
    lab = start_lab(5, memory="8MiB", settings={"clients.threads": 1})
    cluster, archive = Cluster(lab), tmp_path / "archive"

    def write(key):
        return eventually(lambda: lab.client().call("PUT", key, f"{key} of one million"))

    lab.converge(write("limit"))
    with Archiver(lab, archive) as archiver:
        archiver.reach(1)
    for voter in VOTERS:
        lab.converge(write("other"))
        cluster.damage(voter, b"limit of one million")
        eventually(lambda: lab.read(voter, "limit") and cluster.info(voter)["oldest_logged_seq"] > 2)
    lab.converge(last := write("other"))

    def cannot_open_its_log(voter):
        pid = pids[voter]
        taken = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
        free = (number for number in itertools.count() if number not in taken)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (next(free) + 1, limits[1]))  # For one connection.
        with cluster.client(voter) as client:
            client.send("CHANGES", cursor, "RAW")
            return "Too many open files" in str(client.receive())

    pids, cursor = [lab.node(voter)["pid"] for voter in VOTERS], cursor_at(lab, 1)
    limits = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
    with ExitStack() as shortage:
        for voter in VOTERS:
            shortage.callback(resource.prlimit, pids[voter], resource.RLIMIT_NOFILE, limits)
            eventually(lambda: cannot_open_its_log(voter))
        with Archiver(lab, archive) as archiver:
            archiver.reach(1)
            always(lambda: archiver.process.poll() is None, 2)
            shortage.close()
            archiver.reach(last)
    assert [write["seq"] for write in changes("--log", archive, "--from", 1)] == list(range(1, last + 1))


def test_a_labs_voters_retain_a_gibibyte_on_any_disk(start_lab):
    began = time.monotonic()
    lab = start_lab(4, settings=STEADY)
    lab.converge(deposit(lab, [os.urandom(110_000) for _ in range(10)])[-1])
    lasts_ms = eventually(lambda: time.sleep(1) or lab.info(0)["log_lasts_ms"])
    # A thousandth of the log was written in the time since the voters' start.
    assert 512 < lasts_ms / 1000 < 1024 * (time.monotonic() - began)


def test_status_says_how_long_the_log_lasts(start_lab):
    began = time.monotonic()
    lab = start_lab(5, settings={**STEADY, "storage.retain_log": "100MB"})

    def status(*options):
        return tidecast("status", "--server", lab.address(5), *options).stdout

    deposit(lab, [os.urandom(100_000) for _ in range(10)])
    time.sleep(1)
    # A hundredth of the log was written in the time since the voters' start.
    eventually(lambda: 1 < json.loads(status("--json"))["log_lasts_ms"] / 100_000 < time.monotonic() - began)
    assert re.search(r"\nLog +[\d.]+ MiB on disk; lasts \d+ (s|min) at the last minute's rate\n", status())
