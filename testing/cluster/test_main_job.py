"""A write reaches 64 replicas over broadcast frames, and reads are fresh or refused."""
import time

import pytest

from cluster import CROWDED, LINKS, STEADY, Cluster, always, first_served
from harness import run
from load import Load
from resp_client import ReplyError

# The product's own bound. The heartbeat must fit in it, while the other timers stay relaxed.
ONE_MILLISECOND = {"timers.staleness": None, "timers.heartbeat": "200us", "timers.frame_gap": "10us",
                   "timers.batch_wait": "50us", "timers.probe": "100ms", **STEADY}
REPLICA = 5


def redis_cli(port, *words):
    return run("redis-cli", "-p", port, *words).stdout.split()


@pytest.mark.parametrize("link", LINKS)
def test_redis_cli_reads_a_write_back_on_64_replicas(start_lab, link):
    settings = {"clients.patience": "30s", **STEADY, **CROWDED}
    cluster = Cluster(start_lab(64, "--link", link, memory="8MiB", settings=settings))

    def transfers():
        return cluster.total("log_catchups"), cluster.total("snapshot_catchups")

    before = transfers()  # On a busy machine, a replica may have started from a snapshot.
    ticket, = redis_cli(cluster.port(0), "TICKET")
    number, = redis_cli(cluster.port(0), "WRITE", "TICKET", ticket, "PUT", "limit:42", "1000")
    for node in cluster.nodes:
        assert redis_cli(cluster.port(node), "READAFTER", number, "limit:42") == [number, "1000"]
        assert redis_cli(cluster.port(node), "READ", "limit:42") == [number, "1000"]
    assert transfers() == before


@pytest.mark.parametrize("link", LINKS)
def test_every_read_equals_a_replay_on_a_bad_network(start_lab, link):
    settings = {**STEADY, **CROWDED}
    cluster = Cluster(start_lab(64, "--link", link, "--mtu", 1500, memory="8MiB", settings=settings))
    cluster.run("fault", "--drop", 0.05, "--duplicate", 0.05, "--reorder", 0.05, "--corrupt", 0.05,
                "--reorder-by", "5ms", "--seed", 1)
    with Load(cluster, rate=300, sizes=(0, 800)) as load:
        for _ in range(4):
            load.await_writes(100)
            load.await_reads()
    for name in ("gaps", "replayed_frames", "unauthentic_frames"):
        assert all(cluster.counts(name, cluster.nodes[1:]).values())
    # Each of 64 nodes loses a tenth of the frames and of their repairs, so a frame needs 7 repairs.
    assert cluster.info(0)["frames_retransmitted"] <= 2 * 7 * cluster.info(0)["frames_sent"]
    assert cluster.total("hash_mismatches") == cluster.total("snapshot_catchups") == 0


def test_nothing_is_acknowledged_with_three_standbys_stopped(lab):
    cluster = Cluster(lab)
    with Load(cluster) as load, cluster.client(0) as client:
        cluster.run("pause", "2-4")
        client.send("PUT", "unconfirmed", 1)
        reply = client.receive()
        assert isinstance(reply, ReplyError) and reply.code in ("UNKNOWN", "NOTPRIMARY")
        acknowledged = len(load.numbers)
        always(lambda: len(load.numbers) == acknowledged, 1.5)
        assert all(cluster.refuses(node) for node in (0, 1, 5, 6))
        cluster.run("resume", "2-4")
        load.await_writes()


def test_two_standbys_are_enough(lab):
    cluster = Cluster(lab)
    with Load(cluster) as load:
        cluster.run("kill", "3-4")
        load.await_writes(100)
        load.await_reads([0, 1, 2, 5, 6])


@pytest.fixture
def strict(start_lab):
    cluster = Cluster(start_lab(5, settings=ONE_MILLISECOND))
    assert cluster.staleness == 0.001
    return cluster


def is_stale(reply):
    return isinstance(reply, ReplyError) and reply.code == "STALE"


def write_and_outlast_the_bound(cluster, value):
    cluster.call(0, "PUT", "limit", value)
    cluster.outlast_the_bound()


def test_a_stopped_replica_serves_nothing_stale_even_as_it_wakes(strict):
    with strict.reader(REPLICA, "resp") as remote, strict.reader(REPLICA, "local") as local:
        for value in (b"%d" % turn for turn in range(20)):
            strict.run("pause", REPLICA)
            write_and_outlast_the_bound(strict, value)
            assert is_stale(local.read("limit"))
            for _ in range(100):
                remote.send("READ", "limit")
            strict.run("resume", REPLICA)
            for reply in [remote.receive() for _ in range(100)]:
                assert is_stale(reply) or reply[1] == value
            assert first_served(local, "limit") == value
            assert first_served(remote, "limit") == value


def test_the_old_heartbeats_that_a_replica_wakes_to_prove_nothing(strict):
    with strict.reader(REPLICA, "resp") as reader:
        # The read waits, so that it would be served in any instant of false freshness.
        reader.call("PATIENCE", 50_000)
        for value in (b"%d" % turn for turn in range(10)):
            strict.run("pause", REPLICA)
            time.sleep(0.01)
            strict.run("partition", REPLICA)
            write_and_outlast_the_bound(strict, value)
            reader.send("READ", "limit")
            strict.run("resume", REPLICA)
            assert is_stale(reader.receive())
            strict.run("heal")
            assert first_served(reader, "limit") == value


@pytest.mark.parametrize("via", ["resp", "local"])
@pytest.mark.parametrize("fault", [("partition", REPLICA), ("fault", "--to", REPLICA, "--delay", "3ms")],
                         ids=["cut-off", "delayed"])
def test_a_replica_out_of_touch_refuses_every_read(strict, fault, via):
    with strict.reader(REPLICA, via) as reader:
        write_and_outlast_the_bound(strict, "before")
        assert first_served(reader, "limit") == b"before"
        strict.run(*fault)
        for turn in range(50):
            write_and_outlast_the_bound(strict, turn)
            assert all(is_stale(reader.read("limit")) for _ in range(20))
        write_and_outlast_the_bound(strict, "after")
        strict.run("heal")
        assert first_served(reader, "limit") == b"after"
