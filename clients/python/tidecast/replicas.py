"""The reading half of a Client. It asks the first node that has not failed it lately."""
from __future__ import annotations

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from .cluster import Cluster, Connection, ConnectionLost
from .errors import Error, Refused

# A refusal costs a read one patience, and a frozen node costs it a whole read_timeout.
_SHUN_AFTER_REFUSAL = 0.1
_SILENCES_SHUNNED_AFTER_LOSS = 10


class Reading(NamedTuple):
    sequence: int
    values: list[bytes | None]  # One for each key or range: the state at `sequence`.


class Replicas:
    def __init__(self, cluster: Cluster, patience: float | None, tries: int, timeout: float) -> None:
        self._cluster = cluster
        self._patience = patience
        self._tries = max(tries, 1)
        self._timeout = timeout
        self._connections: dict[str, Connection] = {}
        self._shunned_until: dict[str, float] = {}

    def read(self, words: Sequence[bytes]) -> list[Any]:
        """The reply to a command, given as its encoded words. It starts with a sequence number."""
        command = b"*%d\r\n%b" % (len(words), b"".join(words))
        reason = ""
        tried: list[str] = []
        while (left := min(self._tries, len(self._cluster.servers)) - len(tried)) > 0:
            server = self._choose(tried)
            tried.append(server)
            # When no node answers in time, it is more likely the client or its network that is slow.
            is_last_hope = left == 1 and not reason
            timeout = max(self._cluster.silence, self._timeout) if is_last_hope else self._timeout
            try:
                reply = self._ask(server, command, timeout)
            except ConnectionLost:
                self._shun(server, _SILENCES_SHUNNED_AFTER_LOSS * self._cluster.silence)
                continue
            if isinstance(reply, list):
                return reply
            reason = _reason_to_try_another(str(reply))
            self._shun(server, _SHUN_AFTER_REFUSAL)
        raise Refused(reason or "unreachable")

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def _choose(self, tried: list[str]) -> str:
        """A read's last try prefers a voter, or a long list of replicas that all refuse would keep it from
        them."""
        now, voters = time.monotonic(), self._cluster.voters
        wants_voter = 0 < len(tried) == self._tries - 1 and voters.isdisjoint(tried)
        return min((server for server in self._cluster.servers if server not in tried),
                   key=lambda server: (max(self._shunned_until.get(server, now), now),
                                       wants_voter and server not in voters))

    def _shun(self, server: str, seconds: float) -> None:
        self._shunned_until[server] = time.monotonic() + seconds

    def _ask(self, server: str, command: bytes, timeout: float) -> Any:
        # It is put back only once answered, so that an interrupted read's reply never reaches a later one.
        connection = self._connections.pop(server, None) or self._connect(server, timeout)
        if not self._cluster.voters:
            self._cluster.find_voters(connection, self._timeout)
        connection.send(command)
        connection.expect(timeout + (self._patience or 0))
        reply = connection.receive()
        self._connections[server] = connection
        return reply

    def _connect(self, server: str, timeout: float) -> Connection:
        connection = self._cluster.connect(server, timeout)
        if self._patience is not None:
            connection.require("PATIENCE", round(self._patience * 1e6))
        return connection


def _reason_to_try_another(error: str) -> str:
    if error.startswith("STALE"):
        return error.split()[1]
    if error.startswith("BEHIND"):
        return "behind"
    if error.startswith("BADCURSOR"):
        raise Refused("bad_cursor")
    raise Refused("discarded") if error.startswith("DISCARDED") else Error(error)
