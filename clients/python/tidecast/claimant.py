"""Takes, renews and releases a client's name. It does no I/O."""
from __future__ import annotations

import secrets
from typing import Any, NamedTuple

from .connection import ErrorReply, encode_command
from .errors import Error
from .sequences import of_book, text_of, to_send

_NO_SUCH_CLAIM = 2**53 - 1  # The refusal of it names the holder.
_NO_SUCH_WRITE = 2**53 - 1  # No copy with it is applied, and the refusal names a write.


class _Errand(NamedTuple):
    verb: str
    holder: int | None  # The claim that it replaces, once that is known.
    free_at: int = _NO_SUCH_WRITE
    sends: int = 0  # Of its present command.


class Claimant:
    """An errand is finished before another begins, even by a later call, since a copy may have been applied.

    Its command names the claim that it replaces, so a late copy does nothing, and carries this client's
    token, so a copy that is sent again gets the first one's claim. If it replaces none, it names a write at
    which the name was free.
    """

    def __init__(self, name: str) -> None:
        self.claim = 0  # Kept through reconnections.
        self.must_renew = False
        self.fenced_by = ""  # The node's error. Nothing is written after that.
        self._name = name
        self._token = 0  # Drawn on first use, since a client may be made before a fork.
        self._errand: _Errand | None = None

    @property
    def errand(self) -> str:
        """Its verb, or nothing."""
        return self._errand.verb if self._errand else ""

    def begin(self, verb: str) -> None:
        assert not self._errand
        self._token = self._token or 1 + secrets.randbits(62)
        self._errand = _Errand(verb, self.claim or None)

    def command(self, book: str) -> bytes:
        """Call it for each send."""
        assert self._errand
        verb, holder, free_at, sends = self._errand
        self._errand = _Errand(verb, holder, free_at, sends + 1)
        if holder is None:
            return encode_command("CLAIM", self._name, _NO_SUCH_CLAIM)
        # With its book, it is trusted for longer.
        since = str(free_at) if free_at == _NO_SUCH_WRITE else of_book(book)(free_at).text
        more = [str(self._token), since] if verb == "CLAIM" else []
        return encode_command(verb, self._name, text_of(to_send(holder, book)), *more)

    def on_reply(self, reply: Any) -> None:
        assert self._errand
        verb, holder, _, sends = self._errand
        may_be_applied = holder is not None and sends > 1  # By an earlier copy.
        if isinstance(reply, int):
            self.claim, self.must_renew, self._errand = reply if verb == "CLAIM" else 0, False, None
        elif isinstance(reply, ErrorReply) and reply.startswith(("FENCED", "OUTDATED")):
            code, number, *words = reply.split()
            # If an earlier copy gave this client the name, another has taken or forgotten it since.
            may_have_held = may_be_applied and words[:1] == ["unknown"]
            if self.claim or may_have_held:
                self.fenced_by, self._errand = str(reply), None
            elif code == "OUTDATED":
                self._errand = _Errand(verb, 0, int(number))
            else:
                self._errand = _Errand(verb, int(number))
        else:
            if not may_be_applied:
                self._errand = None
            raise Error(str(reply))
