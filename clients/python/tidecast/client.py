"""Python runs signal handlers just after a call, where an exception would drop its result. It runs none as
`for` or an assignment takes an item. So a call that takes an outcome, or queues a write, is made by map()."""
from __future__ import annotations

import itertools
import os
from collections.abc import Iterable, Iterator, Sequence

from . import _core
from ._core import Write
from .feed import ChangeFeed, ValueFeed
from .results import Data, Outcome, SequenceNumber, Status
from .sources import Mirror, NodeSource, age_limit

Prefixes = Data | Iterable[Data]
File = str | os.PathLike[str] | None

WINDOW = 8192  # The outcomes that the cluster remembers for each client.
_USES_NUMBER = (Status.APPLIED, Status.GUARD_FAILED)


def _listed(prefixes: Prefixes) -> Iterable[Data]:
    return [prefixes] if isinstance(prefixes, (str, bytes, bytearray, memoryview)) else prefixes


def _path(file: File) -> bytes:
    if b"\0" in (encoded := os.fsencode(file or "")):
        raise ValueError("a file's name cannot hold a zero character")
    return encoded


def _bound(staleness: float) -> float:
    if not staleness >= 0.001:
        raise ValueError("a mirror's staleness bound must be at least 0.001 s")
    return staleness


class Client(NodeSource):
    """It connects on first use, and then belongs to that process. Times are in seconds.

    Threads may share it, and their writes take turns. While one thread has writes pending, another that
    writes or asks for an outcome gets a RuntimeError. So does a signal handler that does either in the
    middle of such a call. If a handler may raise, as Ctrl-C's does, give write() and next() a list as `into`.

    servers: any nodes, as "host:port". Reads prefer them in this order. With two sites, name some at each.
    name: needed only to write. The first write or last_request() claims it, fencing every earlier holder.
    timeout: how long a call looks for a primary that answers before it raises Unavailable.
    silence: how long the primary may be silent before another node is tried.
    patience: how long a node may hold a read for freshness. None: as the node is configured.
    read_tries: how many nodes a read tries before it is refused.
    read_timeout: how long a node may be silent, beyond `patience`, before a read tries another. If none has
        answered, the last try waits for `silence`.
    max_age: a read whose `age` would be greater counts as stale.
    """

    _native: _core.Client

    def __init__(self, servers: Sequence[str], *, name: str = "", user: str = "default",
                 password: str | None = None, tls_ca: File = None, timeout: float = 10,
                 silence: float = 1, patience: float | None = None, read_tries: int = 3,
                 read_timeout: float = 0.05, max_age: float | None = None) -> None:
        self._native = _core.open_client(servers, name, user, password or "", _path(tls_ca), timeout,
                                         silence, patience, read_tries, read_timeout, age_limit(max_age))

    def close(self) -> None:
        """Pending writes may or may not be applied. In a child process, it does nothing."""
        self._native.close()

    @property
    def sequence(self) -> SequenceNumber:
        """The highest sequence number that a write, a read, a feed or a mirror has shown."""
        return self._native.sequence()

    @property
    def pending(self) -> int:
        """Writes that were submitted, and whose outcome has not been taken."""
        return self._native.pending()

    def write(self, write: Write, *, into: list[Outcome] | None = None) -> SequenceNumber:
        """Returns the write's sequence number, or raises NotApplied or InDoubt.

        It also appends the outcome to `into`. After any exception, the outcome is there, or else the write is
        `pending`, or else it was not queued. `pending` alone cannot tell, since a signal handler's exception
        can strike the caller just as this returns.
        """
        [sequence] = map(self._native.write, [write], [into])
        return sequence

    def write_all(self, writes: Iterable[Write]) -> Iterator[Outcome]:
        """Pipelines the writes as it is iterated, and yields their outcomes in order.

        After one that leaves its number unused it takes no more from `writes`, so that none overtakes it.
        It waits before it takes a write, so after Unavailable each one taken is either yielded or `pending`.
        """
        if self.pending:
            raise RuntimeError("writes are pending: take their outcomes with next()")
        core, end = self._native, 0
        core.make_room()
        outcomes = map(core.next, itertools.repeat(None))
        for submitted, end in enumerate(map(core.submit, writes), 1):
            if submitted >= WINDOW:
                for outcome in itertools.islice(outcomes, 1):
                    yield outcome
                if outcome.status not in _USES_NUMBER:
                    break
            core.make_room()
        while core.taken() < end:
            for outcome in itertools.islice(outcomes, 1):
                yield outcome

    def submit(self, write: Write) -> None:
        """Queues a write. They are sent in batches, and by flush() and a next() that has to wait.

        Waits if 8,192 writes or 16 MiB are unanswered. After an exception, the write was queued
        if and only if `pending` has risen.
        """
        [_] = map(self._native.submit, [write])

    def flush(self) -> None:
        self._native.flush()

    def next(self, *, into: list[Outcome] | None = None) -> Outcome:
        """The outcome of the oldest pending write, which it also appends to `into`.

        After an exception, the outcome is there, or else that write is still pending.
        """
        [outcome] = map(self._native.next, [into])
        return outcome

    def last_request(self) -> int:
        """The number of the last write submitted under this name, by this Client or an earlier one."""
        return self._native.last_request()

    def last_outcome(self) -> Outcome | None:
        """What became of that write, or None if there was none."""
        return self._native.last_outcome()

    def forget(self) -> None:
        """Drops the cluster's record of this name, so that numbers start again at 1."""
        self._native.forget()

    def wait_remote(self, sequence: int, timeout: float) -> bool:
        """Waits until the second site has synced that write, so that no promotion can lose it.

        False at the timeout. Raises Discarded if it is lost, and Error if the site has no partner.
        """
        return self._native.wait_remote(sequence, timeout)

    def declare(self, pattern: str, fields: str) -> SequenceNumber:
        """Gives keys named fields, as in declare("account:?", "limit INT state TEXT 8"), or adds some.

        It is safe to repeat, and returns a number at which it holds. Raises Error if such keys exist already.
        """
        return self._native.declare(pattern, fields)

    def adopt(self, pattern: str, fields: str) -> SequenceNumber:
        """The same over keys that exist, if `tidecast layout check` would find nothing wrong with them."""
        return self._native.adopt(pattern, fields)

    def drop_layout(self, pattern: str) -> SequenceNumber:
        """Only while no key matches."""
        return self._native.drop_layout(pattern)

    def layouts(self) -> list[str]:
        """The active layouts, each as its pattern and fields. It raises Discarded in place of a refusal."""
        return self._native.layouts()

    def changes(self, prefixes: Prefixes = (), cursor: str | None = None, *,
                records: bool = False) -> ChangeFeed:
        """The acknowledged writes to those prefixes, or with none to every key, from a feed's cursor or now.

        With `records`, keys that have a layout come as their fields. Like the next two, it may outlive the
        client, and raises FeedBroken and Unavailable.
        """
        return ChangeFeed(self._native.changes(_listed(prefixes), cursor or "", bool(records)))

    def follow(self, prefixes: Prefixes = (), file: File = None, cursor: str | None = None, *,
               staleness: float = 0.1, records: bool = False) -> ValueFeed:
        """The same writes, as each key's whole value before and after.

        Its mirror starts from `file` if that exists, and otherwise from a snapshot. It is brought up to
        `cursor` silently.
        """
        return ValueFeed(self._native.follow(_listed(prefixes), _path(file), cursor or "", _bound(staleness),
                                             bool(records)))

    def mirror(self, prefixes: Prefixes = (), file: File = None, *, staleness: float = 0.1) -> Mirror:
        """A mirror for checks, which threads of its own keep current, and save to `file`."""
        return Mirror(self._native.mirror(_listed(prefixes), _path(file), _bound(staleness)))
