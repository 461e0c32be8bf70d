"""Waits for the second site. Each wait has a connection to itself, so that it holds up no write."""
from __future__ import annotations

import math
import time

from .cluster import Cluster
from .connection import Connection, ConnectionLost, encode_command
from .errors import Discarded, Error
from .sequences import text_of

_LONGEST_SLICE = 60  # That a node takes.


class RemoteWaits:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._idle: list[Connection] = []

    def wait(self, sequence: int, timeout: float) -> bool:
        if sequence <= 0:
            raise ValueError("wait_remote() needs the sequence number of a write")
        deadline = time.monotonic() + timeout
        while not (is_confirmed := self._ask(sequence, deadline)) and time.monotonic() < deadline:
            pass
        return is_confirmed

    def close(self) -> None:
        idle, self._idle = self._idle, []
        for connection in idle:
            connection.close()

    def _ask(self, sequence: int, deadline: float) -> bool:
        """For a slice of the time, so that a primary that has gone silent is left."""
        try:
            primary = self._take_connection(deadline)
            self._cluster.vouch_for(primary)
            primary.timeout = self._cluster.silence
            most = min(max(deadline - time.monotonic(), 0), self._cluster.silence / 2, _LONGEST_SLICE)
            checkup = self._cluster.checkup(primary)
            primary.send(*checkup, encode_command("WAITREMOTE", text_of(sequence), math.ceil(1000 * most)))
            if checkup:
                self._cluster.take_checkup(primary)
            reply = primary.receive()
            self._cluster.roster.bind(primary)
        except ConnectionLost:
            return False
        self._idle.append(primary)
        if isinstance(reply, int) and reply >= sequence:
            return True
        if str(reply).startswith("BEHIND"):
            return False
        raise (Discarded if str(reply).startswith("DISCARDED") else Error)(str(reply))

    def _take_connection(self, deadline: float) -> Connection:
        try:
            return self._idle.pop()
        except IndexError:
            return self._cluster.connect_beside(deadline)
