"""Lost frames are sent again by the primary, at a cost that does not grow with the number of replicas."""
import itertools

import pytest

from cluster import LINKS, SMALL_BUFFER, STEADY, VOTERS, Cluster, first_served
from harness import eventually
from load import Load

# A request is counted again if its repair is late, so these outlast a busy core's stalls. They keep about
# the defaults' proportions, at 500 times their length.
SLOW_REPAIR = {"timers.repair_holdoff": "200ms", "timers.repair_retry": "300ms", "timers.repair_slot": "5ms",
               "timers.batch_wait": "25ms", "timers.heartbeat": "50ms", "timers.staleness": "500ms",
               **STEADY, **SMALL_BUFFER}
BURST = 200


class SinceStart(Cluster):
    """Counts repairs from when all nodes serve. A new replica may ask for the epoch's opening record."""

    def __init__(self, lab):
        self.before = {}
        super().__init__(lab)
        self.await_serving()
        self.before = {node: self.info(node) for node in self.nodes}

    def info(self, node):
        now = super().info(node)
        for name in ("gaps", "repair_requests_sent", "repair_requests_received", "frames_retransmitted"):
            now[name] -= self.before.get(node, {}).get(name, 0)
        return now


def lose_burst(cluster, nodes):
    """Loses full frames under load. Returns the primary's INFO, taken again and again during the repair,
    with the number of writes that the client had seen `acknowledged`."""
    samples = []
    with Load(cluster, rate=150, sizes=(750, 1500)) as load, cluster.client(0) as primary:
        def sample():
            samples.append({"acknowledged": len(load.numbers), **primary.info()})

        assert cluster.total("repair_requests_sent") == 0
        cluster.run("fault", "--to", nodes, "--drop-burst", BURST)
        # Each write fills a frame, so this one comes well after all that were lost.
        beyond, last = cluster.info(0)["applied_seq"] + 2 * BURST, cluster.nodes[-1]
        eventually(lambda: sample() or cluster.info(last)["applied_seq"] > beyond)
        # Only now, since the lab asks every node, which on a busy machine can take as long as the repair.
        assert cluster.lab.status()["frames"]["burst_frames_left"] == 0
        load.await_writes()
        load.await_reads()
    assert cluster.total("log_catchups") == cluster.total("snapshot_catchups") == 0
    assert set(cluster.counts("epoch").values()) == {1}
    in_all = cluster.info(0)["frames_retransmitted"]
    return [sample for sample in samples if 0 < sample["frames_retransmitted"] < in_all]


def test_a_burst_lost_at_all_64_replicas(start_lab):
    cluster = SinceStart(start_lab(64, "--mtu", 1500, memory="8MiB", settings=SLOW_REPAIR))
    repair = lose_burst(cluster, "all")
    assert all(cluster.counts("gaps", cluster.nodes[1:]).values())
    assert 1 <= cluster.total("repair_requests_sent") <= 8
    assert cluster.total("frames_retransmitted") <= 220
    assert repair[-1]["frames_sent"] > repair[0]["frames_sent"]


def test_a_burst_lost_at_the_60_plain_replicas(start_lab):
    cluster = SinceStart(start_lab(64, "--mtu", 1500, memory="8MiB", settings=SLOW_REPAIR))
    repair = lose_burst(cluster, "replicas")
    assert all(cluster.counts("gaps", cluster.replicas).values())
    assert 1 <= cluster.total("repair_requests_sent") <= 16
    assert cluster.total("frames_retransmitted") <= 220
    # Writes went on through the repair, and no voter had anything to wait for.
    assert repair[-1]["applied_seq"] > repair[0]["applied_seq"]
    assert repair[-1]["acknowledged"] > repair[0]["acknowledged"]
    assert cluster.total("gaps", VOTERS) == 0


def test_a_burst_whose_last_frames_are_not_yet_committed_draws_no_more_requests(start_lab):
    cluster = SinceStart(start_lab(64, "--mtu", 1500, memory="8MiB", settings=SLOW_REPAIR))
    cluster.run("fault", "--from", "1-4", "--delay", "40ms")
    lose_burst(cluster, "replicas")
    # A few replicas ask, and there is no second round for the rest of the gap.
    assert 1 <= cluster.total("repair_requests_sent") <= 5
    assert max(cluster.counts("repair_requests_sent").values()) == 1
    assert cluster.total("frames_retransmitted") <= 220


def await_only(cluster, nodes, value):
    """Reads until each serves. Since the write is older than the staleness bound, it must then show."""
    for node, via in itertools.product(nodes, ("local", "resp")):
        with cluster.reader(node, via) as reader:
            assert first_served(reader, "limit") == value


@pytest.mark.parametrize("nodes", ["all", "replicas"])
def test_a_lost_last_frame_is_repaired_in_silence(start_lab, nodes):
    cluster = SinceStart(start_lab(8))
    cluster.call(0, "PUT", "limit", "old")
    cluster.run("fault", "--to", nodes, "--drop-burst", 1)
    last = cluster.call(0, "PUT", "limit", "new")
    cluster.outlast_the_bound()
    await_only(cluster, cluster.nodes, b"new")
    assert cluster.lab.converge()[0] == last
    assert all(cluster.counts("gaps", cluster.replicas).values())
    assert cluster.info(0)["frames_retransmitted"] > 0


def test_lost_repairs_are_asked_for_again_in_silence(start_lab):
    cluster = SinceStart(start_lab(8, "--mtu", 1500))
    cluster.call(0, "PUT", "limit", "old")
    value = b"new" * 50_000
    # They hear of the gap but no request gets through, until most repairs are set to be lost.
    cluster.run("fault", "--from", "replicas", "--drop", 1)
    cluster.run("fault", "--to", "replicas", "--drop-burst", 100)
    last = cluster.call(0, "PUT", "limit", value)
    cluster.outlast_the_bound()
    eventually(lambda: min(cluster.counts("repair_requests_sent", cluster.replicas).values()) >= 2)
    assert all(map(cluster.refuses, cluster.replicas))

    cluster.run("fault", "--to", "replicas", "--from", "voters", "--drop", 0.6, "--seed", 1)
    cluster.run("fault", "--from", "replicas", "--drop", 0)
    await_only(cluster, cluster.replicas, value)
    assert cluster.lab.converge()[0] == last
    assert cluster.info(0)["frames_retransmitted"] > 200
    assert cluster.total("log_catchups") == cluster.total("snapshot_catchups") == 0


def test_the_primary_names_a_lossy_replica_and_the_others_are_spared(start_lab):
    cluster, culprit = SinceStart(start_lab(8, settings=STEADY)), 7
    before = cluster.directory()
    others = [node for node in cluster.nodes if node != culprit]
    with Load(cluster, rate=1000) as load:
        cluster.run("fault", "--to", culprit, "--drop", 0.3, "--seed", 1)
        eventually(lambda: cluster.info(culprit)["gaps"] > 300)
        load.await_reads(others)
    entries = cluster.directory()
    for name in ("repair_requests_received", "frames_retransmitted"):
        blamed = {node: int(entry[name]) - int(before[node][name]) for node, entry in entries.items()
                  if entry[name] != before[node][name]}
        # Equal to the primary's total: none of its repairs was broadcast.
        assert blamed == {culprit: cluster.info(0)[name]}
    assert cluster.total("gaps", others) == 0


@pytest.mark.parametrize("ring_frames, times", [(16, 30), (64, 20)])
@pytest.mark.parametrize("link", LINKS)
def test_a_ring_that_runs_dry_again_and_again(start_lab, link, ring_frames, times):
    slow = 5
    cluster = Cluster(start_lab(6, "--link", link, settings={f"{slow}:ring_frames": ring_frames}))
    with Load(cluster, rate=1000, watch=[slow, 6], via="local") as load:
        # A leak of one buffer at each overflow would leave the smaller ring none by the end.
        for _ in range(times):
            before = cluster.info(slow)
            cluster.run("pause", slow)
            goal = cluster.info(0)["frames_sent"] + 3 * ring_frames
            eventually(lambda: cluster.info(0)["frames_sent"] > goal)
            cluster.run("resume", slow)
            eventually(lambda: cluster.info(slow)["gaps"] > before["gaps"])
            assert cluster.info(slow)["ring_drops"] > before["ring_drops"]
            load.await_reads()
    assert cluster.lab.status()["frames"]["dropped"] == 0
    assert cluster.info(slow)["snapshot_catchups"] == 0
