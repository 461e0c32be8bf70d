"""A table that stays full while nodes fail."""
import random
from collections import Counter

from cluster import VOTERS, Cluster
from harness import eventually, tidecast
from resp_client import ReplyError
from test_restore import lose_voters, start_voters


def test_a_full_table_keeps_what_it_took_and_nothing_that_it_refused(start_lab):
    lab = start_lab(5, memory="8MiB")
    cluster, dice, expected = Cluster(lab), random.Random(1), {}
    keys = [f"key{number}" for number in range(400)]

    def put(key, value):
        """Raises if it must be sent again. A copy that was applied leaves room for the next."""
        try:
            cluster.call(cluster.await_primary(running), "PUT", key, value)
            expected[key] = value
            return "taken"
        except ReplyError as error:
            if error.code != "FULL":
                raise
            return "full"

    def churn():
        answers = Counter()
        while min(answers["taken"], answers["full"]) < 20:
            key, value = dice.choice(keys), dice.randbytes(dice.randint(1, 100_000))
            answers[eventually(lambda: put(key, value))] += 1

    running = set(VOTERS)
    churn()
    for fault in ("kill", "wipe"):
        victim = cluster.await_primary()
        cluster.run(fault, f"{victim},5")
        running.remove(victim)
        churn()
        cluster.run("start", f"{victim},5")
        running.add(victim)
        cluster.await_serving()
        churn()
    cluster.run("kill", "all")
    cluster.run("start", "all")
    eventually(lambda: not any(map(cluster.refuses, cluster.nodes)))
    lab.converge()
    for node in (0, 5):
        for start in range(0, len(keys), 8):
            some = keys[start:start + 8]
            assert eventually(lambda: cluster.call(node, "READ", *some))[1:] == list(map(expected.get, some))


def test_a_full_table_takes_numbered_overwrites_past_its_capacity_and_loads_again(start_lab, tmp_path):
    lab = start_lab(5, memory="8MiB")
    client, names = lab.client(), [f"desk-{number}" for number in range(8)]
    for name in names:
        client.call(*client.once(name, 1), "PUT", "halt", "0")
    for size in (100_000, 1000, 0):
        for index in range(200):
            client.send("PUT", f"{size}:{index}", bytes(size))
        assert [client.receive() for _ in range(200)][-1].code == "FULL"
    for name in names:
        claim = client.claim_of(name)
        for first in range(2, 8002, 1000):
            for request in range(first, first + 1000):
                client.send("WRITE", "ONCE", name, request, "CLAIM", claim, "PUT", "halt", "1")
            assert [reply for _ in range(1000) if isinstance(reply := client.receive(), ReplyError)] == []
    lab.converge()
    assert lab.info(5)["memory_used"] > 8 << 20
    tidecast("backup", "--server", lab.address(5), tmp_path / "backup")
    folders = lose_voters(lab, tmp_path / "old")
    tidecast("restore", tmp_path / "backup", "--data", folders[0])
    start_voters(lab, folders)
    halt = ("WRITE", "ONCE", names[-1], 8002, "CLAIM", claim, "PUT", "halt", "2")
    lab.converge(eventually(lambda: lab.client().call(*halt)))
