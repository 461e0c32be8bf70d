"""Replicas whose frames and catch-up share one slow link."""
import os
import threading
from contextlib import suppress

from cluster import STEADY, Cluster
from harness import NEEDS_ROOT, eventually, open_bug, run


def narrow(lab, node):
    commands = ["ip link add narrow up mtu 9000 type ifb",
                "tc qdisc add dev narrow root tbf rate 80mbit burst 100kb latency 100ms"]
    for device in ("frames0", "catchup0"):
        commands += [f"tc qdisc add dev {device} ingress",
                     f"tc filter add dev {device} parent ffff: protocol all u32 match u32 0 0 "
                     "action mirred egress redirect dev narrow"]
    run("nsenter", "--target", lab.node(node)["pid"], "--net", "sh", "-ec", "\n".join(commands))


@NEEDS_ROOT
@open_bug("K22", always=False)
def test_a_paused_replica_catches_up_while_writers_fill_its_link(start_lab):
    lab = start_lab(8, settings={**STEADY, "timers.scale": 5, "timers.staleness": "20ms"})
    cluster, stop = Cluster(lab), threading.Event()
    for node in cluster.replicas:
        narrow(lab, node)

    def write():
        with suppress(OSError), cluster.client(0) as client:
            while not stop.is_set():
                client.pipeline(("PUT", key, os.urandom(8000)) for key in range(200))

    writer = threading.Thread(target=write)
    writer.start()
    try:
        eventually(lambda: cluster.info(0)["pace_bytes_per_second"], 10)
        lab.run("pause", 8, "--for", "2s")
        missed = cluster.info(0)["applied_seq"]
        eventually(lambda: cluster.info(8)["applied_seq"] > missed and cluster.info(8)["serving"], 8)
    finally:
        stop.set()
        writer.join()
