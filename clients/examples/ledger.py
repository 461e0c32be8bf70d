"""Books each change of a position in an SQLite ledger exactly once, however often it is killed.

usage: ledger.py HOST:PORT PREFIX FOLDER

Each position's layout must be one number.
It logs in as `tidecast` commands do, and needs only the read role.
"""
import os
import sqlite3
import sys
import time
from pathlib import Path

from tidecast import Client, Record

STORE_EVERY, SAVE_EVERY = 0.1, 1  # Seconds. Save a large mirror less often.


def amount(record: Record | None) -> int:
    return 0 if record is None else int(record["value"])


def main(server: str, prefix: str, folder: str) -> None:
    Path(folder).mkdir(parents=True, exist_ok=True)
    ledger = sqlite3.connect(Path(folder, "ledger.db"))
    ledger.executescript("CREATE TABLE IF NOT EXISTS entries (sequence, key, amount);"
                         "CREATE TABLE IF NOT EXISTS progress (cursor)")
    [cursor] = ledger.execute("SELECT cursor FROM progress").fetchone() or [None]
    password_file = os.environ.get("TIDECAST_PASSWORD_FILE")
    client = Client([server], user=os.environ.get("TIDECAST_USER", "default"),
                    password=Path(password_file).read_text("utf-8-sig").split()[0] if password_file else None,
                    tls_ca=os.environ.get("TIDECAST_TLS_CA"))

    with client.follow(prefix, Path(folder, "positions.mirror"), cursor, records=True) as feed:
        def book(sequence: int, key: bytes, change: int) -> None:
            ledger.execute("INSERT INTO entries VALUES (?, ?, ?)", (sequence, key, change))

        if cursor is None:  # The opening balances.
            for key, record in feed.contents():
                book(feed.sequence, key, amount(record))
            ledger.execute("INSERT INTO progress VALUES (?)", [feed.cursor])

        stored = saved = time.monotonic()
        while True:
            if write := feed.next(timeout=STORE_EVERY):
                for key, before, after in write.changes:
                    book(write.sequence, key, amount(after) - amount(before))
            if time.monotonic() - stored < STORE_EVERY:
                continue
            # The entries and their cursor are one transaction. The mirror follows, so it is never ahead.
            ledger.execute("UPDATE progress SET cursor = ?", [feed.cursor])
            ledger.commit()
            stored = time.monotonic()
            if stored - saved >= SAVE_EVERY:
                feed.mirror.save()
                saved = time.monotonic()


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
