"""Ordinary tools copy a running node's table, and put that copy back later."""
import contextlib
import mmap
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, first_served
from harness import eventually, run
from resp_client import int64


@pytest.fixture
def cluster(start_lab):
    cluster = Cluster(start_lab(5, memory="64MiB"))
    cluster.lab.client().declare("limit:? INT")
    cluster.lab.converge(cluster.lab.client().call("PUTINT", "limit:7", 1000))
    return cluster


def shell(cluster, node, command):
    subprocess.run(command, shell=True, check=True, cwd=Path(cluster.entries[node]["table"]).parent)


@pytest.mark.parametrize("on_primary", [False, True])
@pytest.mark.parametrize("command", ["dd if=old of=table bs=20480 skip=1 seek=1 conv=notrunc",
                                     "cp old table"])
def test_no_local_read_is_served_from_a_copy_that_was_put_back(cluster, on_primary, command):
    lab, node = cluster.lab, cluster.await_primary() if on_primary else 5
    with cluster.reader(node, "local") as reader:
        shell(cluster, node, "cp table old")
        lab.converge(lab.client().call("PUTINT", "limit:7", 10))
        shell(cluster, node, f"chmod u+w table && {command}")
        assert first_served(reader, "limit:7") == int64(10)
    lab.converge(eventually(lambda: lab.client().call("PUT", "after", 1)))


def test_no_local_read_is_served_from_old_pages(cluster):
    """They are stored through a mapping of the table's file, and of each piece that its node has open."""
    descriptors = Path(f"/proc/{cluster.lab.node(5)['pid']}/fd")
    pieces = run("find", descriptors, "-lname", "*tidecast-table*", check=False).stdout.split()
    assert pieces
    copies = {file: Path(file).read_bytes() for file in (cluster.writable_table(5), *pieces)}
    with cluster.reader(5, "local") as reader:
        cluster.lab.converge(cluster.lab.client().call("PUTINT", "limit:7", 10))
        for path, old in copies.items():
            with (open(path, "r+b") as file, contextlib.suppress(PermissionError),
                  mmap.mmap(file.fileno(), 0) as pages):
                pages[:] = old
        assert first_served(reader, "limit:7") == int64(10)


def test_reading_a_table_or_changing_its_attributes_costs_no_reload(cluster):
    shell(cluster, 5, "cp table old && chmod u+w table && touch table && ln table link && rm link")
    cluster.outlast_the_bound()
    with cluster.reader(5, "local") as reader:
        assert first_served(reader, "limit:7") == int64(1000)
    assert cluster.lab.info(5)["hash_mismatches"] == 0
