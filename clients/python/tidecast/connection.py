"""One RESP2 connection to one node."""
from __future__ import annotations

import collections
import functools
import itertools
import math
import re
import secrets
import selectors
import socket
import ssl
import sys
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from .errors import Error
from .write import encode_number, encode_word

_PIECE_BYTES = 64 << 10
_MOST_LINE_BYTES, _MOST_VALUE_BYTES, _MOST_ITEMS = 64 << 10, 80 << 20, 64 << 10  # Above what a node sends.
_MANY_STRINGS, _SPLIT_BYTES = 4, 16 << 10
_header_of = functools.lru_cache(1024)(b"$%d".__mod__)
_MOST_NUMBER = 2**53 - 1
_ECHO, _TAG = b"*2\r\n$4\r\nECHO\r\n", b"$8\r\n%08x\r\n"
_NUMBER = re.compile(rb":([0-9]{1,20})\r\n(\$8\r\n.{8}\r\n)")  # With its tag.
_NUMBERS = re.compile(b"(?:%b){0,512}" % _NUMBER.pattern)
_LONGEST_WAIT = 3600  # The kernel takes no endless one.
_FAREWELLS = ("max number of clients reached", "this node is stopping")
# OpenSSL's codes for a certificate that is not yet valid, or has expired. The fault is that node's alone.
_OUT_OF_DATE = (9, 10)
_WRONG_HOST = (62, 64)
_BLOCKED = object()
# The default one holds a descriptor, which a dropped connection would keep until the next garbage collection.
_Selector = selectors.SelectSelector if sys.platform == "win32" else selectors.PollSelector

# Is told for how long no byte has moved, and returns how soon to tell it again.
Watch = Callable[[float], float]


class ConnectionLost(Exception):
    """The node is unreachable, silent or no longer primary. Another node, or a later try, may work."""


class WrongHost(Error):
    """The node's certificate is sound, but is for another host."""


class ErrorReply(str):
    """A node's error. It starts with its code, unless that is ERR."""


class Confirmation(str):
    """A reply such as OK."""


def split_address(server: str) -> tuple[str, int]:
    host, _, port = server.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"{server!r} is not an address: write it like 127.0.0.1:7400")
    return host.strip("[]"), int(port)


def encode_command(*words: bytes | str | int) -> bytes:
    encoded = (encode_number(word) if isinstance(word, int) else encode_word(word) for word in words)
    return b"*%d\r\n%b" % (len(words), b"".join(encoded))


def _unwatched(_: float) -> float:
    return math.inf


class Site(NamedTuple):
    """Where a node's cluster stands between two sites."""

    book: str = ""  # Empty until the node knows it.
    moves: int = 0
    has_partner: bool = False
    is_live: bool = True  # It is neither warm nor has yielded.


class Connection:
    """A call raises ConnectionLost if it waits `timeout` with no byte moving. After any exception, a command
    or a reply may be cut in two, so the connection is of no more use.

    An OSError with no errno is not the socket's. It is passed on, since a signal handler may have raised it.
    """

    def __init__(self, server: str, address: tuple[str, int], timeout: float, tls: ssl.SSLContext | None,
                 tls_name: str) -> None:
        self.server = server
        self.timeout = timeout
        self.info: dict[str, str] = {}  # As its node last gave it, at the time `heard`.
        self.cluster_id, self.site, self.heard = "", Site(), 0.0
        self._input, self._output = bytearray(), bytearray()
        self._next_tag: int | None = None
        self._tags: collections.deque[bytes] = collections.deque()  # Of the unanswered commands.
        began = time.monotonic()
        try:
            self._socket = socket.create_connection(address, min(timeout, _LONGEST_WAIT))
        except OSError as error:
            if error.errno is None and time.monotonic() - began < timeout:
                raise
            raise ConnectionLost(f"{server}: {error}") from error
        self._socket.setblocking(False)
        self._try(self._socket.setsockopt, socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.address: tuple[Any, ...] = self._try(self._socket.getpeername)[:2]
        if tls:
            wrap = functools.partial(tls.wrap_socket, server_hostname=tls_name, do_handshake_on_connect=False)
            self._socket = self._try(wrap, self._socket)
        self._selector = _Selector()
        self._selector.register(self._socket.fileno(), selectors.EVENT_READ)
        while isinstance(self._socket, ssl.SSLSocket) and self._try(self._socket.do_handshake) is _BLOCKED:
            self._wait(_unwatched)

    def tag_replies(self) -> None:
        """From now on, an ECHO of a new tag follows each command, whose reply counts only if that tag comes
        next. So one that a proxy has added or lost answers no other command. Nothing may be unanswered."""
        self._next_tag = secrets.randbits(32)  # In case a proxy gives it another connection's replies.

    def send(self, *commands: bytes) -> None:
        """Sends what the socket takes. The rest goes out during later calls."""
        for command in commands:
            if self._next_tag is not None:
                self._next_tag += 1
                self._tags.append(tag := _TAG % (self._next_tag % 2**32))
                command += _ECHO + tag
            self._output += command
        while self._output:
            if (sent := self._try(self._socket.send, self._output[:_PIECE_BYTES])) is _BLOCKED:
                return
            del self._output[:sent]

    def flush(self, watch: Watch) -> bool:
        """Returns whether all is sent. It stops short of that once a reply begins to arrive."""
        while self._output and not self._input and not self._move():
            if self._output:
                self._wait(watch)
        return not self._output

    def has_input(self) -> bool:
        """It does not wait."""
        return bool(self._input) or self._move()

    def receive(self, watch: Watch = _unwatched) -> Any:
        """An error is returned, as an ErrorReply."""
        reply = self._take_reply(watch)
        if self._tags:
            tag = self._tags.popleft()
            while not self._input.startswith(tag):
                if not tag.startswith(self._input):
                    raise self._out_of_turn()
                self._fill(watch)
            del self._input[:len(tag)]
        return reply

    def take_numbers(self, most: int) -> list[int]:
        """Up to `most` of the next replies, for as long as they are sound numbers and have been received."""
        found = _NUMBERS.match(self._input)
        numbers, size = [], 0
        for digits, tag in _NUMBER.findall(found[0])[:most] if found else []:
            if tag != self._tags[0] or (number := int(digits)) > _MOST_NUMBER:
                break
            numbers.append(number)
            size += len(self._tags.popleft()) + len(digits) + 3
        del self._input[:size]
        return numbers

    def number(self, digits: bytes | str, most: int = _MOST_NUMBER) -> int:
        """Of a reply."""
        if not (digits.isascii() and digits.isdigit()) or len(digits) > 20 or (number := int(digits)) > most:
            raise self.malformed()
        return number

    def require_quiet(self) -> None:
        """Call it before asking, when nothing is unanswered. It raises if the node has closed or spoken."""
        if self.has_input():
            raise self._out_of_turn()

    def require(self, *words: bytes | str | int) -> Any:
        self.send(encode_command(*words))
        reply = self.receive()
        if isinstance(reply, ErrorReply):
            raise Error(f"{self.server}: {reply}")
        return reply

    def close(self) -> None:
        self._socket.close()
        self._selector.close()

    def malformed(self) -> Error:
        return Error(f"{self.server}: the reply is not that of a Tidecast node")

    def _out_of_turn(self) -> ConnectionLost:
        return ConnectionLost(f"{self.server}: it spoke out of turn")

    def _take_reply(self, watch: Watch) -> Any:
        line = self._take_line(watch)
        kind, text = line[:1], line[1:]
        if kind == b"-":
            error = ErrorReply(text.decode(errors="replace").removeprefix("ERR "))
            if error in _FAREWELLS or error.startswith(("NOTPRIMARY", "NOTLIVE", "UNKNOWN")):
                raise ConnectionLost(f"{self.server}: {error}")
            return error
        if kind == b"+":
            return Confirmation(text.decode(errors="replace"))
        if kind != b"*":
            return self._take_value(line, watch)
        items: list[bytes | int | None] = []
        count, size = self.number(text, _MOST_ITEMS), 0
        while len(items) < count:
            items.append(item := self._take_value(self._take_line(watch), watch))
            if isinstance(item, bytes):
                size += len(item) + self._take_strings(items, count - len(items))
                if size > _MOST_VALUE_BYTES:
                    raise self.malformed()
        return items

    def _take_line(self, watch: Watch) -> bytes:
        while (end := self._input.find(b"\r\n")) < 0:
            if len(self._input) > _MOST_LINE_BYTES:
                raise self.malformed()
            self._fill(watch)
        return self._take(end)

    def _take_value(self, line: bytes, watch: Watch) -> bytes | int | None:
        if line == b"$-1":
            return None
        if line.startswith(b":"):
            return self.number(line[1:])
        if not line.startswith(b"$"):
            raise self.malformed()
        size = self.number(line[1:], _MOST_VALUE_BYTES)
        while len(self._input) < size + 2:
            self._fill(watch)
        if not self._input.startswith(b"\r\n", size):
            raise self.malformed()
        return self._take(size)

    def _take_strings(self, items: list[Any], most: int) -> int:
        """Appends the strings that come next, and returns how many bytes they took. It cuts at line ends,
        which is quick, so it stops before a string that has one inside, or has not all arrived."""
        if most < _MANY_STRINGS:
            return 0
        *lines, rest = (piece := bytes(self._input[:_SPLIT_BYTES])).split(b"\r\n", 2 * most)
        strings = lines[1::2]
        is_wrong = map(bytes.__ne__, lines[::2], map(_header_of, map(len, strings)))
        count = next(itertools.compress(itertools.count(), is_wrong), len(strings))
        items += strings[:count]
        size = len(piece) - len(b"\r\n".join([*lines[2 * count:], rest]))
        del self._input[:size]
        return size

    def _take(self, size: int) -> bytes:
        """So many bytes, and the line's end after them."""
        taken = bytes(self._input[:size])
        del self._input[:size + 2]
        return taken

    def _fill(self, watch: Watch) -> None:
        while not self._move():
            self._wait(watch)

    def _move(self) -> bool:
        """Sends and receives without waiting. Returns whether anything arrived."""
        self.send()
        if (arrived := self._try(self._socket.recv, _PIECE_BYTES)) is _BLOCKED:
            return False
        if not arrived:
            raise ConnectionLost(f"{self.server}: closed by the node")
        self._input += arrived
        return True

    def _try(self, call: Callable[..., Any], *arguments: object) -> Any:
        try:
            return call(*arguments)
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return _BLOCKED
        except OSError as error:
            if error.errno is None:
                raise
            if isinstance(error, ssl.SSLCertVerificationError) and error.verify_code not in _OUT_OF_DATE:
                kind = WrongHost if error.verify_code in _WRONG_HOST else Error
                raise kind(f"{self.server}: {error}") from error
            raise ConnectionLost(f"{self.server}: {error}") from error

    def _wait(self, watch: Watch) -> None:
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if self._output else 0)
        self._selector.modify(self._socket.fileno(), events)
        since, silence = time.monotonic(), 0.0
        while not self._selector.select(min(watch(silence), self.timeout - silence, _LONGEST_WAIT)):
            if (silence := time.monotonic() - since) >= self.timeout:
                raise ConnectionLost(f"{self.server}: no answer in {self.timeout} s")
