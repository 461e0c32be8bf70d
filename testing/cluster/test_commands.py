"""Every wire command on a running cluster, through a bare client and through stock Redis tools."""
import subprocess

import pytest
import redis

from harness import eventually
from resp_client import ReplyError, as_part, encode, int64, ticketed


def refusal(client, *words):
    with pytest.raises(ReplyError) as caught:
        client.call(*words)
    return str(caught.value)


def run_tool(tool, lab, node, *arguments, stdin=b""):
    command = [tool, "-p", str(lab.node(node)["port"]), *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, timeout=120, check=True)
    assert result.stderr == b""
    return result.stdout.decode()


def test_clauses_run_in_order_and_reach_a_replica(lab):
    key = b"k:\x00\r\n\xff"
    lab.client().declare("k:? n INT rest BYTES")
    number = lab.client().call(
        *lab.client().once("desk", 1), "ABSENT", key, "DEFAULTFIELDS", key, 2, "n", 5, "rest", int64(0),
        "DEFAULTFIELDS", key, 2, "n", 6, "rest", "ignored", "DEFAULT", "gone", "y",
        "ADD", key, 0, -7, "ATLEAST", key, 0, -2, "ATMOST", key, 0, -2, "PATCH", key, 8, int64(9),
        "PUT", "gone", "x", "REMOVE", "gone", "PUT", "empty", "")
    assert lab.read(6, key, "gone", "empty", after=number) == [number, int64(-2, 9), None, b""]


def test_a_failed_guard_names_its_clause_and_applies_nothing(lab):
    client = lab.client(patience=10)
    client.declare("n value INT", "n value INT rest BYTES 1")
    first = client.call("PUTINT", "n", 1)
    last = client.call("PUTINT", "n", 2**53 - 1)
    for clause, reason in [(("ABSENT", "n"), "exists"), (("PATCH", "none", 0, "x"), "missing"),
                           (("PATCH", "n", 8, "x"), "range"), (("ATMOST", "n", 0, 0), "limit"),
                           (("UNCHANGED", "n", first), "changed")]:
        assert refusal(client, "WRITE", "PUT", "side", "x", *clause) == f"GUARD 1 {reason}"
    assert refusal(client, *client.once("desk", 1), "ADD", "n", 0, 1) == "GUARD 1 overflow"
    assert client.call("READ", "side")[1] is None
    assert client.call("WRITE", "UNCHANGED", "n", last, "REMOVE", "n") > last


def test_once_repeats_its_outcome_across_a_handover(lab):
    client = lab.client()
    client.declare("n INT")
    client.call("PUTINT", "n", 0)
    fill = (*client.once("desk", 1), "ADD", "n", 0, 1)
    number = client.call(*fill)
    successor = client.call("HANDOVER")
    assert refusal(client, *fill).startswith("NOTPRIMARY")

    client = lab.client(successor)
    assert client.call(*fill) == number
    assert refusal(client, *fill[:-1], 2).startswith("ERR")
    assert refusal(client, *client.once("desk", 3), "PUT", "k", "v") == "OUTOFORDER 2"
    assert client.call("LASTONCE", "desk") == 1
    number = client.call("WRITE", "FORGET", "desk")
    assert client.call("LASTONCE", "desk") == 0
    assert lab.read(5, "n", after=number)[1] == int64(1)


def test_a_replica_names_the_primary_and_refuses_numbers_it_lacks(lab):
    replica = lab.client(5, patience=0.2)
    assert refusal(replica, "PUT", "k", "v") == f"NOTPRIMARY {lab.address(lab.primary())}"

    def refusal_while_fresh():
        """A host that stalls for the bound rightly makes it stale."""
        text = refusal(replica, "READAFTER", 2**52, "k")
        return not text.startswith("STALE") and text

    assert eventually(refusal_while_fresh, 2).startswith("BEHIND")
    lab.run("partition", 5)
    replies = replica.pipeline([("READAFTER", 2**52, "k")] * 200)
    assert {reply.code for reply in replies} <= {"BEHIND", "STALE"}
    code, reason, age_us = refusal(replica, "READ", "k").split()
    assert code == "STALE" and reason and int(age_us) > 100_000


def test_a_pipeline_reads_its_own_writes_in_order(lab):
    steps = [step for i in range(200) for step in (("PUT", "k", i), ("GET", "k"), ("READ", "k"))]
    replies = lab.client(patience=10).pipeline(steps)
    for i in range(200):
        number, error, reading = replies[3 * i:3 * i + 3]
        assert "use READ" in str(error)
        assert reading == [number, b"%d" % i]


def test_the_largest_write_is_replicated_and_a_full_table_refuses(start_lab):
    lab = start_lab(4, memory="4MiB")
    client = lab.client()
    value = bytes(range(256)) * 1024
    number = client.call("WRITE", *(word for key in "abcd" for word in ("PUT", key, value[1:])))
    assert lab.read(4, *"abcd", after=number)[1:] == [value[1:]] * 4
    replies = client.pipeline([("PUT", i, value) for i in range(16)])
    assert isinstance(replies[0], int) and replies[-1].code == "FULL"
    lab.converge(after=client.call("REMOVE", "a"))


def test_info_and_nodes_describe_the_cluster(lab):
    assert set(lab.info(5)) >= {
        "node", "role", "epoch", "applied_seq", "keys", "memory_used", "serving", "reads_refused", "gaps",
        "ring_drops", "old_epoch_frames", "repair_requests_sent", "frames_retransmitted", "log_catchups",
        "snapshot_catchups"}
    assert sum(b"role:primary\r\n" in node for node in lab.client().call("NODES")) == 1


def test_a_snapshot_ends_with_ok(lab):
    client = lab.client()
    client.call("PUT", "k", "a value to look for")
    client.send("SNAPSHOT")
    pieces = []
    while isinstance(piece := client.receive(), bytes):
        pieces.append(piece)
    assert piece == "OK" and b"a value to look for" in b"".join(pieces)


def test_redis_cli(lab):
    primary, client = lab.primary(), lab.client()
    assert "tidecast write" in run_tool("redis-cli", lab, primary, "PUT", "k", "v")
    ticket = run_tool("redis-cli", lab, primary, "TICKET").strip()
    number = int(run_tool("redis-cli", lab, primary, "WRITE", "TICKET", ticket, "PUT", "k", "v"))
    for protocol in ("-2", "-3"):
        script = b"PATIENCE 10000000\nREADAFTER %d k\n" % number
        assert run_tool("redis-cli", lab, 6, protocol, stdin=script).split() == ["OK", str(number), "v"]
    load = b"".join(encode(*client.ticket(), "PUT", i, i) for i in range(50_000))
    assert "errors: 0, replies: 50000" in run_tool("redis-cli", lab, primary, "--pipe", stdin=load)
    assert lab.info(primary)["keys"] == 50_001


def test_redis_benchmark(start_lab):
    lab = start_lab(4, settings={"clients.patience": "10s", "clients.threads": 2})
    primary = lab.primary()
    # It can only repeat one write, which is applied once.
    write = (*lab.client().once("desk", 1), "PUT", "k", "v")
    for command in [("-t", "ping"), write, ("READ", "k:__rand_int__")]:
        output = run_tool("redis-benchmark", lab, primary, "-q", "-n", 16_000, "-P", 16, "-r", 50, *command)
        assert "requests per second" in output
    info = lab.info(primary)
    assert info["keys"] == 1 and info["applied_seq"] == 2 and info["reads_served"] >= 16_000


def test_redis_py_with_its_default_transactions(lab):
    with redis.Redis(port=lab.node(lab.primary())["port"], client_name="desk") as client:
        assert client.ping() and client.client_getname() == "desk" and client.info()["role"] == "primary"
        client.execute_command("PATIENCE", 10_000_000)

        def transaction(*commands):
            pipeline = client.pipeline()
            for command in commands:
                pipeline.execute_command(*as_part(command))
            return pipeline.execute()

        number, same = transaction(ticketed(client, "PUT", "a", 1), ("PUT", "b", 2))
        assert number == same
        with pytest.raises(redis.ResponseError, match="GUARD 1 exists"):
            transaction(ticketed(client, "PUT", "a", 3), ("WRITE", "ABSENT", "b"))
        with pytest.raises(redis.ResponseError, match="use PUT"):
            transaction(ticketed(client, "PUT", "a", 4), ("SET", "b", 4))
        assert transaction(("READ", "a"), ("READ", "b")) == [[number, b"1"], [number, b"2"]]
