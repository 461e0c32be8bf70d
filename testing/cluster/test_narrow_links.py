"""Replicas whose frames and catch-up share one slow link."""
import os
import threading
import time
from contextlib import suppress

import pytest

from cluster import STEADY, Cluster
from harness import NEEDS_ROOT, eventually, run

VALUE_BYTES = 8000
KEYS = 2000
OVERLOAD = 1e9


def narrow(lab, node):
    commands = ["ip link add narrow up mtu 9000 type ifb",
                "tc qdisc add dev narrow root tbf rate 80mbit burst 100kb latency 100ms"]
    for device in ("frames0", "catchup0"):
        commands += [f"tc qdisc add dev {device} ingress",
                     f"tc filter add dev {device} parent ffff: protocol all u32 match u32 0 0 "
                     "action mirred egress redirect dev narrow"]
    run("nsenter", "--target", lab.node(node)["pid"], "--net", "sh", "-ec", "\n".join(commands))


def write(cluster, bytes_per_second, stop):
    """Keeps to its schedule without waiting for answers, so the link gets no rest between batches."""
    def drain():
        with suppress(OSError):
            while client.receive() != b"last":
                pass

    with cluster.client(0) as client:
        claim = client.claim_of("narrow")  # The drainer would take the reply to TICKET.
        drainer = threading.Thread(target=drain)
        drainer.start()
        began, count = time.monotonic(), 0
        while not stop.wait(began + count * VALUE_BYTES / bytes_per_second - time.monotonic()):
            client.send("WRITE", "ONCE", "narrow", count + 1, "CLAIM", claim,
                        "PUT", count % KEYS, os.urandom(VALUE_BYTES))
            count += 1
        client.send("PING", "last")
        drainer.join()


@pytest.mark.timed
@NEEDS_ROOT
@pytest.mark.parametrize("offered, pause, ring, seconds, least_written", [
    pytest.param(OVERLOAD, "2s", "32MiB", 7, 3e6, id="overload"),
    pytest.param(OVERLOAD, "5s", "32MiB", 20, 3e6, id="overload-and-more-missed-than-the-ring-holds"),
    pytest.param(4.9e6, "3s", "4MiB", 12, 4.6e6, id="half-of-the-link-and-a-small-ring")])
def test_a_paused_replica_catches_up_while_writers_go_on(start_lab, offered, pause, ring, seconds,
                                                         least_written):
    lab = start_lab(8, "--memory-disks", "256MiB", settings={
        **STEADY, "timers.scale": 5, "timers.staleness": "20ms", "5-8:retransmit_buffer": ring,
        "timers.transfer_idle": None, "storage.retain_log": "96MiB", "storage.checkpoint_after": "16MiB"})
    cluster, stop = Cluster(lab), threading.Event()
    for node in cluster.replicas:
        narrow(lab, node)

    writer = threading.Thread(target=write, args=(cluster, offered, stop))
    writer.start()
    try:
        time.sleep(4)  # For the pace to settle.
        eventually(lambda: cluster.info(8)["applied_seq"] > KEYS and cluster.info(8)["serving"], 20)
        lab.run("pause", 8, "--for", pause)
        resumed, missed = time.monotonic(), cluster.info(0)["applied_seq"]
        eventually(lambda: cluster.info(8)["applied_seq"] > missed and cluster.info(8)["serving"], seconds)
        written = (cluster.info(0)["applied_seq"] - missed) * VALUE_BYTES
        assert written / (time.monotonic() - resumed) > least_written
    finally:
        stop.set()
        writer.join()
