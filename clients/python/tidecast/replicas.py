"""The reading half of a Client. It asks the first node that has not failed it lately."""
from __future__ import annotations

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from .cluster import NOT_LIVE, Cluster
from .connection import Connection, ConnectionLost, ErrorReply
from .errors import Error, Refused

# A refusal costs a read one patience, and a frozen node costs it a whole read_timeout.
_SHUN_AFTER_REFUSAL = 0.1
_SILENCES_SHUNNED_AFTER_LOSS = 10
_SHUN_AFTER_NO_INDEX = 10  # A node gains a pattern, or room for it, only by a restart.


class Reading(NamedTuple):
    sequence: int
    values: list[bytes | None]  # One for each key or range: the state at `sequence`.


class GroupPage(NamedTuple):
    sequence: int
    members: dict[bytes, bytes]  # Up to 1,000 keys of a group, in order, with their values at `sequence`.
    cursor: bytes  # For the next page, on any node. Empty after the last.

    @classmethod
    def of_pairs(cls, sequence: int, has_more: int, pairs: Sequence[Any]) -> GroupPage:
        cursor = pairs[-2] + b"\0page-at" + sequence.to_bytes(8, "little") if has_more else b""
        return cls(sequence, dict(zip(pairs[::2], pairs[1::2])), cursor)


class DiscardedNumber(Exception):
    """Its argument is the index of the command whose number was discarded."""


class Replicas:
    def __init__(self, cluster: Cluster, patience: float | None, tries: int, timeout: float) -> None:
        self._cluster = cluster
        self._patience = patience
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
        reason, no_index, failure, tries = "", "", None, self._tries
        tried: list[str] = []
        lost: list[str] = []  # They gave no answer, and have never said that they lack the pattern.
        is_last_hope = False
        while untried := [server for server in self._cluster.servers if server not in tried]:
            if (left := min(tries - len(tried), len(untried))) == 0:
                break
            server = self._choose(tried, untried, tries, pattern)
            tried.append(server)
            # When no node answers in time, it is more likely the client or its network that is slow.
            is_last_hope = (is_last_hope or left == 1) and not reason
            timeout = max(self._cluster.silence, self._timeout) if is_last_hope else self._timeout
            try:
                replies = self._ask(server, encoded, timeout)
                if not _is_sound(replies, least, keys, pattern is not None):
                    raise self._connections.pop(server).malformed()
            except (ConnectionLost, Error) as error:
                lost += [] if (server, pattern) in self._lacks_until else [server]
                # A refused login or an untrusted certificate may be that node's fault alone.
                failure = error if isinstance(error, Error) else failure
                self._shun(server, _SILENCES_SHUNNED_AFTER_LOSS * self._cluster.silence)
                self._lost_until[server] = self._shunned_until[server]
                continue
            refused = [index for index, reply in enumerate(replies) if not isinstance(reply, list)]
            if not refused:
                served: list[Any] = replies[0]
                return served
            if str(replies[refused[0]]).startswith("DISCARDED"):
                raise DiscardedNumber(refused[0])
            if str(replies[refused[0]]).startswith("NOPERM"):  # Its passwords file may be out of date.
                failure = Error(str(replies[refused[0]]))
                continue
            if str(replies[0]).startswith("NOINDEX"):  # That takes no try, since few nodes may have it.
                is_full = no_index == "no_room" or str(replies[0]).startswith("NOINDEX no_room")
                no_index, tries = "no_room" if is_full else "no_pattern", tries + 1
                self._lacks_until[server, pattern] = time.monotonic() + _SHUN_AFTER_NO_INDEX
                if is_last_hope:  # It was no hope, so the lost nodes are owed the longer wait.
                    tried, lost = [each for each in tried if each not in lost], []
                continue
            reason = _reason_to_try_another(str(replies[refused[0]]))
            self._shun(server, _SHUN_AFTER_REFUSAL)
            if reason in NOT_LIVE and self._cluster.pass_over(server):
                tried.pop()  # Finding out which site is live costs no try.
        no_index = "" if lost and no_index == "no_pattern" else no_index
        raise failure if failure and not reason else Refused(reason or no_index or "unreachable")

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()
        self._cluster.close()

    def _choose(self, tried: list[str], untried: list[str], tries: int, pattern: bytes | None) -> str:
        """A read's last try goes to a voter, or a long list of replicas that all refuse would keep it from
        them. A site that was not live comes after the other, but before the nodes that are lost."""
        now, voters = time.monotonic(), self._cluster.voters
        wants_voter = 0 < len(tried) == tries - 1 and voters.isdisjoint(tried)
        lost_until = self._lost_until if self._cluster.has_two_sites else {}
        return min(untried, key=lambda server: (now < lost_until.get(server, now),
                                                self._cluster.passed_over(server),
                                                now < self._lacks_until.get((server, pattern), now),
                                                wants_voter and server not in voters,
                                                max(self._shunned_until.get(server, now), now)))

    def _shun(self, server: str, seconds: float) -> None:
        self._shunned_until[server] = time.monotonic() + seconds

    def _ask(self, server: str, commands: list[bytes], timeout: float) -> list[Any]:
        # It is put back only once answered, so that an interrupted read's reply never reaches a later one.
        if kept := self._connections.pop(server, None):
            began = time.monotonic()
            try:
                return self._exchange(kept, commands, timeout)
            except ConnectionLost:
                # Unless it was silent, it ended while it lay idle, and its node may have started again since.
                if time.monotonic() - began >= timeout:
                    raise
        return self._exchange(self._connect(server, timeout), commands, timeout)

    def _exchange(self, connection: Connection, commands: list[bytes], timeout: float) -> list[Any]:
        connection.require_quiet()
        connection.timeout = timeout
        self._cluster.find_voters(connection, self._timeout)
        connection.timeout = timeout + (self._patience or 0)
        connection.send(b"".join(commands))
        replies = [connection.receive() for _ in commands]
        if isinstance(replies[0], list) or str(replies[0]).startswith("DISCARDED"):
            self._cluster.vouch_for(connection)
        self._connections[connection.server] = connection
        return replies

    def _connect(self, server: str, timeout: float) -> Connection:
        connection, _ = self._cluster.connect(server, timeout)
        if self._patience is not None:
            connection.require("PATIENCE", round(self._patience * 1e6))
        return connection


def _is_sound(replies: list[Any], least: int, keys: int | None, is_group: bool) -> bool:
    if not all(isinstance(reply, (list, ErrorReply)) for reply in replies):
        return False
    reply = replies[0]
    if isinstance(reply, ErrorReply):
        return True
    if keys is None:
        is_whole = len(reply) >= 2 and isinstance(reply[1], int) and {*map(type, reply[2:])} <= {bytes}
        if is_whole and is_group:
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
    raise Error(error)
