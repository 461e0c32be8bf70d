"""The Python library's client and the C++ one's, with the same few calls. The second is reached through C,
and stands for C and Java too."""
import ctypes
import functools
import sys
from ctypes import POINTER, c_char_p, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

from harness import TIDECAST

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python"))
from tidecast import Client, Error, FeedBroken, Refused, Unavailable, Write  # noqa: E402, F401
from tidecast.library import Handle, ReadingPointer, bytes_array, copy_reading, failure  # noqa: E402

KEY, PATTERN = "limit:7:day", "limit:?:*"
TIMEOUT, READ_TIMEOUT = 20, 0.5


@functools.cache
def c_library():
    """Once it is loaded, the Python package finds it too."""
    return ctypes.CDLL(str(TIDECAST.with_name("libtidecast_c.so.0")))


def unless_refused(call):
    @functools.wraps(call)
    def attempt(*arguments):
        try:
            return call(*arguments)
        except (Refused, Unavailable):
            return None

    return attempt


class PythonCaller:
    def __init__(self, servers, name):
        self.client = Client(servers, name=name, timeout=TIMEOUT, read_timeout=READ_TIMEOUT)

    def read(self):
        return self.client.read(KEY).values[0]

    def find(self):
        return self.client.find(PATTERN, "7").members[KEY.encode()]

    def write(self):
        return self.client.write(Write())

    def wait(self, number, seconds=TIMEOUT):
        return self.client.wait_remote(number, seconds)


class Range(ctypes.Structure):
    _fields_ = [("key", c_char_p), ("key_size", c_size_t), ("offset", c_uint32), ("size", c_uint32)]


def c_call(name, result, *arguments):
    call = c_library()[f"tidecast_{name}"]
    call.restype = result
    return call(*arguments)


def c_object(make, free, *arguments):
    return Handle(c_void_p(c_call(make, c_void_p, *arguments)), functools.partial(c_call, free, None))


class CppCaller:
    def __init__(self, servers, name):
        self.client = c_object("client_open2", "client_close", ",".join(servers).encode(), name.encode(),
                               None, None, None, *(c_int64(int(1000 * each))
                                                   for each in (TIMEOUT, 0, READ_TIMEOUT)))

    def read(self):
        return self._values("read", ctypes.byref(Range(KEY.encode(), len(KEY), 0, 2**32 - 1)), c_size_t(1))[0]

    def find(self):
        return self._values("find", PATTERN.encode(), bytes_array(["7"]), c_size_t(1), b"", c_size_t(0))[1]

    def write(self):
        empty = c_object("write_new", "write_free")
        if not (outcome := c_call("client_write", POINTER(c_uint64), self.client, empty)):
            raise failure()
        return outcome[2]

    def wait(self, number, seconds=TIMEOUT):
        timeout = c_int64(int(1000 * seconds))
        if (result := c_call("client_wait_remote", ctypes.c_int, self.client, c_uint64(number), timeout)) < 0:
            raise failure()
        return bool(result)

    def _values(self, verb, *arguments):
        reading = c_call(f"client_{verb}", ReadingPointer, self.client, c_uint64(0), *arguments)
        return copy_reading(reading)[0].values


CALLERS = {"python": PythonCaller, "cpp": CppCaller}
