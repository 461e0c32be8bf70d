"""Stand-ins, and the groups of benchmarks/targets that use them. Nothing here judges a speed."""
import json
import os
import re
import sys
from pathlib import Path

import pytest
from harness import RELAXED, TIDECAST, eventually, run

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
LOAD = ["--keys", 5000, "--reads", 1000, "--seconds", 0.3, "--flood", 2000, "--tries", 1]
ENVIRONMENT = {**os.environ, "TIDECAST": str(TIDECAST)}


def search(*arguments):
    return run(sys.executable, "-B", BENCHMARKS / "highest_rate.py", *LOAD, *arguments, env=ENVIRONMENT,
               check=False)


@pytest.fixture
def lab(start_lab):
    return start_lab(5, "--stand-ins", "1-4")


@pytest.mark.parametrize("group, stand_ins", [("one-primary", 4), ("one-replica", 4), ("receivers", 8)])
def test_each_group_checks_its_runs_and_says_that_it_used_stand_ins(tmp_path, group, stand_ins):
    layout = "--idle sleep" + "".join(f" --set {key}={value}" for key, value in RELAXED.items())
    small = {"KEYS": 5000, "MEMORY": "32MiB", "SECONDS_EACH": 0.3, "TRIES": 1, "FLOOD": 2000, "READS": 1000,
             "RECEIVERS": 8, "DISKS": "real", "LAYOUT": layout, "REPORTS": tmp_path / "reports"}
    done = run(BENCHMARKS / "targets", group, env={**ENVIRONMENT, **{k: str(v) for k, v in small.items()}})
    assert done.stdout.endswith(f", with {stand_ins} stand-ins\n")
    reports = [json.loads(line[line.index("{"):]) for line in small["REPORTS"].read_text().splitlines()]
    assert len(reports) == 2
    for report in reports:
        assert report["wrong_answers"] == 0
        assert (report["run"]["replicas"], len(report["replica_lag"])) == (1, stand_ins + 1)


def test_stand_ins_commit_writes_that_they_do_not_apply_and_never_lead(start_lab):
    lab = start_lab(5, "--stand-ins", "1-4", memory="300MiB")  # More than a stand-in's table takes.
    assert search("--dir", lab.dir).returncode == 0
    written = lab.info(0)
    assert int(written["keys"]) > 0
    for node in range(1, 5):
        eventually(lambda: lab.info(node)["applied_seq"] == written["applied_seq"])
        assert int(lab.info(node)["keys"]) == 0
    lab.run("pause", 0)
    eventually(lambda: "now because no_primary" in lab.log(1).rpartition("serving reads")[2])
    lab.run("resume", 0)
    assert search("--dir", lab.dir).returncode == 0
    assert not any("elected primary" in lab.log(node) for node in range(1, 5))


def test_a_wrong_answer_fails_the_search(lab):
    assert search("--dir", lab.dir, "--flood", 8000, "--tries", 0).returncode == 0
    done = search("--dir", lab.dir, "--load", "none")  # It takes what those writes left for fresh keys.
    assert done.returncode == 1 and "stand-ins" not in done.stdout
    # The keys that the first read meets decide how the mismatch shows.
    assert re.search("FAILED\n(wrong number|torn or lost|lost)", done.stderr)


def test_a_hash_that_differs_fails_the_search(lab):
    """Named by its address, a stand-in passes for a real node."""
    servers = [word for node in (0, 1, 5) for word in ("--server", lab.address(node))]
    done = search(*servers, "--via", "resp", "--read-from", 2)
    assert done.returncode == 1 and "diverged: " in done.stderr and "stand-ins" not in done.stdout


@pytest.mark.parametrize("nodes, complaint", [("0-4", "first primary"), ("6", "this lab lacks")])
def test_a_lab_refuses_stand_ins_that_it_cannot_have(new_lab, nodes, complaint):
    done = new_lab().up(5, "--stand-ins", nodes, check=False)
    assert done.returncode == 1 and complaint in done.stderr
