"""The acknowledged writes to some prefixes, and copies of those keys. The C library does the work."""
from __future__ import annotations

import ctypes
import functools
import math
import os
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from enum import Enum
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

from .cluster import Cluster
from .errors import Error
from .library import Handle, ListCursor, bytes_array, copy_reading, failure, library, slices
from .local import LocalSource
from .process import process_id
from .replicas import Reading
from .sequences import NumbersShown, SequenceNumber, of_book
from .write import Data

Prefixes = Data | Iterable[Data]
File = str | os.PathLike[str] | None

_YEAR = 365 * 86400
# What tidecast_feed_copy() writes
_HEAD, _ITEM = struct.Struct("QQqQ"), struct.Struct("iiii")
_new = tuple.__new__  # It takes a third of the time of a named tuple's constructor.


class Kind(str, Enum):
    PUT = "put"
    PATCH = "patch"
    REMOVE = "remove"


_KINDS = list(Kind)


class Change(NamedTuple):
    """One step of a write. Apply them in order, since several may name one key."""
    kind: Kind
    key: bytes
    offset: int  # Of a patch, in the value.
    data: bytes  # The value of a put, or the bytes of a patch.


class Update(NamedTuple):
    """All that a write did to one key. A value is None if the key does not exist."""
    key: bytes
    before: bytes | None
    after: bytes | None


class ChangeEvent(NamedTuple):
    sequence: SequenceNumber
    unix_us: int
    changes: list[Change]


class UpdateEvent(NamedTuple):
    sequence: SequenceNumber
    unix_us: int
    changes: list[Update]


_Event = TypeVar("_Event", ChangeEvent, UpdateEvent)
_Self = TypeVar("_Self")


def _text(text: File) -> bytes:
    if b"\0" in (encoded := os.fsencode(text or "")):
        raise ValueError("a name, a login or a cursor cannot hold a zero character")
    return encoded


def _milliseconds(seconds: float) -> int:
    """At least 1, since the library takes 0 for its default."""
    return max(1, math.floor(min(seconds, _YEAR) * 1000 + 1e-6))


def _bound(staleness: float) -> int:
    if not staleness >= 0.001:
        raise ValueError("a mirror's staleness bound must be at least 0.001 s")
    return _milliseconds(staleness)


def _share(clients: dict[int, Handle], ours: bytes) -> bytes | None:
    """A child leaves its parent's client alone, since it may have been forked with that one's lock held."""
    if not (client := clients.get(process_id())):
        return None
    room = ctypes.create_string_buffer(512)
    while (size := library().tidecast_client_share_nodes(client, ours, room, len(room))) > len(room):
        room = ctypes.create_string_buffer(size)
    return room.raw[:size] if size >= 0 else None


class Origin:
    """The C library's half of a Client, which all its feeds and mirrors share."""

    def __init__(self, cluster: Cluster, user: str, password: str | None, tls_ca: str | None,
                 timeout: float, shown: NumbersShown) -> None:
        self.show = shown.on_acknowledged
        self._roster, self._times = cluster.roster, (timeout, cluster.silence)
        # The library reads the file for each connection, perhaps after the program has changed its folder.
        authority = tls_ca and Path(tls_ca).absolute()
        self._texts = (",".join(cluster.roster.servers), "", user, password, authority)
        self._clients: dict[int, Handle] = {}  # By process.

    def open(self, call: Any, free: Any, prefixes: Prefixes, *arguments: object) -> Handle:
        listed = bytes_array([prefixes] if isinstance(prefixes, (str, bytes, bytearray, memoryview))
                             else prefixes)
        client = self._clients.get(process_id()) or self._clients.setdefault(process_id(), self._connect())
        self._roster.twin = functools.partial(_share, self._clients)
        self._roster.share()
        opened = Handle(call(client, listed, len(listed), *arguments), free)
        self._roster.share()
        return opened

    def _connect(self) -> Handle:
        options = [*map(_text, self._texts), *map(_milliseconds, self._times)]
        return Handle(library().tidecast_client_open(*options), library().tidecast_client_close)


class Mirror(LocalSource):
    """A copy of some prefixes in this process, which holds only acknowledged writes. Threads may share it.

    Beyond its staleness bound a read raises Refused, and for a key outside its prefixes ValueError.
    """

    def __init__(self, root: Handle, show: Callable[[int], None], taken: list[int]) -> None:
        super().__init__(library().tidecast_mirror_read2, library().tidecast_mirror_list2)
        self._root, self._show, self._taken = [root], show, taken

    @classmethod
    def open(cls, origin: Origin, prefixes: Prefixes, file: File, staleness: float) -> Mirror:
        return cls(origin.open(library().tidecast_client_mirror, library().tidecast_mirror_close, prefixes,
                               _text(file), _bound(staleness)), origin.show, [2**53])

    def close(self) -> None:
        super().close()
        self._root.clear()

    def save(self) -> None:
        """Replaces the file with the present state, atomically and durably."""
        if self._call(int, library().tidecast_mirror_save_taken, self._taken[0]) < 0:
            raise failure()

    @property
    def trouble(self) -> str:
        """What keeps its own threads from following or saving. Empty if nothing does."""
        if (text := self._call(ctypes.c_char_p, library().tidecast_mirror_trouble).value) is None:
            raise failure()
        return text.decode(errors="replace")

    def _copy(self, result: Any) -> tuple[Reading, ListCursor]:
        reading, cursor = copy_reading(result)
        self._show(reading.sequence)
        return reading, cursor

    def _open_another(self) -> Handle:
        for root in self._root:
            return Handle(library().tidecast_mirror_session(root), library().tidecast_mirror_close)
        raise ValueError("the mirror is closed")


class Feed(Generic[_Event]):
    """Gives each acknowledged write once, whole and in order. Iterating waits for them until it is closed.

    Another thread, or a signal handler, may close it. An exception from a handler loses no write.
    """

    def __init__(self, handle: Handle, show: Callable[[int], None]) -> None:
        self._handle, self._show = [handle], show
        self._book, _, number = library().tidecast_feed_cursor(handle).decode().partition(":")
        self._with_book = of_book(self._book)
        # Its mirror shares this number. The library may be a write further, if a call was interrupted.
        self._taken = [int(number)]
        self._copy = library().tidecast_feed_copy
        self._room = ctypes.create_string_buffer(4096)
        self._lock = threading.RLock()
        self._owner = process_id()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[_Event]:
        return iter(self._next, None)

    def close(self) -> None:
        self._handle.clear()

    @property
    def cursor(self) -> str:
        """For going on after all the writes that it has given. It also moves while next() gives None."""
        return f"{self._book}:{self._taken[0]}"

    @property
    def sequence(self) -> SequenceNumber:
        """The number in that cursor."""
        return self._with_book(self._taken[0])

    def next(self, timeout: float | None = None) -> _Event | None:
        """The next write, or None if none comes in time, or if the feed is closed meanwhile.

        Raises FeedBroken. Raises Unavailable once it has waited for the client's timeout with no node
        answering, after which it may be called again.
        """
        self._require_open()
        # Python 3.10 runs handlers after each call, which could drop the write, but not as `for` takes it.
        for event in map(self._next, (timeout,)):
            return event
        return None

    def _next(self, timeout: float | None = None) -> _Event | None:
        most, times = 0, None
        while True:
            with self._turn():
                room = self._room
                try:
                    size = self._copy(self._handle[0], self._taken[0], most, room, len(room))
                except IndexError:
                    return None
                if size < 0:
                    raise failure()
                copy: Any = room[:size]
            if size > len(room):
                self._room = ctypes.create_string_buffer(2 * size)
                continue
            cursor, sequence, unix_us, _ = _HEAD.unpack_from(copy)
            event = self._parse(self._with_book(sequence), unix_us, copy)
            self._show(sequence)
            # No handler or other thread runs from this test to the return. One may have taken the write.
            if cursor > self._taken[0]:
                self._taken[0] = cursor
                if sequence:
                    return event
            if not sequence and not (most := next(times := times or slices(timeout), 0)):
                return None

    def _parse(self, sequence: int, unix_us: int, copy: bytes) -> _Event:
        raise NotImplementedError

    def _turn(self) -> threading.RLock:
        """A child may have been forked with the lock held."""
        if self._owner != process_id():
            raise Error("this feed belongs to another process: make a new one after a fork")
        return self._lock

    def _require_open(self) -> None:
        if not self._handle:
            raise ValueError("the feed is closed")


class ChangeFeed(Feed[ChangeEvent]):
    """A feed of puts, patches and removals."""

    def __init__(self, origin: Origin, prefixes: Prefixes, cursor: str | None) -> None:
        super().__init__(origin.open(library().tidecast_client_changes, library().tidecast_feed_close,
                                     prefixes, _text(cursor)), origin.show)

    def _parse(self, sequence: int, unix_us: int, copy: bytes) -> ChangeEvent:
        changes, at, end = [], _HEAD.size, len(copy)
        while at < end:
            kind, offset, key_size, size = _ITEM.unpack_from(copy, at)
            key = at + 16
            data = key + key_size
            at = data + size
            changes.append(_new(Change, (_KINDS[kind], copy[key:data], offset, copy[data:at])))
        return _new(ChangeEvent, (sequence, unix_us, changes))


class ValueFeed(Feed[UpdateEvent]):
    """A feed of whole values, which come from a `mirror` that moves on with each write that it gives.

    Other threads may read that. Save it only when the program has stored a cursor after the last write.
    """

    def __init__(self, origin: Origin, prefixes: Prefixes, file: File, cursor: str | None,
                 staleness: float) -> None:
        handle = origin.open(library().tidecast_client_follow, library().tidecast_feed_close, prefixes,
                             _text(file), _text(cursor), _bound(staleness))
        super().__init__(handle, origin.show)
        session = library().tidecast_mirror_session(library().tidecast_feed_mirror(handle))
        self.mirror = Mirror(Handle(session, library().tidecast_mirror_close), origin.show, self._taken)

    def close(self) -> None:
        super().close()
        self.mirror.close()

    def contents(self) -> Iterator[tuple[bytes, bytes]]:
        """Yields each key and its value at `cursor`, however old that is: what a new consumer starts from."""
        page, sequence = 0, self._taken[0]
        while True:
            with self._turn():
                self._require_open()
                held = self._handle[0]  # Until its page is copied.
                reading, (page, _) = copy_reading(library().tidecast_feed_contents(held, page))
                del held
            if reading.sequence != sequence:
                raise RuntimeError("the feed has moved on")
            self._show(sequence)
            items: Any = reading.values
            yield from zip(items[::2], items[1::2])
            if page == 0:
                return

    def _parse(self, sequence: int, unix_us: int, copy: bytes) -> UpdateEvent:
        changes, at, end = [], _HEAD.size, len(copy)
        while at < end:
            _, key_size, before_size, after_size = _ITEM.unpack_from(copy, at)
            key = copy[at + 16:(at := at + 16 + key_size)]
            before = None if before_size < 0 else copy[at:(at := at + before_size)]
            after = None if after_size < 0 else copy[at:(at := at + after_size)]
            changes.append(_new(Update, (key, before, after)))
        return _new(UpdateEvent, (sequence, unix_us, changes))
