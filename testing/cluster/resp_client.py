"""A bare RESP2 client that never retries or reconnects, so a test sees exactly what a node said."""
import socket
import struct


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


class Client:
    """Unless `raw` is false, CLIENT RAW goes ahead of its first command, so that values come as stored."""
    _asks_for_raw = _awaits_raw = False

    def __init__(self, port, host="127.0.0.1", timeout=30, tls=None, raw=True):
        self._asks_for_raw = raw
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
        self.send_encoded(encode(*words))

    def send_encoded(self, commands):
        if self._asks_for_raw:
            self._asks_for_raw, self._awaits_raw = False, True
            commands = encode("CLIENT", "RAW") + commands
        self.socket.sendall(commands)

    def receive(self):
        """The next reply. An error is returned as a ReplyError, not raised."""
        line = self._replies.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the node closed the connection")
        if self._awaits_raw:
            self._awaits_raw = False
            # Releases before 0.9.0 refuse the command. Any other error is the node's last word.
            if line.startswith((b"+OK", b"-NOAUTH", b"-NOPERM", b"-ERR unknown subcommand")):
                return self.receive()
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
        return [self.receive() for _ in range(number)]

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
            self.send_encoded(b"".join(encode(*command) for command in batch))
            replies += [self.receive() for _ in batch]
        return replies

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

    def info(self):
        """INFO as a dict, with whole numbers as int."""
        lines = (line.split(":", 1) for line in self.call("INFO").decode().splitlines() if ":" in line)
        return {name: int(value) if value.isdigit() else value for name, value in lines}
