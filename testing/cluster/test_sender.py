"""Voters whose frames leave from a `sender_core`."""
import json
import os
from pathlib import Path

from harness import tidecast


def test_answers_stay_right_through_a_lost_primary(start_lab):
    settings = {"0-4:idle": "yield", "0-4:sender_core": min(os.sched_getaffinity(0))}
    lab = start_lab(5, "--mtu", 1500, "--networks", 2, settings=settings)
    threads = [name.read_text() for name in Path(f"/proc/{lab.node(0)['pid']}/task").glob("*/comm")]
    assert threads.count("sender\n") == 2
    load = ["--workload", "trading", "--keys", 20000, "--writes", 2000, "--reads", 2000, "--seconds", 0.5]
    report = json.loads(tidecast("bench", "--dir", lab.dir, *load, "--event", "kill", "--json").stdout)
    assert report["event"]["library_acknowledging_ms"]["max"] > 0
    assert report["wrong_answers"] == 0
