"""Mirrors that start while a primary is dead, or while the log turns over."""
import os
import re
import time
from contextlib import ExitStack

from callers import KEY, Client, unless_refused
from harness import eventually
from relay import Relay
from sums import edited

SHORT_LOG = {"storage.retain_log": "8MiB", "storage.largest_share": 0, "storage.checkpoint_after": "4MiB",
             "retransmit_buffer": "4MiB", "timers.election": "2s"}


def rename_primary(replies, address):
    def rename(info):
        lines = re.sub(rb"\nprimary:[\d.:]+", f"\nprimary:{address}".encode(), info[2])
        return b"$%d\r\n%b" % (int(info[1]) + len(lines) - len(info[2]), lines)

    return edited(replies, rb"\$(\d+)\r\n([^$]*\nprimary:[\d.:]+)", rename)


def test_a_mirror_that_was_told_of_a_dead_primary_learns_the_voters_from_the_next(lab, free_address):
    lab.converge(lab.client().call("PUT", KEY, "v"))
    primary, surveys = lab.primary(), []

    def name_primary(address):
        relay.on_reply = lambda _, data: rename_primary(data, address)

    with (Relay(lab.node(5)["port"]) as relay, Relay(lab.node(primary)["port"]) as to_primary,
          Client([relay.address], read_timeout=10) as client):
        to_primary.on_reply = lambda _, data: surveys.append(data) or data
        name_primary(free_address)
        with client.mirror(KEY, staleness=2):
            name_primary(to_primary.address)
            eventually(lambda: b"address:" in b"".join(surveys), 20)
            for each in (relay, to_primary):
                each.port = None  # The mirror's connections stay, but no read can take either way.
            name_primary(free_address)
            lab.run("kill", primary)
            assert eventually(lambda: unless_refused(client.read)(KEY)).values == [b"v"]


def test_a_snapshot_that_outlasts_the_log_becomes_a_mirror_though_its_keys_are_written(start_lab):
    def note_export(link, data):
        if b"EXPORT" in data:
            exports.add(link)
        return data

    def write():
        count = len(state)
        state[key := b"account:%d" % count] = b"1"
        return writer.pipeline([("PUT", "filler", os.urandom(250_000)), ("PUT", key, "1")])[-1]

    def trickle_until_the_log_has_turned(link, data):
        if link in exports and len(data) > 1000:
            exports.remove(link)
            passed = write() + 20
            while len(data) > 1 and any(lab.info(node)["oldest_logged_seq"] < passed for node in range(5)):
                link.client.sendall(data[:1])
                data = data[1:]
                write()
                time.sleep(0.01)
        return data

    with ExitStack() as stack:
        relays, exports = [stack.enter_context(Relay()) for _ in range(6)], set()
        routes = {f"{node}:clients.advertise": relay.address for node, relay in enumerate(relays)}
        lab = start_lab(5, memory="48MiB", settings={**SHORT_LOG, **routes})
        for node, relay in enumerate(relays):
            relay.port = lab.node(node)["port"]
            relay.on_request, relay.on_reply = note_export, trickle_until_the_log_has_turned
        writer, state = lab.client(), {b"account:0": os.urandom(20_000)}
        lab.converge(writer.call("PUT", "account:0", state[b"account:0"]))

        feed = stack.enter_context(Client([relays[5].address]).follow("account:"))
        last = write()
        while feed.sequence < last:
            assert feed.next(30)
        assert dict(feed.contents()) == state
