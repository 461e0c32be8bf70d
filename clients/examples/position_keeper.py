"""Books each "ACCOUNT INSTRUMENT QUANTITY" line of a file of fills exactly once, however often it is killed.

Line n is request n of the keeper's name, so the cluster itself remembers where to resume. Use one name for
each file, and only ever append to the file.
"""
import itertools
import re
import sys

from tidecast import Client, Write, encode_int64


def booking(line: str) -> Write:
    fill = re.fullmatch(r"(\S+) (\S+) (-?\d+)\n", line)  # A line still being written has no end yet.
    if not fill:
        sys.exit(f"not a whole ACCOUNT INSTRUMENT QUANTITY line: {line!r}")
    account, instrument, quantity = fill.groups()
    key = f"position:{account}:{instrument}"
    return Write().put_default(key, encode_int64(0)).add(key, 0, int(quantity))


def main(server: str, name: str, path: str) -> None:
    with Client([server], name=name) as client, open(path) as fills:
        booked = client.last_request()
        print(f"resuming after line {booked}", flush=True)
        for outcome in client.write_all(map(booking, itertools.islice(fills, booked, None))):
            if not outcome:
                sys.exit(f"line {outcome.request} was not booked: {outcome.reason}")
        print(f"booked up to line {client.last_request()}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit("usage: position_keeper.py HOST:PORT NAME FILLS_FILE")
    main(*sys.argv[1:])
