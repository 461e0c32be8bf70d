"""usage: forks.py SERVER TABLE [TLS_CA PASSWORD]. Does what forks.c does."""
import ctypes
import os
import signal
import sys

from tidecast import Client, Error, Reader, Write

server, table, tls_ca, password, *_ = *sys.argv[1:], None, None
client, unused = (Client([server], name=name, user="desk", password=password, tls_ca=tls_ca)
                  for name in ("parent", "child"))
reader = Reader(table, patience=10)
write = Write().put("k", "v")


def is_turned_away(call):
    try:
        call()
    except Error as error:
        return "another process" in str(error)
    return False


first = client.write(write)
assert client.read("k").values == [b"v"]
client.submit(write)
client.flush()

# As a server that is written in C does, so that Python's own hooks do not run.
if ctypes.PyDLL(None).fork() == 0:
    signal.alarm(30)
    print("turned away", sum(map(is_turned_away, [
        lambda: client.read("k"), lambda: list(client.keys()), client.next, lambda: client.write(write),
        lambda: list(client.write_all([write])), lambda: client.submit(write), client.flush,
        client.last_request, client.last_outcome, client.forget])))
    print("local", int(reader.read("k", after=first).values == [b"v"]))
    print("unused", int(unused.write(write) > first))
    client.close()
    reader.close()
    sys.exit()
os.wait()
print("exited", flush=True)
sys.stdin.read()
is_right = client.next() and client.write(write) and client.read("k").values == [b"v"]
print(f"parent {int(is_right)}, request {client.last_request()}")
