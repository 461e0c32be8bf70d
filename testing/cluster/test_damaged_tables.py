"""A running node's table is damaged from outside."""
import mmap
import os

import pytest

from cluster import Cluster, first_served
from harness import eventually, tidecast
from resp_client import ReplyError, int64


@pytest.fixture
def cluster(start_lab):
    """The table is large enough that its scrub takes seconds."""
    cluster = Cluster(start_lab(5, memory="256MiB"))
    cluster.lab.converge(cluster.lab.client().call("PUTINT", "limit:7", 1000))
    return cluster


def overwrite(cluster, node, offset, data):
    """At this offset from the key `limit:7`. Its sizes are at -8, and its value at 16."""
    with open(cluster.entries[node]["table"], "r+b") as file, mmap.mmap(file.fileno(), 0) as table:
        start = table.find(b"limit:7") + offset
        table[start:start + len(data)] = data


def test_a_damaged_limit_is_neither_served_nor_used_by_a_guard(cluster):
    primary = cluster.await_primary()
    overwrite(cluster, primary, 16, int64(1_000_000))
    with cluster.reader(primary, "resp") as reader:
        reply = reader.read("limit:7")
        assert isinstance(reply, ReplyError) or reply[1] == int64(1000)

    def verdict():
        with cluster.lab.client() as client:
            client.send("WRITE", "ONCE", "desk", 1, "ATLEAST", "limit:7", 0, 5000, "PUT", "order", "approved")
            reply = client.receive()
            return reply if isinstance(reply, int) or reply.code == "GUARD" else None

    assert str(eventually(verdict)) == "GUARD 1 limit"


def test_a_backup_of_a_damaged_table_fails_or_can_be_restored(cluster, tmp_path):
    overwrite(cluster, 5, -8, b"\xff" * 4)
    if tidecast("backup", "--server", cluster.lab.address(5), tmp_path / "backup", check=False).returncode:
        assert not (tmp_path / "backup").exists()
    else:
        tidecast("restore", tmp_path / "backup", "--data", tmp_path / "restored")


@pytest.mark.parametrize("size", [0, 1 << 20])
def test_a_node_and_its_reader_outlive_the_truncation_of_its_table(cluster, size):
    with cluster.reader(5, "local") as reader:
        assert first_served(reader, "limit:7") == int64(1000)
        os.truncate(cluster.entries[5]["table"], size)
        assert first_served(reader, "limit:7") == int64(1000)
    cluster.lab.converge(cluster.lab.client().call("PUT", "after", 1))


@pytest.mark.parametrize("crashes", [False, True])
def test_a_write_to_a_key_that_only_the_primary_has_is_left_out_whole(start_lab, crashes):
    """Old bytes are put back in the primary's table, so a removed key is there and passes every check."""
    cluster = Cluster(start_lab(5, memory="16MiB", settings={"timers.scale": 10}))
    lab, primary = cluster.lab, cluster.await_primary()
    with lab.client() as client, open(cluster.entries[primary]["table"], "r+b") as file:
        lab.converge(client.call("WRITE", "PUT", "gone", "blocked", "PUT", "kept", "value"))
        with mmap.mmap(file.fileno(), 0) as table:
            entry = table.find(b"gone") - 16
            slot = table.find((entry // 16).to_bytes(4, "little"), 12288)
            old = {at: table[at:at + 16] for at in (entry, slot)}
            lab.converge(client.call("REMOVE", "gone"))
            for at, data in old.items():
                table[at:at + 16] = data
        client.send("WRITE", "PATCH", "kept", 0, "V", "PATCH", "gone", 0, "B", "PATCH", "kept", 1, "A")
        client.receive()
    eventually(lambda: "patches bytes that" in lab.log(5))
    if crashes:
        lab.run("kill", "all")
        lab.run("start", "all")

    def write():
        with lab.client() as client:
            return client.call("PUT", "after", 1)

    lab.converge(eventually(write))
    for node in range(6):
        with cluster.reader(node, "resp") as reader:
            assert (first_served(reader, "gone"), first_served(reader, "kept")) == (None, b"value")
