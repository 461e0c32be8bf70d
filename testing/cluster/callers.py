"""The Python library's client and the C one's, with the same few calls. The second stands for Java too."""
import ctypes
import functools
import weakref
from ctypes import POINTER, byref, c_char_p, c_int64, c_size_t, c_uint32, c_uint64, c_void_p

from harness import TIDECAST
from tidecast import Client, Error, FeedBroken, Refused, Unavailable, Write  # noqa: F401

KEY, PATTERN = "limit:7:day", "limit:?:*"
TIMEOUT, READ_TIMEOUT = 20, 0.5


@functools.cache
def c_library():
    return ctypes.CDLL(str(TIDECAST.with_name("libtidecast_c.so.1")))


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


def struct(**fields):
    return type("Struct", (ctypes.Structure,), {"_fields_": list(fields.items())})


Bytes = struct(data=c_char_p, size=c_size_t)
Number = struct(value=c_uint64, book=c_uint64)
Range = struct(key=Bytes, offset=c_uint32, size=c_uint32)
View = struct(data=c_void_p, size=c_size_t)
Reading = struct(refusal=c_uint64, sequence=Number, reason=View, values=POINTER(View), count=c_size_t)
Outcome = struct(status=c_uint32, clause=c_uint32, request=c_uint64, sequence=Number)
ClientOptions = struct(size=c_size_t, servers=c_char_p, name=c_char_p, user=c_char_p, password=c_char_p,
                       tls_ca=c_char_p, timeout_ms=c_int64, silence_ms=c_int64, read_timeout_ms=c_int64)
FeedOptions = struct(size=c_size_t, prefixes=POINTER(Bytes), count=c_size_t, cursor=c_char_p, file=c_char_p,
                     staleness_ms=c_int64)
WHOLE_KEY = Range(Bytes(KEY.encode(), len(KEY)), 0, 2**32 - 1)


def options(kind, **fields):
    return byref(kind(ctypes.sizeof(kind), **fields))


def c_call(name, result, *arguments):
    """Raises as the Python library does, for a result of NULL or -1."""
    call = c_library()[f"tidecast_{name}"]
    call.restype = result
    answer = call(*arguments)
    if result is None or (answer >= 0 if result in (ctypes.c_int, c_int64) else answer):
        return answer
    kind = Unavailable if c_library().tidecast_error_is_unavailable() else Error
    raise kind(c_call("error", c_char_p).decode())


def c_object(make, free, *arguments):
    handle = c_void_p(c_call(make, c_void_p, *arguments))
    weakref.finalize(handle, c_call, free, None, c_void_p(handle.value))
    return handle


def c_client(servers, name="", **times):
    return c_object("client_open", "client_close",
                    options(ClientOptions, servers=",".join(servers).encode(), name=name.encode(), **times))


def c_read(name, source, *arguments):
    reading = c_call(name, POINTER(Reading), source, None, *arguments).contents
    if reading.refusal:
        raise Refused(ctypes.string_at(reading.reason.data, reading.reason.size).decode())
    return [each.data and ctypes.string_at(each.data, each.size) for each in reading.values[:reading.count]]


def c_find(client, pattern, part):
    return c_read("client_find", client, pattern.encode(), byref(Bytes(part, len(part))), c_size_t(1), b"",
                  c_size_t(0))


class CppCaller:
    def __init__(self, servers, name):
        self.client = c_client(servers, name, timeout_ms=1000 * TIMEOUT,
                               read_timeout_ms=int(1000 * READ_TIMEOUT))

    def read(self):
        return c_read("client_read", self.client, byref(WHOLE_KEY), c_size_t(1))[0]

    def find(self):
        return c_find(self.client, PATTERN, b"7")[1]

    def write(self):
        empty = c_object("write_new", "write_free")
        return c_call("client_write", POINTER(Outcome), self.client, empty).contents.sequence.value

    def wait(self, number, seconds=TIMEOUT):
        timeout = c_int64(int(1000 * seconds))
        return bool(c_call("client_wait_remote", ctypes.c_int, self.client, byref(Number(number)), timeout))


CALLERS = {"python": PythonCaller, "cpp": CppCaller}
