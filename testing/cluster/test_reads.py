"""Reads of byte ranges, very large reads and listings, on a running cluster."""
import itertools
import os
import threading
from pathlib import Path

import pytest

from cluster import STEADY, Cluster
from harness import eventually
from load import Load
from resp_client import ReplyError, int64

LARGEST = 256 * 1024


def pages(clients, prefix):
    """Asks the clients in turn."""
    cursor = 0
    for client in itertools.cycle(clients):
        _, cursor, *keys = client.call("LIST", prefix, cursor)
        yield keys
        if cursor == 0:
            return


def test_ranges_are_cut_to_the_value_and_share_one_number(lab):
    number = lab.client().call("WRITE", "PUT", "account", int64(1, 2, 3), "PUT", "name", "tidewater")
    replica = lab.client(6, patience=10)
    assert replica.call("READRANGEAFTER", number, "account", 16, 8, "account", 0, 8, "name", 4, 99,
                        "name", 99, 1, "none", 0, 1) == [number, int64(3), int64(1), b"water", b"", None]
    assert replica.pipeline([("MULTI",), ("READRANGE", "name", 0, 4), ("READ", "name"), ("EXEC",)])[-1] == [
        [number, b"tide"], [number, b"tidewater"]]
    with pytest.raises(ReplyError, match="^BEHIND"):
        lab.client(6, patience=0.1).call("READRANGEAFTER", number + 1, "name", 0, 1)


def test_local_reads_agree_with_the_replay_during_a_clusters_first_writes(lab):
    with Load(Cluster(lab), via="local") as load:
        load.await_writes(100)
        load.await_reads()


def test_a_cut_off_node_refuses_ranges_and_listings(lab):
    lab.converge(lab.client().call("PUT", "k", "v"))
    lab.run("partition", 6)
    eventually(lambda: Cluster(lab).refuses(6))
    for words in [("READRANGE", "k", 0, 1), ("LIST", "", 0)]:
        with pytest.raises(ReplyError, match="^STALE"):
            lab.client(6).call(*words)


def test_a_listing_across_nodes_has_each_key_that_stays_while_others_come_and_go(lab):
    staying = sorted(b"position:7:%d" % number for number in range(20_000))
    number = lab.client().pipeline([("PUT", key, "v") for key in [*staying, "position:8:0"]])[-1]
    lab.converge(number)
    done = threading.Event()

    def churn():
        client = lab.client()
        for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            verb, value = ("REMOVE", []) if turn % 2 else ("PUT", ["v"])
            client.pipeline([(verb, f"order:{order}", *value) for order in range(2000)])

    writer = threading.Thread(target=churn)
    writer.start()
    try:
        readers = [lab.client(node, patience=10) for node in (0, 3, 6)]
        for _ in range(3):
            listed = list(pages(readers, "position:7:"))
            assert sorted(itertools.chain(*listed)) == staying and max(map(len, listed)) < 1100
    finally:
        done.set()
        writer.join()
    everything = set(itertools.chain(*pages(readers, "")))
    assert {key for key in everything if not key.startswith(b"order:")} == {*staying, b"position:8:0"}


def test_the_largest_read_is_whole_and_holds_up_no_writer(start_lab):
    lab = start_lab(4, memory="96MiB")
    writer = lab.client()
    values = {f"k{key}": bytes([key]) * LARGEST for key in range(256)}
    number = writer.pipeline([("PUT", *item) for item in values.items()], depth=4)[-1]
    reader = lab.client(patience=10)
    reader.send("READ", *values)
    reader.send("PING")
    # Nobody takes the reply meanwhile. Each write changes the first and the last key together.
    counts = {writer.call("WRITE", "PATCH", "k0", 0, int64(count), "PATCH", "k255", 0, int64(count)): count
              for count in range(200)}
    sequence, *read = reader.receive()
    for key in ("k0", "k255") if sequence > number else ():
        values[key] = int64(counts[sequence]) + values[key][8:]
    assert read == list(values.values())
    assert reader.receive() == reader.call("PING")


@pytest.mark.parametrize("keys, size", [(300, LARGEST), (1024, 32_000)])
def test_removing_large_values_does_not_work_through_their_bytes(start_lab, keys, size):
    lab = start_lab(5, memory="96MiB", settings=STEADY)
    writer, reader = lab.client(), lab.client(5, patience=10)
    thread = Path(f"/proc/{lab.node(5)['pid']}/schedstat")

    def cost_to_a_replica(writes):
        """In time on its core, which other programs' load does not add to."""
        before = int(thread.read_text().split()[0])
        last = writer.pipeline(writes, depth=4)[-1]
        eventually(lambda: reader.call("READRANGEAFTER", last, "k0", 0, 1))
        return int(thread.read_text().split()[0]) - before

    putting = cost_to_a_replica(("PUT", f"k{key}", os.urandom(size)) for key in range(keys))
    clauses = [word for key in range(keys) for word in ("REMOVE", f"k{key}")]
    removing = cost_to_a_replica([("WRITE", *clauses)])
    assert removing < putting / 4
