"""For benchmarks/bindings. usage: check.py SERVER TABLE CALLS < PLAN"""
import sys
import time

from tidecast import Client, Reader, Refused, Status, Write

NUMBERS = [int(line) for line in sys.stdin]
KEYS = [f"account:{number}" for number in NUMBERS]


def time_writes(client: Client, calls: int) -> int:
    start = time.monotonic_ns()
    writes = (Write().add(key, "used", 1).at_most(key, "used", 2**40) for key in KEYS[:calls])
    assert sum(outcome.status == Status.APPLIED for outcome in client.write_all(writes)) == calls
    return (time.monotonic_ns() - start) // calls


def time_reads(source: Client | Reader, calls: int) -> tuple[int, int]:
    """Also counts the refusals."""
    start, refused = time.monotonic_ns(), 0
    for call in range(calls):
        try:
            fields = source.read_fields(*[(key, "number") for key in KEYS[call:call + 3]]).fields
            assert fields == NUMBERS[call:call + 3]
        except Refused:
            refused += 1
    return (time.monotonic_ns() - start) // calls, refused


def main(server: str, table: str, calls: int) -> None:
    with Client([server], name="python") as client, Reader(table) as reader:
        write = time_writes(client, calls)
        local, remote = time_reads(reader, calls), time_reads(client, calls // 100)
    print(f"Python {write:6} {local[0]:6} {remote[0]:6}  {local[1] + remote[1]}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]))
