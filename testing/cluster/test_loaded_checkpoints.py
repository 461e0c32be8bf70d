"""A voter starts again, and its checkpoint is a snapshot that it loaded from a peer."""
import os
import re
from pathlib import Path

from cluster import SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster
from harness import eventually, tidecast

CAPACITY = 4 << 20


def test_a_full_table_that_was_restored_on_a_larger_voter_starts_on_the_others(start_lab, tmp_path):
    lab = start_lab(memory=CAPACITY, settings={"0:memory": 2 * CAPACITY})
    cluster, client = Cluster(lab), lab.client()
    desks = {f"desk-{desk}": client.call("CLAIM", f"desk-{desk}") for desk in range(4)}
    client.pipeline(("PUT", f"key{key}", "x" * 1000) for key in range(5000))
    for desk, claim in desks.items():
        client.pipeline(("WRITE", "ONCE", desk, request, "CLAIM", claim, "PATCH", "key0", 0, "y")
                        for request in range(1, 8193))
    eventually(lambda: cluster.info(1)["memory_used"] > CAPACITY)
    tidecast("backup", tmp_path / "backup", "--server", lab.address(1))

    lab.run("wipe", "all")
    tidecast("restore", tmp_path / "backup", "--data", cluster.entries[0]["data"])
    for voter in VOTERS[1:]:
        tidecast("init", "--data", cluster.entries[voter]["data"])
    lab.run("start", "all")
    cluster.await_serving()
    last = eventually(lambda: lab.client().call("PATCH", "key0", 0, "z"))

    lab.run("kill", "all")
    lab.may_fail.update(VOTERS)
    for voter in VOTERS:
        lab.run("start", voter, check=False)
    assert [node["node"] for node in lab.status()["nodes"] if not node["up"]] == []
    assert lab.read(1, "key0", after=last)[1].startswith(b"z")


def test_a_voter_that_has_lost_its_snapshot_does_not_start(start_lab):
    lab = start_lab(settings={**SMALL_BUFFER, **SMALL_LOG, **STEADY})
    cluster, client = Cluster(lab), lab.client()
    folder = Path(cluster.entries[4]["data"])
    lab.converge(client.call("PUT", "k", "old"))
    lab.run("partition", 4)
    for _ in range(400):
        last = client.call("PUT", "k", os.urandom(100_000))
    eventually(lambda: cluster.info(4)["serving"] == 0)
    logged = cluster.info(0)["acknowledged_bytes"]
    eventually(lambda: cluster.info(0)["acknowledged_bytes"] > logged)  # The mark that follows a pause.
    lab.run("heal")
    eventually(lambda: cluster.info(4)["snapshot_catchups"] and cluster.info(4)["serving"])
    lab.converge(last)
    lab.run("stop", 4)
    tidecast("inspect", folder)

    (folder / "checkpoint").unlink()
    inspected = tidecast("inspect", folder, check=False)
    lab.may_fail.add(4)
    lab.run("start", 4, check=False)
    starts = re.findall(r"starts at write (\d+)", lab.log(4))[1:]
    assert not starts, f"it had synced write {last}, and starts at write {starts[0]}"
    assert inspected.returncode == 1
    assert "older than a snapshot" in lab.log(4)
