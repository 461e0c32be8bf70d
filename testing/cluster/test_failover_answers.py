"""A deposed primary that is still alive tells its clients exactly what became of their writes."""
import itertools
from concurrent.futures import ThreadPoolExecutor

from cluster import VOTERS, Cluster
from harness import eventually
from resp_client import ReplyError


def test_a_deposed_primary_answers_what_was_kept_and_refuses_what_was_lost(lab):
    # Node 0 gets a timeout so long that it neither steps down nor tires of waiting.
    cluster = Cluster(lab)
    cluster.run("stop", 0)
    cluster.run("start", 0, "--set", "timers.election=20s")
    cluster.await_serving()
    assert cluster.call(cluster.await_primary(), "HANDOVER", 0) == 0
    cluster.await_primary([0])
    with cluster.client(0) as client:
        client.call("CLIENT", "GUARDSEQ")
        before = client.call("PUT", "before", "x")
        cluster.run("fault", "--to", 0, "--drop", 1)
        sent = cluster.info(0)["bytes_sent"]
        client.send_all([("PUT", "kept", "x"), ("WRITE", "ABSENT", "kept")])
        eventually(lambda: cluster.info(0)["bytes_sent"] > sent)
        cluster.run("fault", "--from", 0, "--drop", 1)
        client.send("PUT", "lost", "x")
        client.send("WRITE", "ABSENT", "lost")
        successor = cluster.await_primary(VOTERS[1:])
        assert cluster.call(successor, "PUT", "other", "x") == before + 2, "the lost write's number"
        cluster.run("heal")
        assert client.receive() == before + 1
        assert str(client.receive()) == f"GUARD 0 exists {before + 1}"
        for _ in ("the lost write", "the guard that saw it"):
            assert str(client.receive()) == f"NOTPRIMARY {cluster.info(successor)['primary']}"
    cluster.await_serving()
    assert lab.read(0, "kept", "lost")[1:] == [b"x", None]


def write_until_refused(client, name):
    """Keeps writes under way, without ONCE. Returns each one's key and reply."""
    keys, replies = (f"{name}:{number}" for number in itertools.count()), {}
    while not any(isinstance(reply, ReplyError) for reply in replies.values()):
        batch = list(itertools.islice(keys, 20))
        replies.update(zip(batch, client.pipeline(("PUT", key, "x") for key in batch)))
    return replies


def test_stalls_of_the_primary_leave_no_write_unknown(lab):
    cluster = Cluster(lab)
    replies = {}
    for stall in range(3):
        primary = cluster.await_primary()
        applied = cluster.info(primary)["applied_seq"]
        with cluster.client(primary) as one, cluster.client(primary) as two, ThreadPoolExecutor() as pool:
            writers = [pool.submit(write_until_refused, client, f"{stall}:{index}")
                       for index, client in enumerate((one, two))]
            eventually(lambda: cluster.info(primary)["applied_seq"] > applied + 100)
            cluster.run("pause", primary)
            cluster.await_primary([voter for voter in VOTERS if voter != primary])
            cluster.run("resume", primary)
            for writer in writers:
                replies.update(writer.result())
        cluster.await_serving()
    assert {reply.code for reply in replies.values() if isinstance(reply, ReplyError)} == {"NOTPRIMARY"}
    with cluster.client(cluster.await_primary()) as client:
        stored = client.pipeline(("READ", key) for key in replies)
    assert [read[1] for read in stored] == [b"x" if isinstance(reply, int) else None
                                            for reply in replies.values()]
