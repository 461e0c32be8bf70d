"""Which nodes exist, and which cluster may answer. It opens no connection."""
from __future__ import annotations

import itertools
import math
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from .connection import Connection, ConnectionLost, Site
from .dialer import resolve
from .errors import Error

VOTERS = 5
_LEAST_SURVEY_PAUSE, _MOST_SURVEY_PAUSE = 0.1, 60


def _spell(address: tuple[Any, ...]) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def to_fields(lines: bytes) -> dict[str, str]:
    """One that is missing is empty."""
    text = lines.decode(errors="replace")
    return defaultdict(str, (line.partition(":")[::2] for line in text.splitlines()))


@dataclass
class _Known:
    """Of one cluster."""

    book: str = ""
    primary: str = ""
    passed_over: int = 0  # When it was last found not to be the live site.
    is_avoided: bool = False
    surveyed: float = -math.inf
    survey_pause: float = 0  # It doubles while seats are unknown, since each try may hold up a read.


class Roster:
    """It stays with the first cluster that gives it a result, and counts a node of any other as lost, unless
    that has become the live site of the same book."""

    def __init__(self, servers: Sequence[str]) -> None:
        self.id, self._site = "", Site()
        self.has_two_sites = False
        # The primary that was last named, and the last node asked, when a search ran out of time. The next
        # goes on from there, so short ones add up.
        self.trail = "", ""
        # Exchanges what it knows with the C library's roster, once this client has a feed or a mirror.
        self.twin: Callable[[bytes], bytes | None] | None = None
        self._twin_said: bytes | None = None
        self._clusters: dict[str, _Known] = defaultdict(_Known)
        self._seats: dict[str, int | None] = {}  # Of each voter, if that is known.
        self._cluster_of: dict[str, str] = {}
        self._suspected: dict[str, int] = {}
        self._suspicions = itertools.count(2)
        self._addresses: dict[str, tuple[Any, ...]] = {}  # Where each server led when it was last tried.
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
        """Of both sites."""
        return set(self._seats)

    @property
    def servers(self) -> list[str]:
        """Those named, then the voters that they have told of."""
        return [server for server in list(self._addresses) if server in self._listed or server in self._seats]

    def cluster_of(self, server: str) -> str:
        return self._cluster_of.get(server, "")

    def passed_over(self, server: str) -> int:
        """Zero unless its site is not the live one. The latest news is highest."""
        if not (self.has_two_sites and (cluster := self.cluster_of(server))):
            return 0
        return self._clusters[cluster].passed_over or int(self.id not in ("", cluster))

    def avoided(self, server: str) -> int:
        """The same, for reads. They keep to the user's order until its site has refused one, or was left."""
        passed_over = self.passed_over(server)
        is_spared = passed_over and server in self._listed and not self._known_of(server).is_avoided
        return 0 if is_spared else passed_over

    def may_use(self, connection: Connection) -> bool:
        """Whether that node's cluster may answer."""
        return not self.id or connection.cluster_id in ("", self.id) or self._follows(connection.site)

    def pass_over(self, server: str) -> None:
        """That node has refused a read, since its site is not the live one."""
        known = self._known_of(server)
        known.passed_over, known.is_avoided = next(self._suspicions), True
        self.has_two_sites = True

    def bind(self, connection: Connection) -> None:
        """The check that every result must pass."""
        self.catch_up()
        if connection.cluster_id == self.id:
            return
        self._check(connection)
        if not connection.cluster_id:
            raise ConnectionLost(f"{connection.server} has not said which cluster it is of")
        if not connection.site.is_live:
            raise ConnectionLost(f"{connection.server} is not at the live site")
        self._adopt(connection.cluster_id, connection.site)
        self.share()

    @property
    def book(self) -> str:
        """Empty until it is known."""
        return self._site.book

    def share(self) -> None:
        """Gives this roster and its twin the same cluster and voters."""
        voters = (_spell(self._addresses[each]) for each in self.voters if self.cluster_of(each) == self.id)
        ours = (f"cluster_id:{self.id}\r\nbook_id:{self._site.book}\r\nsite_moves:{self._site.moves}\r\n"
                f"voters:{' '.join(voters)}")
        if self.twin:
            self._take_from_twin(self.twin(ours.encode()))

    def catch_up(self) -> None:
        """Takes what the client's feeds and mirrors have learned meanwhile."""
        if self.twin and (said := self.twin(b"")) != self._twin_said:
            self._take_from_twin(said)

    def _take_from_twin(self, said: bytes | None) -> None:
        theirs = to_fields(said or b"")
        cluster, site = theirs["cluster_id"], Site(theirs["book_id"], int(theirs["site_moves"] or 0))
        if cluster and (not self.id or self._follows(site)):
            self._adopt(cluster, site)
            for voter in theirs["voters"].split():
                self.learn_voter(voter, cluster)
        self._twin_said = said

    def on_open(self, connection: Connection) -> None:
        server, before = connection.server, self._addresses[connection.server]
        if connection.address != before:  # The name has moved, or has several addresses.
            self._addresses[server] = connection.address
            if server in self._seats:
                seat = self._seats.pop(server, None)
                self.learn_voter(_spell(before), self.cluster_of(server), seat)

    def on_info(self, connection: Connection) -> None:
        """Raises ConnectionLost for a node of another cluster."""
        self._check(connection)
        cluster, site, info = connection.cluster_id, connection.site, connection.info
        known = self._clusters[cluster]
        known.book = site.book or known.book
        self._cluster_of[connection.server] = cluster or self.cluster_of(connection.server)
        self.has_two_sites |= site.has_partner
        if not site.is_live:
            known.passed_over = next(self._suspicions)
        elif info["serving"] == "1":
            known.passed_over = 0
        if site.is_live and self._follows(site) and site.moves > self._site.moves:
            self._adopt(cluster, site)
            self.share()
        elif cluster and cluster == self.id:
            self._adopt(cluster, site)
        if info["primary"]:
            self.learn_voter(info["primary"], cluster)
            if known.primary != info["primary"]:
                known.primary, known.survey_pause = info["primary"], 0

    def on_seats(self, teller: Connection, addresses: dict[int, str]) -> None:
        """Only the primary's word takes a seat from its last holder."""
        cluster, is_whole = teller.cluster_id, len(addresses) == VOTERS
        told = {self.learn_voter(address, cluster, seat) for seat, address in addresses.items()}
        if teller.info["role"] != "primary":
            return
        for server, seat in self._seats.copy().items():
            if server not in told and self.cluster_of(server) == cluster and (is_whole or seat in addresses):
                self._seats.pop(server, None)
        known = self._clusters[cluster]
        known.surveyed = time.monotonic()
        known.survey_pause = _MOST_SURVEY_PAUSE if is_whole else max(known.survey_pause, _LEAST_SURVEY_PAUSE)

    def learn_voter(self, server: str, cluster: str, seat: int | None = None) -> str:
        """Returns the name already used for this address."""
        try:
            server = self._learn(server)
        except ValueError as error:  # It is the node's fault, and not the caller's.
            raise Error(f"a node told of a voter that has no address: {error}") from None
        # What the client's own cluster has said outranks the word of any other.
        if server not in self._seats or self.id in ("", cluster):
            self._cluster_of[server] = cluster
            self._seats[server] = self._seats.get(server) if seat is None else seat
        return server

    def take_turn_to_survey(self, cluster: str) -> bool:
        """Whether to ask that cluster's primary for the voters."""
        known, now = self._clusters[cluster], time.monotonic()
        if now < known.surveyed + known.survey_pause:
            return False
        known.surveyed = now
        known.survey_pause = min(max(2 * known.survey_pause, _LEAST_SURVEY_PAUSE), _MOST_SURVEY_PAUSE)
        return True

    def suspect(self, server: str) -> None:
        """Asks `server` last from now on."""
        self._suspected[server] = next(self._suspicions)

    def rank(self, server: str) -> int:
        return self._suspected.get(server, 0)

    def to_ask_after(self, left: str) -> list[str]:
        """Those not at the site of `left`. If that is empty, this site's voters, since a far node takes long
        to say that it is warm."""
        def is_wanted(server: str) -> bool:
            if left:
                return self.cluster_of(server) != self.cluster_of(left)
            is_here = self.cluster_of(server) == self.id if self.id else not self.passed_over(server)
            return is_here and server in self._seats

        servers = self.servers
        return (self.has_two_sites and [*filter(is_wanted, servers)]) or servers

    def _known_of(self, server: str) -> _Known:
        return self._clusters[self.cluster_of(server)]

    def _check(self, connection: Connection) -> None:
        theirs = connection.cluster_id
        if not self.may_use(connection):
            if self._site.book and connection.site.book == self._site.book:
                raise ConnectionLost(f"{connection.server} is at a site that this client has left")
            raise ConnectionLost(f"{connection.server} is of cluster {theirs}, and this client of {self.id}."
                                 " After a restore or a recovery, make a new client")

    def _follows(self, site: Site) -> bool:
        book, moves, _, is_live = site
        return bool(book) and book == self._site.book and (moves >= self._site.moves or not is_live)

    def _adopt(self, cluster: str, site: Site) -> None:
        left = self.id
        self.id, self._site = cluster, site if site.book and site.moves >= self._site.moves else self._site
        if cluster != left:
            self._clusters[left].is_avoided = True
            self._clusters[cluster].passed_over = 0
            for voter in self.voters:  # Another cluster may have told of some before the client was bound.
                theirs = self.cluster_of(voter)
                if theirs not in ("", cluster) and self._clusters[theirs].book != self._site.book:
                    self._seats.pop(voter, None)

    def _learn(self, server: str) -> str:
        if server in self._addresses:
            return server
        address = resolve(server)[0]
        for known, its_address in self._addresses.copy().items():
            if its_address == address:
                return known
        self._addresses[server] = address
        return server
