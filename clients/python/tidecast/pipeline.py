"""The writing half of a Client. It keeps each write until it is answered, to send it to the next primary."""
from __future__ import annotations

import time
from collections import deque
from collections.abc import Callable
from typing import Any

from .cluster import Cluster, Connection, ConnectionLost, is_deposed
from .errors import Error, Fenced, Unavailable
from .write import Outcome, Status, Write, encode_number, encode_word

WINDOW = 8192  # The outcomes that the cluster remembers for each client.
_WINDOW_BYTES = 16 << 20
_BATCH_BYTES = 16 << 10
_LEAVE_NUMBER_UNUSED = (Status.FULL, Status.REJECTED)
_REFUSED = (*_LEAVE_NUMBER_UNUSED, Status.SKIPPED)


def _number(reply: Any) -> int:
    if not isinstance(reply, int):
        raise Error(str(reply))
    return reply


class Pipeline:
    def __init__(self, cluster: Cluster, name: str, timeout: float) -> None:
        self.sequence = 0
        self._cluster = cluster
        self._name = name
        self._timeout = timeout
        self._opening = b"".join(map(encode_word, ("WRITE", "ONCE", name)))
        self._claim = 0  # Taken once, and kept through reconnections. 0 until then, and after forget().
        self._claim_words = b""
        self._fenced: Outcome | None = None  # Once the node has fenced this client, nothing more is sent.
        self._primary: Connection | None = None
        self._last_request: int | None = None
        # The highest number left unanswered on a lost connection. A node may read that connection at any
        # later time, and only using a number up stops it from being applied then.
        self._last_abandoned = 0
        self._answered: deque[Outcome] = deque()
        self._unanswered: deque[tuple[int, bytes]] = deque()
        self._unanswered_bytes = 0
        self._unsent = bytearray()
        self._in_flight = 0  # How many of the unanswered this connection has been sent.
        # Outcomes not yet taken that left their number unused, so that the node refused the writes behind
        # them. Until then new writes are held back and skipped too, or they would overtake those.
        self._halts = 0
        self._held_back = 0

    @property
    def pending(self) -> int:
        return len(self._answered) + len(self._unanswered) + self._held_back

    def submit(self, write: Write) -> None:
        if len(self._unsent) >= _BATCH_BYTES:
            self.flush()
        while len(self._unanswered) == WINDOW or self._unanswered_bytes >= _WINDOW_BYTES:
            self._with_primary(self._settle_one)
        if self._halts:
            self._held_back += 1
            return
        if self._fenced is not None:
            while self._unanswered:
                self._with_primary(self._settle_one)
            self._answered.append(self._fenced)
            return
        request = self._last_request = self.last_request() + 1
        words = write.words.copy()  # Another thread may add to it between the count and the join.
        command = b"*%d\r\n%b%b%b%b" % (6 + len(words), self._opening, encode_number(request),
                                        self._claim_words, b"".join(words))
        self._unanswered.append((request, command))
        self._unanswered_bytes += len(command)
        self._unsent += command

    def flush(self) -> None:
        if self._unanswered:
            self._with_primary(self._send)

    def next(self) -> Outcome:
        if not self._answered:
            if not self._unanswered:
                raise RuntimeError("next() was called with no write pending")
            self._with_primary(self._settle_one)
        if self._halts and self._answered[0].status in _LEAVE_NUMBER_UNUSED:
            while self._unanswered:
                self._with_primary(self._settle_one)
            self._answered += [Outcome(Status.SKIPPED)] * self._held_back
            self._held_back = 0
            if self._fenced is None:
                self._last_request = None
            self._halts -= 1
        outcome = self._answered.popleft()
        if 0 < outcome.request <= self._last_abandoned and outcome.status in _REFUSED:
            return outcome._replace(status=Status.UNKNOWN)
        return outcome

    def last_request(self) -> int:
        if not self._claim:
            self._claim = self._take_name("CLAIM")
            self._claim_words = encode_word("CLAIM") + encode_number(self._claim)
            self.sequence = max(self.sequence, self._claim)  # Reads then see all that earlier holders wrote.
        if self._last_request is None:
            self._last_request = _number(self._ask_primary("LASTONCE"))
        return self._last_request

    def last_outcome(self) -> Outcome | None:
        self._require_unfenced()
        if not (request := self.last_request()):
            return None
        reply = self._ask_primary("RECEIPT", request)
        if str(reply).startswith("GUARD"):
            return self._failure(request, reply)
        return Outcome(Status.APPLIED, request, _number(reply))

    def forget(self) -> None:
        self._require_unfenced()
        if self._claim:
            reply = self._ask_primary("RELEASE", self._claim)
            if str(reply).startswith("FENCED"):
                raise Fenced(self._failure(0, reply)._replace(status=Status.FENCED))
            _number(reply)
        else:
            self._take_name("RELEASE")
        self._claim, self._last_abandoned, self._last_request = 0, 0, None

    def close(self) -> None:
        self._cluster.dismiss_witness()
        if self._primary:
            self._cluster.suspect(self._primary.server)
            self._primary.close()
            if self._unanswered:
                self._last_abandoned = max(self._last_abandoned, self._unanswered[-1][0])
        self._primary = None

    def _require_unfenced(self) -> None:
        if self._fenced is not None:
            raise Fenced(self._fenced)

    def _take_name(self, verb: str) -> int:
        """Each try names the claim that it replaces, so a late copy from a lost connection does nothing."""
        holder = 0
        while str(reply := self._ask_primary(verb, holder)).startswith("FENCED"):
            holder = int(str(reply).split()[1])
        return _number(reply)

    def _ask_primary(self, verb: str, *numbers: int) -> Any:
        """Sends a command about this name. An error reply is returned."""
        def ask(primary: Connection) -> Any:
            primary.ask(verb, self._name, *numbers)
            reply = self._cluster.receive(primary)
            if is_deposed(reply):
                raise ConnectionLost(str(reply))
            return reply

        if not self._name:
            raise ValueError("a client that writes needs a name")
        return self._with_primary(ask)

    def _with_primary(self, step: Callable[[Connection], Any]) -> Any:
        """Runs `step` on the primary's connection, and again on a new one for as long as that is lost."""
        deadline = None
        while True:
            try:
                if not self._primary:
                    deadline = deadline or time.monotonic() + self._timeout
                    self._unsent = bytearray().join(command for _, command in self._unanswered)
                    self._in_flight = 0
                    self._primary = self._cluster.connect_to_primary(deadline)
                return step(self._primary)
            except ConnectionLost as error:
                self.close()
                if deadline and time.monotonic() > deadline:
                    raise Unavailable(str(error)) from None
            except BaseException:
                self.close()  # An interrupt may have cut a command or a reply in two.
                raise

    def _send(self, primary: Connection) -> None:
        # The timeout covers a whole send, so a long one goes in pieces.
        for start in range(0, len(self._unsent), _BATCH_BYTES * 16):
            primary.send(bytes(self._unsent[start:start + _BATCH_BYTES * 16]))
        self._unsent.clear()
        self._in_flight = len(self._unanswered)

    def _settle_one(self, primary: Connection) -> None:
        if not self._in_flight:
            self._send(primary)
        reply = self._cluster.receive(primary)
        request, command = self._unanswered[0]
        if isinstance(reply, int):
            outcome = Outcome(Status.APPLIED, request, reply)
            self.sequence = max(self.sequence, reply)
        else:
            outcome = self._failure(request, reply)
            self._halts += outcome.status in _LEAVE_NUMBER_UNUSED
        self._unanswered.popleft()
        self._answered.append(outcome)
        self._unanswered_bytes -= len(command)
        self._in_flight -= 1

    def _failure(self, request: int, error: Exception) -> Outcome:
        if is_deposed(error):
            raise ConnectionLost(str(error))
        code, *details = str(error).split()
        if code == "GUARD":  # The node's index counts the ONCE clause.
            return Outcome(Status.GUARD_FAILED, request, clause=int(details[0]) - 1, reason=details[1])
        if code == "FENCED":
            self._fenced = Outcome(Status.FENCED, reason=str(error))
            in_doubt = details[1] != "unapplied" and request <= self._last_abandoned
            return Outcome(Status.UNKNOWN if in_doubt else Status.FENCED, request, reason=str(error))
        if code == "OUTOFORDER" and self._halts:
            return Outcome(Status.SKIPPED, request)
        return Outcome(Status.FULL if code == "FULL" else Status.REJECTED, request, reason=str(error))
