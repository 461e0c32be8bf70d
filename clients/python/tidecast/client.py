from __future__ import annotations

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from .cluster import Cluster
from .errors import Error, Fenced, InDoubt, NotApplied, Refused
from .pipeline import WINDOW, Pipeline
from .process import process_id
from .replicas import Reading, Replicas
from .write import Data, Outcome, Status, Write, encode_number, encode_word

_OTHER_THREAD = "another thread has writes pending on this client"


class Client:
    """It connects on first use, and then belongs to that process. Times are in seconds.

    Threads may share it, and their calls take turns. While one thread has writes pending, another that
    writes or asks for an outcome gets a RuntimeError.

    servers: any nodes, as "host:port". Reads prefer them in this order.
    name: needed only to write. The first write or last_request() claims it, fencing every earlier holder.
    timeout: how long a call looks for a primary that answers before it raises Unavailable.
    silence: how long the primary may be silent before another node is tried.
    patience: how long a node may hold a read for freshness. None: as the node is configured.
    read_tries: how many nodes a read tries before it is refused.
    read_timeout: how long a node may be silent, beyond `patience`, before a read tries another. If none has
        answered, the last try waits for `silence`.
    """

    def __init__(self, servers: Sequence[str], *, name: str = "", user: str = "default",
                 password: str | None = None, tls_ca: str | None = None, timeout: float = 10,
                 silence: float = 1, patience: float | None = None, read_tries: int = 3,
                 read_timeout: float = 0.05) -> None:
        cluster = Cluster(servers, user, password, tls_ca, silence)
        self._pipeline = Pipeline(cluster, name, timeout)
        self._replicas = Replicas(cluster, patience, read_tries, read_timeout)
        self._lock = threading.RLock()  # A signal handler may call close() in the middle of a call.
        self._owner = 0  # The process that first used it.
        self._submitter = threading.current_thread()  # Of the pending writes, if there are any.

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Pending writes may or may not be applied. In a child process, it does nothing."""
        if self._owner == process_id():
            with self._lock:
                self._pipeline.close()
                self._replicas.close()

    @property
    def sequence(self) -> int:
        """The highest sequence number that a write or a read has returned."""
        return self._pipeline.sequence

    @property
    def pending(self) -> int:
        """Writes that were submitted, and whose outcome has not been taken."""
        with self._turn():
            return self._pipeline.pending

    def write(self, write: Write) -> int:
        """Returns the write's sequence number, or raises NotApplied."""
        with self._turn():
            self._require_idle()
            self.submit(write)
            outcome = self._pipeline.next()
        if not outcome:
            raise {Status.UNKNOWN: InDoubt, Status.FENCED: Fenced}.get(outcome.status, NotApplied)(outcome)
        return outcome.sequence

    def write_all(self, writes: Iterable[Write]) -> Iterator[Outcome]:
        """Pipelines the writes as it is iterated, and yields their outcomes in order.

        After one that leaves its number unused it takes no more from `writes`, so that none overtakes it.
        """
        self._require_idle()
        for submitted, write in enumerate(writes, 1):
            self.submit(write)
            if submitted >= WINDOW:
                outcome = self.next()
                yield outcome
                if outcome.status not in (Status.APPLIED, Status.GUARD_FAILED):
                    break
        while self._has_own_pending():
            yield self.next()

    def submit(self, write: Write) -> None:
        """Queues a write. They are sent in batches, and by flush() and a next() that has to wait.

        Waits if 8,192 writes or 16 MiB are unanswered. If it raises, the write was not queued.
        """
        with self._turn():
            if (caller := threading.current_thread()) is not self._submitter:
                if self._pipeline.pending:
                    raise RuntimeError(_OTHER_THREAD)
                self._submitter = caller
            self._pipeline.submit(write)

    def flush(self) -> None:
        with self._turn():
            self._pipeline.flush()

    def next(self) -> Outcome:
        """The outcome of the oldest pending write."""
        with self._turn():
            submitter = self._submitter
            if submitter is not threading.current_thread() and self.pending and submitter.is_alive():
                raise RuntimeError(_OTHER_THREAD)
            return self._pipeline.next()

    def last_request(self) -> int:
        """The number of the last write submitted under this name, by this Client or an earlier one."""
        with self._turn():
            return self._pipeline.last_request()

    def last_outcome(self) -> Outcome | None:
        """What became of that write, or None if there was none."""
        with self._turn():
            self._require_idle()
            return self._pipeline.last_outcome()

    def forget(self) -> None:
        """Drops the cluster's record of this name, so that numbers start again at 1."""
        with self._turn():
            self._require_idle()
            self._pipeline.forget()

    def read(self, *keys: Data, after: int = 0) -> Reading:
        """State no older than `after` or `sequence`. Raises Refused."""
        reply = self._read(after, lambda least: [encode_word(b"READAFTER"), least, *map(encode_word, keys)])
        return Reading(reply[0], reply[1:])

    def read_ranges(self, *ranges: tuple[Data, int, int], after: int = 0) -> Reading:
        """The same for chosen bytes, each range a key, an offset and a length. It may come back short."""
        words = [word for key, offset, length in ranges
                 for word in (encode_word(key), encode_number(offset), encode_number(length))]
        reply = self._read(after, lambda least: [encode_word(b"READRANGEAFTER"), least, *words])
        return Reading(reply[0], reply[1:])

    def keys(self, prefix: Data = b"") -> Iterator[bytes]:
        """Yields the keys that start with `prefix`, in no order, and once each. Raises Refused.

        A key that exists from the first to the last is among them.
        """
        cursor = 0
        while True:
            words = [encode_word(b"LIST"), encode_word(prefix), encode_number(cursor)]
            _, cursor, *keys = self._read(0, lambda least: [*words, least])
            yield from keys
            if cursor == 0:
                return

    def _read(self, after: int, command: Callable[[bytes], list[bytes]]) -> list[Any]:
        with self._turn():
            try:
                reply = self._replicas.read(command(encode_number(max(after, self.sequence))))
            except Refused as refusal:
                # The caller is told once. Carrying a discarded number on would refuse every later read.
                if refusal.reason == "discarded" and after <= self.sequence:
                    self._pipeline.sequence = 0
                raise
            self._pipeline.sequence = reply[0]
            return reply

    def _turn(self) -> threading.RLock:
        """The lock to hold for a call. A child shares its parent's sockets, claim and request numbers, and
        may have been forked with the lock held, so it is turned away first."""
        owner = self._owner  # Read once, since another thread may be making its first call too.
        if owner != process_id():
            if owner:
                raise Error("this client belongs to another process: make a new one after a fork")
            self._owner = process_id()
        return self._lock

    def _has_own_pending(self) -> bool:
        with self._turn():
            return self._pipeline.pending > 0 and self._submitter is threading.current_thread()

    def _require_idle(self) -> None:
        if self.pending:
            raise RuntimeError("writes are pending: take their outcomes with next()")
