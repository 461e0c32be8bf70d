"""The writing half of a Client. It keeps each write until it is answered, to send it to the next primary.

A signal handler may raise between any two statements. So whatever the caller can see lies in one Ledger,
which is replaced whole, and every other step can be done again.
"""
from __future__ import annotations

import math
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from .claimant import Claimant
from .cluster import Cluster
from .connection import Connection, ConnectionLost, ErrorReply, encode_command
from .errors import Discarded, Error, Fenced, Unavailable
from .sequences import NumbersShown, SequenceNumber, of_book, text_of, to_send
from .silence import SilenceLimit
from .write import Outcome, Status, Write, encode_number, encode_word

WINDOW = 8192  # The outcomes that the cluster remembers for each client.
_WINDOW_BYTES = 16 << 20
_BATCH_BYTES = 16 << 10
_MOST_CLAUSES = 1024
_MOST_ERRAND_SENDS = 1000  # Each refusal of a claim means that another client has just taken the name.
_DISCARDED = ("the other site was promoted without a write that was acknowledged to this client: "
              "make a new client, and go on from its last_request()")
_GUARD = re.compile(r"GUARD (?P<index>[0-9]+) +(?P<reason>\S+)( (?P<decided_at>[0-9]+))?")
_WELL_FORMED = re.compile(  # Of an error.
    r"(GUARD|FENCED) [0-9]{1,16} +\S|OUTDATED [0-9]{1,16}( |$)|(?!GUARD|FENCED|OUTDATED)\S")


class Ledger(NamedTuple):
    """Writes are indexed in the order of their submission. Those from `taken` to `submitted` are pending."""

    taken: int = 0
    submitted: int = 0
    size: int = 0  # Of all their commands.
    request: int = 0  # The last number given.


# A named tuple's own constructor is Python code, and an enum's members are slow to look up.
_new_tuple = tuple.__new__
_APPLIED = Status.APPLIED
USES_NUMBER = (Status.APPLIED, Status.GUARD_FAILED)


@dataclass(slots=True)
class _Entry:
    start: int  # The ledger's size before it.
    request: int = 0
    command: bytes = b""
    answer: Outcome | None = None  # The node's, which knows nothing of other copies and writes.
    outcome: Outcome | None = None


def _number(reply: Any) -> int:
    if not isinstance(reply, int):
        raise Error(str(reply))
    return reply


def _to_outcome(request: int, reply: Any, with_book: type[SequenceNumber]) -> Outcome:
    if isinstance(reply, int):
        return _new_tuple(Outcome, (_APPLIED, request, with_book(reply), 0, ""))
    code, *details = reply.split()
    if code == "GUARD":  # The node's index counts the ONCE clause, which fails only for a dropped write.
        return Outcome(Status.GUARD_FAILED, request, clause=max(int(details[0]) - 1, 0), reason=details[1])
    status = {"FENCED": Status.FENCED, "FULL": Status.FULL}.get(code, Status.REJECTED)
    return Outcome(status, request, reason=str(reply))


class Pipeline:
    """submit() and next() change only `draft`. They take effect when the caller makes that the `ledger`."""

    def __init__(self, cluster: Cluster, name: str, timeout: float) -> None:
        self.shown = NumbersShown()
        self.ledger = self.draft = Ledger()
        self.called_at = 0.0  # Before the present call waited for its turn.
        self._lost_since = 0.0  # When the search for a primary began, until a step succeeds.
        self._cluster = cluster
        self._name = name
        self._timeout = timeout
        self._silence = SilenceLimit(cluster.silence)
        self._claimant = Claimant(name)
        self._opening = b"".join(map(encode_word, ("WRITE", "ONCE", name)))
        self._claim_words = b""
        self._is_numbering = False  # Whether the ledger's request holds.
        self._primary: Connection | None = None
        self._moves = 0  # Of the last site that it has used.
        self.last_write = 0  # The highest number that has been acknowledged to it.
        self._last_guard = (0, 0)  # The last one that failed: its request, and the last write it rests on.
        self._is_discarded = False
        self._entries: dict[int, _Entry] = {}
        # Each is the index of the first write that is not so.
        self._settled = 0
        self._sent = 0  # On this connection.
        self._abandoned = 0  # Left on a lost connection, which a node may read at any later time.
        # The last write that left its number unused, so that the node refused those behind it. Until its
        # outcome is taken, new writes are skipped too, or they would overtake those.
        self._halt = -1
        self._checkup_before: int | None = None  # The write that follows an unanswered checkup.
        self._room_until = 0  # Below this size of the ledger, no limit on bytes can have been reached.

    @property
    def pending(self) -> int:
        ledger = self.ledger
        return ledger.submitted - ledger.taken

    def has_room(self) -> bool:
        """Whether make_room() surely has nothing to do. It may be called out of turn."""
        _, submitted, size, _ = self.ledger
        return self._is_numbering and size < self._room_until and submitted - self._settled < WINDOW

    def make_room(self) -> None:
        """After this, submit() does not wait."""
        if self._bytes_from(self._sent) >= _BATCH_BYTES:
            self._with_primary(self._send)
        while (self.ledger.submitted - self._settled >= WINDOW
               or self._bytes_from(self._settled) >= _WINDOW_BYTES):
            self._settle(self._settled + 1)
        if not (self._is_numbering or self._halt >= self.ledger.taken or self._claimant.fenced_by):
            self._resume()
        self._room_until = self.ledger.size + min(_BATCH_BYTES - self._bytes_from(self._sent),
                                                  _WINDOW_BYTES - self._bytes_from(self._settled))

    def submit(self, write: Write) -> None:
        words = write.words.copy()  # Another thread may add to it between the count and the join.
        if not self.has_room():
            self.make_room()
        taken, submitted, size, request = self.ledger
        if self._halt >= taken:
            entry = _Entry(size, outcome=Outcome(Status.SKIPPED))
        elif self._claimant.fenced_by:
            entry = _Entry(size, outcome=self._fenced())
        else:
            request += 1
            entry = _Entry(size, request, b"*%d\r\n%b%b%b%b" % (
                6 + len(words), self._opening, encode_number(request), self._claim_words, b"".join(words)))
        self._entries[submitted] = entry
        self.draft = _new_tuple(Ledger, (taken, submitted + 1, size + len(entry.command), request))

    def flush(self) -> None:
        while self._bytes_from(self._settled) and not self._with_primary(self._flush):
            self._settle(self._settled + 1)

    def next(self) -> Outcome:
        taken, submitted, size, request = self.ledger
        if taken == submitted:
            raise RuntimeError("next() was called with no write pending")
        self._entries.pop(taken - 1, None)
        self._settle(taken + 1)
        if taken == self._halt:
            self._settle(submitted)
        outcome = self._entries[taken].outcome
        assert outcome is not None
        self.draft = _new_tuple(Ledger, (taken + 1, submitted, size, request))
        return outcome

    def last_request(self) -> int:
        if not self._is_numbering:
            self._resume()
        return self.ledger.request

    def last_outcome(self) -> Outcome | None:
        self._require_unfenced()
        request = self.last_request()
        self._require_unfenced()
        if not request:
            return None
        reply = self._ask_primary(lambda: encode_command("RECEIPT", self._name, request))
        return _to_outcome(request, reply if str(reply).startswith("GUARD") else _number(reply),
                           of_book(self._cluster.roster.book))

    def forget(self) -> None:
        self._require_unfenced()
        self._is_numbering, self._last_guard = False, (0, 0)
        if self._claimant.errand != "RELEASE":
            self._finish_errand()
            self._require_unfenced()
            self._claimant.begin("RELEASE")
        self._finish_errand()
        self._require_unfenced()

    def close(self) -> None:
        primary, self._primary = self._primary, None
        self._leave(primary)

    def _leave(self, primary: Connection | None) -> None:
        self._cluster.dismiss_witness()
        if primary:
            self._cluster.roster.suspect(primary.server)
            primary.close()

    def _bytes_from(self, index: int) -> int:
        """Of the unanswered commands, from that write on."""
        index = max(index, self._settled)
        return self.ledger.size - self._entries[index].start if index < self.ledger.submitted else 0

    def _fenced(self) -> Outcome:
        return Outcome(Status.FENCED, reason=self._claimant.fenced_by)

    def _require_unfenced(self) -> None:
        if self._claimant.fenced_by:
            raise Fenced(self._fenced())

    def _resume(self) -> None:
        """Learns the next request number, under a claim that no lost connection has a write of."""
        self._settle(self.ledger.submitted)
        claimant = self._claimant
        self._finish_errand()
        if (not claimant.claim or claimant.must_renew) and not claimant.fenced_by:
            claimant.begin("CLAIM")
            self._finish_errand()
        self.shown.on_acknowledged(claimant.claim)  # Reads then see all that earlier holders wrote.
        request = _number(self._ask_primary(lambda: encode_command("LASTONCE", self._name)))
        claim = text_of(to_send(claimant.claim, self._cluster.roster.book))
        self._claim_words = encode_word("CLAIM") + encode_word(claim)
        self.ledger = self.draft = self.ledger._replace(request=request)
        self._is_numbering = True

    def _finish_errand(self) -> None:
        for _ in range(_MOST_ERRAND_SENDS):
            if not self._claimant.errand:
                return
            reply = self._ask_primary(lambda: self._claimant.command(self._cluster.roster.book))
            self._claimant.on_reply(reply)
        raise Unavailable("the primary keeps refusing this name's claim")

    def _ask_primary(self, command: Callable[[], bytes]) -> Any:
        """For a command about this name. An error reply is returned."""
        def ask(primary: Connection) -> Any:
            primary.require_quiet()
            primary.send(command())
            reply = self._reply_from(primary)
            primary.timeout = self._cluster.silence
            self._cluster.vouch_for(primary)
            return reply

        assert self._settled == self.ledger.submitted, "replies are matched to commands by their order"
        if not self._name:
            raise ValueError("a client that writes needs a name")
        return self._with_primary(ask)

    def _with_primary(self, step: Callable[[Connection], Any]) -> Any:
        """Runs `step` on the primary's connection, and again on a new one for as long as that is lost."""
        deadline = None
        while True:
            # It is put back only after a whole step, so that no later one finds half a command or reply.
            primary, self._primary = self._primary, None
            try:
                if not primary:
                    self._lost_since = self._lost_since or time.monotonic()
                    deadline = max(self.called_at, self._lost_since) + self._timeout
                    self._abandoned = max(self._abandoned, self._sent)
                    self._room_until = self._sent = 0
                    self._checkup_before = None
                    if not self._is_discarded:
                        primary = self._cluster.connect_to_primary(deadline)
                        primary.timeout = math.inf
                        primary.send(encode_command("CLIENT", "GUARDSEQ"))
                        primary.receive(self._on_silence)
                        self._check_move(primary)
                    if not primary or self._is_discarded:
                        raise Discarded(_DISCARDED)
                primary.timeout = math.inf  # _on_silence() has the limit.
                result = step(primary)
            except ConnectionLost as error:
                self._leave(primary)
                if deadline and time.monotonic() > deadline:
                    raise Unavailable(str(error)) from None
            except BaseException:
                self._leave(primary)
                raise
            else:
                self._primary, self._lost_since = primary, 0.0
                return result

    def _check_move(self, primary: Connection) -> None:
        """Before anything is sent to a new primary."""
        def ask(*words: str | int) -> Any:
            primary.send(encode_command(*words))
            reply = primary.receive()
            if isinstance(reply, ErrorReply) and not reply.startswith(("DISCARDED", "TOOOLD")):
                raise ConnectionLost(f"{primary.server}: {reply}")
            return reply

        def is_lost(number: int) -> bool:
            word = text_of(to_send(number, self._cluster.roster.book))
            return not number or isinstance(ask("READRANGEAFTER", word), ErrorReply)

        last = max(self.last_write, self._claimant.claim)
        if primary.site.moves > self._moves and last and not self._claimant.fenced_by:
            primary.timeout = self._cluster.silence
            answers = [self._entries[index].answer for index in range(self._settled, self.ledger.submitted)]
            last = max([last, *(each.sequence for each in answers if each is not None)])
            # A failed guard is acknowledged too. Its number may be that of a later write, and a forget sets
            # the count of requests back, so only both together show its loss.
            request, decided_at = self._last_guard
            if is_lost(last) or (_number(ask("LASTONCE", self._name)) < request and is_lost(decided_at)):
                self._is_discarded, self._is_numbering = True, False
        self._moves = max(self._moves, primary.site.moves)

    def _send(self, primary: Connection) -> None:
        self._cluster.roster.bind(primary)  # A read or a wait may have moved the client to the other site.
        if self._sent <= self._settled:
            primary.require_quiet()
        first, self._sent = max(self._sent, self._settled), self.ledger.submitted
        unsent = [self._entries[at] for at in range(first, self._sent)]
        commands = [entry.command if entry.answer is None else b"" for entry in unsent]
        if any(commands[:1]) and self._checkup_before is None and (checkup := self._cluster.checkup(primary)):
            self._checkup_before = first
            commands[:0] = checkup
        primary.send(*filter(None, commands))

    def _flush(self, primary: Connection) -> bool:
        self._send(primary)
        return primary.flush(self._on_silence)

    def _receive(self, primary: Connection) -> None:
        if self._sent <= self._settled:
            self._send(primary)
        if self._checkup_before == self._settled:
            self._checkup_before = None
            self._cluster.take_checkup(primary, self._on_silence)
        entry, reply = self._entries[self._settled], self._reply_from(primary)
        self._cluster.roster.bind(primary)
        if not isinstance(reply, int) and (guard := _GUARD.match(reply)):
            self._last_guard = (entry.request, primary.number(guard["decided_at"] or "0"))
            self.shown.on_acknowledged(self._last_guard[1])
        with_book = of_book(self._cluster.roster.book)
        entry.answer = _to_outcome(entry.request, reply, with_book)
        # Those that came with it cost far less in one step.
        if behind := self._sent - self._settled - 1:
            for index, sequence in enumerate(primary.take_numbers(behind), self._settled + 1):
                entry = self._entries[index]
                entry.answer = _to_outcome(entry.request, sequence, with_book)

    def _reply_from(self, primary: Connection) -> int | ErrorReply:
        reply = primary.receive(self._on_silence)
        if isinstance(reply, int):
            return reply
        if not isinstance(reply, ErrorReply) or not _WELL_FORMED.match(reply):
            raise primary.malformed()
        if guard := _GUARD.match(reply):
            index = int(guard["index"])
            if (index == 0) != (guard["reason"] == "dropped") or index >= _MOST_CLAUSES:
                raise primary.malformed()
        return reply

    def _on_silence(self, silence: float) -> float:
        return min(self._silence.left(silence, self._cluster.epoch), self._cluster.on_silence(silence))

    def _settle(self, end: int) -> None:
        """Gives each write before `end` its outcome."""
        while (index := self._settled) < end:
            entry = self._entries[index]
            if entry.outcome is None:
                while entry.answer is None:
                    self._with_primary(self._receive)
                entry.outcome = self._conclude(index, entry.answer)
            entry.command = b""
            self._settled = index + 1

    def _conclude(self, index: int, outcome: Outcome) -> Outcome:
        if outcome.status in USES_NUMBER:
            self.shown.on_acknowledged(outcome.sequence)
            self.last_write = max(self.last_write, outcome.sequence)
            return outcome
        is_in_doubt = index < self._abandoned
        if outcome.status is Status.FENCED:
            self._claimant.fenced_by = outcome.reason
            is_in_doubt &= outcome.reason.split()[2:3] != ["unapplied"]
        else:
            self._is_numbering = False
            # The lost connection's copy must not take a number that later writes use or lead up to.
            self._claimant.must_renew |= is_in_doubt
            if outcome.reason.startswith("OUTOFORDER") and self.ledger.taken <= self._halt < index:
                outcome = Outcome(Status.SKIPPED, outcome.request)
            else:
                self._halt = index
        return outcome._replace(status=Status.UNKNOWN) if is_in_doubt else outcome
