"""usage: threads.py SERVER TABLE. Shares each object among threads, and fails at a wrong answer."""
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from tidecast import Client, Reader, Write

THREADS, ROUNDS = 4, 100
sys.setswitchinterval(1e-6)
pool = ThreadPoolExecutor(THREADS)
client = Client([sys.argv[1]], name="shared", patience=10)


def check_read(source, thread):
    assert source.read(*[f"k{thread}"] * 20, after=client.sequence).values == [b"%d" % thread * 1000] * 20


def write_and_read(thread):
    for _ in range(ROUNDS):
        number = client.write(Write().put(f"k{thread}", b"%d" % thread * 1000))
        assert client.write(Write().unchanged(f"k{thread}", number)) > number
        check_read(client, thread)
        if thread == 0:
            client.close()


def read_until_closed(reader, thread, started):
    check_read(reader, thread)
    started.wait(30)
    with suppress(ValueError):
        while True:
            check_read(reader, thread)


def open_reader():
    Reader(sys.argv[2]).close()


def in_child(call):
    if os.fork() == 0:
        signal.alarm(30)
        call()
        os._exit(0)
    assert os.wait()[1] == 0


opening = pool.submit(lambda: [open_reader() for _ in range(2000)])
while not opening.done():
    in_child(open_reader)
opening.result()

list(pool.map(write_and_read, range(THREADS)))
assert client.last_request() == 2 * THREADS * ROUNDS

for _ in range(20):
    reader, started = Reader(sys.argv[2], patience=10), threading.Barrier(THREADS + 1)
    readers = [pool.submit(read_until_closed, reader, thread, started) for thread in range(THREADS)]
    try:
        started.wait(30)
        in_child(lambda: check_read(reader, 0))  # The other threads are in the middle of reads.
    finally:
        reader.close()
    for each in readers:
        each.result()

# A write that grows while it is being sent goes out as it was at some moment.
client.declare("n", "INT")
growing = Write().put_int("n", 0)
adding = pool.submit(lambda: [growing.add("n", 0, 1) for _ in range(200)])
while not adding.done():
    client.write(growing)
client.write(growing)
assert client.read_fields("n").fields == [200]

client.submit(Write().absent("n"))
for call in (client.next, lambda: client.submit(Write())):
    with pytest.raises(RuntimeError, match="another thread"):
        pool.submit(call).result()
assert not client.next()
ended = threading.Thread(target=client.submit, args=[Write()])
ended.start()
ended.join()
assert client.next()
print("right")
