"""Reads a node's table straight from shared memory, through the C library."""
from __future__ import annotations

import contextlib
import ctypes
import functools
import os
import struct
from collections.abc import Callable, Iterator, Sequence
from ctypes import POINTER, c_char_p, c_int64, c_size_t, c_uint64, c_void_p
from pathlib import Path

from .errors import Error, Refused
from .replicas import Reading
from .write import Data

_WHOLE = 2**32 - 1
_INVALID = 4
_DAY = 86400  # The longest patience.
# tidecast_range, and the fields of tidecast_reading
_RANGE = struct.Struct("QQII")
_ReadingFields = c_uint64 * 7
_Result = Sequence[Sequence[int]]


@functools.cache
def _library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL("libtidecast_c.so.0")
    except OSError as error:
        raise Error(f"local reads need Tidecast's C library, from its Debian package or clients/cpp: {error}")
    reading = POINTER(_ReadingFields)
    for call, result, arguments in [
        (library.tidecast_error, c_char_p, []),
        (library.tidecast_reader_open, c_void_p, [c_char_p]),
        (library.tidecast_reader_close, None, [c_void_p]),
        (library.tidecast_reader_set_patience, None, [c_void_p, c_int64]),
        (library.tidecast_reader_read, reading, [c_void_p, c_uint64, c_char_p, c_size_t]),
        (library.tidecast_reader_list, reading, [c_void_p, c_char_p, c_size_t, c_uint64]),
    ]:
        call.restype, call.argtypes = result, arguments  # type: ignore[assignment]
    return library


def _to_bytes(key: Data) -> bytes:
    return key.encode() if isinstance(key, str) else bytes(memoryview(key))


class Reader:
    """The local reader. It follows its node through restarts and reloads. Threads may share it."""

    def __init__(self, table: str | os.PathLike[str], patience: float | None = None) -> None:
        self._library = _library()
        self._table = Path(os.fsdecode(table)).absolute()
        self._patience = patience
        self._is_closed = False
        # A call takes a C reader from here, or opens another, and has it to itself. A lock would do for
        # threads, but a child could be forked with it held.
        self._idle = [self._open()]

    def __enter__(self) -> Reader:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        with contextlib.suppress(IndexError):
            while True:
                self._library.tidecast_reader_close(self._idle.pop())

    def read(self, *keys: Data, after: int = 0) -> Reading:
        """State no older than `after`. Raises Refused."""
        return self.read_ranges(*[(key, 0, _WHOLE) for key in keys], after=after)

    def read_ranges(self, *ranges: tuple[Data, int, int], after: int = 0) -> Reading:
        """The same for chosen bytes, each range a key, an offset and a length. It may come back short."""
        if not 0 <= after < 2**64:
            raise ValueError(f"{after} is not a sequence number")
        keys = [_to_bytes(key) for key, _, _ in ranges]
        joined = ctypes.create_string_buffer(b"".join(keys))
        address, packed = ctypes.addressof(joined), []
        for key, (_, offset, length) in zip(keys, ranges):
            packed.append(_RANGE.pack(address, len(key), offset, length))
            address += len(key)
        return self._call(self._library.tidecast_reader_read, after, b"".join(packed), len(keys))[0]

    def keys(self, prefix: Data = b"") -> Iterator[bytes]:
        """Yields the keys that start with `prefix`, as Client.keys() does."""
        start, cursor = _to_bytes(prefix), 0
        while True:
            page, cursor = self._call(self._library.tidecast_reader_list, start, len(start), cursor)
            yield from (key for key in page.values if key is not None)
            if cursor == 0:
                return

    def _open(self) -> int:
        if self._is_closed:
            raise ValueError("the reader is closed")
        handle: int = self._library.tidecast_reader_open(os.fsencode(self._table))
        if not handle:
            raise self._failure()
        if self._patience is not None:
            self._library.tidecast_reader_set_patience(handle, int(min(self._patience, _DAY) * 1e6))
        return handle

    def _call(self, function: Callable[..., _Result], *arguments: object) -> tuple[Reading, int]:
        try:
            handle = self._idle.pop()
        except IndexError:
            try:
                handle = self._open()
            except Error as error:  # The file opened before, so its node is gone or is making a new one.
                raise Refused("unreachable") from error
        try:
            return self._copy(function(handle, *arguments))
        finally:
            self._idle.append(handle)
            if self._is_closed:
                self.close()

    def _failure(self) -> Error:
        return Error(self._library.tidecast_error().decode(errors="replace"))

    def _copy(self, result: _Result) -> tuple[Reading, int]:
        if not result:
            raise self._failure()
        refusal, sequence, cursor, reason, reason_size, values, count = result[0][:]
        if refusal:
            word = ctypes.string_at(reason, reason_size).decode()
            raise ValueError(word) if refusal == _INVALID and word != "bad_cursor" else Refused(word)
        places = struct.iter_unpack("QQ", ctypes.string_at(values, 16 * count))
        return Reading(sequence, [ctypes.string_at(at, size) if at else None for at, size in places]), cursor
