"""A faulty proxy repeats a reply or a request, and no library takes another's answer."""
import pytest

from harness import tidecast
from relay import Relay
from sums import edited, untagged
from test_clients_network import Status, Write, connect

FAULTS = {
    "reply twice": ("on_reply", lambda first, data: data + untagged(data)),
    "reply again later": ("on_reply", lambda first, data: untagged(first) + data),
    "reply and tag again later": ("on_reply", lambda first, data: first + data),
    "request again later": ("on_request", lambda first, data: untagged(first) + data),
}


def strike(relay, fault, marks):
    """At the second message that has one of `marks`. Returns those that it has seen."""
    hook, change = FAULTS[fault]
    seen = []

    def watch(link, data):
        if not any(mark in data for mark in marks):
            return data
        seen.append(data)
        return change(*seen) if len(seen) == 2 else data

    setattr(relay, hook, watch)
    return seen


@pytest.mark.parametrize("fault", FAULTS)
def test_each_call_gets_its_own_answer(start_lab, fault):
    with Relay() as relay:
        lab = start_lab(4, "--set", f"0:clients.advertise={relay.address}", memory="4MiB")
        relay.port = lab.node(0)["port"]
        lab.client().call("WRITE", "PUT", "key-a", "is-a", "PUT", "key-b", "is-b", "PUT", "key-c", "is-c")
        with connect(relay.address, read_timeout=30) as client:
            seen = strike(relay, fault, [b"key-", b"\nis-"])
            assert [client.read(f"key-{key}").values[0] for key in "abc"] == [b"is-a", b"is-b", b"is-c"]
            assert len(seen) >= 2

            seen = strike(relay, fault, [b"\xc0\x04desk", b"-GUARD"])
            writes = [Write().absent("key-a"), Write().equals("key-a", 0, b"x"), Write().put("k", "v")]
            outcomes = [outcome for write in writes for outcome in client.write_all([write])]
            assert [each.reason for each in outcomes] == ["exists", "differs", ""]
            assert outcomes[2].status is Status.APPLIED and len(seen) >= 2


def test_an_export_fails_if_its_steps_are_not_those_that_the_node_sent(lab, tmp_path):
    lab.converge(lab.client().call("PUT", "key", "is-a"))
    with Relay(lab.node(lab.primary())["port"]) as relay:
        export = ("export", "--server", relay.address, "--prefix", "key")
        tidecast(*export, tmp_path / "whole.csv")
        relay.on_reply = lambda link, data: edited(data, b"keyis-a", b"keyis-b")
        assert "lost, repeated or changed" in tidecast(*export, tmp_path / "wrong.csv", check=False).stderr
