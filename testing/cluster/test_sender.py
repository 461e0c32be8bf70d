"""Voters whose frames leave from `sender_cores`, or over a wire that holds frames as a NIC does."""
import json
import os
from pathlib import Path

import pytest

from cluster import STEADY, Cluster, own_cores
from harness import NEEDS_ROOT, eventually, run, tidecast


def senders(count):
    return {"0-4:idle": "yield", "0-4:sender_cores": own_cores(count)}


@pytest.mark.parametrize("count", [1, 2])
def test_answers_stay_right_through_a_lost_primary(start_lab, count):
    lab = start_lab(5, "--mtu", 1500, "--networks", 2, settings=senders(count))
    threads = [name.read_text() for name in Path(f"/proc/{lab.node(0)['pid']}/task").glob("*/comm")]
    assert threads.count("sender\n") == 2 * count
    load = ["--workload", "trading", "--keys", 20000, "--writes", 2000, "--reads", 2000, "--seconds", 0.5]
    report = json.loads(tidecast("bench", "--dir", lab.dir, *load, "--event", "kill", "--json").stdout)
    assert report["event"]["library_acknowledging_ms"]["max"] > 0
    assert report["wrong_answers"] == 0


@NEEDS_ROOT
@pytest.mark.parametrize("count", [0, 2])
def test_a_large_write_loses_no_frame_behind_a_slow_wire(start_lab, count):
    lab = start_lab(5, settings={**STEADY, **(senders(count) if count else {})})
    host = ["nsenter", "--target", lab.node(0)["pid"], "--net"]
    run(*host, "sh", "-ec", """ip link set frames0 down; ip link set frames0 name wire; ip link set wire up
        tc qdisc add dev wire root tbf rate 1gbit burst 20k limit 8m
        ip link add frames0 link wire up type macvlan mode passthru""")
    eventually(lambda: "reopened the link" in (lab.dir / "node-0" / "log").read_text())
    with Cluster(lab).client(0) as client:
        before = client.info()
        for _ in range(5):
            client.call("WRITE", *(word for key in range(4) for word in ("PUT", key, os.urandom(250_000))))
        after = client.info()
    assert after["frames_sent"] - before["frames_sent"] > 500
    assert after["send_drops"] == before["send_drops"]
