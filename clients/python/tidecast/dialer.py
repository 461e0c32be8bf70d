"""Opens a client's connections, and logs in."""
from __future__ import annotations

import ipaddress
import socket
import ssl
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from .connection import Connection, ConnectionLost, ErrorReply, WrongHost, split_address
from .errors import Error

_LONGEST_LOGIN = 600  # One that has waited for this long may have lost its node without a word.


def resolve(server: str) -> list[tuple[Any, ...]]:
    try:
        return [found[4][:2] for found in socket.getaddrinfo(*split_address(server), type=socket.SOCK_STREAM)]
    except socket.gaierror as error:
        raise Error(f"cannot resolve {server!r}: {error}") from error


def _is_name(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return True
    return False


class Dialer:
    def __init__(self, servers: Sequence[str], user: str, password: str | None, tls_ca: str | None) -> None:
        self._names = [host for host, _ in map(split_address, servers) if _is_name(host)]
        self._login = (user, password) if password else ()
        self._tls = ssl.create_default_context(cafile=tls_ca) if tls_ca else None
        self._certified_as: dict[str, str] = {}
        # A node that slows logins takes them in order, so one that outlasts its try keeps its place for a
        # later one. Each is here with the time at which its try ended.
        self._waiting: dict[str, tuple[Connection, float]] = {}

    def open(self, server: str, timeout: float) -> Connection:
        if not self._login:
            return self._connect(server, timeout)
        if admitted := self._take_admitted(server, timeout):
            return admitted
        if not self._tls and not all(ipaddress.ip_address(host).is_loopback for host, _ in resolve(server)):
            raise Error(f"a password is sent to {server} only over TLS: give tls_ca")
        connection = self._connect(server, timeout)
        try:
            connection.require("AUTH", *self._login)
        except ConnectionLost:
            if self._waiting.setdefault(server, (connection, time.monotonic()))[0] is not connection:
                connection.close()
            raise
        return connection

    def close(self) -> None:
        while self._waiting:
            self._waiting.popitem()[1][0].close()

    def _connect(self, server: str, timeout: float) -> Connection:
        """Nodes tell of each other by address. The certificate may hold a listed name instead, which need not
        lead there at the moment. That trusts no one new, since the holder of that name is believed when it is
        asked."""
        host = split_address(server)[0]
        names = [host] if _is_name(host) else [host, *self._names]
        mismatches = {}
        for name in sorted(names, key=lambda name: name != self._certified_as.get(server)):
            try:
                connection = Connection(server, timeout, self._tls, name)
            except WrongHost as mismatch:
                mismatches[name] = mismatch
            else:
                self._certified_as[server] = name
                return connection
        raise mismatches[host]

    def _take_admitted(self, server: str, timeout: float) -> Connection | None:
        if not (waiting := self._waiting.pop(server, None)):
            return None
        connection, since = waiting
        connection.timeout = timeout
        if time.monotonic() - since < _LONGEST_LOGIN:
            with suppress(ConnectionLost, Error):  # A new connection finds out why.
                if not connection.has_input():
                    self._waiting[server] = waiting
                    return None
                if not isinstance(connection.receive(), ErrorReply):
                    connection.require_quiet()  # Its node may have ended since.
                    return connection
        connection.close()
        return None
