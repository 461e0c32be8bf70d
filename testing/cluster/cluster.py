"""A lab as the failure scenarios see it: cheap questions to many nodes, and both ways to read."""
import os
import re
import socket
import subprocess
import time

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually
from resp_client import Client, ReplyError

VOTERS = range(5)
LINKS = ["packet", pytest.param("xdp", marks=NEEDS_ROOT)]

# The least that a node keeps for repair, and on disk.
SMALL_BUFFER = {"retransmit_buffer": "4MiB"}
SMALL_LOG = {"storage.checkpoint_after": "2MiB", "storage.retain_log": "2MiB"}
# For a test that counts on one epoch: a core that stalls under its load must not cause an election.
STEADY = {"timers.election": "2s"}
# For 64 replicas. Waking them all every 2 ms takes two cores by itself, and the switch falls seconds behind.
CROWDED = {"timers.heartbeat": "10ms", **SMALL_BUFFER}


def own_cores(count):
    """Cores to pin threads to. Each of pytest's workers has its own, since a thread that yields gets no turn
    beside another lab's busy one."""
    cores = sorted(os.sched_getaffinity(0))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    first = worker * len(cores) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    return [cores[(first + each) % len(cores)] for each in range(count)]


def appliers(counts):
    """Settings that give nodes so many applier threads, as in appliers({"0-4": 2})."""
    return {f"{nodes}:applier_cores": own_cores(count) for nodes, count in counts.items()}


def names(nodes):
    """NODES for a lab command."""
    return ",".join(map(str, nodes))


def cursor_at(lab, number):
    """For CHANGES: the cursor of a consumer that has every write up to that one."""
    with lab.client() as client:
        book = eventually(lambda: re.search(r"cluster_id:(\w*)", client.call("INFO").decode())[1])
    return f"{book}:{number}"


def always(condition, seconds):
    """Polls for something that must not happen."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        assert condition()
        time.sleep(0.02)


def first_served(reader, key):
    """The key's value in the first read that is not refused."""
    def served():
        reply = reader.read(key)
        return not isinstance(reply, ReplyError) and reply

    return eventually(served)[1]


class RespReader(Client):
    """Reads with no patience. A refusal is returned as a ReplyError."""

    def __init__(self, port):
        super().__init__(port)
        self.call("PATIENCE", 0)

    def read(self, *keys):
        self.send("READ", *keys)
        return self.receive()


class LocalReader(Client):
    """The same through one tidecast::Reader, which lasts as long as this does."""

    def __init__(self, table, beside=TIDECAST):
        self.socket, theirs = socket.socketpair()
        self._replies = self.socket.makefile("rb")
        with theirs:
            self._process = subprocess.Popen([beside.with_name("test_reader"), table], stdin=theirs,
                                             stdout=theirs)

    def read(self, *keys):
        self.socket.sendall(" ".join(keys).encode() + b"\n")
        return self.receive()

    def close(self):
        super().close()
        assert self._process.wait() == 0


class TableMemory:
    """A running node's table, by byte or by slice. It is written as by a debugger."""

    def __init__(self, pid):
        with open(f"/proc/{pid}/maps") as maps:
            pieces = re.findall(r"(?m)^(\w+)-(\w+) rw-s .*tidecast-table", maps.read())
        self._addresses = range(int(pieces[0][0], 16), int(pieces[-1][1], 16))
        self._file = os.open(f"/proc/{pid}/mem", os.O_RDWR)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.close(self._file)

    def __getitem__(self, where):
        if isinstance(at := self._addresses[where], int):
            return os.pread(self._file, 1, at)[0]
        return os.pread(self._file, len(at), at.start)

    def __setitem__(self, where, data):
        at = self._addresses[where]
        os.pwrite(self._file, *((bytes([data]), at) if isinstance(at, int) else (data, at.start)))

    def find(self, text):
        for start in range(0, len(self._addresses), step := 1 << 20):
            if (found := self[start:start + step + len(text)].find(text)) >= 0:
                return start + found
        return -1


class Cluster:
    """Keeps the ports and paths of a lab's nodes, which outlast restarts, to spare asking the lab."""

    def __init__(self, lab):
        self.lab = lab
        self.run = lab.run
        self.entries = lab.status()["nodes"]
        self.nodes = range(len(self.entries))
        self.replicas = self.nodes[len(VOTERS):]
        self.staleness = self.info(0)["staleness_us"] / 1e6

    def port(self, node):
        return self.entries[node]["port"]

    def client(self, node):
        return Client(self.port(node))

    def call(self, node, *words):
        with self.client(node) as client:
            return client.call(*words)

    def reader(self, node, via):
        return LocalReader(self.entries[node]["table"]) if via == "local" else RespReader(self.port(node))

    def refuses(self, node):
        """Whether the node refuses a read by both ways."""
        with self.reader(node, "resp") as remote, self.reader(node, "local") as local:
            return all(isinstance(reader.read("any"), ReplyError) for reader in (remote, local))

    def writable_table(self, node):
        os.chmod(table := self.entries[node]["table"], os.stat(table).st_mode | 0o200)
        return table

    def damage(self, node, text):
        """Flips a bit of that text in the node's table."""
        with TableMemory(self.lab.node(node)["pid"]) as table:
            offset = table.find(text)
            assert offset >= 0
            table[offset] ^= 1

    def outlast_the_bound(self):
        """Afterwards, a read that lacks a write acknowledged before is stale."""
        time.sleep(self.staleness)

    def info(self, node):
        with self.client(node) as client:
            return client.info()

    def directory(self):
        """What node 0 has heard of each node, as text."""
        entries = [dict(line.split(":", 1) for line in entry.decode().split())
                   for entry in self.call(0, "NODES")]
        return {int(entry["node"]): entry for entry in entries}

    def counts(self, name, nodes=None):
        """One INFO field of each node."""
        return {node: self.info(node)[name] for node in (self.nodes if nodes is None else nodes)}

    def total(self, name, nodes=None):
        return sum(self.counts(name, nodes).values())

    def await_serving(self, nodes=None):
        """Returns once each has served. A voter serves only after it has joined."""
        for node in self.nodes if nodes is None else nodes:
            eventually(lambda: self.info(node)["serving"])

    def await_primary(self, among=VOTERS):
        """One of those that is primary and serves."""
        def leading():
            infos = map(self.info, among)
            return [info["node"] for info in infos if info["role"] == "primary" and info["serving"]]

        return eventually(leading)[0]
