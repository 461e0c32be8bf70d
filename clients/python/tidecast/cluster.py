"""Connects to the nodes that a client knows of, and searches for the primary."""
from __future__ import annotations

import copy
import time
from collections.abc import Sequence
from contextlib import closing
from typing import Any

from .callees import Callees
from .connection import Connection, ConnectionLost, ErrorReply, Site, Watch, encode_command
from .dialer import Dialer, Merit
from .errors import Error
from .roster import VOTERS, Roster, to_fields

_LEAST_PAUSE, _MOST_PAUSE = 0.00025, 0.002  # Between tries, around an eighth of the search so far.
_LEAST_TIMEOUT = 0.05  # For a node that none has named as primary. It doubles, up to `silence`.
_CHECKUP_EVERY, _CHECKUP_WITHOUT_PRIMARY = 2, 0.1
_LOCAL_SEARCH = 0.25  # A search that takes longer is no ordinary fail-over, so it asks the two sites in turn.
NOT_LIVE = {"warm", "yielded"}
_LEAST_SILENCE = 0.003  # A primary that has been silent for less is not asked about. No election ends sooner.
_WITNESS_TIMEOUT = 0.02  # The primary's answers wait while a witness is asked.
_WITNESS_BACK_OFF = 10  # One that fails is followed by a pause this many times as long as it took.
_WITNESS_PATIENCE = 0.05  # One that brings no news for this long may be cut off too.


def _fields(connection: Connection, lines: Any) -> dict[str, str]:
    if not isinstance(lines, bytes):
        raise connection.malformed()
    return to_fields(lines)


def _identify(connection: Connection, reply: Any) -> None:
    info = connection.info = _fields(connection, reply)
    connection.cluster_id, connection.heard = info["cluster_id"], time.monotonic()
    role, moves = info["site_role"], connection.number(info["site_moves"] or "0")
    connection.site = Site(info["book_id" if role else "cluster_id"], moves, role not in ("", "alone"),
                           NOT_LIVE.isdisjoint((role, info["site_closed"])))


class Cluster:
    """Tells its roster all that it hears from each node, so it outlives the nodes first named."""

    def __init__(self, servers: Sequence[str], user: str, password: str | None, tls_ca: str | None,
                 silence: float) -> None:
        if isinstance(servers, str) or not servers:
            raise ValueError('name the servers in a list, like ["127.0.0.1:7400"]')
        self.silence = silence
        self._dialer = Dialer(servers, user, password, tls_ca)
        self.roster = Roster(servers)
        self._primary, self._primary_id, self.epoch = "", "", 0  # Of the one that was found last.
        self._successor = ""
        self._witness: Connection | None = None
        self._witness_since = self._witness_due = 0.0
        self._witnesses_failed = 0  # Since the last that answered.

    def close(self) -> None:
        self._dialer.close()

    def connect(self, server: str, timeout: float) -> Connection:
        connection = self._open(server, timeout)
        self._take_info(connection, connection.require("INFO"))
        self._take_nodes(connection, connection.require("NODES"))
        connection.tag_replies()
        return connection

    def has_choice(self, server: str) -> bool:
        """Whether a new connection to it may reach another node."""
        return self._dialer.has_choice(server)

    def vouch_for(self, connection: Connection) -> None:
        """Roster.bind(), for when nothing is unanswered. A node that was still joining may have had no id, or
        another."""
        if not self.roster.book or connection.cluster_id != self.roster.id:
            self._take_info(connection, connection.require("INFO"))
        self.roster.bind(connection)

    def connect_beside(self, deadline: float) -> Connection:
        """Another connection to the primary, which leaves the watch over the first one alone."""
        connection = copy.copy(self).connect_to_primary(deadline)
        self.vouch_for(connection)
        return connection

    @staticmethod
    def checkup(connection: Connection) -> list[bytes]:
        """Now and then, commands that keep the client learning from a connection that stays open while the
        voters change. Send them before another command, and call take_checkup() before taking its reply."""
        is_primary = connection.info["role"] == "primary"
        every = _CHECKUP_EVERY if is_primary or connection.info["primary"] else _CHECKUP_WITHOUT_PRIMARY
        if time.monotonic() < connection.heard + every:
            return []
        return is_primary * [encode_command("NODES")] + [encode_command("INFO")]

    def take_checkup(self, connection: Connection, *watch: Watch) -> None:
        for take in [self._take_nodes] * (connection.info["role"] == "primary") + [self._take_info]:
            if isinstance(reply := connection.receive(*watch), ErrorReply):
                raise ConnectionLost(f"{connection.server}: {reply}")  # A new connection finds out why.
            take(connection, reply)

    def find_voters(self, node: Connection, timeout: float) -> None:
        """Only the primary knows all five. Asks the one that `node` names, unless it was asked lately."""
        primary = node.info["role"] != "primary" and node.info["primary"]
        if primary and self.roster.take_turn_to_survey(node.cluster_id):
            try:
                self.connect(self.roster.learn_voter(primary, node.cluster_id), timeout).close()
            except (ConnectionLost, Error):
                node.info["primary"] = ""  # It may still serve, and may soon name another.

    def connect_to_primary(self, deadline: float) -> Connection:
        """Raises Error if the primary refuses the login or is not trusted, or if no node is any better."""
        with closing(Callees()) as callees:
            return self._search(deadline, callees)

    def _search(self, deadline: float, callees: Callees) -> Connection:
        # `left` is empty unless the next node should be at the other site.
        (primary, left), self.roster.trail = self.roster.trail, ("", "")
        primary, self._successor = self._successor or primary, ""
        lost = ""  # Its peers go on naming a dead primary for a while.
        refusals: dict[str, Error] = {}
        failed: set[str] = set()  # Since the last node that answered.
        timeouts: dict[str, float] = {}  # Short, so that a silent node does not outlast an election by much.
        named: set[str] = set()  # What the nodes that answered gave as the primary, which may be nothing.
        began = time.monotonic()
        last_stretch = min(self.silence, (deadline - began) / 2)
        while True:
            self.roster.catch_up()
            redirected = primary not in ("", lost)
            server = primary if redirected else min(
                self.roster.to_ask_after(left), key=lambda each: (each in refusals, self.roster.rank(each)))
            primary, trouble = "", f"{server} is not primary"
            asked = time.monotonic()
            left = server if asked > began + _LOCAL_SEARCH else ""
            timeout = min(timeouts.get(server, _LEAST_TIMEOUT), self.silence)
            if named and server not in named:  # A bystander never gets much of the time that is left.
                timeout = min(timeout, max((deadline - asked) / 4, _LEAST_TIMEOUT))
            elif redirected or deadline - asked <= last_stretch:  # The network may be slow.
                timeout = self.silence
            try:
                connection = self.connect(server, timeout)
                info = connection.info
                if not connection.site.is_live or (info["role"] == "primary" and info["site_closed"]):
                    trouble = f"{server} is not at a site that serves"
                    left = left if connection.site.is_live else server
                elif info["role"] == "primary":
                    self._primary, self._primary_id = server, connection.cluster_id
                    self.epoch, self._witnesses_failed = connection.number(info["epoch"]), 0
                    return connection
                elif info["primary"]:
                    primary = self.roster.learn_voter(info["primary"], connection.cluster_id)
                if connection.site.is_live and asked > began + _LOCAL_SEARCH:
                    callees.add(connection)
                else:
                    connection.close()
                while failed:
                    timeouts.pop(failed.pop(), None)  # Their tries start short again.
                named.add(primary)
                if time.monotonic() - asked >= timeout:  # A name's farther address may need more time.
                    timeouts[server] = 2 * timeout
            except ConnectionLost as error:
                lost, trouble = server, str(error)
                if timeout < self.silence and time.monotonic() - asked >= timeout:
                    timeouts[server] = 2 * timeout
                else:
                    failed.add(server)
                callees.call()
            except Error as error:
                refusals[server], trouble = error, str(error)
            self.roster.suspect(server)
            if redirected and server in refusals and server != lost:
                raise refusals[server]
            if refusals and failed.union(refusals).issuperset(self.roster.servers):
                raise next(iter(refusals.values()))
            if time.monotonic() > deadline:
                self.roster.trail = "" if primary == lost else primary, server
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
            self.roster.suspect(witness.server)
            witness.close()

    def _open(self, server: str, timeout: float) -> Connection:
        connection = self._dialer.open(server, timeout, self._judge)
        self.roster.on_open(connection)
        return connection

    def _judge(self, connection: Connection) -> Merit:
        _identify(connection, connection.require("INFO"))  # A frozen node's kernel still accepts.
        info = connection.info
        if not self.roster.may_use(connection):
            return Merit.ANSWERS
        if info["role"] != "primary" and not info["primary"]:
            return Merit.IS_USABLE
        return Merit.SERVES if connection.site.is_live and not info["site_closed"] else Merit.KNOWS_PRIMARY

    def _take_info(self, connection: Connection, reply: Any) -> None:
        _identify(connection, reply)
        self.roster.on_info(connection)

    def _take_nodes(self, connection: Connection, reply: Any) -> None:
        if not isinstance(reply, list):
            raise connection.malformed()
        nodes = (_fields(connection, lines) for lines in reply)
        self.roster.on_seats(connection, {seat: node["address"] for node in nodes
                                          if (seat := connection.number(node["node"])) < VOTERS
                                          and node["address"]})

    def _ask_witness(self, silence: float) -> str:
        """The primary of a later epoch, if the witness knows one."""
        now, roster = time.monotonic(), self.roster
        others = [server for server in roster.servers if server != self._primary
                  and (not roster.passed_over(server) or roster.cluster_of(server) == self._primary_id)]
        if not others or now < self._witness_due:
            return ""
        witness, self._witness = self._witness, None  # Until it has answered.
        # Most voters must run for there to be a successor, but any number of replicas may be silent.
        voters = [server for server in others if server in self.roster.voters]
        choices = voters if self._witnesses_failed < len(voters) else others
        server = witness.server if witness else min(choices, key=self.roster.rank)
        try:
            if not witness:
                witness, self._witness_since = self._open(server, _WITNESS_TIMEOUT), now
            info = _fields(witness, witness.require("INFO"))
            epoch = witness.number(info["epoch"])
        except (ConnectionLost, Error):
            self._witness_due = now + _WITNESS_BACK_OFF * (time.monotonic() - now)
            self._witnesses_failed += 1
            self.roster.suspect(server)
            return ""
        self._witness, self._witnesses_failed = witness, 0
        if min(silence, now - self._witness_since) > _WITNESS_PATIENCE:
            self.dismiss_witness()
        is_later = info.get("cluster_id", "") == self._primary_id and epoch > self.epoch
        successor = info["primary"] if is_later else ""
        return successor and self.roster.learn_voter(successor, self._primary_id)
