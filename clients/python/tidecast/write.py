"""One atomic write, and what became of it."""
from __future__ import annotations

import enum
import functools
import operator
import struct
from typing import NamedTuple

from .sequences import SequenceNumber, text_of

Data = bytes | str  # Text is sent as UTF-8.

_INT64 = struct.Struct("<q")
_MAX_INTEGER = 2**53


def encode_int64(number: int) -> bytes:
    """The eight bytes that add(), at_most() and at_least() work on."""
    return _INT64.pack(number)


def int64_at(value: bytes, offset: int = 0) -> int:
    """Raises ValueError if those eight bytes are beyond 2^53 from zero, as text and doubles are."""
    number: int = _INT64.unpack_from(value, offset)[0]
    if abs(number) > _MAX_INTEGER:
        raise ValueError(f"{_INT64.pack(number)!r} is text, or else no int64 within 2^53 of zero: "
                         "store numbers with put_int()")
    return number


def to_bytes(data: object) -> bytes:
    """Many numbers, such as NumPy's, have a buffer too. Their bytes are not what the caller means."""
    if isinstance(data, str):
        return data.encode()
    if isinstance(data, (bytes, bytearray, memoryview)):
        return bytes(data)
    raise TypeError(f"expected bytes or str, not {type(data).__name__}: store numbers with put_int()")


def encode_word(word: Data) -> bytes:
    if isinstance(word, str):
        word = word.encode()
    elif not isinstance(word, bytes):
        word = to_bytes(word)
    return b"$%d\r\n%b\r\n" % (len(word), word)


def encode_number(number: int) -> bytes:
    digits = b"%d" % operator.index(number)  # A float is refused, not rounded.
    return b"$%d\r\n%b\r\n" % (len(digits), digits)


_encode_offset = functools.lru_cache(1024, typed=True)(encode_number)
_PUT, _DEFAULT, _REMOVE, _PATCH, _ADD, _ATMOST, _ATLEAST, _EQUALS, _UNCHANGED, _ABSENT = map(
    encode_word, "PUT DEFAULT REMOVE PATCH ADD ATMOST ATLEAST EQUALS UNCHANGED ABSENT".split())
_ATMOSTKEY, _ATLEASTKEY, _PUTINT, _DEFAULTINT, _PATCHINT = map(
    encode_word, "ATMOSTKEY ATLEASTKEY PUTINT DEFAULTINT PATCHINT".split())


class Write:
    """Clauses that run in order, all or none. Each method returns the Write. The node checks size limits."""

    __slots__ = ("words",)

    def __init__(self) -> None:
        self.words: list[bytes] = []

    def put(self, key: Data, value: Data) -> Write:
        self.words += _PUT, encode_word(key), encode_word(value)
        return self

    def put_default(self, key: Data, value: Data) -> Write:
        """Sets the value only if the key is missing."""
        self.words += _DEFAULT, encode_word(key), encode_word(value)
        return self

    def remove(self, key: Data) -> Write:
        self.words += _REMOVE, encode_word(key)
        return self

    def patch(self, key: Data, offset: int, data: Data) -> Write:
        self.words += _PATCH, encode_word(key), _encode_offset(offset), encode_word(data)
        return self

    def put_int(self, key: Data, number: int) -> Write:
        """This and the next two store the int64 that add() and the guards work on."""
        self.words += _PUTINT, encode_word(key), encode_number(number)
        return self

    def put_default_int(self, key: Data, number: int) -> Write:
        self.words += _DEFAULTINT, encode_word(key), encode_number(number)
        return self

    def patch_int(self, key: Data, offset: int, number: int) -> Write:
        self.words += _PATCHINT, encode_word(key), _encode_offset(offset), encode_number(number)
        return self

    def add(self, key: Data, offset: int, delta: int) -> Write:
        """Adds to the little-endian int64 at `offset`."""
        self.words += _ADD, encode_word(key), _encode_offset(offset), encode_number(delta)
        return self

    def at_most(self, key: Data, offset: int, most: int) -> Write:
        self.words += _ATMOST, encode_word(key), _encode_offset(offset), encode_number(most)
        return self

    def at_least(self, key: Data, offset: int, least: int) -> Write:
        self.words += _ATLEAST, encode_word(key), _encode_offset(offset), encode_number(least)
        return self

    def at_most_key(self, key: Data, offset: int, bound_key: Data, bound_offset: int) -> Write:
        """As at_most(), against the int64 that `bound_key` holds when the write is decided."""
        self.words += (_ATMOSTKEY, encode_word(key), _encode_offset(offset),
                       encode_word(bound_key), _encode_offset(bound_offset))
        return self

    def at_least_key(self, key: Data, offset: int, bound_key: Data, bound_offset: int) -> Write:
        self.words += (_ATLEASTKEY, encode_word(key), _encode_offset(offset),
                       encode_word(bound_key), _encode_offset(bound_offset))
        return self

    def equals(self, key: Data, offset: int, data: Data) -> Write:
        """Compares up to 64 bytes."""
        self.words += _EQUALS, encode_word(key), _encode_offset(offset), encode_word(data)
        return self

    def unchanged(self, key: Data, sequence: int) -> Write:
        self.words += _UNCHANGED, encode_word(key), encode_word(text_of(sequence))
        return self

    def absent(self, key: Data) -> Write:
        self.words += _ABSENT, encode_word(key)
        return self


class Status(enum.Enum):
    APPLIED = enum.auto()
    GUARD_FAILED = enum.auto()  # This uses up the request number, like APPLIED. The rest do not.
    FULL = enum.auto()
    REJECTED = enum.auto()  # `reason` is the node's error.
    SKIPPED = enum.auto()  # It was pipelined behind a write that was FULL or REJECTED.
    UNKNOWN = enum.auto()  # Refused, but a copy sent on a lost connection may be applied, or may have been.
    FENCED = enum.auto()  # Another client has claimed this name. Every later write is fenced too.


class Outcome(NamedTuple):
    """True if the write was applied."""

    status: Status
    request: int = 0  # Its number among this client's writes.
    sequence: SequenceNumber = SequenceNumber()  # When applied.
    clause: int = 0  # Which guard failed, counting the Write's clauses from 0.
    reason: str = ""  # For a guard, one word such as "limit" or "missing".

    def __bool__(self) -> bool:
        return self.status is Status.APPLIED
