"""Reads while the primary is silent. A busy machine may miss a silence, so each test tries again."""
import os
import signal
import time

import pytest

from cluster import STEADY, Cluster
from harness import eventually
from load import Load
from resp_client import ReplyError

BOUND_US, LONGEST_SILENCE_US = 10_000, 25_000
# The voters' word is of use only with a bound that is shorter than it lasts.
TIGHT = {**STEADY, "timers.staleness": f"{BOUND_US}us", "timers.heartbeat": "1ms"}
REPLICA = 5


@pytest.fixture
def cluster(start_lab):
    return Cluster(start_lab(5, settings=TIGHT))


def served_in_a_silence(cluster, read):
    """What `read` gives while the primary is frozen."""
    pid = cluster.lab.node(cluster.await_primary())["pid"]
    eventually(lambda: not isinstance(read(), ReplyError))
    os.kill(pid, signal.SIGSTOP)
    try:
        end = time.monotonic() + 4 * LONGEST_SILENCE_US / 1e6
        replies = []
        while time.monotonic() < end:
            replies.append(read())
        eventually(lambda: isinstance(read(), ReplyError))
        return replies
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("node", [1, REPLICA])
def test_a_node_serves_for_25_ms_of_silence_and_shows_the_age(cluster, node):
    written = cluster.call(cluster.await_primary(), "PUT", "limit", "7")
    cluster.outlast_the_bound()
    with cluster.reader(node, "resp") as reader:
        reader.call("CLIENT", "SETNAME", "+ages")

        def serves_beyond_the_bound():
            replies = served_in_a_silence(cluster, lambda: reader.read("limit"))
            served = [reply for reply in replies if not isinstance(reply, ReplyError)]
            for sequence, value, age_us in served:
                assert (sequence, value) == (written, b"7") and age_us <= LONGEST_SILENCE_US
            return any(age_us > BOUND_US for _, _, age_us in served)

        eventually(serves_beyond_the_bound)
    assert cluster.info(node)["proofs_by_voters"] > 0


def test_a_reader_with_a_limit_of_its_own_is_refused_while_others_are_served(cluster):
    with cluster.reader(REPLICA, "resp") as reader:
        reader.call("CLIENT", "SETNAME", f"+ages+maxage={BOUND_US}")

        def is_refused_for_its_age():
            replies = served_in_a_silence(cluster, lambda: reader.read("limit"))
            assert all(isinstance(reply, ReplyError) or reply[-1] <= BOUND_US for reply in replies)
            return any(isinstance(reply, ReplyError) and "STALE max_age" in str(reply) for reply in replies)

        eventually(is_refused_for_its_age)


def test_a_replica_that_hears_only_the_standbys_serves_nothing_stale(cluster):
    """`Load` checks each read against the writes that were acknowledged a bound before it."""
    with Load(cluster, via="local") as load:
        asked = cluster.info(REPLICA)["inquiries"]
        for _ in range(5):
            load.await_reads([REPLICA])
            cluster.run("fault", "--from", cluster.await_primary(), "--to", REPLICA, "--drop", 1)
            load.await_writes(50)
            eventually(lambda: cluster.refuses(REPLICA))
            cluster.run("heal")
        assert cluster.info(REPLICA)["inquiries"] > asked
