"""CHANGES on running nodes. What needs no cluster is in feed_test.cpp and changes_test.cpp."""
import glob
import itertools
import json
import os
import select
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import redis

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster, cursor_at, names
from harness import TIDECAST, ReplyError, eventually, tidecast
from load import Load
from test_archive import Archiver, changes
from test_archive_gaps import outrun
from test_damaged_tables import MISFIT, commit_a_misfit, forge_old_value
from test_restore import back_up, lose_voters, start_voters


def number_of(cursor):
    return int(cursor[17:])


def follow(client, cursor, last, *options):
    """The writes up to number `last` at least, and the cursor after them."""
    writes = []
    while number_of(cursor) < last:
        cursor, _, more = client.call("CHANGES", cursor, "WAIT", 50, *options)
        writes += more
    return writes, cursor


def refusal(client, *words):
    """The first error that is not a passing one."""
    def ask():
        client.send("CHANGES", *words)
        reply = client.receive()
        assert isinstance(reply, ReplyError), reply
        return reply.code not in ("STALE", "BEHIND") and str(reply)

    return eventually(ask)


def test_a_crowd_comes_through_a_voters_disk_whatever_its_transfers_may_take(start_lab):
    """K2143 and K2144. At that rate, one scan would take four minutes."""
    lab = start_lab(4, settings={**STEADY, **SMALL_BUFFER, "catchup.bytes_per_second": "64KiB"})
    numbers = lab.client().pipeline(("WRITE", "PUT", "filler", os.urandom(20_000), "PUT", f"m{at % 40}:", at)
                                    for at in range(800))
    crowd = {member: (lab.client(0), cursor_at(lab, numbers[member]), []) for member in range(40)}

    def has_arrived():
        behind = {member: each for member, each in crowd.items() if number_of(each[1]) < numbers[-1]}
        for member, (client, cursor, _) in behind.items():
            client.send("CHANGES", cursor, "PREFIX", f"m{member}:")
        for member, (client, _, given) in behind.items():
            if not isinstance(reply := client.receive(), ReplyError):
                crowd[member] = client, reply[0], given + [write[0] for write in reply[2]]
        return not behind

    eventually(has_arrived)
    assert [given for _, _, given in crowd.values()] == [numbers[member + 40::40] for member in crowd]


@pytest.mark.parametrize("node", [0, 5])
def test_a_stock_client_gets_whole_writes_by_prefix(lab, node):
    lab.read(node, "k")
    stock, call = redis.Redis(port=lab.node(node)["port"], client_name="+bytes"), lab.client().call
    cursor, _, none = stock.execute_command("CHANGES", "NOW")
    first = call("WRITE", "PUT", "pos:1", 5, "PUT", "other", 1, "PUT", "order:1", "new")
    call(*lab.client().once("desk", 1), "PUT", "other", 2)
    last = call("WRITE", "PATCH", "order:1", 1, "o", "REMOVE", "pos:1")
    writes = []
    while number_of(cursor) < last:
        cursor, _, more = stock.execute_command("CHANGES", cursor, "PREFIX", "pos:", "PREFIX", "order:",
                                                "WAIT", 5000)
        writes += more
    assert none == [] and [(number, changes) for number, _, changes in writes] == [
        (first, [[b"put", b"pos:1", b"5"], [b"put", b"order:1", b"new"]]),
        (last, [[b"patch", b"order:1", 1, b"o"], [b"remove", b"pos:1"]])]
    eventually(lambda: stock.execute_command("CHANGES", f"@{writes[1][1]}")[2] == writes[1:])


def test_a_write_comes_only_once_it_is_acknowledged(start_lab):
    lab = start_lab(5, "--machine-faults", settings={"timers.election": "5s"})
    writer, consumer = lab.client(), lab.client(5)
    lab.converge(before := writer.call("PUT", "k", 1))
    known, ahead = follow(consumer, cursor_at(lab, 0), before)[1], cursor_at(lab, before + 1)
    lab.run("disk", "voters", "--sync-delay", "2s")
    writer.send("PUT", "k", 2)
    eventually(lambda: consumer.call("READAFTER", before + 1, "k"))
    assert consumer.call("CHANGES", known) == [known, before + 1, []]
    with pytest.raises(ReplyError, match="BEHIND"):
        consumer.call("CHANGES", ahead)
    assert not select.select([writer.socket], [], [], 0)[0]
    lab.run("disk", "voters", "--sync-delay", 0)
    assert [write[0] for write in consumer.call("CHANGES", known, "WAIT", 20000)[2]] == [writer.receive()]


def test_a_cursor_moves_between_nodes_through_fail_overs(start_lab):
    lab = start_lab(5)
    cluster, cursor, numbers = Cluster(lab), cursor_at(lab, 0), []
    nodes = itertools.cycle(range(6))

    def reach(last):
        nonlocal cursor
        with cluster.client(next(nodes)) as client:
            cursor, _, writes = client.call("CHANGES", cursor)
        numbers.extend(write[0] for write in writes)
        return number_of(cursor) >= last

    with Load(cluster, rate=1000) as load:
        for _ in range(2):
            load.await_writes(100)
            lab.run("kill", old := lab.primary())
            goal = load.numbers[-1] + 300
            eventually(lambda: reach(goal))
            lab.run("start", old)
            eventually(lambda: lab.info(old)["joined"])
    eventually(lambda: reach(max(load.numbers)))
    assert numbers == sorted(set(numbers)) and set(load.numbers) <= set(numbers)


def test_a_number_that_a_power_cut_took_back_is_refused_whatever_the_prefix(lab):
    lab.converge(kept := lab.client().call("PUT", "order:1", 1))
    lab.run("kill", "voters")
    lab.run("start", "voters")
    lab.converge(last := eventually(lambda: lab.client().call("PUT", "order:2", 2)))
    for node in (lab.primary(), 5):
        client = lab.client(node)
        assert refusal(client, cursor_at(lab, kept + 1), "PREFIX", "quiet:").startswith(f"DISCARDED {kept} ")
        assert refusal(client, "NEXT").startswith("DISCARDED")
        writes, _ = eventually(lambda: follow(client, cursor_at(lab, kept), last))
        assert [write[0] for write in writes] == [last]


def test_a_cursor_from_before_a_restore_is_refused(lab, tmp_path):
    lab.converge(lab.client().call("PUT", "order:0", 1))
    back_up(lab, tmp_path / "backup")
    cursor = cursor_at(lab, lab.client().call("PUT", "order:1", 900))
    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", tmp_path / "backup", "--data", folders[0])
    start_voters(lab, folders)
    assert refusal(lab.client(0), cursor, "PREFIX", "order:").startswith("OTHERBOOK")


def test_a_quiet_prefix_outlasts_the_log_and_an_old_cursor_does_not(start_lab):
    lab = start_lab(5, memory="8MiB", settings={**STEADY, **SMALL_LOG, **SMALL_BUFFER})
    writer, consumer = lab.client(), lab.client(5)
    cursor = old = cursor_at(lab, writer.call("PUT", "quiet:1", 1))
    for _ in range(30):
        last = writer.pipeline(("PUT", "busy", os.urandom(100_000)) for _ in range(10))[-1]
        writes, cursor = eventually(lambda: follow(consumer, cursor, last, "PREFIX", "quiet:"))
        assert writes == []
    writes, cursor = follow(consumer, cursor, outrun(lab, 1), "PREFIX", "quiet:")
    last = writer.call("PUT", "quiet:2", 2)
    for node in (0, 5):
        writes, _ = eventually(lambda: follow(lab.client(node), cursor, last, "PREFIX", "quiet:"))
        assert [write[0] for write in writes] == [last]
        code, oldest = refusal(lab.client(node), old).split()[:2]
        assert code == "GONE" and 2 < int(oldest) <= last


def test_a_voter_gives_old_writes_from_its_disk_to_many_at_once(start_lab):
    lab = start_lab(4, memory="8MiB", settings={**STEADY, **SMALL_BUFFER})
    values = [os.urandom(20_000) for _ in range(1000)]
    numbers = lab.client().pipeline(("WRITE", "REMOVE", n - 1, "PUT", n, value)
                                    for n, value in enumerate(values))
    lab.converge(numbers[-1])
    clients, book = [lab.client(1) for _ in range(20)], cursor_at(lab, "")
    for index, client in enumerate(clients):
        client.send("CHANGES", f"{book}{numbers[40 * index] - 1}")
        for _ in range(3):
            client.send("CHANGES", "NEXT")
    for index, client in enumerate(clients):
        replies = [client.receive() for _ in range(4)]
        writes = [write for reply in replies for write in reply[2]]
        if index == 0:
            writes += follow(client, replies[-1][0], numbers[-1])[0]
        expected = list(zip(numbers, values))[40 * index:]
        assert writes and [(write[0], write[2][-1][2]) for write in writes] == expected[:len(writes)]
    info = lab.info(1)
    assert info["feed_consumers"] == 20 and info["feed_history_bytes"] > 15_000_000


def test_a_node_that_is_cut_off_says_so_long_before_the_wait_ends(start_lab):
    lab = start_lab(5, settings=STEADY)
    lab.converge(last := lab.client().call("PUT", "halt", 0))
    consumer, start = lab.client(5), cursor_at(lab, 0)
    consumer.send("CHANGES", eventually(lambda: follow(consumer, start, last))[1], "WAIT", 60000)
    lab.run("partition", 5)
    assert consumer.receive().code == "STALE"
    _, newest, writes = consumer.call("CHANGES", start)
    assert newest is None and [write[0] for write in writes] == [last]


@pytest.mark.parametrize("node", [4, 5])
def test_a_node_that_has_only_a_snapshot_takes_its_number(start_lab, node):
    lab = start_lab(5)
    lab.converge(last := lab.client().pipeline(("PUT", "k", os.urandom(100_000)) for _ in range(30))[-1])
    for verb in ("kill", "wipe", "start") if node in VOTERS else ("kill", "start"):
        lab.run(verb, node)
    lab.run("wait", "all")
    client, cursor = lab.client(node), cursor_at(lab, last)
    for form in ("PACKED", "RAW"):
        assert eventually(lambda: client.call("CHANGES", cursor, form))[0].decode() == cursor
    assert refusal(client, cursor_at(lab, last - 1)).startswith(f"GONE {last + 1} ")
    later = eventually(lambda: lab.client().call("PUT", "k", "later"))
    assert [write[0] for write in eventually(lambda: follow(client, cursor, later))[0]] == [later]


def expect_no_misfit(lab, node, last):
    """The node gives every write up to `last`, but none of the misfit's patches."""
    start, client = cursor_at(lab, 0), lab.client(node)
    writes, _ = eventually(lambda: follow(client, start, last))
    assert {tuple(change[:2]) for write in writes for change in write[2]} == {
        (b"put", b"cut"), (b"put", b"kept"), (b"put", b"after")}
    records = [eventually(lambda: client.call("CHANGES", start, "RAW"))[2]]
    eventually(lambda: b"after" in records[-1] or records.append(client.call("CHANGES", "NEXT", "RAW")[2]))
    assert b"cutB" not in b"".join(records)


def expect_none_from_any_node(lab, last):
    """Only one that has taken a snapshot may lack that log, and it must then say so."""
    def answer(client):
        try:
            return follow(client, cursor_at(lab, 0), last)
        except ReplyError as error:
            return error.code == "GONE" and error.code

    givers = []
    for node in range(6):
        client = lab.client(node)
        eventually(lambda: client.call("CHANGES", cursor_at(lab, last)))
        if eventually(lambda: answer(client)) == "GONE":
            eventually(lambda: node not in VOTERS or lab.info(node)["oldest_logged_seq"] > 1)
        else:
            expect_no_misfit(lab, node, last)
            givers.append(node)
    assert set(givers) & set(VOTERS)


def test_no_node_gives_a_write_that_the_tables_have_left_out(start_lab):
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    lab, start, last = cluster.lab, cursor_at(cluster.lab, 0), None

    def consume(node):
        """Follows from before the misfit to the write after it. False if the node has dropped that log."""
        cursor, changes = start, set()

        def has_ended():
            nonlocal cursor
            prefixes = "PREFIX cut PREFIX kept PREFIX after".split()
            for reply in client.pipeline(("CHANGES", place, *prefixes, "WAIT", 500)
                                         for place in (cursor, "NEXT", "NEXT", "NEXT")):
                if isinstance(reply, ReplyError):
                    return reply.code == "GONE"
                cursor = reply[0]
                changes.update(tuple(change[:2]) for write in reply[2] for change in write[2])
            return (b"put", b"after") in changes

        with lab.client(node) as client:
            eventually(has_ended)
            eventually(lambda: last and client.call("CHANGES", cursor_at(lab, last)))
        assert {verb for verb, _ in changes} <= {b"put"}
        return len(changes) == 3

    with ThreadPoolExecutor(6) as pool:
        has_all = pool.map(consume, range(6))
        commit_a_misfit(cluster)
        lab.converge(last := eventually(lambda: lab.client().call("PUT", "after", 1)))
        assert True in list(has_all)
    expect_none_from_any_node(lab, last)


def log_a_misfit_uncommitted(cluster, voter, deposed):
    """Then cuts that standby off, and lets the others go on. False if the primary stepped down too soon."""
    lab, primary = cluster.lab, cluster.await_primary()
    forge_old_value(cluster)
    before = cluster.info(voter)
    lab.run("fault", "--from", names(set(VOTERS) - {primary}), "--drop", 1)
    lab.client(primary).send("WRITE", *MISFIT)
    eventually(lambda: cluster.info(voter)["newest_logged_seq"] > before["newest_logged_seq"]
               or cluster.info(primary)["role"] != "primary")
    lab.run("partition", voter)
    if deposed:  # It then leads again as the only voter with a table, of which no snapshot loads.
        eventually(lambda: cluster.info(primary)["role"] != "primary")
    lab.run("fault", "--from", names(set(VOTERS) - {primary}), "--drop", 0)
    return primary != voter and cluster.info(voter)["newest_logged_seq"] > before["newest_logged_seq"]


@pytest.mark.parametrize("deposed", [False, True])
def test_a_voter_that_took_a_snapshot_in_place_of_a_misfit_leaves_it_out_too(start_lab, tmp_path, deposed):
    def stage():
        cluster = Cluster(start_lab(4, memory="16MiB", settings={"timers.scale": 10}))
        return cluster if log_a_misfit_uncommitted(cluster, 4, deposed) else cluster.lab.down()

    lab = (cluster := eventually(stage, 120)).lab
    eventually(lambda: any("patches bytes that" in lab.log(voter) for voter in VOTERS))
    cluster.await_serving(range(4))
    cluster.damage(4, b"value")
    eventually(lambda: "TABLE UNSOUND" in lab.log(4))
    lab.run("heal")
    cluster.await_serving([4])  # With no write between them, it retains its log beside the snapshot.
    lab.converge(last := eventually(lambda: lab.client().call("PUT", "after", 1)))
    assert "patches bytes that" not in lab.log(4)
    expect_no_misfit(lab, 4, last)

    def patches(*source):
        return [write for write in changes("--from", 1, *source)
                if any(change["op"] == "patch" for change in write["changes"])]

    with Archiver(lab, tmp_path / "archive", server=4) as archiver:
        archiver.reach(last)
    assert patches("--server", lab.address(4)) == patches("--log", tmp_path / "archive") == []
    folder = lab.node(lab.primary())["data"]
    lab.run("stop", "all")
    assert [write.get("left_out") for write in patches("--log", folder, "--uncommitted")] == [True]
    os.unlink(*glob.glob(f"{folder}/left-out-*"))  # As if the voter had stopped before it could note that.
    assert [write.get("left_out") for write in patches("--log", folder, "--until", last - 1)] == [True]


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_restarted_voter_gives_no_write_that_the_tables_have_left_out(start_lab, end):
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    lab = cluster.lab
    commit_a_misfit(cluster)
    if end == "stop":  # A kill comes before the voters have mended their tables.
        lab.converge(eventually(lambda: lab.client().call("PUT", "after", 1)))
    for _ in range(2):
        lab.run(end, "all")
        lab.run("start", "all")
        lab.converge(last := eventually(lambda: lab.client().call("PUT", "after", 1)))
        expect_none_from_any_node(lab, last)


def test_followers_of_the_log_leave_an_operator_every_command(start_lab, tmp_path):
    lab = start_lab(4, settings={**STEADY, "clients.threads": 1})
    lab.converge(last := lab.client().call("PUT", "k", 1))
    server = ("--server", lab.address(0))
    with ExitStack() as stack:
        for voter in [*VOTERS] * 16:
            command = [TIDECAST, "changes", "--follow", "--from", str(last), "--server", lab.address(voter)]
            follower = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(follower.kill)
            assert follower.stdout.readline()
            follower.send_signal(signal.SIGSTOP)
        tidecast("backup", tmp_path / "backup", *server)
        tidecast("export", "-", "--prefix", "k", *server)
        tidecast("capacity", "32MiB", *server)
        tidecast("handover", *server)


def test_mirrors_without_passwords_leave_an_operator_an_export(start_lab):
    lab = start_lab(5, settings=STEADY)
    lab.client().pipeline(("PUT", f"large:{n}", os.urandom(100_000)) for n in range(150))
    lab.converge(lab.client().pipeline(("PUT", f"k:{n}", n) for n in range(1000))[-1])

    def export():
        lines = tidecast("export", "-", "--prefix", "k:", "--server", lab.address(5)).stdout.splitlines()
        return {row["key"]: row["value"] for row in map(json.loads, lines)}

    def is_busy():
        mirror = stack.enter_context(lab.client(5))
        mirror.call("PING")
        mirror.send("EXPORT", "large:")
        idle = bytes([254]) + bytes(15)  # These steps come first, if the shared pass is slow.
        while isinstance(reply := mirror.receive(), bytes) and reply == idle * (len(reply) // len(idle)):
            assert reply
        return str(reply).startswith("ERR busy")

    with ExitStack() as stack:
        eventually(is_busy)
        assert export() == {f"k:{n}": str(n) for n in range(1000)} and is_busy()
