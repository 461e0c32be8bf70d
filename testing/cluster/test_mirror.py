"""The libraries' feeds and mirrors, and the reader's wait. What needs no cluster is in feeds_test.cpp."""
import os
import random
import signal
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, Cluster
from harness import eventually, run
from load import Load, count_of
from relay import Relay
from test_archive_gaps import outrun
from test_bindings import ROOT, WITH_LIBRARY, build_c, build_java
from test_bulk import MARKER
from test_security import files  # noqa: F401 (a fixture)
from test_unfinished_import import import_half
from tidecast import Client, Error, FeedBroken, Kind, Reader, Refused, Unavailable


def connect(lab, **options):
    return Client([lab.address(5)], **{"timeout": 60, **options})


def attempt(call, *arguments, **options):
    """A read's values, or why it was refused."""
    try:
        return call(*arguments, **options).values
    except Refused as refusal:
        return refusal.reason


def broken(call, *arguments):
    with pytest.raises(FeedBroken) as raised:
        call(*arguments)
    return raised.value.reason


@pytest.mark.parametrize("build", [lambda folder: build_c(folder, "feeds"),
                                   lambda folder: build_java(folder, "Feeds")], ids=["c", "java"])
def test_a_binding_waits_follows_and_mirrors(lab, tmp_path, build):
    lab.converge(lab.client().call("WRITE", "PUT", "k:1", "abc", "PUT", "other", 1))
    result = run(*build(tmp_path), lab.address(5), lab.node(6)["table"], tmp_path / "saved", env=WITH_LIBRARY)
    assert result.stdout.splitlines() == [
        "k:1 abc", "aBc", "1 1 k:1 B", "0 0 k:2 new", "abc aBc", "null new", "bad_file", "Bc 2"]


def test_a_mirror_and_a_feed_outlive_a_reply_with_broken_framing(lab):
    def break_framing(link, data):
        if link not in sound or b"*3\r\n" not in data:
            return data
        sound.remove(link)
        return data.replace(b"*3\r\n", b"*3\r\x0b", 1)

    with Relay(lab.node(5)["port"]) as relay, Client([relay.address], timeout=60) as client:
        with client.mirror("k") as mirror, client.changes("k") as feed:
            sound, relay.on_reply = set(relay.links), break_framing
            for value in map(str.encode, "abc"):
                number = lab.client().call("PUT", "k", value)
                assert feed.next(60).sequence == number
                eventually(lambda: attempt(mirror.read, "k") == [value], 20)


def test_a_waiting_reader_sees_a_halt_and_the_loss_of_its_node(lab):
    lab.converge(lab.client().call("PUT", "halt:all", "no"))
    with Reader(lab.node(6)["table"], patience=3) as reader, ThreadPoolExecutor() as pool:
        assert reader.wait("halt:all", "no", timeout=0.1) is None
        waiting = pool.submit(reader.wait_any, {"halt:all": "no", "halt:7": None}, 60)
        number = lab.client().call("PUT", "halt:7", "")
        assert waiting.result() == (number, [b"no", b""])
        waiting = pool.submit(reader.wait, "halt:all", "no", 60)
        lab.run("kill", 6)
        assert isinstance(waiting.exception(), Refused)


def test_every_write_comes_once_and_whole_through_a_fail_over_and_a_power_cut(start_lab):
    lab = start_lab(5)
    lab.converge(lab.client().call("LAYOUT", "count", "INT"))  # Or the load's own would come first.
    client = connect(lab)
    with client.follow() as values, client.changes("count") as changes, client.mirror("key") as mirror:
        with Load(Cluster(lab), rate=1000) as load:
            for victims in (lab.primary(), 5, "voters"):
                load.await_writes(100)
                lab.run("kill", victims)
                lab.run("start", victims)
                lab.run("wait", "all")
            load.await_writes(100)
        for n, number in enumerate(load.numbers, 1):
            write = values.next(60)
            [count, *others] = write.changes
            assert (write.sequence, count_of(count.before), count_of(count.after)) == (number, n - 1, n)
            expected = [(key.encode(), load.replay.value(key, n - 1), value)
                        for key, value in load.replay.writes[n - 1].items()]
            assert {each for each in expected if each[1] != each[2]} <= set(others) <= set(expected)
            write = changes.next(60)
            assert write.sequence == number
            assert n == 1 or write.changes == [(Kind.PATCH, b"count", 0, count.after)]
        final = [load.replay.value(key, n) for key in load.replay.keys]
        eventually(lambda: attempt(mirror.read, *load.replay.keys, after=number) == final)
        assert values.next(0.1) is None


def test_a_member_mirrors_its_keys_and_takes_none_for_absent_in_an_import(lab, files):  # noqa: F811
    files["passwords_file"].write_text("member read m-5d1c90be37 read=limit:*\n")
    lab.run("kill", 5)
    lab.run("start", 5, *(f"--set=clients.{name}={path}" for name, path in files.items()))
    member = connect(lab, user="member", password="m-5d1c90be37", tls_ca=files["tls_certificate"])
    with member.mirror("limit:") as early:
        for prefixes in ("exposure:", []):
            with pytest.raises(Error, match="NOPERM"):
                member.mirror(prefixes)
        lab.client().call("WRITE", "PUT", "limit:42", 7, "PUT", MARKER, "loading a file that is secret")
        with member.mirror("limit:") as late:
            for mirror in (early, late):
                eventually(lambda: attempt(mirror.read, "limit:42") == [b"7"])
                assert attempt(mirror.read, "limit:43") in ("importing", "lagging")
                with pytest.raises(ValueError, match="not_mirrored"):
                    mirror.read("exposure:42")
            lab.client().call("REMOVE", MARKER)
            for mirror in (early, late):
                eventually(lambda: attempt(mirror.read, "limit:43") == [None])


def test_a_mirror_follows_a_real_import(lab):
    with connect(lab).mirror("limit:") as mirror:
        import_half(lab)
        eventually(lambda: attempt(mirror.read, "limit:42", "limit:43") == "importing")


def test_a_mirror_keeps_its_bound_on_a_node_with_a_wider_one_and_then_leaves_it(start_lab):
    lab = start_lab(5, settings={**STEADY, "5:timers.staleness": "600s"})
    writer = lab.client()
    first = writer.call("PUT", "halt", "no")
    with connect(lab).mirror("halt", staleness=1) as mirror:
        eventually(lambda: attempt(mirror.read, "halt", after=first) == [b"no"])
        lab.run("partition", 5)
        writer.call("PUT", "halt", "yes")
        time.sleep(1.1)
        assert attempt(mirror.read, "halt") in ("lagging", [b"yes"])
        eventually(lambda: attempt(mirror.read, "halt") == [b"yes"])


def test_a_mirror_refuses_rather_than_show_or_lack_an_unacknowledged_write(start_lab):
    lab = start_lab(5, "--machine-faults", settings={"timers.election": "5s"})
    writer, replica = lab.client(), lab.client(5)
    before = writer.call("PUT", "k", 1)
    with connect(lab).mirror() as mirror:
        eventually(lambda: attempt(mirror.read, "k") == [b"1"])
        lab.run("disk", "voters", "--sync-delay", "2s")
        writer.send("PUT", "k", 2)
        eventually(lambda: replica.call("READAFTER", before + 1, "k"))
        assert attempt(mirror.read, "k") in ([b"1"], "lagging")
        time.sleep(0.1)
        assert attempt(mirror.read, "k") == "lagging"
        lab.run("disk", "voters", "--sync-delay", 0)
        eventually(lambda: attempt(mirror.read, "k") == [b"2"])


def test_an_outage_is_reported_and_loses_nothing(start_lab):
    lab = start_lab(5)
    client = connect(lab, timeout=2)
    with client.changes() as feed, client.mirror() as mirror:
        first = lab.client().call("PUT", "k", 1)
        assert feed.next(60).sequence == first
        lab.run("kill", "all")
        with pytest.raises(Unavailable):
            feed.next()
        assert attempt(mirror.read, "k") == "lagging" and "no node" in eventually(lambda: mirror.trouble)
        lab.run("start", "all")
        second = eventually(lambda: lab.client().call("PUT", "k", 2))
        eventually(lambda: attempt(mirror.read, "k") == [b"2"] and not mirror.trouble)
        assert feed.next(60).sequence == second


def test_behind_the_log_a_feed_fails_and_a_mirror_for_checks_starts_again(start_lab, tmp_path):
    lab = start_lab(5, memory="8MiB", settings={**STEADY, **SMALL_LOG, **SMALL_BUFFER})
    client, file = connect(lab), tmp_path / "saved"
    first = lab.client().call("PUT", "k", 1)
    with client.follow("k", file) as feed:
        cursor = feed.cursor
    lab.client().call("PUT", "k", 2)
    lab.converge(outrun(lab, first))
    assert broken(client.changes, "k", cursor) == broken(client.follow, "k", file, cursor) == "gone"
    assert broken(client.changes, "k", "00000000000000ff:1") == "other_book"
    with client.mirror("k", file) as mirror:
        eventually(lambda: attempt(mirror.read, "k") == [b"2"])
    assert broken(Client([start_lab(4).address(1)]).mirror, "k", file) == "other_book"


@pytest.mark.main_thread
def test_python_loses_no_write_to_a_signal_and_a_close_ends_a_loop(lab):
    class Interrupted(Exception):
        pass

    def interrupt(_, frame):
        if "clients/python" in frame.f_code.co_filename:
            raise Interrupted

    with connect(lab).changes() as feed, ThreadPoolExecutor() as pool:
        numbers, taken, interruptions = lab.client().pipeline(("PUT", "k", n) for n in range(20_000)), [], 0
        before = signal.signal(signal.SIGALRM, interrupt)
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        try:
            while taken[-1:] != numbers[-1:]:
                try:
                    taken.append(feed.next(60).sequence)
                except Interrupted:
                    interruptions += 1
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, before)
        assert taken == numbers and interruptions > 10
        rest = pool.submit(list, feed)
        time.sleep(0.1)
        feed.close()
        assert rest.result(60) == []


def test_a_child_leaves_its_parents_mirror_alone(lab):
    with connect(lab).mirror() as mirror:
        if (child := os.fork()) == 0:
            try:
                mirror.read("k")
            except Error as error:
                mirror.close()
                os._exit(0 if "another process" in str(error) else 1)
            os._exit(1)
        assert os.waitpid(child, 0)[1] == 0
        lab.client().call("PUT", "k", 1)
        eventually(lambda: attempt(mirror.read, "k") == [b"1"])


def test_the_ledger_example_books_each_change_once_however_often_it_is_killed(lab, tmp_path):
    folder = tmp_path / "new"

    def query(text):
        with suppress(sqlite3.OperationalError), closing(sqlite3.connect(folder / "ledger.db")) as ledger:
            return ledger.execute(text).fetchall()

    def has_reached(number):
        return any(int(cursor[17:]) >= number for [cursor] in query("SELECT cursor FROM progress") or [])

    writer, draw = lab.client(), random.Random(1)
    writer.declare("pos:? INT")
    expected = [(writer.call("PUTINT", "pos:1", 500), b"pos:1", 500)]
    lab.converge(expected[0][0])
    command = [sys.executable, "-B", ROOT / "clients/examples/ledger.py", lab.address(5), "pos:", folder]
    for seconds in (0.3, 0.05, 1.3, 0.2, 0):
        with subprocess.Popen(command, env=WITH_LIBRARY) as ledger:
            try:
                eventually(lambda: has_reached(expected[-1][0]))
                end = time.monotonic() + seconds
                while time.monotonic() < end:
                    amount = draw.randint(1, 99)
                    number = writer.call(*writer.once("desk", len(expected)), "ADD", "pos:1", 0, amount)
                    expected.append((number, b"pos:1", amount))
            finally:
                ledger.kill()
    assert query("SELECT * FROM entries") == expected
