"""The benchmark's catch-up events, with every answer checked. These assert counts, never speed."""
import json

import pytest

from cluster import SMALL_BUFFER, STEADY, Cluster
from harness import eventually, tidecast
from load import Load
from test_catch_up import MIB, catch_ups, fill, giving, overwrite
from test_catch_up_under_load import flood


@pytest.mark.parametrize("event, workload, options, snapshots", [
    ("pause", "trading", ["--miss-writes", 30000], 0),
    ("pause-rejoin", "records", ["--victims", 4], 1),
    ("cut-off", "records", [], 0)])
def test_answers_stay_right_while_replicas_return(start_lab, event, workload, options, snapshots):
    lab = start_lab(9, memory="64MiB", settings={**SMALL_BUFFER, **STEADY})
    report = json.loads(tidecast("bench", "--dir", lab.dir, "--json", "--workload", workload, "--keys", 20000,
                                 "--writes", 10000, "--reads", 2000, "--seconds", 0.3, "--event", event,
                                 *options).stdout)
    trial, = report["event"]["trials"]
    assert report["wrong_answers"] == 0
    assert trial["all_serving_ms"] > 0
    assert trial["snapshot_catchups"] >= snapshots
    assert Cluster(lab).total("hash_mismatches") == 0


@pytest.mark.parametrize("paused", [5, 3], ids=["replica", "standby"])
def test_a_paused_node_returns_though_its_donor_is_slower_than_the_log(start_lab, paused):
    cluster = Cluster(start_lab(5, memory="512MiB", settings=giving("4MiB")))
    fill(cluster, MIB)
    with Load(cluster, via="local") as load:
        cluster.run("pause", paused)
        overwrite(cluster, 16 * MIB)  # More than its receive ring holds.
        cluster.run("resume", paused)
        with flood(cluster):
            eventually(lambda: catch_ups(cluster, paused)["log"])
            load.await_reads()
    cluster.lab.converge()
    assert catch_ups(cluster, paused)["snapshot"] == 0
