"""The voters that have answered a long search for the primary."""
from __future__ import annotations

import math
import time

from .connection import Connection, ConnectionLost, encode_command
from .errors import Error
from .roster import VOTERS

_LEAST_PAUSE = 0.25
_VOTERS = {str(number) for number in range(VOTERS)}


class Callees:
    """One that gave way while its clients were idle gets the role back only if they keep calling it, so the
    search does that between its tries of silent nodes."""

    def __init__(self) -> None:
        self._voters: dict[str, Connection] = {}
        self._called = -math.inf

    def add(self, connection: Connection) -> None:
        if earlier := self._voters.pop(connection.server, None):
            earlier.close()
        if connection.info["node"] in _VOTERS:
            self._voters[connection.server] = connection
        else:
            connection.close()

    def call(self) -> None:
        """Never waits. Nobody reads the replies, since the search's next visit makes a new connection."""
        if time.monotonic() < self._called + _LEAST_PAUSE:
            return
        self._called = time.monotonic()
        for server, connection in list(self._voters.items()):
            try:
                connection.send(encode_command("INFO"))
            except (ConnectionLost, Error):
                self._voters.pop(server).close()

    def close(self) -> None:
        while self._voters:
            self._voters.popitem()[1].close()
