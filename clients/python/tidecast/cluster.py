"""The nodes that a client knows of, and the search for the primary."""
from __future__ import annotations

import itertools
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from .connection import Connection, ConnectionLost
from .dialer import Dialer, resolve
from .errors import Error

_VOTERS = 5
_LEAST_PAUSE, _MOST_PAUSE = 0.00025, 0.002  # Between tries, around an eighth of the search so far.
_LEAST_TIMEOUT = 0.05  # For a node that none has named as primary. It doubles, up to `silence`.
_LEAST_VOTERS_PAUSE, _MOST_VOTERS_PAUSE = 0.1, 60  # It doubles, since each try may hold up a read.
_LEAST_SILENCE = 0.003  # A primary that has been silent for less is not asked about. No election ends sooner.
_WITNESS_TIMEOUT = 0.02  # The primary's answers wait while a witness is asked.
_WITNESS_BACK_OFF = 10  # One that fails is followed by a pause this many times as long as it took.
_WITNESS_PATIENCE = 0.05  # One that brings no news for this long may be cut off too.


def _spell(address: tuple[Any, ...]) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _fields(connection: Connection, lines: Any) -> dict[str, str]:
    """One that is missing is empty."""
    if not isinstance(lines, bytes):
        raise connection.malformed()
    text = lines.decode(errors="replace")
    return defaultdict(str, (line.partition(":")[::2] for line in text.splitlines()))


class Cluster:
    """Learns the voters' addresses from each node it meets, so it outlives the nodes first named.

    It stays with the first cluster that gives it a result, and counts a node of any other as lost.
    """

    def __init__(self, servers: Sequence[str], user: str, password: str | None, tls_ca: str | None,
                 silence: float) -> None:
        if isinstance(servers, str) or not servers:
            raise ValueError('name the servers in a list, like ["127.0.0.1:7400"]')
        self.silence = silence
        self._dialer = Dialer(servers, user, password, tls_ca)
        self._told_by: dict[str, str] = {}  # For each voter, the id of the cluster that called it one.
        self._id = ""
        self._suspected: dict[str, int] = {}
        self._suspicions = itertools.count(1)
        self._addresses: dict[str, tuple[Any, ...]] = {}  # Where each server led when it was last tried.
        self._voters_due, self._voters_pause = 0.0, _LEAST_VOTERS_PAUSE
        self._primary, self._primary_id, self.epoch = "", "", 0  # Of the one that was found last.
        self._successor = ""
        self._witness: Connection | None = None
        self._witness_since = self._witness_due = 0.0
        self._witnesses_failed = 0  # Since the last that answered.
        unresolved = []  # A node's name may go when the node does, so one that resolves is enough.
        for server in servers:
            try:
                self._learn(server)
            except Error as error:
                unresolved.append(error)
                self._addresses[server] = ("", 0)
        self._listed = set(self._addresses)
        if all(address == ("", 0) for address in self._addresses.values()):
            raise unresolved[0]

    @property
    def voters(self) -> set[str]:
        """Without those that another cluster told of before the client was bound."""
        return {server for server, told_by in self._told_by.copy().items()
                if not self._id or told_by in ("", self._id)}

    @property
    def servers(self) -> list[str]:
        """Those named, then the voters that they have told of."""
        ours = self._listed | self.voters
        return [server for server in list(self._addresses) if server in ours]

    def close(self) -> None:
        self._dialer.close()

    def connect(self, server: str, timeout: float) -> tuple[Connection, dict[str, str]]:
        """Also returns the node's INFO."""
        connection = self._open(server, timeout)
        info = self._identify(connection)
        if not isinstance(nodes := connection.require("NODES"), list):
            raise connection.malformed()
        for node in (_fields(connection, lines) for lines in nodes):
            if connection.number(node["node"]) < _VOTERS and node["address"]:
                self._learn_voter(node["address"], connection.cluster_id)
        return connection, info

    def vouch_for(self, connection: Connection) -> None:
        """Call before using a result. A node that was still joining may have had no id, or another."""
        if not self._id or connection.cluster_id != self._id:
            self._identify(connection)
            self._id = self._id or connection.cluster_id

    def find_voters(self, replica: Connection, timeout: float) -> None:
        """Only the primary knows all five. Until they are known, asks `replica` for it now and then."""
        if len(self.voters) >= _VOTERS or time.monotonic() < self._voters_due:
            return
        if primary := self._identify(replica).get("primary"):
            with suppress(ConnectionLost, Error):  # The replica may still serve.
                self.connect(self._learn_voter(primary, replica.cluster_id), timeout)[0].close()
            self._voters_due = time.monotonic() + self._voters_pause
            self._voters_pause = min(2 * self._voters_pause, _MOST_VOTERS_PAUSE)

    def connect_to_primary(self, deadline: float) -> Connection:
        """Raises Error if the primary refuses the login or is not trusted, or if no node is any better."""
        primary, self._successor = self._successor, ""
        lost = ""  # Its peers go on naming a dead primary for a while.
        refusals: dict[str, Error] = {}
        failed: set[str] = set()  # Since the last node that answered.
        timeouts: dict[str, float] = {}  # Short, so that a silent node does not outlast an election by much.
        named: set[str] = set()  # What the nodes that answered gave as the primary, which may be nothing.
        began = time.monotonic()
        last_stretch = min(self.silence, (deadline - began) / 2)
        while True:
            redirected = primary not in ("", lost)
            server = primary if redirected else min(self.servers, key=lambda each: (each in refusals,
                                                                                    self._rank(each)))
            primary, trouble = "", f"{server} is not primary"
            asked = time.monotonic()
            timeout = min(timeouts.get(server, _LEAST_TIMEOUT), self.silence)
            if named and server not in named:  # A bystander never gets much of the time that is left.
                timeout = min(timeout, max((deadline - asked) / 4, _LEAST_TIMEOUT))
            elif redirected or deadline - asked <= last_stretch:  # The network may be slow.
                timeout = self.silence
            try:
                connection, info = self.connect(server, timeout)
                if info["role"] == "primary":
                    self._primary, self._primary_id = server, connection.cluster_id
                    self.epoch, self._witnesses_failed = connection.number(info["epoch"]), 0
                    return connection
                connection.close()
                failed.clear()
                primary = info["primary"] and self._learn_voter(info["primary"], connection.cluster_id)
                named.add(primary)
            except ConnectionLost as error:
                lost, trouble = server, str(error)
                if timeout < self.silence and time.monotonic() - asked >= timeout:
                    timeouts[server] = 2 * timeout
                else:
                    failed.add(server)
            except Error as error:
                refusals[server], trouble = error, str(error)
            self.suspect(server)
            if redirected and server in refusals and server != lost:
                raise refusals[server]
            if refusals and failed.union(refusals).issuperset(self.servers):
                raise next(iter(refusals.values()))
            if time.monotonic() > deadline:
                raise ConnectionLost(f"found no primary: {trouble}")
            if redirected or primary in ("", lost):
                time.sleep(min(max((time.monotonic() - began) / 8, _LEAST_PAUSE), _MOST_PAUSE))

    def on_silence(self, silence: float) -> float:
        """The primary's Watch. One that is frozen or cut off sends no reset, so while it is silent, another
        node is asked whether it has been replaced."""
        if silence < _LEAST_SILENCE:
            return _LEAST_SILENCE - silence
        self._successor = self._ask_witness(silence)
        if self._successor:
            raise ConnectionLost(f"{self._successor} has become primary")
        return silence / 32

    def dismiss_witness(self) -> None:
        witness, self._witness = self._witness, None
        if witness:
            self.suspect(witness.server)
            witness.close()

    def suspect(self, server: str) -> None:
        """Asks `server` last from now on."""
        self._suspected[server] = next(self._suspicions)

    def _rank(self, server: str) -> int:
        return self._suspected.get(server, 0)

    def _open(self, server: str, timeout: float) -> Connection:
        connection, before = self._dialer.open(server, timeout), self._addresses[server]
        if connection.address != before:  # The name has moved, or has several addresses.
            self._addresses[server] = connection.address
            if (told_by := self._told_by.pop(server, None)) is not None:
                self._learn_voter(_spell(before), told_by)
        return connection

    def _identify(self, connection: Connection) -> dict[str, str]:
        info = _fields(connection, connection.require("INFO"))
        theirs = connection.cluster_id = info.get("cluster_id", "")
        if theirs and self._id and theirs != self._id:
            raise ConnectionLost(f"{connection.server} is of cluster {theirs}, and this client of {self._id}."
                                 " After a restore or a recovery, make a new client")
        return info

    def _ask_witness(self, silence: float) -> str:
        """The primary of a later epoch, if the witness knows one."""
        now = time.monotonic()
        others = [server for server in self.servers if server != self._primary]
        if not others or now < self._witness_due:
            return ""
        witness, self._witness = self._witness, None  # Until it has answered.
        # Most voters must run for there to be a successor, but any number of replicas may be silent.
        voters = [server for server in others if server in self.voters]
        choices = voters if self._witnesses_failed < len(voters) else others
        server = witness.server if witness else min(choices, key=self._rank)
        try:
            if not witness:
                witness, self._witness_since = self._open(server, _WITNESS_TIMEOUT), now
            info = _fields(witness, witness.require("INFO"))
            epoch = witness.number(info["epoch"])
        except (ConnectionLost, Error):
            self._witness_due = now + _WITNESS_BACK_OFF * (time.monotonic() - now)
            self._witnesses_failed += 1
            self.suspect(server)
            return ""
        self._witness, self._witnesses_failed = witness, 0
        if min(silence, now - self._witness_since) > _WITNESS_PATIENCE:
            self.dismiss_witness()
        is_later = info.get("cluster_id", "") == self._primary_id and epoch > self.epoch
        return self._learn_voter(info["primary"], self._primary_id) if is_later and info["primary"] else ""

    def _learn_voter(self, server: str, told_by: str) -> str:
        try:
            server = self._learn(server)
        except ValueError as error:  # It is the node's fault, and not the caller's.
            raise Error(f"a node told of a voter that has no address: {error}") from None
        self._told_by[server] = told_by
        return server

    def _learn(self, server: str) -> str:
        """Returns the name already used for this address."""
        if server in self._addresses:
            return server
        address = resolve(server)[0]
        for known, its_address in self._addresses.copy().items():
            if its_address == address:
                return known
        self._addresses[server] = address
        return server
