"""`tidecast status` and `tidecast handover` on a running cluster."""
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from cluster import STEADY, Cluster, always
from harness import TIDECAST, eventually, tidecast
from load import Load
from operating import BRISK, can_stop, states, status


@pytest.fixture
def lab(start_lab):
    return start_lab(6, settings=BRISK)


def test_any_node_shows_the_whole_cluster(lab):
    number = lab.client().call("PUT", "k", "v")
    lab.converge(number)
    for asked in (0, 3, 6):
        eventually(lambda: states(lab, asked) == dict.fromkeys(range(7), "serving"))
        report = status(lab, asked)
        assert (report["primary"], report["applied_seq"], report["keys"]) == (lab.primary(), number, 1)
        assert [node["address"] for node in report["nodes"]] == [lab.address(node) for node in range(7)]


def test_a_refusal_that_is_over_is_not_shown(start_lab):
    lab = start_lab(6, settings={**STEADY, "timers.probe": "1s", "timers.staleness": "2s"})
    assert states(lab) == dict.fromkeys(range(7), "serving")


def test_65_nodes_fit_one_screen(start_lab):
    # On two busy cores, the switch cannot copy a heartbeat to 64 nodes every 2 ms, and none of them serves.
    slow = {"timers.scale": 500, "timers.staleness": "5s", "timers.probe": "1s", "timers.election": "3s"}
    lab = start_lab(64, memory="1MiB", settings={"retransmit_buffer": "4MiB", **slow})
    lab.run("kill", "3,20-39")

    def screen():
        text = tidecast("status", "--server", lab.address(64)).stdout
        return "44 serving, 0 refusing, 21 not heard; 4 of 5 voters joined" in text and text.splitlines()

    lines = eventually(screen)
    assert len(lines) < 24 and max(map(len, lines)) <= 80
    assert any("NOT HEARD" in line and line.endswith("20-39") for line in lines), lines


def test_a_frozen_primary_s_successor_is_found(start_lab):
    lab = start_lab(6, settings={**BRISK, "timers.election": "200ms"})
    frozen = lab.primary()
    lab.run("pause", frozen)
    reports = []
    eventually(lambda: reports.append(status(lab)) or reports[-1]["primary"] not in (None, frozen))
    assert all(report["primary_address"] == lab.address(frozen) for report in reports if report["partial"])


def test_a_replica_that_is_cut_off_is_missed_by_the_next_primary(start_lab):
    lab = start_lab(6, settings={**BRISK, **STEADY})
    lab.run("kill", 1)  # Before the first election, it heard every node itself.
    lab.run("start", 1)
    Cluster(lab).await_serving([1])
    always(lambda: states(lab), 2)  # Time for three beacons.
    lab.run("partition", 6)
    eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
    eventually(lambda: "stopped or cut off: 6" in str(status(lab)["warnings"]))
    lab.run("heal")
    eventually(lambda: status(lab)["warnings"] == [])


def test_a_lossy_replica_is_named(start_lab):
    lab = start_lab(6, settings={**STEADY, **BRISK})
    with Load(Cluster(lab)):
        lab.run("fault", "--to", 6, "--drop", 0.3)
        eventually(lambda: status(lab, 5)["repair_culprit"] == 6)
        lab.run("heal")


def test_can_stop_counts_a_voter_that_has_only_just_gone(lab):
    eventually(lambda: can_stop(lab, 4))
    lab.run("kill", 4)
    eventually(lambda: can_stop(lab, 3))
    lab.run("kill", 3)
    assert not can_stop(lab, 2)
    assert can_stop(lab, 6) and not can_stop(lab, 60)
    lab.run("start", "3-4")
    eventually(lambda: can_stop(lab, 2))


def test_only_one_of_several_callers_may_stop_a_voter_whoever_is_primary(lab):
    with ThreadPoolExecutor() as pool:
        answers = eventually(lambda: any(said := list(pool.map(partial(can_stop, lab), range(5)))) and said)
    allowed = [node for node, yes in enumerate(answers) if yes]
    assert len(allowed) == 1
    node, other = allowed[0], (allowed[0] + 1) % 5
    tidecast("handover", "--server", lab.address(5))
    eventually(lambda: can_stop(lab, node))
    assert not can_stop(lab, other)
    lab.run("stop", node)
    lab.run("start", node)
    eventually(lambda: can_stop(lab, other), timeout=20)


def test_can_stop_knows_of_disks_that_hang_while_nobody_writes(start_lab):
    lab = start_lab(5, "--machine-faults", settings={**BRISK, **STEADY})
    *hung, other = [node for node in range(5) if node != lab.primary()][:3]
    eventually(lambda: status(lab)["warnings"] == [])
    for node in hung:
        lab.run("disk", node, "--sync-delay", "600s")
    eventually(lambda: all(lab.info(node)["sync_ms"] > 1000 for node in hung), timeout=20)
    assert not can_stop(lab, other)
    assert "over a sync" in str(status(lab)["warnings"])
    lab.run("kill", "all")


def test_a_node_with_slower_timers_is_heard_and_old_damage_is_dated(lab):
    lab.run("stop", 6)
    lab.run("start", 6, "--set", "timers.probe=2s")
    eventually(lambda: states(lab)[6] == "serving")
    always(lambda: states(lab)[6] != "unheard", 2)

    lab.run("fault", "--to", 5, "--corrupt", 0.1)
    info = eventually(lambda: (info := lab.info(5))["unauthentic_frames"] > 3 and info)
    assert info["unauthentic_age_ms"] < info["uptime_ms"] - 1000
    lab.run("heal")
    eventually(lambda: lab.info(5)["unauthentic_age_ms"] > 500)


def test_can_stop_does_not_count_voters_that_are_stuck_in_a_gap(start_lab):
    lab = start_lab(6, settings={**BRISK, "timers.election": "5s"})
    with Load(Cluster(lab), watch=[]):
        lab.run("fault", "--to", "3-4", "--drop", 0.999)
        eventually(lambda: states(lab)[3] != "serving" != states(lab)[4])
        assert not can_stop(lab, 2)
        assert any("3" in warning for warning in status(lab)["warnings"])
        lab.run("heal")


def test_watch_outlasts_the_node_that_it_asks(lab):
    command = [TIDECAST, "status", "--server", lab.address(6), "--watch", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watch:
        try:
            assert json.loads(watch.stdout.readline())["keys"] == 0
            lab.run("kill", 6)
            assert lab.address(6) in watch.stderr.readline()
            lab.client().call("PUT", "k", "v")
            lab.run("start", 6)
            eventually(lambda: json.loads(watch.stdout.readline())["keys"] == 1)
        finally:
            watch.kill()


def test_handover_through_a_replica(start_lab):
    lab = start_lab(6, settings=STEADY)
    server = ("--server", lab.address(6))
    with Load(Cluster(lab)) as load:
        assert tidecast("handover", 3, *server).stdout == "Node 3 is primary, in place of node 0.\n"
        assert lab.primary() == 3
        load.await_writes()
        assert "already" in tidecast("handover", 3, *server).stdout
        tidecast("handover", *server)
        assert lab.primary() != 3
        load.await_writes()


@pytest.mark.parametrize("words, listed", [(["statsu"], "handover"), (["lab", "statsu"], "partition")])
def test_an_unknown_command_is_named_and_the_known_are_listed(words, listed):
    result = tidecast(*words, check=False)
    assert result.returncode >= 100 and '"statsu" is not a command' in result.stderr
    assert listed in result.stderr


@pytest.mark.parametrize("arguments, complaint", [
    (("handover", 5), "not in range"),
    (("status", "--can-stop", "primary"), "--can-stop"),
    (("status", "--can-stop", 1, "--watch"), "excludes"),
])
def test_bad_arguments_are_named(arguments, complaint):
    result = tidecast(*arguments, "--server", "", check=False)
    assert result.returncode not in (0, 2) and complaint in result.stderr
