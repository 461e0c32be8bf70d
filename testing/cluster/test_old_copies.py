"""Three voters start from old copies of their folders, beside a replica that holds a later write."""
import json
import shutil

import pytest

from cluster import VOTERS
from harness import eventually, open_bug, tidecast
from operating import BRISK
from test_restore import deposit


@pytest.fixture
def lab(start_lab, tmp_path):
    """Its voters are stopped, and lack write `lab.last`."""
    lab = start_lab(5, settings=BRISK)
    deposit(lab, [1000])
    lab.run("stop", "voters")
    folders = [lab.node(voter)["data"] for voter in range(3)]
    copies = [shutil.copytree(folder, tmp_path / f"copy-{voter}") for voter, folder in enumerate(folders)]
    lab.run("start", "voters")
    lab.run("wait", "all")
    lab.run("stop", "3-4")
    for amount in (500, 0):
        lab.last = eventually(lambda: lab.client().call("PUT", "balance", amount))
    lab.converge(lab.last)
    lab.run("kill", "0-2")
    for folder, copy in zip(folders, copies):
        shutil.rmtree(folder)
        shutil.move(copy, folder)
    return lab


def assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path):
    def warnings():
        return json.loads(tidecast("status", "--json", "--server", lab.address(0)).stdout)["warnings"]

    eventually(lambda: lab.info(0) and "Node 5: it holds acknowledged records" in " ".join(warnings()))
    assert not lab.info(5)["serving"]
    tidecast("backup", "--last-known", "--server", lab.address(5), tmp_path / "saved")
    assert f"up to {lab.last}." in tidecast("restore", tmp_path / "saved", "--data", tmp_path / "new").stdout


def test_they_elect_nobody_until_the_operator_gives_the_write_up(lab, tmp_path):
    lab.run("start", "voters")
    assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path)
    eventually(lambda: any("will not lead" in lab.log(voter) for voter in VOTERS))
    assert not any(lab.info(voter)["primary"] for voter in VOTERS)
    for verb in ("stop", "start", "wait"):
        lab.run(verb, "all")
    assert lab.read(5, "balance")[1] == b"1000"


def test_a_replica_that_missed_their_election_does_not_follow_them(lab, tmp_path):
    lab.run("partition", 5)
    lab.run("start", "voters")
    lab.run("wait", "voters")
    lab.run("heal")
    assert_the_replica_is_named_and_keeps_the_write(lab, tmp_path)


def test_they_lose_nothing_when_no_running_node_knows_better(lab):
    lab.run("stop", 5)
    for verb in ("start", "wait"):
        lab.run(verb, "all")
    balance = lab.read(5, "balance")[1]
    with open_bug("K990"):
        assert balance == b"0"
