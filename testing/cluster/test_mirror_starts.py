"""Mirrors that start while a primary is dead, or while the log turns over."""
import os
import re
import time
from contextlib import ExitStack

from callers import KEY, Client, c_library
from harness import eventually
from relay import Relay

SHORT_LOG = {"storage.retain_log": "8MiB", "storage.largest_share": 0, "storage.checkpoint_after": "4MiB",
             "retransmit_buffer": "4MiB", "timers.election": "2s"}


def test_a_mirror_that_was_told_of_a_dead_primary_learns_the_voters_from_the_next(lab, free_address):
    c_library()
    lab.converge(lab.client().call("PUT", KEY, "v"))
    dead = f"\nprimary:{free_address}".encode()
    with Relay(lab.node(5)["port"]) as relay, Client([relay.address]) as client:
        relay.on_reply = lambda _, data: re.sub(rb"\nprimary:[\d.:]+", dead, data)
        with client.mirror(KEY, staleness=2):
            relay.on_reply = lambda _, data: data
            roster = client._roster
            eventually(lambda: roster.catch_up() or roster.voters >= set(map(lab.address, range(5))), 20)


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

    c_library()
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
