"""The primary spaces its frames further apart for replicas that take them in clumps."""
import os
import signal
import time

from cluster import STEADY, Cluster
from harness import eventually
from load import Load


def stutter(pids):
    """Lets them run only after several heartbeats at a time. `lab pause` is too slow for that."""
    for _ in range(30):
        for number, seconds in ((signal.SIGSTOP, 0.006), (signal.SIGCONT, 0.001)):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)


def test_three_replicas_that_find_frames_in_clumps_widen_the_gap(start_lab):
    cluster = Cluster(start_lab(7, settings={**STEADY, "timers.frame_slack": "50us"}))
    pids = [cluster.entries[node]["pid"] for node in cluster.replicas]
    with Load(cluster, rate=500) as load:
        before = cluster.info(0)["frame_gap_widenings"]
        eventually(lambda: stutter(pids) or cluster.info(0)["frame_gap_widenings"] >= before + 3)
        load.await_writes()
        load.await_reads()
    assert cluster.info(0)["malformed_frames"] == 0
