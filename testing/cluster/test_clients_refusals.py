"""A rejected write among other sessions' writes, after a change of primary."""
from ctypes import POINTER, c_int64, c_size_t, c_uint32, c_void_p

from callers import ClientOptions, c_library, options
from harness import eventually

STATUSES = "applied guard_failed full rejected skipped unknown fenced".split()
PUT = 0


def test_a_rejected_write_costs_another_session_nothing(lab):
    c = c_library()
    for call in (c.tidecast_client_open, c.tidecast_client_session, c.tidecast_write_new):
        call.restype = c_void_p
    c.tidecast_client_next.restype = POINTER(c_uint32)
    careless = c_void_p(c.tidecast_client_open(options(
        ClientOptions, servers=lab.address(5).encode(), name=b"desk", timeout_ms=60_000, silence_ms=10_000)))
    innocent = c_void_p(c.tidecast_client_session(careless))

    def submit(session, key, value):
        write = c_void_p(c.tidecast_write_new())
        c.tidecast_write_clause(write, PUT, key, c_size_t(len(key)), 0, c_int64(),
                                value, c_size_t(len(value)))
        assert c.tidecast_client_submit(session, write) == 0
        c.tidecast_write_free(write)

    c.tidecast_client_last_request(careless)
    eventually(lambda: lab.client().call("HANDOVER", 2) == 2)  # While the client is idle.
    submit(careless, b"first", b"")
    submit(careless, b"large", bytes(300_000))
    submit(innocent, b"fill", b"7")
    status = STATUSES[c.tidecast_client_next(innocent)[0]]
    for session in (innocent, careless):
        c.tidecast_client_close(session)
    assert (status, lab.read(lab.primary(), "fill")[1]) == ("applied", b"7")
