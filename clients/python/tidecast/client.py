from __future__ import annotations

import functools
import itertools
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, TypeVar

from .cluster import Cluster
from .errors import Error, Fenced, InDoubt, NotApplied, Refused
from .feed import ChangeFeed, File, Mirror, Origin, Prefixes, ValueFeed
from .pipeline import USES_NUMBER, WINDOW, Pipeline
from .process import process_id
from .remote import RemoteWaits
from .replicas import DiscardedNumber, GroupPage, Reading, Replicas, page_options
from .sequences import SequenceNumber, book_of, of_book, text_of, to_send
from .write import Data, Outcome, Status, Write, encode_number, encode_word, to_bytes

_OTHER_THREAD = "another thread has writes pending on this client"
_REENTERED = "a signal handler cannot use a client's writes while it interrupts a call that does"

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def _one_step(method: Callable[Concatenate[Client, _Arguments], _Result]
              ) -> Callable[Concatenate[Client, _Arguments], _Result]:
    """Gives a method the pipeline to itself, and lets it take effect only if it returns to the program.

    Python runs signal handlers at calls and backward jumps, and releasing a lock is a call. So the turn
    outlasts the lock, and ends with plain assignments.
    """
    def call(self: Client, /, *arguments: _Arguments.args, **named: _Arguments.kwargs) -> _Result:
        lock, pipeline, caller = self._turn(), self._pipeline, threading.get_ident()
        if self._caller == caller:
            raise RuntimeError(_REENTERED)
        called_at = time.monotonic()
        try:
            while True:
                with lock:
                    if not self._caller:
                        self._caller, pipeline.draft, pipeline.called_at = caller, pipeline.ledger, called_at
                        result = method(self, *arguments, **named)
                        if self._must_close:
                            self._must_close = False
                            pipeline.close()
                        break
                time.sleep(1e-5)  # Another thread is between its lock and its last line.
            pipeline.ledger, self._caller = pipeline.draft, 0; return result  # noqa: E702
        except BaseException:
            if self._caller == caller:
                self._caller = 0
                if self._must_close:
                    self.close()
            raise

    return functools.update_wrapper(call, method)


class Client:
    """It connects on first use, and then belongs to that process. Times are in seconds.

    Threads may share it, and their calls take turns. While one thread has writes pending, another that
    writes or asks for an outcome gets a RuntimeError. So does a signal handler that does either in the
    middle of such a call. An exception from a handler loses no write or outcome, and doubles none.

    servers: any nodes, as "host:port". Reads prefer them in this order. With two sites, name some at each.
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
        self._remote_waits = RemoteWaits(cluster)
        self._origin = Origin(cluster, user, password, tls_ca, timeout, self._pipeline.shown)
        self._roster, self._shown = cluster.roster, self._pipeline.shown
        self._lock = threading.RLock()  # A signal handler may read or close in the middle of a call.
        self._caller = 0  # The thread that is in a _one_step method.
        self._must_close = False  # At the end of that.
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
                self._replicas.close()
                self._remote_waits.close()
            if self._caller == threading.get_ident():
                self._must_close = True
            else:
                self._close_pipeline()

    @property
    def sequence(self) -> SequenceNumber:
        """The highest sequence number that a write, a read, a feed or a mirror has shown."""
        highest = self._shown.highest
        return of_book(self._roster.book)(highest)

    @property
    def pending(self) -> int:
        """Writes that were submitted, and whose outcome has not been taken."""
        self._turn()
        return self._pipeline.pending if self._caller == threading.get_ident() else self._count_pending()

    @_one_step
    def write(self, write: Write) -> SequenceNumber:
        """Returns the write's sequence number, or raises NotApplied or InDoubt.

        After any other exception, the write was either not queued or is `pending`.
        """
        self._require_idle()
        self._submit(write)
        pipeline = self._pipeline
        pipeline.ledger = pipeline.draft
        outcome = pipeline.next()
        if outcome:
            return outcome.sequence
        failure = {Status.UNKNOWN: InDoubt, Status.FENCED: Fenced}.get(outcome.status, NotApplied)(outcome)
        pipeline.ledger = pipeline.draft; raise failure  # noqa: E702

    def write_all(self, writes: Iterable[Write]) -> Iterator[Outcome]:
        """Pipelines the writes as it is iterated, and yields their outcomes in order.

        After one that leaves its number unused it takes no more from `writes`, so that none overtakes it.
        It waits before it takes a write, so after Unavailable each one taken is either yielded or `pending`.
        """
        self._require_idle()
        end = 0
        self._make_room()
        # Python 3.10 runs handlers after each call, which could drop an outcome, but not as `for` takes one.
        outcomes = iter(self.next, None)
        for submitted, write in enumerate(writes, 1):
            end = self._submit_and_count(write)
            if submitted >= WINDOW:
                for outcome in itertools.islice(outcomes, 1):
                    yield outcome
                if outcome.status not in USES_NUMBER:
                    break
            if not self._pipeline.has_room():
                self._make_room()
        while self._pipeline.ledger.taken < end:
            for outcome in itertools.islice(outcomes, 1):
                yield outcome

    @_one_step
    def submit(self, write: Write) -> None:
        """Queues a write. They are sent in batches, and by flush() and a next() that has to wait.

        Waits if 8,192 writes or 16 MiB are unanswered. If it raises, the write was not queued.
        """
        self._submit(write)

    @_one_step
    def flush(self) -> None:
        self._pipeline.flush()

    @_one_step
    def next(self) -> Outcome:
        """The outcome of the oldest pending write. If it raises, that write is still pending."""
        submitter = self._submitter
        if submitter is not threading.current_thread() and self._pipeline.pending and submitter.is_alive():
            raise RuntimeError(_OTHER_THREAD)
        return self._pipeline.next()

    @_one_step
    def last_request(self) -> int:
        """The number of the last write submitted under this name, by this Client or an earlier one."""
        return self._pipeline.last_request()

    @_one_step
    def last_outcome(self) -> Outcome | None:
        """What became of that write, or None if there was none."""
        self._require_idle()
        return self._pipeline.last_outcome()

    @_one_step
    def forget(self) -> None:
        """Drops the cluster's record of this name, so that numbers start again at 1."""
        self._require_idle()
        self._pipeline.forget()

    def wait_remote(self, sequence: int, timeout: float) -> bool:
        """Waits until the second site has synced that write, so that no promotion can lose it.

        False at the timeout. Raises Discarded if it is lost, and Error if the site has no partner.
        """
        self._turn()
        return self._remote_waits.wait(sequence, timeout)

    def read(self, *keys: Data, after: int = 0) -> Reading:
        """State no older than `after` or `sequence`. Raises Refused."""
        if not keys:
            return self.read_ranges(after=after)
        words = [*map(encode_word, keys)]
        reply = self._read(lambda least: [encode_word(b"READAFTER"), least, *words], after, words)
        return Reading(reply[0], reply[1:])

    def read_ranges(self, *ranges: tuple[Data, int, int], after: int = 0) -> Reading:
        """The same for chosen bytes, each range a key, an offset and a length. It may come back short."""
        words = [word for key, offset, length in ranges
                 for word in (encode_word(key), encode_number(offset), encode_number(length))]
        reply = self._read(lambda least: [encode_word(b"READRANGEAFTER"), least, *words], after, words[::3])
        return Reading(reply[0], reply[1:])

    def keys(self, prefix: Data = b"") -> Iterator[bytes]:
        """Yields the keys that start with `prefix`, in no order, and once each. Raises Refused.

        A key that exists from the first to the last is among them.
        """
        cursor = 0
        while True:
            words = [encode_word(b"LIST"), encode_word(prefix), encode_number(int(cursor))]
            _, cursor, *keys = self._read(lambda least: [*words, least])
            yield from keys
            if cursor == 0:
                return

    def find(self, pattern: Data, *parts: Data, cursor: Data = b"", after: int = 0) -> GroupPage:
        """The keys that match a node's pattern, such as "pos:?:*", with `parts` in place of each ?.

        A group of up to 1,000 keys comes whole, and a larger one in pages. Raises Refused.
        """
        verb = [encode_word(b"FIND"), encode_word(b"AFTER")]
        words = [*map(encode_word, (*page_options(to_bytes(cursor)), pattern, *parts))]
        reply = self._read(lambda least: [*verb, least, *words], after, pattern=encode_word(pattern))
        return GroupPage.of_pairs(reply[0], reply[1], reply[2:])

    def changes(self, prefixes: Prefixes = (), cursor: str | None = None) -> ChangeFeed:
        """The acknowledged writes to those prefixes, or with none to every key, from a feed's cursor or now.

        Like the next two, it needs the C library, may outlive the client, and raises FeedBroken and
        Unavailable.
        """
        return ChangeFeed(self._origin, prefixes, cursor)

    def follow(self, prefixes: Prefixes = (), file: File = None, cursor: str | None = None, *,
               staleness: float = 0.1) -> ValueFeed:
        """The same writes, as each key's whole value before and after.

        Its mirror starts from `file` if that exists, and otherwise from a snapshot. It is brought up to
        `cursor` silently.
        """
        return ValueFeed(self._origin, prefixes, file, cursor, staleness)

    def mirror(self, prefixes: Prefixes = (), file: File = None, *, staleness: float = 0.1) -> Mirror:
        """A mirror for checks, which threads of its own keep current, and save to `file`."""
        return Mirror.open(self._origin, prefixes, file, staleness)

    def _read(self, command: Callable[[bytes], list[bytes]], after: int = 0,
              keys: Sequence[bytes] | None = None, pattern: bytes | None = None) -> list[Any]:
        with self._turn():
            carried, book = self._shown.to_check(), self._roster.book
            own = [to_send(number, book) for number in carried]
            if book and book_of(after) == of_book(book).book:
                after = to_send(after, book)
            texts = {text_of(number): number for number in (*own, after)}
            numbers = sorted(texts, key=texts.__getitem__, reverse=True)
            commands = [command(encode_word(numbers[0]))]
            # The highest number does not vouch for the others, which may have been discarded. A listing has
            # no key that its user is sure to be allowed, so it asks for the page again.
            for lower in (encode_word(number) for number in numbers[1:] if texts[number] > 0):
                check = [encode_word(b"READRANGEAFTER"), lower]
                commands.append([*check, keys[0], *[encode_number(0)] * 2] if keys
                                else check if pattern else command(lower))
            try:
                count = None if keys is None else len(keys)
                reply = self._replicas.read(commands, texts[numbers[0]], count, pattern)
            except DiscardedNumber as discarded:
                refusal = Refused(discarded.args[1])
                if (text := numbers[discarded.args[0]]) in map(text_of, own):
                    self._shown.on_discarded(carried, texts[text])
                raise refusal from None
            self._shown.on_served(carried, reply[0])
            reply[0] = of_book(self._roster.book)(reply[0])
            return reply

    def _submit(self, write: Write) -> None:
        if (caller := threading.current_thread()) is not self._submitter:
            if self._pipeline.pending:
                raise RuntimeError(_OTHER_THREAD)
            self._submitter = caller
        self._pipeline.submit(write)

    @_one_step
    def _make_room(self) -> None:
        self._pipeline.make_room()

    @_one_step
    def _submit_and_count(self, write: Write) -> int:
        self._submit(write)
        return self._pipeline.draft.submitted

    @_one_step
    def _count_pending(self) -> int:
        return self._pipeline.pending

    @_one_step
    def _close_pipeline(self) -> None:
        self._must_close = False
        self._pipeline.close()

    def _turn(self) -> threading.RLock:
        """The lock to hold for a call. A child shares its parent's sockets, claim and request numbers, and
        may have been forked with the lock held, so it is turned away first."""
        owner = self._owner  # Read once, since another thread may be making its first call too.
        if owner != process_id():
            if owner:
                raise Error("this client belongs to another process: make a new one after a fork")
            self._owner = process_id()
        return self._lock

    def _require_idle(self) -> None:
        if self.pending:
            raise RuntimeError("writes are pending: take their outcomes with next()")
