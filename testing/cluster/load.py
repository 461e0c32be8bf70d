"""Writes and reads in the background of a scenario, with every answer checked against a replay.

Write n is `ONCE load n`, adds 1 to the key `count`, and creates, resizes or removes three other keys. So a
read of `count` says how many writes the state holds, and the replay says what every other key must be.
"""
import bisect
import itertools
import math
import random
import select
import socket
import threading
import time
from collections import Counter

from cluster import VOTERS
from harness import eventually
from resp_client import Client, ReplyError, encode

# An election by all five voters skips more numbers than this, and may drop a write that a reader had seen.
SKIPPED_NUMBERS = 2 ** 26


def count_of(value):
    return int.from_bytes(value or b"", "little")


class Replay:
    """Draws the writes, and knows the state after each."""

    def __init__(self, keys, sizes):
        self.keys = [f"key{number}" for number in range(keys)]
        self.writes = []
        self._sizes = sizes
        self._random = random.Random(1)
        self._versions = {key: [] for key in self.keys}

    def draw(self):
        """Adds the next write's changes to `writes`."""
        values = [self._random.randbytes(self._random.randint(*self._sizes)) for _ in range(2)]
        changes = dict(zip(self._random.sample(self.keys, 3), [*values, None]))
        for key in changes:
            self._versions[key].append(len(self.writes) + 1)
        self.writes.append(changes)

    def request(self, n, claim):
        clauses = [("REMOVE", key) if value is None else ("PUT", key, value)
                   for key, value in self.writes[n - 1].items()]
        return encode("WRITE", "ONCE", "load", n, "CLAIM", claim, "DEFAULTINT", "count", 0,
                      "ADD", "count", 0, 1, *itertools.chain(*clauses))

    def value(self, key, n):
        older = bisect.bisect_right(self._versions[key], n)
        return self.writes[self._versions[key][older - 1] - 1][key] if older else None

    def _describe(self, key, value):
        sources = [n for n, changes in enumerate(self.writes, 1) if changes.get(key, ...) == value]
        return f"{key} = {value!r}, as in the writes {sources} of {self._versions[key]}"

    def check(self, node, keys, values):
        """Takes the values of `count` and of `keys`. Returns how many writes they reflect."""
        n = count_of(values[0])
        assert n <= len(self.writes), f"node {node} has applied {n} of {len(self.writes)} writes"
        wrong = [self._describe(key, value) for key, value in zip(keys, values[1:])
                 if value != self.value(key, n)]
        assert not wrong, f"on node {node}, {wrong} differ from the replay of {n} writes; it read {keys}"
        return n


class Load:
    """`with Load(cluster):` runs until the block ends. It then waits for every write to be acknowledged, and
    checks all that was read and every running node's final state.

    `rate` is writes a second, and `sizes` bounds each value. `watch` names the nodes to read, if not all.
    """

    def __init__(self, cluster, rate=300, keys=200, sizes=(0, 200), watch=None, via="resp"):
        self.numbers = []  # Of the acknowledged writes.
        self.served = Counter()  # By node.
        self.refused = {node: Counter() for node in cluster.nodes}  # By node and reason.
        self._cluster, self._rate, self._via = cluster, rate, via
        self._watched = cluster.nodes if watch is None else watch
        self.replay = Replay(keys, sizes)
        self._acknowledged_at = []
        self._seen = set()  # (node, sequence number, count) of the reads.
        self._ending, self._abandoned = threading.Event(), threading.Event()
        self._failures = []
        self._claim = None
        self._most = math.inf  # Writes to draw.
        self._writer, *self._readers = (
            threading.Thread(target=self._guard, args=job, daemon=True)
            for job in [(self._write,), *((self._watch, node) for node in self._watched)])

    def __enter__(self):
        for thread in (self._writer, *self._readers):
            thread.start()
        self.await_writes()
        return self

    def __exit__(self, failure, *_):
        if self._abandoned.is_set():
            return
        self._ending.set()
        self._writer.join(0 if failure else 60)
        self._abandoned.set()
        if failure:
            return
        for reader in self._readers:
            reader.join()
        self._raise_failure()
        assert len(self.numbers) == len(self.replay.writes), "some writes were never acknowledged"
        self._check_numbers()
        self._check_final_state()

    def abandon(self):
        """Ends the load on a cluster that is gone. The caller checks what is left, against `replay`."""
        self._abandoned.set()
        for thread in (self._writer, *self._readers):
            thread.join()
        self._raise_failure()

    def await_writes(self, count=20):
        """Waits until this many more are acknowledged."""
        self._await_total(len(self.numbers) + count)

    def await_number(self, n):
        """Waits until write n is acknowledged, and returns its sequence number."""
        self._await_total(n)
        return self.numbers[n - 1]

    def allow(self, count=math.inf):
        """Lets only this many more writes begin, until the next call. Returns how many have begun."""
        begun = len(self.replay.writes)
        self._most = begun + count
        return begun

    def await_reads(self, nodes=None):
        """Waits until each node serves a read from now on."""
        before = self.served.copy()
        for node in self._watched if nodes is None else nodes:
            eventually(lambda: self._raise_failure() or self.served[node] > before[node] + 1)

    def progress_while(self, condition):
        """Waits until `condition` has begun and ended. Returns the number of writes that were acknowledged
        while it held, and each node's number of reads served."""
        def progress():
            self._raise_failure()
            return len(self.numbers), self.served.copy()

        def has_ended():
            nonlocal last
            now = progress()
            if not condition():
                return True
            last = now

        eventually(condition)
        first = last = progress()
        eventually(has_ended)
        return last[0] - first[0], last[1] - first[1]

    def _await_total(self, count):
        eventually(lambda: self._raise_failure() or len(self.numbers) >= count)

    def _guard(self, job, *arguments):
        try:
            job(*arguments)
        except Exception as failure:
            self._failures.append(failure)

    def _raise_failure(self):
        if self._failures:
            raise self._failures[0]

    def _declare(self, client):
        client.declare("count INT")

    def _write(self):
        for voter in itertools.cycle(VOTERS):
            try:
                if not self._claim:
                    with Client(self._cluster.port(voter), timeout=2) as client:
                        self._declare(client)
                        self._claim = client.claim_of("load")
                with socket.create_connection(("127.0.0.1", self._cluster.port(voter)), 2) as connection:
                    if self._write_to(connection):
                        return
            except OSError:
                pass
            except ReplyError as error:
                assert error.code in ("NOTPRIMARY", "UNKNOWN"), error
            if self._abandoned.wait(0.005):
                return

    def _write_to(self, connection):
        """Sends again what is unacknowledged, then new writes. False if another voter should be tried."""
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        writes, sent, received = self.replay.writes, len(self.numbers), b""
        due = answered = time.monotonic()
        while not self._abandoned.is_set() and time.monotonic() < answered + 2:
            if self._ending.is_set() and len(self.numbers) == len(writes):
                return True
            # A writer that was held up does not make up for it in one rush.
            due = max(due, time.monotonic() - 0.02)
            while due <= time.monotonic():
                due += 1 / self._rate
                if not self._ending.is_set() and len(writes) < min(len(self.numbers) + 1000, self._most):
                    self.replay.draw()
            connection.sendall(b"".join(self.replay.request(n + 1, self._claim)
                                        for n in range(sent, len(writes))))
            sent = len(writes)
            if not select.select([connection], [], [], max(due - time.monotonic(), 0.001))[0]:
                continue
            more = connection.recv(1 << 16)
            *replies, received = (received + more).split(b"\r\n")
            if not more or not all(map(self._take_reply, replies)):
                return False
            answered = time.monotonic()
        return False

    def _take_reply(self, reply):
        if reply.startswith((b"-NOTPRIMARY", b"-UNKNOWN")):
            return False
        assert reply.startswith(b":"), f"write {len(self.numbers) + 1} got {reply}"
        self.numbers.append(int(reply[1:]))
        self._acknowledged_at.append(time.monotonic())
        return True

    def _watch(self, node):
        interval = 0.002 * len(self._watched)
        while not self._abandoned.wait(interval):
            try:
                with self._cluster.reader(node, self._via) as reader:
                    while not self._abandoned.wait(interval):
                        self._read(node, reader)
            except OSError:
                assert self._via == "resp", "only a connection ends with its node"

    def _read(self, node, reader):
        # The keys of the writes in flight are the likeliest to be caught half-way.
        newest = self.replay.writes[max(len(self.numbers) - 1, 0):][:3]
        keys = [*itertools.chain(*newest), *random.sample(self.replay.keys, 4)]
        least = bisect.bisect_left(self._acknowledged_at, time.monotonic() - self._cluster.staleness)
        reply = reader.read("count", *keys)
        if isinstance(reply, ReplyError):
            assert reply.code == "STALE", reply
            self.refused[node][str(reply).split()[1]] += 1
            return
        n = self.replay.check(node, keys, reply[1:])
        assert n >= least, f"node {node} served write {n} when write {least} was past the staleness bound"
        self._seen.add((node, reply[0], n))
        self.served[node] += 1

    def _check_numbers(self):
        numbers = [0, *self.numbers, float("inf")]
        assert all(earlier < later for earlier, later in itertools.pairwise(numbers))
        for node, number, n in self._seen:
            was_sent_again = numbers[n] - number > SKIPPED_NUMBERS
            assert number < numbers[n + 1] and (numbers[n] <= number or was_sent_again), (
                f"node {node} gave the number {number} to the state after write {n}, which has {numbers[n]}")

    def _check_final_state(self):
        """One node equals the replay, and all have its hash."""
        lab = self._cluster.lab
        lab.converge(self.numbers[-1])
        node = lab.primary()
        with self._cluster.client(node) as client:
            for start in range(0, len(self.replay.keys), 200):
                keys = self.replay.keys[start:start + 200]
                last = self.numbers[-1]
                reply = eventually(lambda: client.call("READAFTER", client.own(last), "count", *keys))
                assert self.replay.check(node, keys, reply[1:]) == len(self.numbers)
