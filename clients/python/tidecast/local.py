"""Reads that need no network: of a node's table in shared memory, or of a mirror."""
from __future__ import annotations

import ctypes
import functools
import os
import struct
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar

from .errors import Error, Refused
from .library import Handle, ListCursor, ReadingPointer, bytes_array, copy_reading, failure, library, slices
from .replicas import GroupPage, Reading
from .sequences import book_of
from .write import Data, to_bytes

_WHOLE = 2**32 - 1
_DAY = 86400  # The longest patience.
_RANGE = struct.Struct("QQII")  # tidecast_range
_copy_page = functools.partial(copy_reading, may_lack=False)

_Self = TypeVar("_Self")
_Result = TypeVar("_Result")


def _check_sequence(number: int) -> None:
    if not 0 <= number < 2**64:
        raise ValueError(f"{number} is not a sequence number")


class LocalSource:
    """The reads that a Reader and a Mirror have in common."""

    def __init__(self, read: Callable[..., Any], page: Callable[..., Any]) -> None:
        self._read, self._page = read, page
        self._is_closed = False
        # A call takes a C object from here, or opens another, and has it to itself. A lock would do for
        # threads, but a child could be forked with it held.
        self._idle: list[Handle] = []

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._idle.clear()

    def read(self, *keys: Data, after: int = 0) -> Reading:
        """State no older than `after`. Raises Refused."""
        return self.read_ranges(*[(key, 0, _WHOLE) for key in keys], after=after)

    def read_ranges(self, *ranges: tuple[Data, int, int], after: int = 0) -> Reading:
        """The same for chosen bytes, each range a key, an offset and a length. It may come back short."""
        _check_sequence(after)
        keys = [to_bytes(key) for key, _, _ in ranges]
        joined = ctypes.create_string_buffer(b"".join(keys))
        address, packed = ctypes.addressof(joined), []
        for key, (_, offset, length) in zip(keys, ranges):
            packed.append(_RANGE.pack(address, len(key), offset, length))
            address += len(key)
        return self._call(self._copy, self._read, after, book_of(after), b"".join(packed), len(keys))[0]

    def keys(self, prefix: Data = b"") -> Iterator[bytes]:
        """Yields the keys that start with `prefix`, as Client.keys() does."""
        start, cursor = to_bytes(prefix), (0, 0)
        while True:
            page, cursor = self._call(self._copy, self._page, start, len(start), *cursor)
            yield from (key for key in page.values if key is not None)
            if cursor == (0, 0):
                return

    def _copy(self, result: Any) -> tuple[Reading, ListCursor]:
        return copy_reading(result)

    def _open_another(self) -> Handle:
        raise NotImplementedError

    def _call(self, copy: Callable[[Any], _Result], function: Callable[..., Any],
              *arguments: object) -> _Result:
        try:
            handle = self._idle.pop()
        except IndexError:
            if self._is_closed:
                raise ValueError(f"the {type(self).__name__.lower()} is closed") from None
            handle = self._open_another()
        try:
            return copy(function(handle, *arguments))
        finally:
            self._idle.append(handle)
            del handle  # A traceback would keep it open.
            if self._is_closed:
                self.close()


class Reader(LocalSource):
    """The local reader. It follows its node through restarts and reloads. Threads may share it."""

    def __init__(self, table: str | os.PathLike[str], patience: float | None = None) -> None:
        super().__init__(library().tidecast_reader_read2, library().tidecast_reader_list2)
        self._table = Path(os.fsdecode(table)).absolute()
        self._patience = patience
        self._idle.append(self._open())

    def find(self, pattern: Data, *parts: Data, cursor: Data = b"", after: int = 0) -> GroupPage:
        """A page of a group, as Client.find() gives. Raises Refused."""
        _check_sequence(after)
        text, start = to_bytes(pattern), to_bytes(cursor)
        if b"\0" in text:
            raise ValueError("a pattern cannot hold a zero character")
        page, (has_more, _) = self._call(_copy_page, library().tidecast_reader_find2, after, book_of(after),
                                         text, bytes_array(map(to_bytes, parts)), len(parts), start,
                                         len(start))
        return GroupPage.of_pairs(page.sequence, has_more, page.values)

    def wait(self, key: Data, value: Data | None, timeout: float | None = None) -> Reading | None:
        """Sleeps until the key does not have that value, and returns that read. None at the timeout.

        Raises Refused as soon as a read is refused. It can miss a change that is undone at once.
        """
        return self.wait_any({to_bytes(key): value}, timeout)

    def wait_any(self, values: Mapping[Any, Data | None], timeout: float | None = None) -> Reading | None:
        """The same for several keys, each with its value."""
        keys, known = bytes_array(map(to_bytes, values)), bytes_array(values.values())
        reading = ReadingPointer()

        def copy(has_changed: int, result: Any = reading) -> Reading | None:
            if has_changed < 0:
                raise failure()
            return copy_reading(result)[0] if has_changed else None

        for most in slices(timeout):
            if changed := self._call(copy, library().tidecast_reader_wait, keys, known, len(keys), most,
                                     ctypes.byref(reading)):
                return changed
        return None

    def _open(self) -> Handle:
        handle = Handle(library().tidecast_reader_open(os.fsencode(self._table)),
                        library().tidecast_reader_close)
        if self._patience is not None:
            library().tidecast_reader_set_patience(handle, int(min(self._patience, _DAY) * 1e6))
        return handle

    def _open_another(self) -> Handle:
        try:
            return self._open()
        except Error as error:  # The file opened before, so its node is gone or is making a new one.
            raise Refused("unreachable") from error
