"""Checks from Python. plan.hpp explains the arguments and the accounts. One more leaves out batches."""
import sys
import time
from collections.abc import Callable
from pathlib import Path

from tidecast import Client, Reader, Refused

NUMBERS = [int(line) for line in Path(sys.argv[3]).read_text().split()]
# A key, its limit, and how its value starts.
PLAN = [(f"account:{number}", 3 * number + 1, number.to_bytes(8, "little")) for number in NUMBERS]
Accounts = list[tuple[str, int, bytes]]


def measure(row: str, size: int, step: Callable[[Client | Reader, Accounts], int],
            source: Client | Reader) -> None:
    """`step` checks some accounts, and returns how many were refused."""
    step(source, PLAN[:size])
    checks, refused, began = 0, 0, time.monotonic()
    while (took := time.monotonic() - began) < float(sys.argv[4]):
        first = checks % (len(PLAN) - size)
        refused += step(source, PLAN[first:first + size])
        checks += size
    print(f"Python {row}\t{took * 1e9 / (checks - refused):.0f}\t{refused}")


def lone_values(source: Client | Reader, accounts: Accounts) -> int:
    refused = 0
    for key, _, start in accounts:
        try:
            [value] = source.read(key).values
            assert value and len(value) == 400 and value.startswith(start)
        except Refused:
            refused += 1
    return refused


def lone_fields(source: Client | Reader, accounts: Accounts) -> int:
    refused = 0
    for key, wanted, _ in accounts:
        try:
            limit, used = source.read_fields((key, "limit"), (key, "used")).fields
            assert limit == wanted and used >= 0
        except Refused:
            refused += 1
    return refused


def values(source: Client | Reader, accounts: Accounts) -> int:
    refused = 0
    for reading, (_, _, start) in zip(source.read_batch([(key,) for key, _, _ in accounts]), accounts):
        if reading:
            [value] = reading.values
            assert value and len(value) == 400 and value.startswith(start)
        else:
            refused += 1
    return refused


def fields(source: Client | Reader, accounts: Accounts) -> int:
    refused = 0
    queries = [((key, "limit"), (key, "used")) for key, _, _ in accounts]
    for reading, (_, wanted, _) in zip(source.read_fields_batch(queries), accounts):
        if reading:
            limit, used = reading.fields
            assert limit == wanted and used >= 0
        else:
            refused += 1
    return refused


with Reader(sys.argv[2]) as reader, Client(sys.argv[1].split(",")) as client:
    measure("local value", 64, lone_values, reader)
    measure("local fields", 64, lone_fields, reader)
    measure("remote fields", 64, lone_fields, client)
    if len(sys.argv) == 5:
        measure("local x64 value", 64, values, reader)
        measure("local x64 fields", 64, fields, reader)
        measure("remote x1024 fields", 1024, fields, client)
