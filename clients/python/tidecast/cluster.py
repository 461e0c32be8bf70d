"""Connections to nodes, and the search for the primary."""
from __future__ import annotations

import ipaddress
import socket
import ssl
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import redis

from .errors import Error

_VOTERS = 5
_LEAST_PAUSE, _MOST_PAUSE = 0.00025, 0.002  # Between tries, around an eighth of the search so far.
_LEAST_SILENCE = 0.003  # A primary that has been silent for less is not asked about. No election ends sooner.
_WITNESS_TIMEOUT = 0.02  # The primary's answers wait while a witness is asked.
_WITNESS_BACK_OFF = 10  # One that fails is followed by a pause this many times as long as it took.
_WITNESS_PATIENCE = 0.05  # One that brings no news for this long may be cut off too.
_STOPPING = "this node is stopping"
# OpenSSL's codes for a certificate that is not yet valid, or has expired. The fault is that node's alone.
_OUT_OF_DATE = (9, 10)


class ConnectionLost(Exception):
    """The node is unreachable, silent or no longer primary. Another node, or a later try, may work."""


def _split(server: str) -> tuple[str, int]:
    host, _, port = server.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"{server!r} is not an address: write it like 127.0.0.1:7400")
    return host.strip("[]"), int(port)


def _resolve(server: str) -> set[tuple[Any, ...]]:
    try:
        return {found[4][:2] for found in socket.getaddrinfo(*_split(server), type=socket.SOCK_STREAM)}
    except OSError as error:
        raise Error(f"cannot resolve {server!r}: {error}") from error


def _fields(lines: bytes) -> dict[str, str]:
    return dict(line.partition(":")[::2] for line in lines.decode().splitlines())


class _TlsConnection(redis.Connection):
    """redis.SSLConnection would trust the system's authorities as well."""

    def __init__(self, context: ssl.SSLContext, **options: Any) -> None:
        super().__init__(**options)
        self._context = context

    def _connect(self) -> socket.socket:
        with super()._connect() as plain:  # type: ignore[misc]  # redis-py's stubs leave it out.
            return self._context.wrap_socket(plain, server_hostname=self.host)


class Connection:
    """A redis-py connection that never reconnects by itself, which would lose track of what was sent."""

    def __init__(self, server: str, link: Any) -> None:
        self.server = server
        self._link = link

    def send(self, commands: bytes) -> None:
        try:
            self._link.send_packed_command([commands])
        except redis.RedisError as error:
            raise self._translate(error) from error

    def wait(self, seconds: float) -> bool:
        """Whether a reply has begun to arrive within that time."""
        try:
            return bool(self._link.can_read(seconds))
        except redis.RedisError as error:
            raise self._translate(error) from error

    def expect(self, seconds: float) -> None:
        if not self.wait(seconds):
            raise ConnectionLost(f"{self.server}: no answer in {seconds} s")

    def receive(self) -> Any:
        """An error reply is returned, as a redis.ResponseError."""
        try:
            return self._link.read_response()
        except redis.ResponseError as error:
            return error
        except redis.RedisError as error:
            raise self._translate(error) from error

    def ask(self, *words: bytes | str | int) -> None:
        self.send(b"".join(self._link.pack_command(*words)))

    def call(self, *words: bytes | str | int) -> Any:
        self.ask(*words)
        return self.receive()

    def require(self, *words: bytes | str | int) -> Any:
        reply = self.call(*words)
        if isinstance(reply, redis.ResponseError):
            raise self._translate(reply)
        return reply

    def close(self) -> None:
        self._link.disconnect()

    def _translate(self, error: Exception) -> Exception:
        cause = error.__context__
        lasting = (isinstance(error, (redis.AuthenticationError, redis.ResponseError, redis.InvalidResponse))
                   or isinstance(cause, ssl.SSLCertVerificationError)
                   and cause.verify_code not in _OUT_OF_DATE)
        if lasting and not is_deposed(error) and str(error) != _STOPPING:
            return Error(f"{self.server}: {error}")
        return ConnectionLost(f"{self.server}: {error}")


def is_deposed(error: Exception) -> bool:
    return str(error).startswith(("NOTPRIMARY", "UNKNOWN"))


class Cluster:
    """Learns the voters' addresses from each node it meets, so it outlives the nodes first named."""

    def __init__(self, servers: Sequence[str], user: str, password: str | None, tls_ca: str | None,
                 silence: float) -> None:
        if isinstance(servers, str) or not servers:
            raise ValueError('name the servers in a list, like ["127.0.0.1:7400"]')
        self.silence = silence
        self.servers: list[str] = []  # Those named, then the voters that they have told of.
        self.voters: set[str] = set()
        self._to_ask: list[str] = []
        self._names: dict[tuple[Any, ...], str] = {}
        self._login = {"username": user, "password": password} if password else {}
        self._tls = ssl.create_default_context(cafile=tls_ca) if tls_ca else None
        self._epoch = 0  # Of the primary that was found last.
        self._successor = ""
        self._witness: Connection | None = None
        self._witness_since = self._witness_due = 0.0
        for server in servers:
            self._learn(server)

    def connect(self, server: str, timeout: float) -> Connection:
        connection = self._open(server, timeout)
        for node in map(_fields, connection.require("NODES")):
            if int(node["node"]) < _VOTERS and node["address"]:
                self.voters.add(self._learn(node["address"]))
        return connection

    def find_voters(self, replica: Connection, timeout: float) -> None:
        """A plain replica knows only the primary. Asks it for that, and that for the rest."""
        if primary := _fields(replica.require("INFO")).get("primary"):
            primary = self._learn(primary)
            self.voters.add(primary)
            # The replica may still serve, and the primary is asked again if it does not.
            with suppress(ConnectionLost, Error):
                self.connect(primary, timeout).close()

    def _open(self, server: str, timeout: float) -> Connection:
        if self._login and not self._tls:
            if not all(ipaddress.ip_address(host).is_loopback for host, _ in _resolve(server)):
                raise Error(f"a password is sent to {server} only over TLS: give tls_ca")
        host, port = _split(server)
        options: dict[str, Any] = {"host": host, "port": port, "socket_timeout": timeout,
                                   "socket_connect_timeout": timeout, **self._login}
        link = _TlsConnection(self._tls, **options) if self._tls else redis.Connection(**options)
        return Connection(server, link)

    def connect_to_primary(self, deadline: float) -> Connection:
        primary, self._successor = self._successor, ""
        lost = ""  # Its peers go on naming a dead primary for a while.
        began = time.monotonic()
        while True:
            redirected = primary not in ("", lost)
            server = primary if redirected else self._to_ask[0]
            primary, trouble = "", f"{server} is not primary"
            try:
                connection = self.connect(server, self.silence)
                info = _fields(connection.require("INFO"))
                if info["role"] == "primary":
                    self._epoch = int(info["epoch"])
                    return connection
                connection.close()
                primary = info["primary"] and self._learn(info["primary"])
            except ConnectionLost as error:
                lost, trouble = server, str(error)
            self.suspect(server)
            if time.monotonic() > deadline:
                raise ConnectionLost(f"found no primary: {trouble}")
            if redirected or primary in ("", lost):
                time.sleep(min(max((time.monotonic() - began) / 8, _LEAST_PAUSE), _MOST_PAUSE))

    def receive(self, primary: Connection) -> Any:
        """The primary's next reply. One that is frozen or cut off sends no reset, so while it is silent,
        another node is asked whether it has been replaced."""
        since, pause = time.monotonic(), _LEAST_SILENCE
        while not primary.wait(pause):
            silence = time.monotonic() - since
            if silence > self.silence:
                raise ConnectionLost(f"{primary.server}: no answer in {self.silence} s")
            self._successor = self._ask_witness(primary.server, silence)
            if self._successor:
                raise ConnectionLost(f"{self._successor} has become primary")
            pause = silence / 32
        return primary.receive()

    def dismiss_witness(self) -> None:
        if self._witness:
            self.suspect(self._witness.server)
            self._witness.close()
        self._witness = None

    def _ask_witness(self, primary: str, silence: float) -> str:
        """The primary of a later epoch, if the witness knows one."""
        now = time.monotonic()
        others = [server for server in self._to_ask if server != primary]
        if not others or now < self._witness_due:
            return ""
        try:
            if not self._witness:
                self._witness, self._witness_since = self._open(others[0], _WITNESS_TIMEOUT), now
            info = _fields(self._witness.require("INFO"))
        except (ConnectionLost, Error):
            self._witness_due = now + _WITNESS_BACK_OFF * (time.monotonic() - now)
            self.dismiss_witness()
            return ""
        if min(silence, now - self._witness_since) > _WITNESS_PATIENCE:
            self.dismiss_witness()
        return self._learn(info["primary"]) if int(info["epoch"]) > self._epoch and info["primary"] else ""

    def suspect(self, server: str) -> None:
        """Asks `server` last from now on."""
        self._to_ask.remove(server)
        self._to_ask.append(server)

    def _learn(self, server: str) -> str:
        """Returns the name already used for this address, which is the one that its certificate holds."""
        addresses = _resolve(server)
        for known in addresses & self._names.keys():
            return self._names[known]
        self._names.update(dict.fromkeys(addresses, server))
        self.servers.append(server)
        self._to_ask.append(server)
        return server
