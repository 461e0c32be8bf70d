"""Writes the folders of data/stuck-by-0.5.tar.gz, with $TIDECAST of release 0.5.1, which cannot start them.

usage: write_stuck_folders.py EMPTY_FOLDER_ON_A_DISK

Four logs end with more epochs that never opened than a history holds. The fifth voter needs a snapshot.
"""
import shutil
import sys
from pathlib import Path

from cluster import SMALL_LOG, VOTERS
from harness import Lab, eventually

UNOPENED = 52


def fail_elections(lab):
    """Node 4 votes, and exits as soon as the winner tells it the cluster's capacity."""
    lab.run("wipe", 4)
    lab.run("start", "0-3")
    for _ in range(UNOPENED):
        lab.run("start", 4, "--set", "memory=16MiB", check=False)
        eventually(lambda: not lab.node(4)["up"])


def main(out):
    lab = Lab(out / "lab")
    lab.may_fail.add(4)
    lab.up(4, settings={**SMALL_LOG, "timers.scale": 2})
    try:
        client = lab.client()
        lab.converge(max(client.call("PUT", f"account:{number}", number) for number in range(10)))
        lab.run("kill", "all")
        fail_elections(lab)
        lab.run("kill", "all")
        for voter in VOTERS:
            shutil.move(lab.node(voter)["data"], out / str(voter))
    finally:
        lab.down()
        shutil.rmtree(lab.dir)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
