"""Opens a client's connections, and logs in."""
from __future__ import annotations

import ipaddress
import socket
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from enum import IntEnum
from typing import Any

from .connection import Connection, ConnectionLost, ErrorReply, WrongHost, split_address
from .errors import Error

_LONGEST_LOGIN = 600  # One that has waited for this long may have lost its node without a word.


class Merit(IntEnum):
    """Of a node that a name leads to. Each includes those before it."""

    ANSWERS = 0
    IS_USABLE = 1  # The client may use its cluster.
    KNOWS_PRIMARY = 2
    SERVES = 3  # Its site does.


Judge = Callable[[Connection], Merit]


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
        self._answered_at: dict[str, tuple[str, int]] = {}
        # A node that slows logins takes them in order, so one that outlasts its try keeps its place for a
        # later one. Each is here with the time at which its try ended.
        self._waiting: dict[str, tuple[Connection, float]] = {}

    def open(self, server: str, timeout: float, judge: Judge) -> Connection:
        """A name leads to the first of its addresses whose node has the most merit. It starts with the one
        that it led to last."""
        if admitted := self._take_admitted(server, timeout):
            return admitted
        host, port = split_address(server)
        try:
            addresses: list[Any] = resolve(server) if _is_name(host) else [(host, port)]
        except Error as error:  # A node's name may go when it does.
            raise ConnectionLost(str(error)) from error
        is_exposed = self._login and not self._tls
        if is_exposed and not all(ipaddress.ip_address(ip).is_loopback for ip, _ in addresses):
            raise Error(f"a password is sent to {server} only over TLS: give tls_ca")
        if len(addresses) == 1:
            return self._log_in(server, addresses[0], timeout)
        addresses.sort(key=lambda address: bool(address != self._answered_at.get(server)))
        connection, self._answered_at[server] = self._choose(server, addresses, timeout, judge)
        return connection

    def has_choice(self, server: str) -> bool:
        """Whether it has had to choose among that name's addresses."""
        return server in self._answered_at

    def close(self) -> None:
        while self._waiting:
            self._waiting.popitem()[1][0].close()

    def _choose(self, server: str, addresses: list[Any], timeout: float,
                judge: Judge) -> tuple[Connection, Any]:
        answered: list[tuple[Merit, Connection, Any]] = []
        failures: list[Exception] = []
        for address in addresses:
            try:
                connection = self._log_in(server, address, timeout)
                merit = judge(connection)
            except (ConnectionLost, Error) as failure:
                failures.append(failure)
                continue
            answered.append((merit, connection, address))
            if merit == Merit.SERVES:
                if waiting := self._waiting.pop(server, None):  # That login may be at a worse node.
                    waiting[0].close()
                break
        if not answered:  # A refusal says more than a loss.
            raise min(failures, key=lambda failure: isinstance(failure, ConnectionLost))
        answered.sort(key=lambda answer: -answer[0])
        for _, connection, _ in answered[1:]:
            connection.close()
        return answered[0][1:]

    def _log_in(self, server: str, address: tuple[str, int], timeout: float) -> Connection:
        connection = self._connect(server, address, timeout)
        if not self._login:
            return connection
        try:
            connection.require("AUTH", *self._login)
        except ConnectionLost:
            if self._waiting.setdefault(server, (connection, time.monotonic()))[0] is not connection:
                connection.close()
            raise
        return connection

    def _connect(self, server: str, address: tuple[str, int], timeout: float) -> Connection:
        """Nodes tell of each other by address. The certificate may hold a listed name instead, which need not
        lead there at the moment. That trusts no one new, since the holder of that name is believed when it is
        asked."""
        host = split_address(server)[0]
        names = [host] if _is_name(host) else [host, *self._names]
        mismatches = {}
        for name in sorted(names, key=lambda name: name != self._certified_as.get(server)):
            try:
                connection = Connection(server, address, timeout, self._tls, name)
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
