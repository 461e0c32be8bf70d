"""Voters that decide writes on several `sequencer_cores`."""
import json
import re

import pytest
from cluster import own_cores
from harness import tidecast
from test_torture import SMALL


def start(start_lab, threads=3, **settings):
    return start_lab(4, settings={"0-4:idle": "yield", "0-4:sequencer_cores": own_cores(threads), **settings})


def shards_turns(lab):
    return [int(lab.info(node)["shard_busy_turns"]) for node in range(5)]


@pytest.mark.parametrize("threads", [3, 6])
def test_answers_stay_right_through_a_handover(start_lab, threads):
    lab = start(start_lab, threads)
    load = ["--workload", "trading", "--keys", 20000, "--writes", 100000, "--reads", 2000, "--seconds", 0.5]
    report = json.loads(tidecast("bench", "--dir", lab.dir, *load, "--event", "handover", "--json").stdout)
    assert report["wrong_answers"] == 0
    assert sum(turns > 0 for turns in shards_turns(lab)) >= 2
    lab.converge()


def test_no_promise_breaks_when_primaries_are_deposed(start_lab):
    lab = start(start_lab, **SMALL)
    report = lab.run("torture", "--only", "deposed-primary", "--seconds", 6, "--seed", 6, "--writes", 60000,
                     "--recovery", "30s", timeout=300).stdout
    assert "Every promise held" in report
    assert int(re.search(r"(\d+) primaries", report)[1]) > 1
    assert sum(shards_turns(lab)) > 100
