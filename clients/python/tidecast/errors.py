from typing import Literal, NoReturn

from .results import Outcome


class Error(Exception):
    """The base of this package's errors. By itself, it is one that a retry will not cure."""


class Unavailable(Error):
    """No primary answered in time. Pending writes stay pending, and the next call tries again."""


class Discarded(Error):
    """A write that was acknowledged is lost, since the other site was promoted without it.

    If it was this client's own, no pending write is applied there, and the client never writes again.
    """


class _WriteError(Error):
    """It has no __init__(), in which a signal handler could raise, and so lose the outcome."""

    args: tuple[Outcome]

    @property
    def outcome(self) -> Outcome:
        return self.args[0]


class NotApplied(_WriteError):
    """A write changed nothing."""


class Fenced(NotApplied):
    """Another client has claimed this name. This client can never write again."""


class InDoubt(_WriteError):
    """A write was refused, but a copy sent on a lost connection may be applied, or may have been."""


class Refused(Error):
    """No node served a read. `reason` is one word: a STALE reason, behind, discarded, too_old, needs_book
    or unreachable.

    It is bad_cursor if a listing must start again, and no_pattern or no_room if no node can find a group.
    It is no_layout or no_field if a field that was read is not declared.
    """

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.reason = reason


class Refusal:
    """What a batch has for a refused query. It is false, and to use it as a reading raises Refused."""

    __slots__ = ("reason", "age")

    def __init__(self, reason: str, age_us: int) -> None:
        self.reason = reason
        self.age = age_us / 1e6

    def __bool__(self) -> Literal[False]:
        return False

    def __repr__(self) -> str:
        return f"Refusal({self.reason!r})"

    def _refuse(self) -> NoReturn:
        raise Refused(self.reason)

    __iter__ = _refuse
    sequence = values = fields = property(_refuse)


class FeedBroken(Error):
    """A feed cannot go on from that cursor or file, now or later.

    `reason` is one word: gone, discarded, other_book, misfit, bad_cursor or bad_file.
    """

    def __init__(self, text: str, reason: str) -> None:
        super().__init__(text, reason)
        self.reason = reason

    def __str__(self) -> str:
        return str(self.args[0])
