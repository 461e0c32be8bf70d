"""Books skewed fills through the Python package, and checks every answer against its own model.

usage: workload.py HOST:PORT[,...] NAME KEYS VALUE_BYTES WRITES. With WRITES of 0 it runs until SIGTERM.
$LOGIN, $PASSWORD and $TLS_CA are for a secured node.
"""
import itertools
import os
import random
import signal
import sys
import time

from tidecast import Client, Refused, Write

server, name = sys.argv[1:3]
keys, value_bytes, writes = map(int, sys.argv[3:])
names = [f"{name}:{key}" for key in range(keys)]
totals, rest = [0] * keys, bytes(value_bytes - 8)
stopping = []
client = Client(server.split(","), name=name, timeout=60, user=os.getenv("LOGIN", ""),
                password=os.getenv("PASSWORD"), tls_ca=os.getenv("TLS_CA"))


def write_all(batch):
    request, sequence = first, _ = client.last_request(), client.sequence
    for outcome in client.write_all(batch):
        request += 1
        assert outcome and outcome.request == request and outcome.sequence > sequence, outcome
        sequence = outcome.sequence
    assert client.last_request() == request
    return request - first


def fills():
    draw = random.Random(1).random
    for done in range(writes) if writes else itertools.takewhile(lambda _: not stopping, itertools.count()):
        key, amount = int((keys + 1) ** draw()) - 1, 1 + done % 1000  # Key k has a chance near 1/k.
        totals[key] += amount
        yield Write().add(names[key], "total", amount)


def until_served(read):
    deadline = time.monotonic() + 60
    while True:
        try:
            return read()
        except Refused:
            assert time.monotonic() < deadline


def audit():
    written = client.sequence
    for first in range(0, keys, 256):
        sequence, records = until_served(lambda: client.read_records(*names[first:first + 256]))
        assert sequence >= written and {record["rest"] for record in records} == {rest}
        assert [record["total"] for record in records] == totals[first:first + 256], "lost or doubled"
    return keys


def check_totals():
    for first in range(keys):
        some = (first, first // 2, 0)
        _, values = until_served(lambda: client.read_ranges(*((names[key], 0, 8) for key in some)))
        assert values == [totals[key].to_bytes(8, "little") for key in some], "a range is wrong"
    return keys


def list_keys():
    assert until_served(lambda: sorted(client.keys(f"{name}:"))) == sorted(map(str.encode, names))
    return keys


def report(label, step):
    start = time.monotonic()
    count = step()
    print(f"{label} {count} at {count / (time.monotonic() - start):.0f}/s", flush=True)


signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
client.declare(f"{name}:?", "total INT rest BYTES")
report("loaded", lambda: write_all(Write().put_fields(key, {"total": 0, "rest": rest}) for key in names))
report("filled", lambda: write_all(fills()))
report("audited", audit)
report("ranged", check_totals)
report("listed", list_keys)
