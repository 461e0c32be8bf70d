"""What `tidecast changes` shows of integers, and its filters by key and time."""
import itertools
import json
import os
import re
import signal
import time
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

from cluster import SMALL_LOG, STEADY, VOTERS, cursor_at, own_cores
from harness import eventually, tidecast
from test_archive import changes, refusal, stop_once_committed
from test_bulk import spawn  # noqa: F401
from test_restore import back_up, lose_voters, start_voters


def numbers(*arguments):
    return [write["seq"] for write in changes(*arguments)]


def test_integers_are_numbers_and_one_key_is_picked(lab, tmp_path):
    call, server = lab.client().call, ("--server", lab.address(5))
    call("LAYOUT", "limit:?", "INT")
    lab.converge(call("WRITE", "PUTINT", "limit:4", 100, "PUTINT", "limit:42", 7))
    back_up(lab, tmp_path / "backup")
    call(*lab.client().once("c", 1), "ADD", "limit:4", 0, -350, "PUT", "digits", "10000000")
    call("WRITE", "PUTINT", "limit:42", 8)
    call("WRITE", "PUT", "", "no key")

    def lines(*options):
        text = tidecast("changes", *server, *options).stdout.replace(f' by "uid {os.geteuid()}"', "")
        return [line.split(" ", 2)[2] for line in text.splitlines()]

    assert lines("--from", 1, "--key", "limit:4") == ['- put "limit:4" 100', '"c"#1 patch "limit:4" 0 -250']
    assert lines("--from", 2, "--key", "digits", "--key", "") == ['"c"#1 put "digits" "10000000"',
                                                                  '- put "" "no key"']
    whole = ("--backup", tmp_path / "backup", "--key", "limit:4")
    assert lines(*whole) == ['"c"#1 patch "limit:4" 100 -> -250']
    change = changes(*server, *whole)[0]["changes"][0]
    assert (change["before_int64"], change["after_int64"], change["value_int64"]) == (100, -250, -250)
    assert "value_base64" in change
    assert "value_int64" not in changes(*server, "--from", 2, "--key", "digits")[0]["changes"][0]


def test_keys_and_prefixes_add_up(lab):
    call = lab.client().call
    keys = ("limit:7", "position:7:ES", "order:7", "other")
    limit, position, order, _ = (call("PUT", key, "v") for key in keys)
    server = ("--server", lab.address(5), "--from", 1)
    assert numbers(*server, "--key", "limit:7", "--prefix", "position:7:") == [limit, position]
    assert numbers(*server, "--prefix", "order:", "--prefix", "position:") == [position, order]
    assert numbers(*server, "--prefix", "limit:", "--key", "limit:7", "--key", "order:7") == [limit, order]


def test_whole_values_are_shown_after_the_capacity_has_risen(start_lab, tmp_path):
    lab = start_lab(5, memory="2MiB", settings={"storage.retain_log": "64MiB"})
    server = ("--server", lab.address(5))
    lab.client().call("LAYOUT", "limit:?", "INT")
    lab.converge(lab.client().call(*lab.client().once("desk", 1), "PUTINT", "limit:7", 0))
    back_up(lab, tmp_path / "backup")
    for node in range(6):
        lab.run("stop", node)
        lab.run("start", node, "--set=memory=16MiB")
        lab.run("wait", "all")
    eventually(lambda: tidecast("capacity", "16MiB", *server, check=False).returncode == 0)
    client = lab.client()
    client.pipeline((*client.once("desk", n + 1), "ADD", "limit:7", 0, 1, "PUT", n, bytes(100_000))
                    for n in range(1, 101))
    writes = changes(*server, "--backup", tmp_path / "backup", "--key", "limit:7")
    assert [write["changes"][0]["before_int64"] for write in writes] == list(range(100))


def stop_at_an_uncommitted_write(lab):
    """Stops the primary, and returns its folder if that ends with a write that no standby has confirmed.

    A primary without standbys soon steps down, so on a busy machine it may never take that write.
    """
    lab.converge()
    primary = lab.primary()
    client, folder = lab.client(primary), lab.node(primary)["data"]
    standbys = [lab.node(voter)["pid"] for voter in set(VOTERS) - {primary}]
    acknowledged = client.call("PUT", "k", "acknowledged")
    try:
        for pid in standbys:
            os.kill(pid, signal.SIGSTOP)
        client.send("PUT", "k", "late")
        eventually(lambda: (info := lab.info(primary))["newest_logged_seq"] > acknowledged
                   or info["role"] != "primary")
        lab.run("stop", primary)
    finally:
        for pid in standbys:
            os.kill(pid, signal.SIGCONT)
    last = changes("--log", folder, "--uncommitted", "--from", 1)[-1]
    if last["seq"] > acknowledged and last.get("uncommitted"):
        return folder
    lab.run("start", primary)


def test_the_stamp_of_a_write_that_was_never_committed_proves_no_time(lab):
    data = eventually(lambda: stop_at_an_uncommitted_write(lab))
    folder = ("changes", "--log", data, "--uncommitted", "--from", 1, "--until-time")
    stamp = re.search(r"stamped (\S+Z)", refusal(*folder, "2200-01-01T00:00:00Z"))[1]
    assert "may lack earlier writes" in refusal(*folder, stamp)


def test_a_folders_write_that_was_never_committed_is_not_listed_as_made(start_lab):
    lab = start_lab(5, settings=STEADY)
    primary, client = lab.primary(), lab.client()
    made = client.call("PUT", "made", 1)
    lab.run("partition", primary)
    client.send("PUT", "phantom", 1)
    eventually(lambda: lab.primary() != primary)
    lab.run("kill", primary)
    folder = ("--log", lab.node(primary)["data"], "--from", made)
    for options in ((), ("--key", "made", "--until", made + 1)):
        run = tidecast("changes", *folder, *options, check=False)
        assert run.returncode == 1 and f"the writes after {made} took effect" in run.stderr
        assert '"made"' in run.stdout and "phantom" not in run.stdout
    assert numbers(*folder, "--until", made) == [made]
    assert [write.get("uncommitted") for write in changes(*folder, "--uncommitted")] == [None, True]
    assert tidecast("changes", *folder, "--uncommitted").stdout.endswith('"phantom" "1" uncommitted\n')


def test_no_filter_hides_that_a_write_was_lost(lab, tmp_path):
    lab.converge(lab.client().call("PUT", "order:0", 1))
    back_up(lab, tmp_path / "backup")
    before = datetime.now(timezone.utc).isoformat()
    seen = lab.client().call("PUT", "order:1", 900)
    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", tmp_path / "backup", "--data", folders[0])
    start_voters(lab, folders)
    eventually(lambda: lab.client().call("PUT", "other", 1))
    for options in (("--prefix", "order:"), ("--key", "order:1"), ("--until", seen + 100),
                    ("--key", "k", "--from-time", before), ("--until", seen + 1, "--from-time", before)):
        lines = changes("--server", lab.address(0), "--from", seen + 1, *options)
        assert {line["event"] for line in lines} == {"new_epoch"}
        assert lines[0]["seq"] - lines[0]["discarded"] == seen
    assert "is after --from-time" in refusal("changes", "--server", lab.address(0), "--from-time", before)


def test_a_range_of_times_is_whole_or_refused(lab):
    server, client = ("--server", lab.address(5)), lab.client()
    for value in range(5):
        time.sleep(0.002)
        client.call("PUT", "k", value)
    stamp = {write["seq"]: write["time"] for write in changes(*server, "--from", 1)}
    folder = ("--log", stop_once_committed(lab, 1))
    for source in (server, (*server, "--follow"), folder):
        assert numbers(*source, "--from-time", stamp[2], "--until-time", stamp[4]) == [2, 3, 4]
    for source in (server, folder):
        assert numbers(*source, "--from-time", "1999-01-01T00:00:00+01:00") == [1, 2, 3, 4, 5]
        assert numbers(*source, "--from", 3, "--until-time", stamp[4]) == [3, 4]
    assert numbers(*server, "--from", 4, "--until-time", stamp[5]) == [4, 5]
    soon = (datetime.now(timezone.utc) + timedelta(seconds=1)).isoformat()
    for idle_end in (soon, stamp[5]):
        followed = tidecast("changes", *server, "--follow", "--from", 4, "--until-time", idle_end, timeout=30)
        assert [line.split()[0] for line in followed.stdout.splitlines()] == ["4", "5"]
    future = "2200-01-01T00:00:00Z"
    assert numbers(*server, "--from-time", future) == []
    assert "ends at write 5" in refusal("changes", *folder, "--from-time", future)
    assert "ends at write 5" in refusal("changes", *folder, "--from", 1, "--until-time", future)
    assert "has not passed" in refusal("changes", *server, "--from", 1, "--until-time", future)
    assert "with a zone" in refusal("changes", *server, "--from-time", "2027-01-05 09:30")
    assert "is before" in refusal("changes", *server, "--from-time", stamp[3], "--until-time", stamp[2])


def test_a_time_before_the_log_that_is_kept_is_refused(start_lab):
    lab = start_lab(5, settings=SMALL_LOG)
    server, client = ("--server", lab.address(5)), lab.client()
    client.call("PUT", "first", 1)
    first = changes(*server, "--from", 1)[0]["time"]

    def is_trimmed():
        client.pipeline(("PUT", "large", os.urandom(100_000)) for _ in itertools.repeat(0, 10))
        return all(lab.info(voter)["oldest_logged_seq"] > 2 for voter in range(5))

    eventually(is_trimmed)
    last = client.call("PUT", "last", 1)
    eventually(lambda: "is after --from-time" in refusal("changes", *server, "--from-time", first))
    assert numbers(*server, "--from-time", changes(*server, "--from", last)[0]["time"]) == [last]


def test_a_time_is_refused_when_no_log_holds_a_record(start_lab):
    lab = start_lab(5, settings={**SMALL_LOG, "retransmit_buffer": "4MiB"})
    server, client = ("--server", lab.address(5)), lab.client()

    def is_trimmed():  # So that an empty voter loads a snapshot.
        client.pipeline(("PUT", "large", os.urandom(100_000)) for _ in range(60))
        return all(lab.info(voter)["oldest_logged_seq"] > 2 for voter in VOTERS)

    eventually(is_trimmed)
    last = client.call("PUT", "trade", 1)
    morning = changes(*server, "--from", last)[0]["time"]
    for voter in VOTERS:
        for verb in ("stop", "wipe", "start"):
            lab.run(verb, voter)
        lab.run("wait", "all")
    assert "after --from-time" in refusal("changes", *server, "--from-time", morning)


def test_a_write_that_only_the_dead_primary_knew_to_be_acknowledged_is_shown(start_lab):
    lab = start_lab(5, "--machine-faults", settings=STEADY)
    primary, client = lab.primary(), lab.client()
    standby = (primary + 1) % 5
    last = client.call("PUT", "limit", 1) + 1
    lab.run("disk", "voters", "--sync-delay", "300ms")
    lab.run("disk", primary, "--sync-delay", "1s")
    client.send("PUT", "limit", 2)
    lab.read(standby, "limit", after=last)
    lab.run("partition", primary, "--one-way")
    client.receive()
    lab.run("kill", primary)

    def printed():
        done = tidecast("changes", "--json", "--from", 1, "--server", lab.address(standby), check=False)
        return done.returncode == 0 and done.stdout

    assert json.loads(eventually(printed).splitlines()[-1])["seq"] == last


def test_the_log_holds_a_write_that_the_primary_has_answered_and_not_yet_applied(start_lab):
    lab = start_lab(4, settings={"timers.election": "5s"})
    primary, client = lab.primary(), lab.client()
    # So that a request overtakes the node's thread. It does by itself too, but less often.
    for thread in Path(f"/proc/{lab.node(primary)['pid']}/task").iterdir():
        with suppress(OSError):
            os.sched_setaffinity(int(thread.name), own_cores(1))
            if (thread / "comm").read_text() == "clients\n":
                os.sched_setscheduler(int(thread.name), os.SCHED_FIFO, os.sched_param(1))
    writers = [lab.client() for _ in range(50)]
    for turn in range(5):
        first = client.call("PUT", "first", 1)
        cursor = cursor_at(lab, first + len(writers))
        lab.run("fault", "--to", primary, "--drop", 1)
        for writer in writers:
            writer.send("PUT", "large", os.urandom(65_000))
        eventually(lambda: lab.info(primary)["newest_logged_seq"] == first + len(writers))
        client.send("PUT", last := b"last of turn %d" % turn, 1)
        client.send("CHANGES", cursor, "RAW")
        time.sleep(0.1)  # For the voters' syncs, so that one confirmation acknowledges it all.
        lab.run("heal")
        assert all(writer.receive() > first for writer in (*writers, client))
        assert client.receive()[2].count(last) == 1


def test_a_list_may_start_at_a_write_that_is_yet_to_be_acknowledged(start_lab, spawn):  # noqa: F811
    lab = start_lab(4, settings={"timers.election": "5s"})
    primary, client = lab.primary(), lab.client()
    writers = [lab.client() for _ in range(50)]
    for _ in range(3):
        last = client.call("PUT", "first", 1) + len(writers)
        lab.run("fault", "--to", primary, "--drop", 1)
        for writer in writers:
            writer.send("PUT", "large", os.urandom(65_000))
        eventually(lambda: lab.info(primary)["newest_logged_seq"] == last)
        listing = spawn("changes", "--json", "--from", last, "--server", lab.address(primary))
        time.sleep(0.3)
        lab.run("heal")
        lines, complaint = listing.communicate(timeout=60)
        assert [json.loads(line)["seq"] for line in lines.splitlines()] == [last], complaint
        assert max(writer.receive() for writer in writers) == last


def test_finding_a_time_is_a_seek_that_spares_the_primary(start_lab):
    lab = start_lab(4, "--memory-disks", "1GiB", settings=STEADY)
    primary, client = lab.primary(), lab.client()
    values = [os.urandom(200_000) for _ in range(2)]
    client.pipeline((("PUT", "large", values[number % 2]) for number in range(750)), depth=4)
    wanted = client.call("PUT", "k", 1)
    lab.converge(wanted)
    server = ("--server", lab.address(primary))
    stamp = changes(*server, "--from", wanted)[0]["time"]

    def bytes_read():  # By the threads that read the log for clients.
        return [sum(int((thread / "io").read_text().split()[1])
                    for thread in Path(f"/proc/{lab.node(voter)['pid']}/task").iterdir()
                    if (thread / "comm").read_text() == "feed\n") for voter in VOTERS]

    before = sum(bytes_read())
    assert numbers(*server, "--from-time", stamp) == [wanted]
    assert 0 < sum(bytes_read()) - before < 50 << 20 and bytes_read()[primary] < 1 << 20
