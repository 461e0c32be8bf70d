"""Stands between clients and one node, to hold, change or lose what they say."""
import socket
import threading
from contextlib import suppress

from sums import REPLY_SUM, REPLY_SUM_BYTES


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
                if len(data) > REPLY_SUM_BYTES and REPLY_SUM.match(data):  # It ends the reply before.
                    with suppress(OSError):  # The hook still gets the rest after a cut.
                        sink.sendall(data[:REPLY_SUM_BYTES])
                    data = data[REPLY_SUM_BYTES:]
                if data := getattr(self, hook)(link, data):
                    sink.sendall(data)
        link.cut()
