"""The reading half of a Client. It asks the first node that has not failed it lately."""
from __future__ import annotations

import math
import struct
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from .cluster import NOT_LIVE, Cluster
from .connection import Connection, ConnectionLost, ErrorReply
from .errors import Error, Refused
from .sequences import SequenceNumber, of_book

# A refusal costs a read one patience, and a frozen node costs it a whole read_timeout.
_SHUN_AFTER_REFUSAL = 0.1
_SILENCES_SHUNNED_AFTER_LOSS = 10
_SHUN_AFTER_NO_INDEX = 10  # A node gains a pattern, or room for it, only by a restart.
# A key, its size, the page's number and its book. No key is as long.
_PAGE_END = struct.Struct("<1024sQQQ")


class Reading(NamedTuple):
    sequence: SequenceNumber
    values: list[bytes | None]  # One for each key or range: the state at `sequence`.


class GroupPage(NamedTuple):
    sequence: SequenceNumber
    members: dict[bytes, bytes]  # Up to 1,000 keys of a group, in order, with their values at `sequence`.
    cursor: bytes  # For the next page, on any node. Empty after the last.

    @classmethod
    def of_pairs(cls, sequence: SequenceNumber, has_more: int, pairs: Sequence[Any]) -> GroupPage:
        cursor = _PAGE_END.pack(pairs[-2], len(pairs[-2]), sequence, sequence.book) if has_more else b""
        return cls(sequence, dict(zip(pairs[::2], pairs[1::2])), cursor)


def page_options(cursor: bytes) -> list[bytes | str]:
    """FIND's options for the page that follows a GroupPage's cursor, or a bare key."""
    if len(cursor) != _PAGE_END.size:
        return [b"FROM", cursor]
    key, size, number, book = _PAGE_END.unpack(cursor)
    return [b"FROM", key[:size], b"PAGE", of_book(book)(number).text]


class DiscardedNumber(Exception):
    """Its arguments are the index of the command whose number was, or may have been, and the reason."""


@dataclass
class _Course:
    """What one read has met so far."""

    pattern: bytes | None
    tries: float
    spent: int = 0
    has_tried_voter: bool = False
    reason: str = ""
    no_index: str = ""
    # A refused login or key, or an untrusted certificate, may be one node's fault.
    failure: Error | None = None
    tried: list[str] = field(default_factory=list)
    lost: list[str] = field(default_factory=list)  # They gave no answer, and may have the pattern.

    def refusal(self) -> Error:
        if self.reason and not (self.no_index and self.reason in NOT_LIVE):
            return Refused(self.reason)
        is_sure = self.no_index == "no_room" or (self.no_index and not self.lost)
        return self.failure or Refused(self.no_index if is_sure else "unreachable")


class Replicas:
    def __init__(self, cluster: Cluster, patience: float | None, tries: int, timeout: float) -> None:
        self._cluster, self._roster = cluster, cluster.roster
        self._patience = patience and min(patience, 60)  # A node takes no more.
        self._tries = max(tries, 1)
        self._timeout = timeout
        self._connections: dict[str, Connection] = {}
        self._shunned_until: dict[str, float] = {}
        self._lacks_until: dict[tuple[str, bytes | None], float] = {}  # The same, for finds of a pattern.
        self._lost_until: dict[str, float] = {}

    def read(self, commands: Sequence[Sequence[bytes]], least: int, keys: int | None,
             pattern: bytes | None = None) -> list[Any]:
        """The reply to the first command, if one node serves them all. It starts with a sequence number.

        Each command is given as its encoded words. The first asks for state no older than `least`, and for so
        many `keys`, or if that is None, for a listing or for a group of `pattern`.
        """
        encoded = [b"*%d\r\n%b" % (len(words), b"".join(words)) for words in commands]
        # A single node may have a find's pattern.
        course, is_last_hope = _Course(pattern, self._tries if pattern is None else math.inf), False
        while choice := self._choose(course):
            (server, is_last), began = choice, time.monotonic()
            course.tried.append(server)
            # When no node answers in time, it is more likely the client or its network that is slow.
            is_last_hope = (is_last_hope or is_last) and not course.reason
            timeout = max(self._cluster.silence, self._timeout) if is_last_hope else self._timeout
            try:
                replies = self._ask(server, encoded, timeout)
                if not _is_sound(replies, least, keys, pattern is not None):
                    raise self._connections.pop(server).malformed()
            except (ConnectionLost, Error) as error:
                self._take_loss(course, server, error, began)
                continue
            refused = [index for index, reply in enumerate(replies) if not isinstance(reply, list)]
            if not refused:
                self._lacks_until.pop((server, pattern), None)
                self._shunned_until.pop(server, None)
                self._lost_until.pop(server, None)
                served: list[Any] = replies[0]
                return served
            if (code := str(replies[refused[0]]).partition(" ")[0]) in ("DISCARDED", "TOOOLD"):
                raise DiscardedNumber(refused[0], "too_old" if code == "TOOOLD" else "discarded")
            self._take_refusal(course, server, str(replies[refused[0]]))
            if is_last_hope and str(replies[0]).startswith("NOINDEX"):
                # It was no hope, so the lost nodes are owed the longer wait.
                course.tried, course.lost = [each for each in course.tried if each not in course.lost], []
        raise course.refusal()

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()
        self._cluster.close()

    def _choose(self, course: _Course) -> tuple[str, bool] | None:
        """The next node, and whether it may be the last. A site that was not live comes after the other, but
        before the nodes that are lost.

        A read's last try goes to a voter, or a long list of replicas that all refuse would keep it from them.
        Then the other site gets one more, since it may have been promoted. These two go round the nodes from
        read to read, however rare reads are."""
        roster, now = self._roster, time.monotonic()
        roster.catch_up()
        is_extra, is_last = course.spent >= course.tries, course.spent + 1 >= course.tries
        if course.spent > course.tries or (is_extra and not roster.has_two_sites):
            return None
        untried = [server for server in roster.servers if server not in course.tried]
        if is_extra:
            here = {roster.id} if roster.id else {*map(roster.cluster_of, course.tried)} - {""}
            untried = [server for server in untried
                       if roster.cluster_of(server) not in here and now >= self._shunned_until.get(server, 0)]
        goes_round = is_last and course.spent > 0
        voters = roster.voters if goes_round and not is_extra and not course.has_tried_voter else ()

        def rank(server: str) -> tuple[float, ...]:
            return (roster.has_two_sites and now < self._lost_until.get(server, 0),
                    0 if is_extra else roster.avoided(server),
                    now < self._lacks_until.get((server, course.pattern), 0), server not in voters,
                    max(self._shunned_until.get(server, 0), 0 if goes_round else now))

        return (min(untried, key=rank), is_last or len(untried) == 1) if untried else None

    def _take_loss(self, course: _Course, server: str, error: Exception, began: float) -> None:
        """Old addresses must not keep a read from the present ones, so after the first, a quick loss costs no
        try."""
        if isinstance(error, Error):
            course.failure = error
        if isinstance(error, Error) or not course.spent or time.monotonic() - began >= self._timeout:
            self._spend(course, server)
        if began >= self._lacks_until.get((server, course.pattern), 0):
            course.lost.append(server)
        self._shun(server, _SILENCES_SHUNNED_AFTER_LOSS * self._cluster.silence)
        self._lost_until[server] = self._shunned_until[server]

    def _take_refusal(self, course: _Course, server: str, error: str) -> None:
        if error.startswith("NOINDEX"):
            is_full = course.no_index == "no_room" or error.startswith("NOINDEX no_room")
            course.no_index = "no_room" if is_full else "no_pattern"
            self._lacks_until[server, course.pattern] = time.monotonic() + _SHUN_AFTER_NO_INDEX
            return
        if error.startswith("NOPERM"):  # Its passwords file may be out of date.
            course.failure = Error(error)
            self._spend(course, server)
            return
        reason = _reason_to_try_another(error)
        self._shun(server, _SHUN_AFTER_REFUSAL)
        if is_elsewhere := reason in NOT_LIVE:
            self._roster.pass_over(server)
        # Finding out which site is live costs no try, and what the live one says matters more.
        if not is_elsewhere or course.reason:
            self._spend(course, server)
        if not is_elsewhere or not course.reason:
            course.reason = reason

    def _spend(self, course: _Course, server: str) -> None:
        course.spent += 1
        course.has_tried_voter |= server in self._roster.voters

    def _shun(self, server: str, seconds: float) -> None:
        self._shunned_until[server] = time.monotonic() + seconds

    def _ask(self, server: str, commands: list[bytes], timeout: float) -> list[Any]:
        # It is put back only once answered, so that an interrupted read's reply never reaches a later one.
        if kept := self._connections.pop(server, None):
            began = time.monotonic()
            try:
                replies = self._exchange(kept, commands, timeout)
                if not (_is_closed(kept, replies[0]) and self._cluster.has_choice(server)):
                    return replies
                self._connections.pop(server).close()  # Its name may lead to the other site too.
            except ConnectionLost:
                # Unless it was silent, it ended while it lay idle, and its node may have started again since.
                if time.monotonic() - began >= timeout:
                    raise
        return self._exchange(self._connect(server, timeout), commands, timeout)

    def _exchange(self, connection: Connection, commands: list[bytes], timeout: float) -> list[Any]:
        connection.timeout = timeout + (self._patience or 0)
        checkup = self._cluster.checkup(connection)
        connection.send(*checkup, *commands)
        if checkup:
            self._cluster.take_checkup(connection)
        self._cluster.find_voters(connection, self._timeout)
        replies = [connection.receive() for _ in commands]
        if isinstance(replies[0], list) or str(replies[0]).startswith("DISCARDED"):
            self._cluster.vouch_for(connection)
        self._connections[connection.server] = connection
        return replies

    def _connect(self, server: str, timeout: float) -> Connection:
        connection = self._cluster.connect(server, timeout)
        if self._patience is not None:
            connection.require("PATIENCE", round(self._patience * 1e6))
        return connection


def _is_closed(connection: Connection, reply: Any) -> bool:
    """Whether that is the refusal of a node whose site does not serve."""
    return isinstance(reply, ErrorReply) and bool(
        connection.info["site_closed"] or NOT_LIVE.intersection(str(reply).split()[1:2]))


def _is_sound(replies: list[Any], least: int, keys: int | None, is_group: bool) -> bool:
    if not all(isinstance(reply, (list, ErrorReply)) for reply in replies):
        return False
    reply = replies[0]
    if isinstance(reply, ErrorReply):
        return True
    if keys is None:
        is_whole = len(reply) >= 2 and {*map(type, reply[2:])} <= {bytes}
        if is_whole and not isinstance(reply[1], int):  # A listing's cursor is too long for one.
            is_whole = not is_group and (reply[1] or b"").isdigit() and len(reply[1]) <= 40
        elif is_whole and is_group:
            is_whole = len(reply) % 2 == 0 and (len(reply) > 2 or reply[1] == 0)
    else:
        is_whole = len(reply) == 1 + keys and int not in map(type, reply[1:])
    return is_whole and isinstance(reply[0], int) and reply[0] >= least


def _reason_to_try_another(error: str) -> str:
    if error.startswith("STALE importing"):  # Every node would say so.
        raise Refused("importing")
    if error.startswith("STALE"):
        return (*error.split(), "stale")[1]
    if error.startswith("busy:"):
        return "busy"
    if error.startswith("BEHIND"):
        return "behind"
    if error.startswith("BADCURSOR"):
        raise Refused("bad_cursor")
    if error.startswith("NEEDSBOOK"):
        raise Refused("needs_book")
    raise Error(error)
