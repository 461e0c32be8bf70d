"""The meters that say where a write's time goes, and the lab's disks in memory."""
import json
import os
from pathlib import Path

from cluster import own_cores
from harness import NEEDS_ROOT, eventually, tidecast


def bench(lab, *arguments, writes=2000):
    return json.loads(tidecast("bench", "--dir", lab.dir, "--workload", "trading", "--keys", 20000,
                               "--writes", writes, "--reads", 0, "--seconds", 0.5, "--json",
                               *arguments).stdout)


def test_a_run_reports_every_stage(start_lab):
    lab = start_lab(5, settings={"0-4:idle": "yield", "0-4:sequencer_core": own_cores(1)[0]})
    report = bench(lab)
    assert set(report["stages"]) == {"load", "clients", "sequencer", "primary", "standby", "replica",
                                     "receiving", "log", "switch"}
    assert all(stage["ns"] > 0 and stage["batch"] > 0 for stage in report["stages"].values())
    assert report["stages"]["receiving"]["ns"] < report["stages"]["replica"]["ns"]
    assert report["run"]["disks"] == "real"
    assert 0 <= report["stolen_share"] < 1
    assert int(lab.info(5)["sequencer_busy_turns"]) == 0


def test_slow_disks_show_in_the_log_and_in_full_windows(start_lab):
    lab = start_lab(4, "--machine-faults")
    lab.run("disk", "voters", "--sync-delay", "100ms")
    report = bench(lab, "--connections", 1, "--sudden", writes=400000)
    assert report["waits"]["window"] > 0
    assert report["stages"]["log"]["sync_us"] > 50_000
    assert report["stages"]["log"]["busy"] < 0.25
    assert report["limit"] != "offer"


def test_answers_stay_right_through_a_stalled_primary(lab):
    report = bench(lab, "--event", "stall", "--event-for", "300ms")
    assert report["event"]["longest_ack_pause_ms"]["max"] > 0
    assert report["wrong_answers"] == 0


@NEEDS_ROOT
def test_disks_in_memory_outlast_nodes_and_go_with_the_lab(start_lab):
    lab = start_lab(4, "--memory-disks", "64MiB", settings={"storage.checkpoint_after": "1MiB",
                                                            "storage.retain_log": "1MiB"})
    written = lab.client().call("PUT", "limit", "7")
    lab.run("kill", "all")
    lab.run("start", "all")
    assert lab.read(1, "limit", after=written)[1:] == [b"7"]
    assert bench(lab)["run"]["disks"] == "memory"

    device = os.stat(lab.node(0)["data"]).st_dev
    backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq")
    ours = backing.read_text()
    lab.down()
    eventually(lambda: backing.read_text() != ours)
    assert not list((lab.dir / "disks").glob("*/*"))
