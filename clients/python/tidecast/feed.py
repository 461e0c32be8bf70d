"""The acknowledged writes to some prefixes."""
from __future__ import annotations

import functools
from collections.abc import Iterator
from typing import Any, Generic, TypeVar

from . import _core
from .results import ChangeEvent, SequenceNumber, UpdateEvent
from .sources import Mirror

_Event = TypeVar("_Event", ChangeEvent, UpdateEvent)
_Self = TypeVar("_Self")


class Feed(Generic[_Event]):
    """Gives each acknowledged write once, whole and in order. Iterating waits for them until it is closed.

    Another thread, or a signal handler, may close it. If a handler may raise, iterate, or give next() a list.
    """

    def __init__(self, core: _core.Feed[_Event]) -> None:
        self._native: _core.Feed[_Event] = core

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[_Event]:
        return iter(functools.partial(self._native.next, None, None), None)

    def close(self) -> None:
        self._native.close()

    @property
    def cursor(self) -> str:
        """For going on after all the writes that it has given. It also moves while next() gives None."""
        return self.sequence.text

    @property
    def sequence(self) -> SequenceNumber:
        """The number in that cursor."""
        return self._native.sequence()

    def next(self, timeout: float | None = None, *, into: list[_Event] | None = None) -> _Event | None:
        """The next write, or None if none comes in time, or if the feed is closed meanwhile.

        Raises FeedBroken. Raises Unavailable once it has waited for the client's timeout with no node
        answering, after which it may be called again.

        A signal handler's exception can strike the caller just as this returns. So the write is also appended
        to `into`, where it is if and only if the cursor has passed it.
        """
        if not self._native.is_open():
            raise ValueError("the feed is closed")
        [event] = map(self._native.next, [timeout], [into])  # As in client.py.
        return event


class ChangeFeed(Feed[ChangeEvent]):
    """A feed of puts, patches and removals."""


class ValueFeed(Feed[UpdateEvent]):
    """A feed of whole values, which come from a `mirror` that moves on with each write that it gives.

    Other threads may read that. Save it only when the program has stored a cursor after the last write.
    """

    _native: _core.ValueFeed

    def __init__(self, core: _core.ValueFeed) -> None:
        super().__init__(core)
        self.mirror = Mirror(core.mirror())

    def close(self) -> None:
        super().close()
        self.mirror.close()

    def contents(self) -> Iterator[tuple[bytes, Any]]:
        """Yields each key and its value at `cursor`, however old that is: what a new consumer starts from."""
        page, first = 0, self.sequence
        while True:
            items, page, sequence = self._native.contents(page)
            if sequence != first:
                raise RuntimeError("the feed has moved on")
            yield from items
            if page == 0:
                return
