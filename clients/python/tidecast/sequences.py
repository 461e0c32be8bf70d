"""Sequence numbers that know their book, and those that a client has shown."""
from __future__ import annotations

import collections
import functools
import operator
import re
from typing import Any

_FIRST_RESTORED = 2**49  # A lower number needs no book.
_LEAST_PROMOTION_GAP = 2**36
_TEXT = re.compile(r"(?:([0-9a-fA-F]{16}):)?([0-9]{1,16})")


class SequenceNumber(int):
    """An int that knows its book, since two books may give one number to different writes.

    A plain int is a bare number, which a restored cluster refuses unless it inherited it. So keep this type,
    or its `text`.
    """

    __slots__ = ()
    book = 0  # Each book has a subclass, so that a number needs no dictionary.

    @property
    def text(self) -> str:
        """book:number, as RESP takes it."""
        return text_of(self)

    @staticmethod
    def parse(text: str) -> SequenceNumber:
        """Takes that, a bare number's digits, or a feed's cursor."""
        if not (found := _TEXT.fullmatch(text)):
            raise ValueError(f"{text[:64]!r} is not a sequence number, which looks like 5f3c0e9a71d2b846:12")
        return of_book(found[1] or 0)(found[2])

    def __reduce__(self) -> tuple[Any, ...]:
        return SequenceNumber.parse, (self.text,)


@functools.lru_cache(64)
def of_book(book: int | str) -> type[SequenceNumber]:
    number = book if isinstance(book, int) else int(book or "0", 16)
    return type("SequenceNumber", (SequenceNumber,), {"__slots__": (), "book": number})


def book_of(number: int) -> int:
    return number.book if isinstance(number, SequenceNumber) else 0


def text_of(number: int) -> str:
    book = book_of(number)
    return f"{book:016x}:{number:d}" if book else str(operator.index(number))


def to_send(number: int, own_book: str) -> int:
    """A number that this cluster gave, with its book only if it needs that."""
    return of_book(own_book)(number) if number >= _FIRST_RESTORED else int(number)


class NumbersShown:
    """What a client has shown its program, and so what its reads must reflect.

    A signal handler or another thread may show a number during any call, so none comes between a comparison
    and its assignment.
    """

    def __init__(self) -> None:
        self.highest = 0
        self._read: set[int] = set()  # Several only if a signal handler has read in the middle of a read.
        # Those that no read has checked. Only a promotion discards one, and then also the later ones in its
        # stretch of numbers. So the highest of each stretch stands for the rest.
        self._acknowledged: dict[int, int] = collections.defaultdict(int)
        self._last_acknowledged = 0

    def on_acknowledged(self, number: int) -> None:
        """From a write, a failed guard, a claim, a feed or a mirror."""
        if number != self._last_acknowledged and number:
            stretch = number // _LEAST_PROMOTION_GAP
            if number > self._acknowledged[stretch]:
                self._acknowledged[stretch] = number
            if number > self.highest:
                self.highest = number
            self._last_acknowledged = number

    def to_check(self) -> set[int]:
        """`highest` may have risen over any of these after it was discarded."""
        return {self.highest, *self._read, *self._acknowledged.copy().values()}

    def on_served(self, checked: set[int], number: int) -> None:
        self._read.add(number)
        if number > self.highest:
            self.highest = number
        self._forget(checked - {number})

    def on_discarded(self, checked: set[int], number: int) -> None:
        """The program is told once. Carrying a discarded number on would refuse every later read."""
        self._forget({each for each in checked if each <= number})
        if number == self.highest:
            self.highest = 0

    def _forget(self, numbers: set[int]) -> None:
        self._read -= numbers
        for number in numbers:
            if self._acknowledged[stretch := number // _LEAST_PROMOTION_GAP] == number:
                self._acknowledged[stretch] = 0
