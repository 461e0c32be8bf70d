"""What calls return. The compiled module makes these by position, so their order is that of core/values.cpp,
and an enum's is that of C++."""
from __future__ import annotations

import enum
from typing import Any, NamedTuple

from . import _core

Data = bytes | str  # Text is sent as UTF-8.
# A key's fields by name: each an int, a str or bytes, or None if the record is older than the field.
Record = dict[str, Any]


class SequenceNumber(int):
    """An int that knows its book, since two books may give one number to different writes.

    A plain int is a bare number, which a restored cluster refuses unless it inherited it. So keep this type,
    or its `text`.
    """

    __slots__ = ()
    book = 0

    @property
    def text(self) -> str:
        """book:number, as RESP takes it."""
        return _core.number_text(self)

    @staticmethod
    def parse(text: str) -> SequenceNumber:
        """Takes that, a bare number's digits, or a feed's cursor."""
        return _core.parse_number(text)

    def __reduce__(self) -> tuple[Any, ...]:
        return SequenceNumber.parse, (self.text,)


class Status(enum.Enum):
    APPLIED = enum.auto()
    GUARD_FAILED = enum.auto()  # This uses up the request number, like APPLIED. The rest do not.
    FULL = enum.auto()
    REJECTED = enum.auto()  # `reason` is the node's error.
    SKIPPED = enum.auto()  # It was pipelined behind a write that was FULL or REJECTED.
    UNKNOWN = enum.auto()  # Refused, but a copy sent on a lost connection may be applied, or may have been.
    FENCED = enum.auto()  # Another client has claimed this name. Every later write is fenced too.


_APPLIED = Status.APPLIED  # An enum's members are slow to look up.


class Explanation(NamedTuple):
    """What a failed clause was looking at."""

    key: bytes
    field: str  # Its name, the digits of an offset, or empty.
    found: int | str | bytes | None  # This and the next are None unless a comparison failed.
    bound: int | str | bytes | None
    bound_key: bytes | None  # If the bound was a stored one.
    bound_field: str


class _Outcome(NamedTuple):
    status: Status
    request: int = 0  # Its number among this client's writes.
    sequence: SequenceNumber = SequenceNumber()  # When applied.
    clause: int = 0  # Which guard failed, counting the Write's clauses from 0.
    reason: str = ""  # For a guard, one word such as "limit" or "missing".


class Outcome(_Outcome):
    """True if the write was applied. The two below are no items of the tuple."""

    explanation: Explanation | None = None  # For a guard, unless the reply to its first copy was lost.
    skipped_ifs: tuple[int, ...] = ()  # When applied: which of the write's only_if() skipped, from 0.

    def __bool__(self) -> bool:
        return self.status is _APPLIED


class _Aged:
    """How long before a read its node last heard the primary, in seconds. It is no item of the tuple."""

    age = 0.0

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError("a reading cannot be changed")  # Those of one age share their dictionary.


class _Reading(NamedTuple):
    sequence: SequenceNumber
    values: list[bytes | None]  # One for each key or range: the state at `sequence`.


class _GroupPage(NamedTuple):
    sequence: SequenceNumber
    members: dict[bytes, bytes]  # Up to 1,000 keys of a group, in order, with their values at `sequence`.
    cursor: bytes  # For the next page, on any node. Empty after the last.


class _FieldReading(NamedTuple):
    sequence: SequenceNumber
    fields: list[Any]  # As in a Record. None too if the key does not exist.


class _RecordReading(NamedTuple):
    sequence: SequenceNumber
    records: list[Record | bytes | None]  # Bytes if the key has no layout, and None if it does not exist.


class _RecordPage(NamedTuple):
    sequence: SequenceNumber
    members: dict[bytes, Record | bytes]
    cursor: bytes


class Reading(_Reading, _Aged):
    pass


class GroupPage(_GroupPage, _Aged):
    pass


class FieldReading(_FieldReading, _Aged):
    pass


class RecordReading(_RecordReading, _Aged):
    pass


class RecordPage(_RecordPage, _Aged):
    pass


class Kind(str, enum.Enum):
    PUT = "put"
    PATCH = "patch"
    REMOVE = "remove"


class Change(NamedTuple):
    """One step of a write. Apply them in order, since several may name one key.

    In a feed of records, `data` is a Record if the key had a layout. That of a patch has only the fields that
    it sets, and part of a BYTES field is an offset in that, and bytes.
    """
    kind: Kind
    key: bytes
    offset: int  # Of a patch, in the value.
    data: Any  # The value of a put, or the bytes of a patch.


class Update(NamedTuple):
    """All that a write did to one key. A value is None if the key does not exist.

    Otherwise it is bytes, or in a feed of records, a Record if the key has a layout.
    """
    key: bytes
    before: Any
    after: Any


class ChangeEvent(NamedTuple):
    sequence: SequenceNumber
    unix_us: int
    changes: list[Change]


class UpdateEvent(NamedTuple):
    sequence: SequenceNumber
    unix_us: int
    changes: list[Update]
