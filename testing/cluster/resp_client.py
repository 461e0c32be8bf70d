"""A bare RESP2 client that never retries or reconnects, so a test sees exactly what a node said."""
import socket
import struct
from collections import deque

_CHANGES = {"PUT", "PUTINT", "PUTFIELDS", "PATCH", "PATCHINT", "PATCHFIELDS", "REMOVE"}
_CLAUSES = _CHANGES | {"DEFAULT", "DEFAULTINT", "DEFAULTFIELDS", "ADD", "FORGET"}
_MOST_TICKETS = 1000


class ReplyError(Exception):
    """An error reply. `code` is its first word, such as STALE."""

    @property
    def code(self):
        return str(self).split(" ", 1)[0]


def encode(*words):
    parts = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in parts)


def int64(*numbers):
    return struct.pack(f"<{len(numbers)}q", *numbers)


def ticketed(stock, *clauses):
    """The words of a write under a new ticket, which a redis-py client asks for."""
    return "WRITE", "TICKET", stock.execute_command("TICKET"), *clauses


def _verb(word):
    if isinstance(word, bytes):
        word = word[:16].decode("latin-1")
    return word[:16].upper() if isinstance(word, str) else None


def _plain_clauses(words):
    """The clauses of a write that changes something and has no identity, or else None."""
    verb = _verb(words[0]) if words else None
    if verb in _CHANGES:
        return words
    is_plain = verb == "WRITE" and len(words) > 1 and _verb(words[1]) not in ("ONCE", "TICKET", "INMULTI")
    return words[1:] if is_plain and any(_verb(word) in _CLAUSES for word in words) else None


def as_part(words):
    """For a MULTI: the same command, marked if it has the identity."""
    return ("WRITE", "INMULTI", *words[1:]) if words[1] in ("ONCE", "TICKET") else words


def _is_order(words):
    return len(words) in (2, 3) and words[0] == "SITE" and words[1] != "ASK"


class Client:
    """Unless `raw` is false, CLIENT RAW goes ahead of its first command, so that values come as stored.

    Unless `tickets` is false, a plain write goes as WRITE TICKET, with tickets that it asks for as needed.
    A node that gives it none, as to a reader or in an older release, gets the write as it is."""
    _asks_for_raw = _awaits_raw = False
    _owed, _early = 0, ()  # Replies that are yet to be read, and those that were read to get at tickets.

    def __init__(self, port, host="127.0.0.1", timeout=30, tls=None, raw=True, tickets=True):
        self._asks_for_raw = raw
        self._adds_tickets, self._tickets, self._early = tickets, deque(), deque()
        self._in_multi = self._has_identity = False
        self.socket = socket.create_connection((host, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self._replies = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self._replies.close()
        self.socket.close()

    def send(self, *words):
        self.send_all([words])

    def send_all(self, commands):
        """Sends them in one piece."""
        if self._adds_tickets:
            commands = self.with_tickets(commands)
        self._owed += len(commands)
        self.send_encoded(b"".join(encode(*words) for words in commands))

    def send_encoded(self, commands):
        if self._asks_for_raw:
            self._asks_for_raw, self._awaits_raw = False, True
            commands = encode("CLIENT", "RAW") + commands
        self.socket.sendall(commands)

    def take_tickets(self, count=1):
        """Makes sure that it has so many. Call this first if the node will not answer when it writes."""
        while len(self._tickets) < count:
            self._owed += 1
            self.send_encoded(encode("TICKET", _MOST_TICKETS))
            while self._owed:
                self._early.append(self._read_reply())
                self._owed -= 1
            if isinstance(reply := self._early.pop(), ReplyError):
                if reply.code not in ("NOAUTH", "NOPERM") and "unknown command" not in str(reply):
                    self._early.append(reply)  # The node's last word.
                return
            self._tickets += reply

    def with_tickets(self, commands):
        """The commands as send_all() sends them."""
        if not self._in_multi:  # Where TICKET is not allowed.
            self.take_tickets(sum(1 for words in commands if words and (
                _plain_clauses(words) or _is_order(words) or _verb(words[0]) == "MULTI")))
        return [self._with_ticket(words) for words in commands]

    def _with_ticket(self, words):
        verb = _verb(words[0]) if words else None
        if verb in ("MULTI", "EXEC", "DISCARD"):
            self._in_multi, self._has_identity = verb == "MULTI", False
        if verb == "WRITE" and len(words) > 1 and _verb(words[1]) in ("ONCE", "TICKET", "INMULTI"):
            self._has_identity = self._in_multi
        elif self._tickets and not self._has_identity and (clauses := _plain_clauses(words)):
            self._has_identity = self._in_multi
            return "WRITE", *["INMULTI"] * self._in_multi, "TICKET", self._tickets.popleft(), *clauses
        elif self._tickets and _is_order(words):
            return *words, "TICKET", self._tickets.popleft()
        return words

    def receive(self):
        """The next reply. An error is returned as a ReplyError, not raised."""
        if self._early:
            return self._early.popleft()
        reply = self._read_reply()
        self._owed = max(self._owed - 1, 0)
        return reply

    def _read_reply(self):
        line = self._replies.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the node closed the connection")
        if self._awaits_raw:
            self._awaits_raw = False
            # Releases before 0.9.0 refuse the command. Any other error is the node's last word.
            if line.startswith((b"+OK", b"-NOAUTH", b"-NOPERM", b"-ERR unknown subcommand")):
                return self._read_reply()
        kind, text = line[:1], line[1:-2]
        if kind == b"+":
            return text.decode()
        if kind == b"-":
            return ReplyError(text.decode(errors="replace"))
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"$":
            return self._replies.read(number + 2)[:-2]
        assert kind == b"*", line
        return [self._read_reply() for _ in range(number)]

    def call(self, *words):
        """Sends one command and returns its reply, or raises a ReplyError."""
        self.send(*words)
        reply = self.receive()
        if isinstance(reply, ReplyError):
            raise reply
        return reply

    def own(self, number):
        """The word for a number that this node's cluster gave."""
        return f"{self.info()['book_id']}:{number}" if number >= 2**49 else number

    def pipeline(self, commands, depth=256):
        """The replies to `commands`, errors among them, sent `depth` at a time."""
        commands, replies = list(commands), []
        for start in range(0, len(commands), depth):
            batch = commands[start:start + depth]
            self.send_all(batch)
            replies += [self.receive() for _ in batch]
        return replies

    def declare(self, *layouts):
        """Each is the words of one LAYOUT, as in "limit:? INT". Returns the last one's number.

        A drop, and any change after one, goes as LAYOUTAFTER."""
        return [self._declare(layout.split()) for layout in layouts][-1]

    def _declare(self, words):
        try:
            return self.call("LAYOUT", *words)
        except ReplyError as error:
            if "in LAYOUTAFTER" not in str(error):
                raise
        kind = [] if words[0] in ("ADOPT", "DROP") else ["DECLARE"]
        return self.call("LAYOUTAFTER", self.own(self.call("LAYOUTS")[0]), *kind, *words)

    def claim_of(self, name):
        """The claim that holds the name, which it makes if there is none."""
        self.send("CLAIM", name, 0)
        reply = self.receive()
        if isinstance(reply, ReplyError) and reply.code != "FENCED":
            raise reply
        return self.own(reply if isinstance(reply, int) else int(str(reply).split()[1]))

    def once(self, name, request):
        """The words that begin that request. It asks the primary for the claim."""
        return "WRITE", "ONCE", name, request, "CLAIM", self.claim_of(name)

    def ticket(self):
        """The words that begin a write under a new ticket, as text, for any connection to this node."""
        self.take_tickets()
        return "WRITE", "TICKET", self._tickets.popleft().decode()

    def info(self):
        """INFO as a dict, with whole numbers as int."""
        lines = (line.split(":", 1) for line in self.call("INFO").decode().splitlines() if ":" in line)
        return {name: int(value) if value.isdigit() else value for name, value in lines}
