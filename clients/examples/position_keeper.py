"""Books each "ACCOUNT INSTRUMENT QUANTITY" line of a file of fills exactly once, however often it is killed.

The key booked:NAME counts the lines, in the same write as each booking, so the cluster itself remembers where
to resume, even if the name is forgotten. Use one name for each file, and only ever append to the file.

It logs in as `tidecast` commands do, with TIDECAST_USER, TIDECAST_PASSWORD_FILE and TIDECAST_TLS_CA.
"""
import itertools
import os
import re
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from tidecast import Client, Status, Write


def connect(server: str, name: str) -> Client:
    password_file = os.environ.get("TIDECAST_PASSWORD_FILE")
    return Client([server], name=name, patience=10, user=os.environ.get("TIDECAST_USER", "default"),
                  password=Path(password_file).read_text("utf-8-sig").split()[0] if password_file else None,
                  tls_ca=os.environ.get("TIDECAST_TLS_CA"))


def bookings(count_key: str, lines: Iterable[tuple[int, str]], bad_lines: list[str]) -> Iterator[Write]:
    """Stops at a bad line, without an exception, so that the lines before it are still booked."""
    for booked, line in lines:
        fill = re.fullmatch(r"(\S+) (\S+) (-?\d+)\n", line)  # A line still being written has no end yet.
        if not fill:
            bad_lines.append(line)
            return
        account, instrument, quantity = fill.groups()
        key = f"position:{account}:{instrument}"
        write = Write().equals(count_key, "value", booked).add(count_key, "value", 1)
        yield write.put_default_int(key, 0).add(key, "value", int(quantity))


def main(server: str, name: str, path: str) -> None:
    count_key = f"booked:{name}"
    with connect(server, name) as client, open(path, encoding="utf-8-sig") as fills:
        client.declare("position:?:*", "INT")
        client.declare("booked:?", "INT")
        # This fences an earlier run, so the count that is read next has all its bookings.
        client.write(Write().put_default_int(count_key, 0))
        [booked] = client.read_fields(count_key).fields
        print(f"resuming after line {booked}", flush=True)
        rest = itertools.islice(enumerate(fills), booked, None)
        bad_lines: list[str] = []
        for outcome in client.write_all(bookings(count_key, rest, bad_lines)):
            if not outcome:
                verdict = "may not be" if outcome.status is Status.UNKNOWN else "was not"
                sys.exit(f"line {booked + 1} {verdict} booked: {outcome.reason}")
            booked += 1
        print(f"booked up to line {booked}")
        if bad_lines:
            sys.exit(f"not a whole ACCOUNT INSTRUMENT QUANTITY line: {bad_lines[0]!r}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit("usage: position_keeper.py HOST:PORT NAME FILLS_FILE")
    main(*sys.argv[1:])
