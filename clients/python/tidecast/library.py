"""The C library, which local reads, feeds and mirrors go through."""
from __future__ import annotations

import ctypes
import functools
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from ctypes import POINTER, c_char_p, c_int, c_int64, c_size_t, c_uint64, c_void_p

from .errors import Error, FeedBroken, Refused, Unavailable
from .replicas import Reading
from .sequences import of_book
from .write import Data, to_bytes

_INVALID = 4
_MANY_VALUES = 8  # So many are copied sooner all at once.
_LONGEST_CALL = 0.05  # Python runs signal handlers only between calls.
ReadingPointer = POINTER(c_uint64 * 9)  # To the first fields of a tidecast_reading.
ListCursor = tuple[int, int]  # With its seal.


class _Bytes(ctypes.Structure):
    _fields_ = [("data", c_char_p), ("size", c_size_t)]


@functools.cache
def library() -> ctypes.CDLL:
    try:
        loaded = ctypes.CDLL("libtidecast_c.so.0")
    except OSError as error:
        raise Error("local reads, feeds and mirrors need Tidecast's C library, from its Debian package or "
                    f"clients/cpp: {error}")
    read = [c_void_p, c_uint64, c_uint64, c_char_p, c_size_t]
    page = [c_void_p, c_char_p, c_size_t, c_uint64, c_uint64]
    prefixes = [c_void_p, c_void_p, c_size_t]
    calls: list[tuple[str, object, Sequence[object]]] = [
        ("error", c_char_p, []),
        ("error_broken", c_char_p, []),
        ("reader_open", c_void_p, [c_char_p]),
        ("reader_close", None, [c_void_p]),
        ("reader_set_patience", None, [c_void_p, c_int64]),
        ("reader_read2", ReadingPointer, read),
        ("reader_list2", ReadingPointer, page),
        ("reader_find2", ReadingPointer,
         [c_void_p, c_uint64, c_uint64, c_char_p, c_void_p, c_size_t, c_char_p, c_size_t]),
        ("reading_copy", c_size_t, [c_void_p, c_void_p, c_size_t]),
        ("reader_wait", c_int, [c_void_p, c_void_p, c_void_p, c_size_t, c_int64, c_void_p]),
        ("client_open", c_void_p, [*[c_char_p] * 5, c_int64, c_int64]),
        ("client_share_nodes", c_int64, [c_void_p, c_char_p, c_void_p, c_size_t]),
        ("client_close", None, [c_void_p]),
        ("client_changes", c_void_p, [*prefixes, c_char_p]),
        ("client_follow", c_void_p, [*prefixes, c_char_p, c_char_p, c_int64]),
        ("client_mirror", c_void_p, [*prefixes, c_char_p, c_int64]),
        ("feed_close", None, [c_void_p]),
        ("feed_copy", c_int64, [c_void_p, c_uint64, c_int64, c_void_p, c_size_t]),
        ("feed_cursor", c_char_p, [c_void_p]),
        ("feed_contents", ReadingPointer, [c_void_p, c_uint64]),
        ("feed_mirror", c_void_p, [c_void_p]),
        ("mirror_session", c_void_p, [c_void_p]),
        ("mirror_close", None, [c_void_p]),
        ("mirror_read2", ReadingPointer, read),
        ("mirror_list2", ReadingPointer, page),
        ("mirror_save_taken", c_int, [c_void_p, c_uint64]),
        ("mirror_trouble", c_char_p, [c_void_p]),
    ]
    for name, result, arguments in calls:
        call = getattr(loaded, "tidecast_" + name)
        call.restype, call.argtypes = result, arguments
    return loaded


class Handle:
    """Owns an object of the library until the last reference goes, so none is freed under a running call."""

    def __init__(self, address: int | None, free: Callable[[int | None], object]) -> None:
        self._as_parameter_, self._free = address, free
        if not address:
            raise failure()

    def __del__(self) -> None:
        self._free(self._as_parameter_)


def failure() -> Error:
    """Of this thread's last call that failed."""
    text = library().tidecast_error().decode(errors="replace")
    if reason := library().tidecast_error_broken():
        return FeedBroken(text, reason.decode())
    return Unavailable(text) if library().tidecast_error_is_unavailable() else Error(text)


def bytes_array(items: Iterable[Data | None]) -> ctypes.Array[_Bytes]:
    texts = [None if item is None else to_bytes(item) for item in items]
    return (_Bytes * len(texts))(*[_Bytes(text, len(text or b"")) for text in texts])


def slices(timeout: float | None) -> Iterator[int]:
    """The timeouts, in microseconds, of short calls that together last that long."""
    left = float("inf") if timeout is None else timeout
    deadline = time.monotonic() + left
    while left > _LONGEST_CALL:
        yield int(_LONGEST_CALL * 1e6)
        left = deadline - time.monotonic()
    yield int(max(left, 0) * 1e6)


def copy_reading(result: Sequence[Sequence[int]], may_lack: bool = True) -> tuple[Reading, ListCursor]:
    """Also returns a listing's cursor. `may_lack` says whether a value may be missing."""
    if not result:
        raise failure()
    refusal, number, place, reason, reason_size, values, count, book, seal = result[0][:]
    if refusal:
        word = ctypes.string_at(reason, reason_size).decode()
        is_misuse = refusal == _INVALID and word not in ("bad_cursor", "needs_book", "too_old")
        raise ValueError(word) if is_misuse else Refused(word)
    sequence, cursor = of_book(book)(number), (place, seal)
    places = memoryview(ctypes.string_at(values, 16 * count)).cast("Q")
    starts, sizes = places[::2], places[1::2]
    if count < _MANY_VALUES or (may_lack and not all(starts)):
        return Reading(sequence, [ctypes.string_at(at, size) if at else None
                                  for at, size in zip(starts, sizes)]), cursor
    layout = _layout_of(sizes.tobytes())
    copy = bytearray(layout.size)
    library().tidecast_reading_copy(result, ctypes.byref(ctypes.c_char.from_buffer(copy)), layout.size)
    return Reading(sequence, [*layout.unpack(copy)]), cursor


@functools.lru_cache(64)
def _layout_of(sizes: bytes) -> struct.Struct:
    """Of a reading's copy. A book's keys and values have few sizes, so most layouts recur."""
    each = tuple(memoryview(sizes).cast("Q"))
    return struct.Struct("=40x" + "8x%ds" * len(each) % each + "16x")
