"""A client's reads reflect what its feeds and mirrors have shown, or say that it was discarded."""
import ctypes
from ctypes import c_int64, c_size_t, c_void_p

from callers import (KEY, WHOLE_KEY, Client, CppCaller, FeedOptions, PythonCaller, Refused, c_call, c_object,
                     c_read, options, unless_refused)
from harness import eventually
from test_sites import PROMOTE, put_at_both, site, start_sites  # noqa: F401


class PythonFollower(PythonCaller):
    def follow(self):
        self.mirror, self.feed = self.client.mirror(KEY, staleness=2), self.client.changes(KEY)

    def read_mirror(self):
        return self.mirror.read(KEY).values[0]

    def next(self):
        return self.feed.next(30)


class CppFollower(CppCaller):
    def follow(self):
        key = {"prefixes": ctypes.pointer(WHOLE_KEY.key), "count": 1}
        self.mirror = c_object("client_mirror", "mirror_close", self.client,
                               options(FeedOptions, **key, staleness_ms=2000))
        self.feed = c_object("client_changes", "feed_close", self.client, options(FeedOptions, **key))

    def read_mirror(self):
        return c_read("mirror_read", self.mirror, ctypes.byref(WHOLE_KEY), c_size_t(1))[0]

    def next(self):
        event = ctypes.byref(c_void_p())
        return c_call("feed_next", ctypes.c_int, self.feed, c_int64(30_000_000), event) == 1


def reasons_until_served(caller):
    reasons = []

    def read():
        try:
            return caller.read()
        except Refused as refusal:
            return reasons.append(refusal.reason)

    eventually(read)
    return reasons


def test_a_client_is_told_when_what_it_was_shown_is_discarded(start_sites):  # noqa: F811
    def await_mirrors(value):
        for each in mirrored:
            eventually(lambda: unless_refused(each.read_mirror)() == value)

    old, new, link = start_sites()
    put_at_both(old, KEY, "trading")
    fed, mirrored = ([kind([old.address(5), new.address(5)], kind.__name__ + way)
                      for kind in (PythonFollower, CppFollower)] for way in ("fed", "mirrored"))
    for each in fed + mirrored:
        assert each.write() and eventually(unless_refused(each.read)) == b"trading"
        each.follow()
    link("cut")
    old.client().call("PUT", KEY, "halted")
    assert all(each.next() for each in fed)
    await_mirrors(b"halted")
    old.run("power", "off")
    site(new, *PROMOTE)

    # Either of these takes the client's highest number past the lost one.
    await_mirrors(b"trading")
    assert all(each.write() for each in fed)
    assert [reasons_until_served(each).count("discarded") for each in fed + mirrored] == [1] * 4


def test_pythons_contents_raise_its_clients_number(lab):
    lab.converge(number := lab.client().call("PUT", KEY, "v"))
    with Client([lab.address(5)]) as client, client.follow(KEY) as feed:
        assert next(feed.contents()) == (KEY.encode(), b"v")
        assert client.sequence >= number
