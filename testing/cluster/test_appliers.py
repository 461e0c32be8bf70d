"""Nodes that apply writes on several threads, beside nodes that do not."""
import json
import os
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import SMALL_LOG, STEADY, Cluster, appliers, own_cores
from deployed import threads_of
from harness import eventually, tidecast
from load import Load

COUNTS = appliers({"0-1": 2, 2: 1, 3: 3, 5: 4})


def test_configure_deals_out_the_cores_that_it_is_given(tmp_path):
    def configure(cores):
        return tidecast("configure", "--cores", cores, tmp_path / "hosts", "--out", tmp_path / "site",
                        "--interface=eth1", "--memory=1GB", check=False)

    def settings(node):
        return tomllib.loads((tmp_path / f"site/node-{node}/node.toml").read_text())

    (tmp_path / "hosts").write_text("".join(f"10.0.0.{host}\n" for host in range(1, 7)))
    assert "two cores or more" in configure("3").stderr and "each once" in configure("3,4,3").stderr
    assert configure("2,3").returncode == 0
    assert settings(0)["core"] == 3 and settings(0)["applier_cores"] == []
    assert configure("2,3,4,5,6,7,8").returncode == 0
    assert settings(0)["applier_cores"] == settings(0)["sequencer_cores"] == [6, 8]
    assert settings(0)["clients"]["threads"] == 2 and "listen" in settings(0)["clients"]
    assert settings(5)["applier_cores"] == [4, 5] and settings(5)["background_cores"] == [2, 6, 7, 8]
    assert "sender_cores" not in settings(0)
    assert configure("2,3,4,5,6,7,8,9,10").returncode == 0
    assert settings(0)["sender_cores"] == [10] and "sender_cores" not in settings(5)
    assert configure(",".join(map(str, range(2, 22)))).returncode == 0
    assert len(settings(0)["sender_cores"]) == 2
    assert settings(0)["sequencer_cores"] == [*settings(0)["applier_cores"], 15, 16]


def test_every_count_gives_the_same_answers_and_takes_the_same_table_back(start_lab):
    lab = start_lab(5, settings={**COUNTS, "4:spare_appliers": 0})
    report = json.loads(tidecast("bench", "--dir", lab.dir, "--workload", "trading", "--keys", 20000,
                                 "--hot-share", 0.7, "--writes", 20000, "--reads", 5000, "--seconds", 1,
                                 "--json").stdout)
    assert report["wrong_answers"] == 0 and report["reads_per_s"] > 0
    assert report["stages"]["applier"]["ns"] > 0
    assert int(lab.info(5)["applier_busy_turns"]) > 0 and int(lab.info(4)["applier_busy_turns"]) == 0
    lab.converge()

    lab.run("stop", 3)
    lab.run("start", 3, "--set=applier_cores=[]")
    lab.converge(lab.client().call("PUT", "limit", "7"))
    assert "took its table back" in lab.log(3)


@pytest.mark.timed
def test_a_replica_that_is_behind_borrows_spare_cores_and_gives_them_back(start_lab):
    lab = start_lab(5, settings=STEADY)
    client = lab.client()

    def turns():
        return int(lab.info(5)["applier_busy_turns"])

    def borrows():
        before = turns()
        lab.run("pause", 5)
        for _ in range(10):
            client.send_all([("PUT", key, os.urandom(2000)) for key in range(1000)])
            last = [client.receive() for _ in range(1000)][-1]
        lab.run("resume", 5)
        lab.converge(last)
        return turns() > before

    assert any(borrows() for _ in range(4)), "it needs idle cores"

    def applies_alone():
        before = turns()
        lab.converge(client.call("PUT", "limit", before))
        return turns() == before

    eventually(applies_alone)
    threads = threads_of(lab.node(5)["pid"], "spare applier")
    eventually(lambda: all("\tS (sleeping)" in Path(f"/proc/{each}/status").read_text() for each in threads))
    assert threads and "UNSOUND" not in lab.log(5)


def test_a_table_gets_a_new_file_under_its_appliers(start_lab):
    lab = start_lab(5, settings=COUNTS)
    with Load(Cluster(lab), watch=[5], via="local") as load:
        load.await_reads()
        Path(lab.node(5)["table"]).unlink()
        eventually(lambda: "has been made again from memory" in lab.log(5))
        load.await_writes()
        load.await_reads()
    lab.converge()
    assert "UNSOUND" not in lab.log(5)


@pytest.mark.parametrize("rounds", [("fail-overs", "cluster-restart"), ("damaged-tables", "stale-replica")])
def test_no_promise_breaks_under_faults(start_lab, rounds):
    lab = start_lab(5, settings={**SMALL_LOG, **COUNTS, "timers.scale": 10})
    report = lab.run("torture", "--seconds", 8, "--seed", 6, "--writes", 15000, "--only", *rounds,
                     timeout=300)
    assert "Every promise held" in report.stdout


def test_threads_keep_off_the_node_s_core(start_lab):
    own, background = own_cores(2)
    places = ["background_cores", "clients.cores", "catchup.cores", "storage.cores"]
    lab = start_lab(4, settings={"3:core": own, **{f"3:{place}": [background] for place in places}})
    pid = lab.node(3)["pid"]

    def strays():
        found = []
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):  # It has ended.
                if int(task.name) != pid and os.sched_getaffinity(int(task.name)) != {background}:
                    found.append((task / "comm").read_text())
        return found

    assert not strays()
    Path(lab.node(3)["table"]).unlink()
    eventually(lambda: "has been made again from memory" in lab.log(3))
    assert not strays()


def test_without_background_cores_a_door_that_is_made_again_may_still_run_anywhere(start_lab):
    lab = start_lab(4, settings={"3:core": own_cores(1)[0], "3:background_cores": ""})

    def door_cores():
        door, = threads_of(lab.node(3)["pid"], "table door")
        return os.sched_getaffinity(door)

    before = door_cores()
    Path(lab.node(3)["table"]).unlink()
    eventually(lambda: "has been made again from memory" in lab.log(3))
    assert door_cores() == before
