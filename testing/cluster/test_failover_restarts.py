"""Voters come back with old or empty disks, twice over, or all at once."""
import re
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import CROWDED, SMALL_LOG, VOTERS, Cluster, always, names
from harness import NEEDS_ROOT, TIDECAST, eventually, sock_diag
from load import Load
from resp_client import Client, ReplyError


def copy_folder(cluster, node):
    """What a backup of its disk would hold."""
    folder = Path(cluster.entries[node]["data"])
    cluster.run("pause", node)
    copy = shutil.copytree(folder, folder.with_name("old"))
    cluster.run("resume", node)
    return copy


def restart_with(cluster, disk, copies):
    cluster.run("wipe", names(copies))
    for node, copy in copies.items():
        if disk == "old":
            shutil.copytree(copy, cluster.entries[node]["data"], dirs_exist_ok=True)
        shutil.rmtree(copy)
    cluster.run("start", names(copies))


def none_leads(cluster, nodes):
    return "primary" not in cluster.counts("role", nodes).values()


bad_disks = pytest.mark.parametrize("disk", ["empty", "old"])
victims = pytest.mark.parametrize("victims", [[0], [1], [0, 1], [1, 2]], ids=names)


@bad_disks
@victims
def test_voters_with_bad_disks_rejoin_under_load(lab, disk, victims):
    cluster = Cluster(lab)
    with Load(cluster, rate=1000, via="local") as load:
        copies = {node: copy_folder(cluster, node) for node in victims}
        load.await_writes(200)
        restart_with(cluster, disk, copies)
        load.await_writes(200)
        cluster.await_serving()
        # They count again: without them there would be no majority.
        cluster.run("kill", "3-4")
        load.await_writes(1200)


@bad_disks
@victims
def test_voters_with_bad_disks_cannot_elect_a_primary_that_lacks_writes(lab, disk, victims):
    cluster = Cluster(lab)
    witnesses = [node for node in (0, 1, 2) if node not in victims]
    ignorant = [*victims, 3, 4]
    with Load(cluster, via="local") as load:
        copies = {node: copy_folder(cluster, node) for node in victims}
        cluster.run("partition", "3-4")
        load.await_writes(100)
        epochs = cluster.counts("epoch", [3, 4])  # A slow copy pauses the primary long enough to depose it.
        # Only the witnesses now hold those writes, while the others are a majority.
        cluster.run("pause", names(witnesses))
        restart_with(cluster, disk, copies)
        cluster.run("heal")
        always(lambda: none_leads(cluster, ignorant), 2.5)
        assert cluster.counts("epoch", [3, 4]) == epochs
        assert cluster.total("joined", victims) == 0 and all(map(cluster.refuses, victims))
        cluster.run("resume", names(witnesses))
        load.await_writes()
        load.await_reads()


@pytest.mark.parametrize("nodes", ["all", "voters"])
def test_a_power_cut_loses_no_acknowledged_write(start_lab, nodes):
    cluster = Cluster(start_lab(8, settings=SMALL_LOG))
    with Load(cluster, rate=1000, sizes=(0, 4000), via="local") as load:
        eventually(lambda: all(cluster.counts("checkpoints", VOTERS).values()))
        for _ in range(3):
            epoch = cluster.info(cluster.await_primary())["epoch"]
            cluster.run("kill", nodes)
            cluster.run("start", nodes)
            load.await_writes(1200)
            load.await_reads()
            assert min(cluster.counts("epoch").values()) > epoch
    assert not any("UNSOUND" in cluster.lab.log(node) for node in cluster.nodes)


def test_folders_with_more_unopened_epochs_than_a_history_holds_start(start_lab):
    """write_stuck_folders.py made them, with a release that could not."""
    lab = start_lab(4)
    lab.run("kill", "all")
    shutil.unpack_archive(Path(__file__).parent / "data" / "stuck-by-0.5.tar.gz", lab.dir / "stuck")
    for voter in VOTERS:
        folder = lab.node(voter)["data"]
        shutil.rmtree(folder)
        shutil.move(lab.dir / "stuck" / str(voter), folder)
    lab.run("start", "all")
    last = eventually(lambda: lab.client().call("PUT", "new", 1))
    for voter in VOTERS:
        values = lab.read(voter, *(f"account:{number}" for number in range(10)), after=last)[1:]
        assert list(map(int, values)) == list(range(10))


def test_after_a_power_cut_four_voters_wait_for_the_fifth(lab):
    cluster = Cluster(lab)
    with Load(cluster, via="local") as load:
        cluster.run("kill", "voters")
        cluster.run("start", "0-3")
        always(lambda: none_leads(cluster, range(4)), 2.5)
        assert all(map(cluster.refuses, [0, 1, 2, 3, 5, 6]))
        cluster.run("wipe", 4)
        cluster.run("start", 4)
        load.await_writes()
        load.await_reads()


@contextmanager
def twin(cluster, node, beside, folder):
    """A second process with that node's number and a copy of its disk, on the link of the node `beside`."""
    config = Path(cluster.entries[node]["config"]).read_text()
    config = re.sub(r"(?m)^(data|table) = .*", rf"\1 = '{folder}/\1'", config)
    config = re.sub(r"(?m)^listen = .*", f"listen = '10.1.0.{beside}:7600'", config)
    with socket.create_server(("127.0.0.1", 0)) as listener, sock_diag() as diag:
        config = re.sub(r"(?m)^sock_diag_fd = .*", f"sock_diag_fd = {diag.fileno()}", config)
        config = re.sub(r"(?m)^listen_fd = .*", f"listen_fd = {listener.fileno()}", config, count=1)
        config = re.sub(r"(?m)^\[metrics\]\nlisten_fd = .*", "", config)
        (folder / "twin.toml").write_text(config)
        copy_folder(cluster, node).rename(folder / "data")
        command = ["nsenter", "--target", str(cluster.lab.node(beside)["pid"]), "--net",
                   "setpriv", "--pdeathsig", "KILL", TIDECAST, "serve", "--config", folder / "twin.toml"]
        with subprocess.Popen(command, pass_fds=[listener.fileno(), diag.fileno()]) as process:
            try:
                with Client(listener.getsockname()[1]) as client:
                    eventually(lambda: client.info()["primary"])
                    yield client
            finally:
                process.kill()


@NEEDS_ROOT
def test_two_processes_with_one_number_do_not_both_count(lab, tmp_path):
    cluster = Cluster(lab)
    with Load(cluster) as load:
        with twin(cluster, 1, 6, tmp_path) as second:
            eventually(lambda: second.info()["applied_seq"] > load.numbers[0])
            always(lambda: not second.info()["joined"] and not second.info()["serving"], 1.5)
            assert cluster.info(1)["joined"]

            # When the first falls silent the second takes the seat, and the first wakes without it.
            cluster.run("pause", 1)
            eventually(lambda: second.info()["joined"])
            cluster.run("resume", 1)
            eventually(lambda: not cluster.info(1)["joined"] and cluster.refuses(1))

            # Three processes run, but on two seats: they can neither acknowledge nor elect.
            cluster.run("pause", "2-4")
            with pytest.raises(ReplyError, match="UNKNOWN|NOTPRIMARY"):
                cluster.call(0, "PUT", "unconfirmed", 1)
            always(lambda: none_leads(cluster, [0, 1]) and second.info()["role"] != "primary", 2.5)
        cluster.run("resume", "2-4")
        load.await_writes()
        load.await_reads()


@pytest.mark.parametrize("verb", ["stop", "kill"])
def test_a_rolling_restart_of_all_65_nodes(start_lab, verb):
    cluster = Cluster(start_lab(64, memory="8MiB", settings=CROWDED))
    with Load(cluster, rate=100) as load:
        for node in cluster.nodes:
            cluster.run(verb, node)
            cluster.run("start", node)
            cluster.await_serving([node])
        load.await_writes()
        load.await_reads()
    assert all(cluster.lab.log(node).count(f"node {node} starts") == 2 for node in cluster.nodes)
