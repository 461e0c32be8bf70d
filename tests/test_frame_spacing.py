"""The primary spaces its frames further apart for replicas that take them in clumps."""
from cluster import STEADY, Cluster
from harness import eventually
from load import Load


def test_three_replicas_that_find_frames_in_pairs_widen_the_gap(start_lab):
    cluster = Cluster(start_lab(7, settings={**STEADY, "timers.frame_slack": "50us"}))
    with Load(cluster, rate=500) as load:
        before = cluster.info(0)["frame_gap_widenings"]
        cluster.run("fault", "--from", 0, "--to", "5-7", "--duplicate", 1)
        eventually(lambda: cluster.info(0)["frame_gap_widenings"] >= before + 3)
        load.await_writes()
        load.await_reads()
    assert cluster.info(0)["malformed_frames"] == 0
