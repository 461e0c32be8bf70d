"""A running node's table is damaged from outside."""
import json
import os
import struct

import pytest

from cluster import Cluster, TableMemory, first_served
from harness import eventually, tidecast
from resp_client import ReplyError, int64
from test_restore import lose_voters, start_voters

HEADER_BYTES = 20480
PLAIN_AND_ONCE = pytest.mark.parametrize("once", [False, True], ids=["plain", "once"])
MISFIT = ("PATCH", "kept", 0, "V", "PATCH", "cut", 0, "B", "PATCH", "kept", 1, "A")


@pytest.fixture
def cluster(start_lab):
    """The table is large enough that its scrub takes seconds."""
    cluster = Cluster(start_lab(5, memory="256MiB"))
    client = cluster.lab.client()
    client.declare("limit:? INT")
    cluster.lab.converge(client.call("WRITE", "PUTINT", "limit:7", 1000, "PUT", "note:7", "12345678"))
    return cluster


def mapped_table(cluster, node):
    return TableMemory(cluster.lab.node(node)["pid"])


def outcome_of(cluster, *clauses):
    """None if no primary has decided the write."""
    with cluster.lab.client() as client:
        client.send(*client.once("desk", 1), *clauses)
        reply = client.receive()
        return reply if isinstance(reply, int) or reply.code == "GUARD" else None


def expect_no_bad_backup(cluster, folder):
    if tidecast("backup", "--server", cluster.lab.address(5), folder / "backup", check=False).returncode:
        assert not (folder / "backup").exists()
    else:
        tidecast("restore", folder / "backup", "--data", folder / "restored")


def overwrite(cluster, node, offset, data):
    """At this offset from the key `limit:7`. Its sizes are at -8, and its value at 16."""
    with mapped_table(cluster, node) as table:
        start = table.find(b"limit:7") + offset
        table[start:start + len(data)] = data


def test_a_damaged_limit_is_neither_served_nor_used_by_a_guard(cluster):
    primary = cluster.await_primary()
    overwrite(cluster, primary, 16, int64(1_000_000))
    with cluster.reader(primary, "resp") as reader:
        reply = reader.read("limit:7")
        assert isinstance(reply, ReplyError) or reply[1] == int64(1000)
    clauses = ("ATLEAST", "limit:7", 0, 5000, "PUT", "order", "approved")
    assert str(eventually(lambda: outcome_of(cluster, *clauses))) == "GUARD 1 limit"


def test_a_put_of_the_very_bytes_that_damage_left_reaches_every_node(cluster):
    """The primary logs only how a long PUT differs from its own copy."""
    before, after = (int64(number) + b"." * 300 + int64(number) for number in (0, 1))
    cluster.lab.converge(cluster.lab.client().call("PUT", "account:7", before))
    with mapped_table(cluster, cluster.await_primary()) as table:
        table[table.find(before)] ^= 1
    number = eventually(lambda: outcome_of(cluster, "PUT", "account:7", after))
    assert {cluster.lab.read(node, "account:7", after=number)[1] for node in cluster.nodes} == {after}


def test_a_backup_of_a_damaged_table_fails_or_can_be_restored(cluster, tmp_path):
    overwrite(cluster, 5, -8, b"\xff" * 4)
    expect_no_bad_backup(cluster, tmp_path)


def test_a_patch_of_damaged_bytes_gives_no_other_statehash_and_one_mismatch(start_lab):
    cluster = Cluster(start_lab(5, memory="256MiB", settings={"timers.scale": 20}))
    with cluster.lab.client() as primary, cluster.lab.client(5) as replica:
        hashes = dict([cluster.lab.converge(primary.call("PUT", "limit:7", bytes(32)))])
        reloads = cluster.lab.info(5)["snapshot_catchups"]
        overwrite(cluster, 5, 16 + 9, b"\4")
        primary.call("PATCH", "limit:7", 0, "five")
        hashes.update([primary.call("STATEHASH")])
        replica.send("STATEHASH")
        replies = [replica.receive()]
        eventually(lambda: cluster.lab.info(5)["hash_mismatches"])
        primary.call("PATCH", "limit:7", 0, bytes(4))  # This sets its hash right again.
        hashes.update([primary.call("STATEHASH")])
        while cluster.lab.info(5)["snapshot_catchups"] == reloads:
            replica.send("STATEHASH")
            replies.append(replica.receive())
    assert all(isinstance(reply, ReplyError) or hashes[reply[0]] == reply[1] for reply in replies)
    assert cluster.lab.info(5)["hash_mismatches"] == 1


def test_a_damaged_receipt_on_the_primary_puts_no_other_node_in_doubt(cluster):
    primary = cluster.await_primary()
    cluster.lab.converge(cluster.lab.client().call(*cluster.lab.client().once("desk", 1), "PUT", "k", 1))
    with mapped_table(cluster, primary) as table:
        head_key = table.find(int64(1) + b"desk") - 32
        page_key = table.find(table[head_key:head_key + 16] + b"\0")
        table[page_key + 32 + 12] ^= 1  # Where the second receipt will go.
    last = eventually(lambda: cluster.lab.client().call(*cluster.lab.client().once("desk", 2), "PUT", "k", 2))
    for node in set(cluster.nodes) - {primary}:
        assert cluster.lab.read(node, "k", after=last)[1] == b"2"
        assert cluster.lab.info(node)["hash_mismatches"] == 0


@pytest.mark.parametrize("size", [0, 1 << 20])
def test_a_node_and_its_reader_outlive_the_truncation_of_its_table(cluster, size):
    with cluster.reader(5, "local") as reader:
        assert first_served(reader, "limit:7") == int64(1000)
        os.truncate(cluster.writable_table(5), size)
        assert first_served(reader, "limit:7") == int64(1000)
    cluster.lab.converge(cluster.lab.client().call("PUT", "after", 1))


def put_back_pages(cluster, node, *write):
    """Makes the write, and then undoes it in all of that node's table but its header."""
    with cluster.lab.client() as client, mapped_table(cluster, node) as table:
        end = table.find(b"limit:7") + (1 << 20)
        old = table[HEADER_BYTES:end]
        cluster.lab.converge(client.call(*write))
        table[HEADER_BYTES:end] = old


@pytest.mark.parametrize("undone, clauses, verdict", [
    (("PUT", "note:7", ""), ("PATCH", "note:7", 0, "B"), "GUARD 1 range"),
    (("REMOVE", "note:7"), ("PATCH", "note:7", 0, "B"), "GUARD 1 missing"),
    (("PUTINT", "limit:7", 10), ("ATLEAST", "limit:7", 0, 1000), "GUARD 1 limit"),
    (("PUT", "halt", 1), ("ABSENT", "halt"), "GUARD 1 exists")])
def test_old_pages_in_the_primarys_table_decide_no_write(cluster, undone, clauses, verdict):
    put_back_pages(cluster, cluster.await_primary(), *undone)
    assert str(eventually(lambda: outcome_of(cluster, *clauses, "PUT", "order", "approved"))) == verdict


def test_a_backup_of_old_pages_fails_or_can_be_restored(cluster, tmp_path):
    put_back_pages(cluster, 5, "PUTINT", "limit:7", 10)
    expect_no_bad_backup(cluster, tmp_path)
    with cluster.reader(5, "resp") as reader:
        eventually(lambda: first_served(reader, "limit:7") == int64(10))


@pytest.mark.parametrize("on_primary", [False, True])
def test_no_read_through_a_nodes_port_is_served_from_old_pages(cluster, on_primary):
    node = cluster.await_primary() if on_primary else 5
    put_back_pages(cluster, node, "WRITE", "PUTINT", "limit:7", 10, "PUT", "halt", 1)
    with cluster.reader(node, "resp") as reader:
        for key, value in ("limit:7", int64(10)), ("halt", b"1"):
            reply = reader.read(key)
            assert isinstance(reply, ReplyError) or reply[1] == value
        cursor, keys = 0, []
        while True:
            reader.send("LIST", "halt", cursor)
            if isinstance(page := reader.receive(), ReplyError):
                break
            cursor, keys = page[1], keys + page[2:]
            if cursor == 0:
                assert keys == [b"halt"]
                break


def with_check(head, check):
    """An entry's first 16 bytes, given this check by a change of the write's number, whose term is a CRC."""
    written, sizes, own = struct.unpack("<QII", head)
    bits = own ^ check
    for _ in range(48):
        bits = (bits ^ 0x82f63b78) << 1 | 1 if bits >> 31 else bits << 1
    return struct.pack("<QII", written ^ bits << 16, sizes, check)


def forge_old_value(cluster, check_bits=64, longer="blocked", shorter=""):
    """The primary gets an old, longer value back, forged to pass the shadow and so many bits of its check."""
    lab = cluster.lab
    with lab.client() as client, mapped_table(cluster, cluster.await_primary()) as table:
        lab.converge(client.call("WRITE", "PUT", "cut", longer, "PUT", "kept", "value"))
        entry = table.find(b"cut\0") - 16
        end = entry + 48 + len(longer) // 16 * 16
        (line_sum, rest), old = struct.unpack("<QQ", table[entry - 16:entry]), table[entry:end]
        lab.converge(client.call("PUT", "cut", shorter))
        head = with_check(old[:16], *struct.unpack("<I", table[entry + 12:entry + 16]))
        if check_bits == 64:
            for number in (old, head):
                rest ^= int.from_bytes(2 * number[:4], "little")
        table[entry - 16:end] = struct.pack("<QQ", line_sum, rest) + head + old[16:]


def commit_a_misfit(cluster, once=False):
    start = cluster.lab.client().once("desk", 1) if once else ["WRITE"]
    cluster.lab.converge()
    forge_old_value(cluster)
    with cluster.lab.client() as client:
        client.send(*start, *MISFIT)
        reply = client.receive()
    eventually(lambda: "patches bytes that" in cluster.lab.log(5))
    return reply


@PLAIN_AND_ONCE
def test_a_write_that_is_left_out_was_not_acknowledged(start_lab, once):
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    assert not isinstance(commit_a_misfit(cluster, once), int)
    if once:
        assert str(eventually(lambda: outcome_of(cluster, *MISFIT))) == "GUARD 0 dropped"


def test_damage_that_passes_half_of_the_check_decides_no_guard(cluster):
    forge_old_value(cluster, check_bits=32)
    assert str(eventually(lambda: outcome_of(cluster, "EQUALS", "cut", 0, "blocked"))) == "GUARD 1 range"


@PLAIN_AND_ONCE
@pytest.mark.parametrize("crashes", [False, True])
def test_a_write_to_bytes_that_only_the_primary_has_is_left_out_whole(start_lab, crashes, once):
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    lab = cluster.lab
    commit_a_misfit(cluster, once)
    if crashes:
        lab.run("kill", "all")
        lab.run("start", "all")

    def write():
        with lab.client() as client:
            return client.call("PUT", "after", 1)

    lab.converge(eventually(write))
    for node in range(6):
        with cluster.reader(node, "resp") as reader:
            assert (first_served(reader, "cut"), first_served(reader, "kept")) == (b"", b"value")


@PLAIN_AND_ONCE
def test_restore_and_changes_leave_out_a_write_that_the_cluster_left_out(start_lab, tmp_path, once):
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    lab, backup = cluster.lab, tmp_path / "backup"
    lab.converge(lab.client().call("PUT", "before", 1))
    tidecast("backup", "--server", lab.address(5), backup)
    commit_a_misfit(cluster, once)
    lab.converge(eventually(lambda: lab.client().call("PUT", "kept", "later")))
    old = tmp_path / "old" / str(cluster.await_primary())
    folders = lose_voters(lab, tmp_path / "old")

    printed = tidecast("changes", "--log", old, "--uncommitted", "--backup", backup, "--json").stdout
    writes = [write for write in map(json.loads, printed.splitlines()) if write["changes"]]
    misfit, = (write["seq"] for write in writes if write.get("left_out"))
    assert next(write for write in writes if write["seq"] > misfit)["changes"][0]["before"] == "value"

    restored = tidecast("restore", backup, "--log", old, "--until", misfit, "--data", folders[0])
    assert f"Write {misfit} " in restored.stderr
    start_voters(lab, folders)
    assert lab.read(0, "cut", "kept")[1:] == [b"", b"value"]


@pytest.mark.parametrize("rows_after", [10, 1000])
def test_no_import_is_done_without_a_write_that_was_left_out(start_lab, tmp_path, rows_after):
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    lab, book, row = cluster.lab, tmp_path / "book.csv", "b" * 39 + "!"
    rows = [f"row:{number},v\n" for number in range(255 + rows_after)]
    book.write_text("".join(["key,value\n", *rows[:200], f"cut,{row}\n", *rows[200:]]))

    def load(*options):
        return tidecast("import", book, "--rows", len(rows) + 1, "--server", lab.address(0), *options,
                        check=False)

    forge_old_value(cluster, longer="b" * 40, shorter="b" * 39)
    assert load().returncode == 1
    eventually(lambda: "patches bytes that" in lab.log(5))
    if (again := load()).returncode != 0:
        assert "give --restart" in again.stderr
        assert load("--restart").returncode == 0
    lab.converge()
    with cluster.reader(0, "resp") as reader:
        assert (first_served(reader, "cut"), first_served(reader, "row:199")) == (row.encode(), b"v")
