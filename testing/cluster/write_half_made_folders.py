"""Writes the folders of data/half-made-by-0.5.tar.xz. $TIDECAST must be release 0.5.1.

usage: write_half_made_folders.py EMPTY_FOLDER_ON_A_DISK

That release takes a wrong mode for a loss, and begins a second log in the sound folder. Each voter is killed
then: nodes 0 and 1 while they have no promise, and the others before their new checkpoint.
"""
import json
import os
import shutil
import signal
import sys
from pathlib import Path

from cluster import SMALL_LOG, VOTERS, Cluster
from harness import TIDECAST, Lab, eventually

VALUES = {f"key{number}": f"value{number}" for number in range(20)}


def kill_half_way(cluster, node):
    """False if it came too late."""
    folder = Path(cluster.entries[node]["data"])
    promise, checkpoint = folder / "promise", folder / "checkpoint"
    old_checkpoint = checkpoint.stat().st_ino
    folder.chmod(0o600)
    eventually(lambda: cluster.info(node)["folder_lost"])
    folder.chmod(0o700)
    while promise.exists() and checkpoint.stat().st_ino == old_checkpoint:
        pass
    while node >= 2 and not promise.exists():
        pass
    os.kill(cluster.entries[node]["pid"], signal.SIGKILL)
    eventually(lambda: not cluster.lab.node(node)["up"])
    return promise.exists() == (node >= 2) and checkpoint.stat().st_ino == old_checkpoint


def write_folders(lab, out):
    cluster, client = Cluster(lab), lab.client()
    while not all(cluster.counts("checkpoints", VOTERS).values()):
        client.call("PUT", "filler", bytes(100_000))
    last = [client.call("PUT", key, value) for key, value in VALUES.items()][-1]
    lab.converge(last)
    if not all(kill_half_way(cluster, node) for node in VOTERS):
        sys.exit("a voter was killed too late: run this again")
    (out / "expected.json").write_text(json.dumps({"sequence": last, "values": VALUES}, indent=1))
    for node in VOTERS:
        shutil.move(cluster.entries[node]["data"], out / str(node))


def main(out):
    lab = Lab(out / "lab", ("setpriv", "--bounding-set=-dac_override,-dac_read_search", TIDECAST))
    lab.up(4, settings=SMALL_LOG)
    try:
        write_folders(lab, out)
    finally:
        lab.down()
        shutil.rmtree(lab.dir)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
