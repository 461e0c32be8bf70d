"""What can be read: a node's table in shared memory, a mirror, and the reads that a Client has too."""
from __future__ import annotations

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

from . import _core
from .errors import Refusal
from .results import Data, FieldReading, GroupPage, Reading, RecordPage, RecordReading

_Self = TypeVar("_Self")


def age_limit(max_age: float | None) -> float:
    """Only None and zero give 0, which sets no limit."""
    if max_age is not None and not max_age >= 0:
        raise ValueError("max_age cannot be negative")
    return max(max_age, 1e-6) if max_age else 0


class Source:
    """Threads may share it, and their reads run side by side."""

    _native: _core.Source

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._native.close()

    def read(self, *keys: Data, after: int = 0) -> Reading:
        """State no older than `after`, or than a Client's `sequence`. Raises Refused."""
        return self._native.read(keys, after)

    def read_ranges(self, *ranges: tuple[Data, int, int], after: int = 0) -> Reading:
        """The same for chosen bytes, each range a key, an offset and a length. It may come back short."""
        return self._native.read_ranges(ranges, after)

    def read_fields(self, *fields: tuple[Data, str] | Data, after: int = 0) -> FieldReading:
        """The same for declared fields, each a key and a name, or a key whose layout is one number."""
        return self._native.read_fields(fields, after)

    def read_records(self, *keys: Data, after: int = 0) -> RecordReading:
        """The same for all the fields of these keys."""
        return self._native.read_records(keys, after)

    def read_batch(self, queries: Iterable[Iterable[tuple[Data, int, int] | Data]],
                   after: int | Iterable[int] = 0) -> list[Reading | Refusal]:
        """Makes up to 16,384 reads at once. Each query lists keys or ranges, and gets its own result.

        `after` is one number for all of them, or has one for each.
        """
        return self._native.read_batch(queries, after)

    def read_fields_batch(self, queries: Iterable[Iterable[tuple[Data, str] | Data]],
                          after: int | Iterable[int] = 0) -> list[FieldReading | Refusal]:
        """The same for queries that list fields, as read_fields() takes them."""
        return self._native.read_fields_batch(queries, after)

    def keys(self, prefix: Data = b"") -> Iterator[bytes]:
        """Yields the keys that start with `prefix`, in no order, and once each. Raises Refused.

        A key that exists from the first to the last is among them.
        """
        place = seal = 0
        while True:
            keys, place, seal = self._native.list(prefix, place, seal)
            yield from keys
            if not place:
                return


class NodeSource(Source):
    """It reads a node's table, so unlike a Mirror it can also find that node's groups."""

    _native: _core.NodeSource

    def find(self, pattern: Data, *parts: Data, cursor: Data = b"", after: int = 0) -> GroupPage:
        """The keys that match a node's pattern, such as "pos:?:*", with `parts` in place of each ?.

        A group of up to 1,000 keys comes whole, and a larger one in pages. Raises Refused.
        """
        return self._native.find(pattern, parts, cursor, after)

    def find_records(self, pattern: Data, *parts: Data, cursor: Data = b"", after: int = 0) -> RecordPage:
        """The same with their fields."""
        return self._native.find_records(pattern, parts, cursor, after)


class Reader(NodeSource):
    """The local reader. It follows its node through restarts and reloads.

    A read whose `age` would pass `max_age` counts as stale.
    With `servers`, a read that its own node refuses as stale or behind goes to another node, within
    `fallback_timeout` in all, and no read returns a number below an earlier one. The login is as in Client.
    """

    _native: _core.Reader

    def __init__(self, table: str | os.PathLike[str], patience: float | None = None, *,
                 max_age: float | None = None, servers: Sequence[str] | None = None, user: str = "default",
                 password: str | None = None, tls_ca: str | os.PathLike[str] | None = None,
                 fallback_timeout: float = 0.01) -> None:
        if servers is None:
            self._native = _core.open_reader(os.fsencode(table), patience, age_limit(max_age))
        else:
            self._native = _core.open_fallback_reader(os.fsencode(table), patience, servers, user,
                                                      password or "", os.fsencode(tls_ca or ""),
                                                      fallback_timeout, age_limit(max_age))

    @property
    def trouble(self) -> str:
        """Why it has no other node to ask just now. Empty if it has one."""
        return self._native.trouble()

    def wait(self, key: Data, value: Data | None, timeout: float | None = None) -> Reading | None:
        """Sleeps until the key does not have that value, and returns that read. None at the timeout.

        Raises Refused as soon as a read is refused. It can miss a change that is undone at once.
        """
        return self._native.wait([key], [value], timeout)

    def wait_any(self, values: Mapping[Any, Data | None], timeout: float | None = None) -> Reading | None:
        """The same for several keys, each with its value."""
        return self._native.wait(values, values.values(), timeout)


class Mirror(Source):
    """A copy of some prefixes in this process, which holds only acknowledged writes.

    Beyond its staleness bound a read raises Refused, and for a key outside its prefixes ValueError.
    """

    _native: _core.Mirror

    def __init__(self, core: _core.Mirror) -> None:
        self._native = core

    def save(self) -> None:
        """Replaces the file with the present state, atomically and durably."""
        self._native.save()

    @property
    def trouble(self) -> str:
        """What keeps its own threads from following or saving. Empty if nothing does."""
        return self._native.trouble()
