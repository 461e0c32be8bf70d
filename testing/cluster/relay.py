"""Stands between clients and one node, to hold, change or lose what they say."""
import re
import socket
import threading
from contextlib import suppress

# How the ECHO ends that follows each of a library's commands, and so does its reply.
_TAG = re.compile(rb"\$8\r\n[0-9a-f]{8}\r\n\Z")
_TAG_BYTES = 14


def _last_tag(data):
    return found[0] if (found := _TAG.search(data[-_TAG_BYTES:])) else b""


def untagged(data):
    return data.removesuffix(_last_tag(data)).removesuffix(b"*2\r\n$4\r\nECHO\r\n")


def forged(reply, data):
    """In place of the reply to the request in `data`, or of the reply that `data` is."""
    return reply + _last_tag(data)


class Link:
    """One client's connection, and the relay's own to the node."""

    def __init__(self, client, node):
        self.client, self.node = client, node

    def cut(self):
        """The node's end stays open, as bytes in a network's queue outlast their sender."""
        with suppress(OSError):
            self.client.shutdown(socket.SHUT_RDWR)


class Relay:
    """`on_request` and `on_reply` are given the link and the bytes, and return what to pass on, if any.
    While `port` is None or its node is down, new clients are turned away."""

    def __init__(self, port=None):
        self.port, self.links = port, []
        self.on_request = self.on_reply = lambda link, data: data
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = "%s:%d" % self._listener.getsockname()
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        for link in self.links:
            for end in (link.client, link.node):
                with end, suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)

    def cut(self):
        for link in self.links:
            link.cut()

    def _accept(self):
        with suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                if (port := self.port) is None:
                    client.close()
                    continue
                try:
                    link = Link(client, socket.create_connection(("127.0.0.1", port)))
                except ConnectionError:
                    client.close()
                    continue
                self.links.append(link)
                for route in ((client, link.node, "on_request"), (link.node, client, "on_reply")):
                    threading.Thread(target=self._carry, args=(link, *route), daemon=True).start()

    def _carry(self, link, source, sink, hook):
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if len(data) > _TAG_BYTES and _last_tag(data[:_TAG_BYTES]):  # It ends the reply before.
                    with suppress(OSError):  # The hook still gets the rest after a cut.
                        sink.sendall(data[:_TAG_BYTES])
                    data = data[_TAG_BYTES:]
                if data := getattr(self, hook)(link, data):
                    sink.sendall(data)
        link.cut()
