"""The lag that replicas prove for themselves, and the benchmark's verdict. Those that are timed need
the machine to add less lag than half of the delay that they stage."""
import json

import pytest

from cluster import STEADY
from deployed import Deployed
from harness import NEEDS_ROOT, eventually, tidecast
from test_metrics import scrape

LOAD = ["--keys", 1000, "--writes", 1000, "--reads", 0, "--seconds", 1]
DELAY_US = 30_000


def lags_of(report):
    return {row["node"]: row for row in report["replica_lag"]}


def lag_goal(report):
    line, = (line for line in report["goals"] if " lag, at node " in line)
    return line


def assert_only_6_is_late(lags):
    assert lags[6]["at_least_us"]["p50"] > DELAY_US / 2 > lags[5]["at_most_us"]["p50"]
    assert DELAY_US <= lags[6]["at_most_us"]["p50"] < 2 * DELAY_US


@pytest.mark.timed
def test_the_bounds_hold_what_the_observer_sees(lab):
    lab.run("fault", "--to", 6, "--delay", f"{DELAY_US}us")
    report = json.loads(tidecast("bench", "--dir", lab.dir, *LOAD, "--json").stdout)
    lags = lags_of(report)
    assert lags.keys() == set(range(7)) - {lab.primary()}
    assert_only_6_is_late(lags)
    assert lags[6]["at_least_us"]["p50"] <= report["apply_to_serve_us"]["slowest_p50"]

    metrics = scrape(lab, 6)
    for name in ("tidecast_write_lag_at_least_seconds", "tidecast_write_lag_at_most_seconds"):
        assert metrics[name + "_count"] - metrics[name + '_bucket{le="0.016"}'] >= lags[6]["writes"] > 0


@pytest.mark.timed
def test_clocks_that_differ_by_a_second_and_drift_change_nothing(start_lab):
    lab = start_lab(6, "--machine-faults", settings={**STEADY, "timers.probe": "600ms"})
    lab.run("clock", "5,6", "--hold", "1s", "--hidden")
    lab.run("clock", 6, "--slow", 0.0004)
    eventually(lambda: all(info["clock_faults"] and info["serving"] for info in map(lab.info, (5, 6))))
    lab.run("fault", "--to", 6, "--delay", f"{DELAY_US}us")
    report = json.loads(tidecast("bench", "--server", lab.address(1), *LOAD, "--json").stdout)
    assert_only_6_is_late(lags_of(report))


def test_the_bounds_are_true_at_any_speed(lab):
    lab.run("fault", "--to", 6, "--delay", f"{DELAY_US}us")
    report = json.loads(tidecast("bench", "--dir", lab.dir, *LOAD, "--json").stdout)
    late = lags_of(report)[6]
    assert late["at_least_us"]["p50"] <= report["apply_to_serve_us"]["slowest_p50"]
    assert late["at_most_us"]["p50"] >= DELAY_US


def test_a_replica_that_cannot_be_asked_leaves_no_goal_met(lab):
    lab.run("stop", 6)
    result = tidecast("bench", "--server", lab.address(1), *LOAD, "--lag", "10s", check=False)
    assert result.returncode == 1 and "undecided: node 6 gave no lag" in result.stdout


@NEEDS_ROOT
def test_a_deployed_cluster_gets_a_verdict_through_one_address():
    with Deployed() as cluster:
        cluster.deploy(settings=STEADY)

        def bench(*words):
            return cluster.command("bench", "--server", f"{cluster.ip(2)}:7400", *LOAD, *words, check=False)

        result = bench("--lag", "10s", "--json")
        report = json.loads(result.stdout)
        assert lags_of(report).keys() == {1, 2, 3, 4, 5} and lag_goal(report).startswith("met")
        assert (result.returncode == 0) == (report["verdict"] == "met")

        result = bench("--lag", "1us", "--lag-percentile", 100)
        assert result.returncode == 1 and "missed: the worst p100 lag" in result.stdout
        assert result.stdout.split()[-2:] == ["verdict", "missed"]
