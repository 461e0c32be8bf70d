"""Writes the folder, backup and archive that data/ keeps of a release: that of $TIDECAST.

usage: write_stored_files.py EMPTY_FOLDER_ON_A_DISK

Run it once for each format version, and pack the result into data/. It is never run again for an old one.
"""
import json
import shutil
import sys
from pathlib import Path

from cluster import SMALL_LOG
from harness import Lab, eventually, tidecast
from resp_client import ReplyError
from test_archive import Archiver

ACCOUNTS = [f"account:{number}" for number in range(6)]
KEYS = [*ACCOUNTS, "empty", "sum", "gone", "filler", "k" * 256]


def write_every_kind_of_record(lab, request):
    """Returns the last ONCE request."""
    client = lab.client()
    client.declare("sum INT")
    for number, key in enumerate(ACCOUNTS):
        client.call("PUT", key, bytes([request + number]) * 40 * (number + 1))
    client.call("WRITE", "PUT", "empty", "", "PUT", KEYS[-1], request, "PUT", "gone", 1)
    client.call(*client.once("desk", request + 1), "DEFAULTINT", "sum", 0, "ADD", "sum", 0, 3)
    client.call(*client.once("desk", request + 2), "PATCH", ACCOUNTS[3], 16, "patched", "REMOVE", "gone")
    client.send(*client.once("desk", request + 3), "ABSENT", "sum")
    assert isinstance(client.receive(), ReplyError)
    client.call("CLAIM", f"claimed-{request}")
    client.call(*client.once("forgotten", 1), "PUT", "filler", "")
    client.call("WRITE", "FORGET", "forgotten", "REMOVE", "filler")
    return request + 3


def write_files(lab, out):
    with Archiver(lab, out / "archive") as archiver:
        lab.client().call("HANDOVER")  # So that the backup and the checkpoint hold a reign.
        eventually(lambda: lab.client().call("PUT", "filler", ""))
        request = write_every_kind_of_record(lab, 0)
        lab.converge()
        tidecast("backup", "--server", lab.address(5), out / "backup")
        client = lab.client()
        for turn in range(24):
            client.call("PUT", "filler", bytes([turn]) * 100_000)
        eventually(lambda: int(lab.info(0)["checkpoints"]))
        request = write_every_kind_of_record(lab, request)
        lab.run("kill", "voters")
        lab.run("start", "voters")
        eventually(lambda: lab.client().call("PUT", "gone", "after a power cut"))
        request = write_every_kind_of_record(lab, request)
        sequence, state_hash = lab.converge(lab.client().call("REMOVE", "gone"))
        archiver.reach(sequence)
    values = [None if value is None else value.hex() for value in lab.read(5, *KEYS, after=sequence)[1:]]
    expected = {"sequence": sequence, "hash": state_hash.decode(), "once": request,
                "values": dict(zip(KEYS, values))}
    (out / "expected.json").write_text(json.dumps(expected, indent=1))
    folder = lab.node(lab.primary())["data"]
    lab.run("kill", "all")
    shutil.move(folder, out / "folder")


def main(out):
    lab = Lab(out / "lab")
    lab.up(5, settings={**SMALL_LOG, "storage.retain_log": "16MiB"})
    try:
        write_files(lab, out)
    finally:
        lab.down()
        shutil.rmtree(lab.dir)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
