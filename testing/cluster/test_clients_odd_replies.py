"""A client against a node that says what no node does."""
import socketserver
import threading
from contextlib import suppress

import pytest
from sums import BINARY, HEAD, summed_reply
from tidecast import Client, Error, Refused, Status, Unavailable, Write


def bulk(text):
    return b"$%d\r\n%b" % (len(text), text)


USUAL = {b"INFO": bulk(b"role:primary\r\nepoch:1\r\nprimary:\r\ncluster_id:aa"), b"NODES": b"*0",
         b"CLAIM": b":2", b"LASTONCE": b":0", b"WRITE": b":5", b"READAFTER": b"*2\r\n:5\r\n" + bulk(b"v"),
         b"READRANGEAFTER": b"*2\r\n:5\r\n$-1", b"LIST": b"*2\r\n:5\r\n:0", b"CLIENT": b"+OK"}
CALLS = {b"READAFTER": lambda client: client.read("k"), b"LIST": lambda client: list(client.keys())}


@pytest.fixture
def node():
    """Answers each verb as its `replies` say."""
    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self):
            with suppress(OSError):
                while start := self.rfile.peek(1):
                    verb, tag = self.take_write() if start.startswith(BINARY) else self.take_command()
                    self.wfile.write(summed_reply(server.replies[verb] + b"\r\n", tag))

        def take_write(self):
            size, tag = HEAD.unpack(self.rfile.read(HEAD.size))
            self.rfile.read(size)
            return b"WRITE", tag

        def take_command(self):
            tag, verb, *_ = [self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]
                             for _ in range(int(self.rfile.readline()[1:]))]
            return verb, int(tag[1:9], 16)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.replies, server.daemon_threads = dict(USUAL), True
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def client(node):
    with Client(["%s:%d" % node.server_address], name="desk", silence=30, read_timeout=30) as client:
        yield client


ODD = {
    b"READAFTER": [b"*2\r\n:5\r\n:7", b"*2\r\n:5\r\n-ERR no", b"*2\r\n:5\r\n+OK",
                   b"*2\r\n:%d\r\n$-1" % 2**53, b":" + b"9" * 5000],
    b"LIST": [b"*2\r\n:5\r\n$-1", b"*3\r\n:5\r\n:0\r\n$-1", b"*4\r\n:5\r\n:0\r\n:7\r\n:250"],
    b"WRITE": [b"-", b"-GUARD", b"-GUARD x limit", b"-GUARD 0 limit", b"-GUARD 1", b":%d" % 2**53],
    b"CLAIM": [b"-FENCED", b"-FENCED x unknown", b"-FENCED 1", b"-OUTDATED"],
    b"INFO": [b":1", b"$-1", b"*0", bulk(b"role:primary"), bulk(b"role:replica\r\nprimary:\xff")],
    b"NODES": [b":1", b"*1\r\n:1", b"*1\r\n" + bulk(b""), b"*1\r\n" + bulk(b"node:1\r\naddress:none")],
}


@pytest.mark.parametrize("verb, reply", [(verb, reply) for verb in ODD for reply in ODD[verb]],
                         ids=lambda value: repr(value[:30]))
def test_an_odd_reply_is_an_error_and_leaves_the_client_sound(node, client, verb, reply):
    node.replies[verb] = reply
    with pytest.raises(Error, match="not that of a Tidecast node"):
        CALLS.get(verb, lambda client: client.write(Write()))(client)
    node.replies[verb] = USUAL[verb]
    assert (client.next().sequence if client.pending else client.write(Write())) == 5
    assert client.read("k") == (5, [b"v"])


@pytest.mark.parametrize("reply", [b"*2\r\n:5\r\n*0", b"*2\r\n:5\r\n$1\r\nvalue", b"*1\r\n" * 5000 + b":1",
                                   b"*99999999999", b"$99999999999"], ids=lambda value: repr(value[:30]))
def test_broken_framing_from_a_node_is_a_lost_connection(node, client, reply):
    node.replies[b"READAFTER"] = reply
    with pytest.raises(Refused, match="unreachable"):
        client.read("k")
    node.replies[b"READAFTER"] = USUAL[b"READAFTER"]
    assert client.write(Write()) == 5 and client.read("k") == (5, [b"v"])


def test_a_dropped_write_is_a_failed_guard(node, client):
    node.replies[b"WRITE"] = node.replies[b"RECEIPT"] = b"-GUARD 0 dropped 7"
    [outcome] = client.write_all([Write()])
    assert outcome == client.last_outcome() == (Status.GUARD_FAILED, 1, 0, 0, "dropped")


def test_a_carried_number_that_is_too_old_refuses_one_read(node, client):
    assert client.read("k").sequence == client.sequence == 5
    node.replies[b"READAFTER"] = b"-ERR TOOOLD no"
    with pytest.raises(Refused, match="too_old"):
        client.read("k")
    assert client.sequence == 0


def test_a_claim_that_is_refused_without_end_is_given_up(node, client):
    node.replies[b"CLAIM"] = b"-FENCED 1 unapplied"
    with pytest.raises(Unavailable):
        client.last_request()


@pytest.mark.parametrize("reply, reason", [(b"-STALE", "stale"), (b"-ERR busy: no thread", "busy")])
def test_a_node_that_cannot_serve_refuses(node, client, reply, reason):
    node.replies[b"READAFTER"] = reply
    with pytest.raises(Refused, match=reason):
        client.read("k")
