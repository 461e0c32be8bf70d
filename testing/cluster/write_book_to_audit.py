"""Writes what data/audited-of-0.8.tar.xz holds: a backup and an export of a book with wrong integers.

usage: write_book_to_audit.py EMPTY_FOLDER_ON_A_DISK

Run it in a checkout of release 0.8.0, with that build as $TIDECAST.
"""
import shutil
import struct
import sys
from pathlib import Path

from harness import Lab, tidecast
from resp_client import int64

BOOK = {"limit:6": int64(5000), "limit:7": b"1000".ljust(8, b"\0"), "limit:9": b"100000000",
        "limit:8": "150".encode("utf-16-le").ljust(8, b"\0"), "exposure:7": int64(0), "counter": int64(3),
        "account:1": int64(100) + b"open\0\0\0\0", "account:2": int64(10**9) + b"closed\0\0",
        "account:3": struct.pack("<ii8s", 1000, 250, b"open"), "name": b"the book"}


def main(out):
    lab = Lab(out / "lab")
    lab.up(4, memory="2MiB")
    try:
        lab.converge(lab.client().pipeline(("PUT", *row) for row in BOOK.items())[-1])
        tidecast("backup", "--server", lab.address(0), out / "backup")
        tidecast("export", "--server", lab.address(0), out / "book.jsonl")
    finally:
        lab.down()
        shutil.rmtree(lab.dir)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
