"""Clients that misbehave get errors or back-pressure. They stall neither other clients nor replication."""
import os
import random
import resource
import signal
import socket
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster import SMALL_BUFFER, cursor_at
from harness import eventually
from resp_client import Client, encode

VALUE = b"v" * 256 * 1024


class Target:
    """The primary of a lab, and the rude connections to it."""

    def __init__(self, lab, stack):
        self.lab, self._stack = lab, stack
        self.node = lab.node(lab.primary())
        self.honest = lab.client(patience=10)

    def connect(self):
        return self._stack.enter_context(socket.create_connection(("127.0.0.1", self.node["port"]), 30))

    def memory(self):
        status = Path(f"/proc/{self.node['pid']}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) * 1024

    def check_health(self, value=b"well"):
        number = self.honest.call("PUT", "health", value)
        assert self.lab.read(5, "health", after=number)[1] == value
        assert self.honest.info()["epoch"] == self.node["epoch"]


@pytest.fixture
def target(start_lab):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as stack:
        yield Target(start_lab(5, settings={"clients.buffer_memory": "16MiB"}), stack)


def send_until_blocked(connection, make_data, most):
    connection.settimeout(1)
    with pytest.raises(TimeoutError):
        while (most := most - len(data := make_data())) >= 0:
            connection.sendall(data)


def test_ten_thousand_connections_each_write_and_wait(target):
    crowd = [target.connect() for _ in range(10_000)]
    for index, connection in enumerate(crowd):
        connection.sendall(encode(*target.honest.ticket(), "PUT", index, "v"))
    assert len({connection.recv(100) for connection in crowd}) == len(crowd)
    for connection in crowd:
        connection.sendall(b"PATIENCE 60000000\r\nREADAFTER 999999999999 k\r\n")
    target.check_health()
    assert target.honest.info()["keys"] == len(crowd) + 1


def test_clients_that_never_read_are_held_back(target):
    target.honest.call("PUT", "large", VALUE)
    before = target.memory()
    for _ in range(200):
        target.connect().sendall(encode("READ", "large") * 1000)  # Each asks for 250 MiB.
    send_until_blocked(target.connect(), lambda: encode("READ", "large") * 1000, most=1 << 30)
    target.check_health()
    assert target.memory() - before < 128 << 20


def slow_reader(port):
    """As on Ethernet, so that the kernel's buffers take little of what the node sends."""
    connection = socket.socket()
    connection.settimeout(30)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    connection.connect(("127.0.0.1", port))
    return connection


def test_large_reads_are_charged_all_that_they_hold(start_lab):
    with ExitStack() as stack:
        target = Target(start_lab(4, settings={"clients.buffer_memory": "128MiB"}), stack)
        target.honest.call("WRITE", "PUT", "a", VALUE, "PUT", "b", VALUE)
        sizes = [target.memory()]
        for _ in range(400):
            stack.enter_context(slow_reader(target.node["port"])).sendall(b"READ a b c d e\r\n")
        eventually(lambda: sizes.append(target.memory()) or target.honest.info()["connections_evicted"])
    assert max(sizes) - sizes[0] < (128 + 20 << 20) + 400 * (20 << 10)


def test_readers_of_the_log_leave_a_voter_its_open_files(start_lab):
    lab = start_lab(4, memory="8MiB", settings={"clients.threads": 32, **SMALL_BUFFER},
                    preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
    writer = lab.client()
    writer.pipeline(("PUT", "k", os.urandom(50_000)) for _ in range(800))  # The first 480 leave its memory.
    node, book = lab.node(lab.primary()), cursor_at(lab, "")
    with ExitStack() as stack:
        for number in range(480):
            reader = stack.enter_context(slow_reader(node["port"]))
            reader.sendall(encode("CHANGES", f"{book}{number}", "RAW"))
            if reader.recv(1) == b"-":
                break
        assert len(list(Path(f"/proc/{node['pid']}/fd").iterdir())) < 1024 - 300
        assert writer.call("PUT", "k", VALUE)


def test_a_pause_of_the_node_is_not_held_against_its_readers(target):
    target.lab.read(5, "k", after=target.honest.call("PUT", "k", VALUE[:60_000]))
    node = target.lab.node(5)
    with Client(node["port"]) as reader, socket.create_connection(("127.0.0.1", node["port"]), 30) as large:
        large.sendall(b"PATIENCE 10000000\r\n" + encode("READ", *["k"] * 256))
        reply = large.makefile("rb")
        assert [reply.readline(), reply.readline()] == [b"+OK\r\n", b"*257\r\n"]
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(2.5)
        os.kill(node["pid"], signal.SIGCONT)
        assert len(reply.read(256 * 60_000)) == 256 * 60_000
        assert reader.info()["connections_evicted"] == 0


def test_a_writer_that_never_reads_is_held_back(target):
    def writes():
        return b"".join(b"WRITE TICKET %s PUT k v\r\n" % each for each in target.honest.call("TICKET", 1000))

    send_until_blocked(target.connect(), writes, most=1 << 30)
    target.check_health()


def test_unfinished_requests_cannot_keep_the_memory(target):
    for _ in range(160):
        target.connect().sendall(encode(*target.honest.ticket(), "PUT", "k", VALUE)[:70_000])
    target.check_health()
    eventually(lambda: target.honest.info()["connections_evicted"] > 0)
    target.check_health(VALUE)
    assert target.honest.call("READ", "k")[1] is None


def test_a_byte_at_a_time(target):
    slow = target.connect()
    slow.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for byte in encode(*target.honest.ticket(), "PUT", "slow", "value"):
        assert target.honest.call("READ", "slow")[1] is None
        slow.sendall(bytes([byte]))
    assert slow.recv(100).startswith(b":")


def test_requests_past_each_limit_get_an_error_and_cost_no_memory(target):
    before = target.memory()
    with Client(target.node["port"]) as client:
        for request, cause in [(("PUT", "k" * 1025, "v"), "key too long"),
                               (("PUT", "k", VALUE + b"v"), "262144"),
                               (("PUT", "k", VALUE * 800), "262144"),
                               (("WRITE", *["REMOVE", "k"] * 1025), "too many clauses"),
                               (("WRITE", *["PUT", "k", VALUE] * 5), "1048576"),
                               (("READ", *["k"] * 257), "too many keys"),
                               (("READ", *["k"] * 100_000), "too many keys"),
                               (("READ", *["k"] * 200_000), "request too large")]:
            [error] = client.pipeline([request])
            assert error.code == "ERR" and cause in str(error)
        replies = client.pipeline([("MULTI",), *[("PUT", "k", VALUE)] * 800, ("EXEC",)], depth=8)
        assert replies[-1].code == "EXECABORT"
        assert target.memory() - before < 64 << 20
    assert target.honest.info()["keys"] == 0


def test_damaged_requests_and_abrupt_ends_leave_nothing_behind(target):
    dice = random.Random(1)
    whole = encode("MULTI") + encode("WRITE", "INMULTI", "ONCE", "c", 1, "CLAIM", 1, "PUT", "k", "v")
    whole += b"EXEC\r\nREAD 'k'\r\n"
    for _ in range(2000):
        damaged = bytearray(whole[:dice.randrange(1, len(whole) + 1)])
        damaged[dice.randrange(len(damaged))] = dice.choice(b"*$-\r\n09\"\x00\xff")
        with target.connect() as connection:
            connection.sendall(damaged)
    target.check_health()
    eventually(lambda: target.honest.info()["connections"] == 1)
