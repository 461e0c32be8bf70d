"""Writes the files of a restored book that data/ keeps of a release: that of $TIDECAST.

usage: write_restored_files.py EMPTY_FOLDER_ON_A_DISK

Run it once for each format version, and pack the result into data/. It is never run again for an old one.
"""
import itertools
import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from callers import Client
from cluster import SMALL_LOG, STEADY, VOTERS
from harness import Lab, eventually, tidecast
from resp_client import ReplyError
from test_archive import Archiver
from test_restore import back_up, lose_voters, start_voters

LIMIT = 2**53 - 1


def trade(client, claim, request):
    """Each request adds 10 to the exposure, so the state tells how many were applied."""
    return client.call("WRITE", "ONCE", "desk", request, "CLAIM", claim, "ADD", "exposure:7", 0, 10,
                       "ATMOSTKEY", "exposure:7", 0, "limit:7", 0)


def restore_a_book(lab, scratch):
    """Returns the number of a write that the restore lost."""
    client = lab.client()
    client.declare("limit:? INT", "exposure:? INT", "floor:? INT")
    lab.converge(client.call(*client.once("setup", 1), "PUTINT", "limit:7", LIMIT, "PUTINT", "exposure:7", 0,
                             "PUTINT", "floor:7", -5, "PUT", "state:7", "open"))
    back_up(lab, scratch / "backup")
    lost = client.call("PUT", "state:7", "lost")
    folders = lose_voters(lab, scratch / "old")
    tidecast("restore", scratch / "backup", "--data", folders[0])
    start_voters(lab, folders)
    return lost


def kill_under_load(lab, claim, first):
    """Returns the last request that was acknowledged."""
    acknowledged = []

    def load(client):
        with suppress(ConnectionError, ReplyError):
            for request in itertools.count(first):
                trade(client, claim, request)
                acknowledged.append(request)

    with ThreadPoolExecutor() as pool:
        pool.submit(load, lab.client())
        eventually(lambda: len(acknowledged) > 20)
        lab.run("kill", "voters")
    return acknowledged[-1]


def keep_folders(lab, to):
    for voter in VOTERS:
        shutil.copytree(lab.node(voter)["data"], to / str(voter))


def write_files(lab, out):
    lost = restore_a_book(lab, lab.dir)
    client = lab.client()
    claim = eventually(lambda: client.claim_of("desk"))
    with Archiver(lab, out / "archive") as archiver:
        lab.converge(trade(client, claim, 1))
        back_up(lab, out / "backup")
        with Client([lab.address(5)]).follow(["exposure:", "limit:"], out / "mirror") as feed:
            trade(client, claim, 2)
            feed.next(60)
            cursor = feed.cursor
        last = trade(client, claim, 3)
        sequence, state_hash = lab.converge(last)
        archiver.reach(last)
    lab.run("stop", "voters")
    keep_folders(lab, out / "stopped")
    lab.run("start", "voters")
    acknowledged = kill_under_load(lab, claim, 4)
    keep_folders(lab, out / "killed")
    expected = {"lost": lost, "claim": claim, "cursor": cursor, "last": last, "sequence": sequence,
                "hash": state_hash.decode(), "requests": {"stopped": 3, "killed": acknowledged}}
    (out / "expected.json").write_text(json.dumps(expected, indent=1))


def main(out):
    lab = Lab(out / "lab")
    lab.up(5, settings={**SMALL_LOG, **STEADY})
    try:
        write_files(lab, out)
    finally:
        lab.down()
        shutil.rmtree(lab.dir)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
