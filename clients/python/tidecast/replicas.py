"""The reading half of a Client. It asks the first node that has not failed it lately."""
from __future__ import annotations

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

from .cluster import Cluster, Connection, ConnectionLost
from .errors import Error, Refused

# A refusal costs a read one patience, and a frozen node costs it a whole silence.
_SHUN_AFTER_REFUSAL = 0.1
_SILENCES_SHUNNED_AFTER_LOSS = 10


class Reading(NamedTuple):
    sequence: int
    values: list[bytes | None]  # One for each key or range: the state at `sequence`.


class Replicas:
    def __init__(self, cluster: Cluster, patience: float | None, tries: int) -> None:
        self._cluster = cluster
        self._patience = patience
        self._tries = max(tries, 1)
        self._connections: dict[str, Connection] = {}
        self._shunned_until: dict[str, float] = {}

    def read(self, words: Sequence[bytes]) -> list[Any]:
        """The reply to a command, given as its encoded words. It starts with a sequence number."""
        command = b"*%d\r\n%b" % (len(words), b"".join(words))
        reason = "unreachable"
        tried: list[str] = []
        while len(tried) < min(self._tries, len(self._cluster.servers)):
            server = self._choose(tried)
            tried.append(server)
            try:
                reply = self._ask(server, command)
            except ConnectionLost:
                self._shun(server, _SILENCES_SHUNNED_AFTER_LOSS * self._cluster.silence)
                continue
            if isinstance(reply, list):
                return reply
            reason = _reason_to_try_another(str(reply))
            self._shun(server, _SHUN_AFTER_REFUSAL)
        raise Refused(reason)

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def _choose(self, tried: list[str]) -> str:
        now = time.monotonic()
        return min((server for server in self._cluster.servers if server not in tried),
                   key=lambda server: max(self._shunned_until.get(server, now), now))

    def _shun(self, server: str, seconds: float) -> None:
        self._shunned_until[server] = time.monotonic() + seconds

    def _ask(self, server: str, command: bytes) -> Any:
        # It is put back only once answered, so that an interrupted read's reply never reaches a later one.
        connection = self._connections.pop(server, None) or self._connect(server)
        connection.send(command)
        reply = connection.receive()
        self._connections[server] = connection
        return reply

    def _connect(self, server: str) -> Connection:
        connection = self._cluster.connect(server, self._patience or 0)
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
