"""The Python package's calls, and stock redis-py, on a running cluster."""
import socket
import threading
import time
from array import array

import pytest
import redis

from harness import eventually
from resp_client import int64
from tidecast import Client, Error, NotApplied, Refused, Status, Unavailable, Write


def connect(lab, *nodes, **options):
    return Client([lab.address(node) for node in nodes], **{"name": "desk", "patience": 10, **options})


def test_every_clause_and_a_guard_that_uses_its_number_up(lab):
    client = connect(lab, 5)
    client.declare("a", "n INT end BYTES 2")
    number = client.write(Write().absent("a").put_fields("a", {"n": 0, "end": bytes(2)}).put("b", "gone")
                          .put_default("b", "no").equals("b", 0, "go").patch("a", 8, b"\r\n").add("a", 0, -4)
                          .at_least("a", 0, -4).at_most("a", 0, -4).equals("a", 8, "\r\n"))
    number = client.write(Write().unchanged("a", number).remove("b"))
    assert client.read("a", b"b") == (number, [int64(-4) + b"\r\n", None])
    assert client.read() == client.read_ranges(after=1) == connect(lab, lab.primary()).read() == (number, [])
    with pytest.raises(NotApplied) as failure:
        client.write(Write().add("a", 0, 5).at_most("a", 0, 0))
    assert failure.value.outcome == (Status.GUARD_FAILED, 3, 0, 1, "limit")
    assert client.write(Write()) > number
    client = connect(lab, 6)
    assert client.last_request() == 4
    client.forget()
    assert client.last_request() == 0


def test_nothing_overtakes_a_write_that_was_full_or_rejected(start_lab):
    lab = start_lab(4, memory="4MiB")
    client = connect(lab, 1)
    outcomes = list(client.write_all(Write().put(f"k{index}", bytes(2000)) for index in range(50_000)))
    applied = sum(map(bool, outcomes))
    assert 0 < applied < 50_000 and outcomes[applied].status is Status.FULL
    assert {outcome.status for outcome in outcomes[applied + 1:]} == {Status.SKIPPED}
    assert client.last_request() == applied and client.read(f"k{applied + 1}").values == [None]

    client.submit(Write().put("k" * 2000, "v"))
    for _ in range(10_000):
        client.submit(Write().remove("k0"))
    assert client.next().status is Status.REJECTED
    client.submit(Write().remove("k1"))
    assert {client.next().status for _ in range(10_000)} == {Status.SKIPPED}
    assert client.next()[:2] == (Status.APPLIED, applied + 1)
    assert client.read("k0", "k1").values == [bytes(2000), None]


def test_reads_carry_the_last_write_and_move_off_a_replica_that_refuses(lab):
    client, stubborn = connect(lab, 6, 5, patience=0.5), connect(lab, 6, 5, read_tries=1, patience=0)
    lab.run("partition", 6)
    number = client.write(Write().put("k", "new"))
    assert client.read("k") == (number, [b"new"])
    with pytest.raises(Refused) as refusal:
        stubborn.read("k", after=number)
    assert refusal.value.reason in ("behind", "silent", "no_primary")
    lab.run("kill", "5-6")
    assert client.read("k") == (number, [b"new"])
    with pytest.raises(Error, match="256"):
        client.read(*map(str, range(257)))


def test_a_write_stays_pending_while_there_is_no_primary(lab):
    client = connect(lab, 5, timeout=0.5)
    client.declare("k", "INT")
    client.write(Write().put_int("k", 0))
    lab.run("kill", "2-4")
    with pytest.raises(Unavailable):
        client.write(Write().add("k", 0, 1))
    with pytest.raises(RuntimeError, match="pending"):
        client.write(Write())
    lab.run("start", "2-4")
    eventually(lambda: lab.client().call("PUT", "other", "v"))
    assert client.next()[:2] == (Status.APPLIED, 2)
    assert lab.read(5, "k", after=client.sequence)[1] == int64(1)


def test_arguments_are_sent_exactly_or_refused(lab):
    client = connect(lab, 5)
    client.write(Write().put("k", memoryview(array("q", [7]))).put(value="é", key=bytearray(b"named")))
    assert client.read("k", memoryview(b"named")).values == [int64(7), "é".encode()]
    for bad in (lambda: Write().add("k", 0, 1.5), lambda: Write().put("k", 7), lambda: Write().put("k"),
                lambda: Write().put("k", key="k"), lambda: Write().put("k", "v", "w"), lambda: Write(1),
                lambda: client.submit(None), lambda: client.read_ranges(7), lambda: client.read(after=1.0)):
        with pytest.raises(TypeError):
            bad()
    for bad in (lambda: Write().add("k", 0, 2**63), lambda: Write().patch("k", 2**32, ""),
                lambda: Write().patch("k", -1, ""), lambda: Write().put("\ud800", ""),
                lambda: client.read(after=-1), lambda: client.read_ranges(("k", 0))):
        with pytest.raises(ValueError):
            bad()
    assert not client.pending


@pytest.mark.parametrize("servers", [[], "127.0.0.1:1", ["127.0.0.1"], ["127.0.0.1:99999"]])
def test_bad_addresses_fail_at_once(servers):
    with pytest.raises(ValueError, match="127.0.0.1:7400"):
        Client(servers)


def test_a_failed_guard_fails_a_whole_stock_transaction(lab):
    stock = redis.Redis("127.0.0.1", lab.node(0)["port"])
    stock.execute_command("PATIENCE", 10_000_000)

    def begin(*clauses):
        ticket = stock.execute_command("TICKET")
        return stock.pipeline().execute_command("WRITE", "INMULTI", "TICKET", ticket, *clauses)

    number, same = begin("PUT", "a", 1).execute_command("PUT", "b", 2).execute()
    with pytest.raises(redis.ResponseError, match="GUARD 1 exists"):
        begin("PUT", "a", 3).execute_command("WRITE", "ABSENT", "b").execute()
    assert stock.execute_command("READ", "a", "b", "c") == [number, b"1", b"2", None] and same == number


def test_a_node_that_is_stopping_is_passed_over(lab):
    def say_farewell(listener):
        with listener.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(b"-ERR this node is stopping\r\n")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=say_farewell, args=[listener], daemon=True).start()
        client = Client([f"127.0.0.1:{listener.getsockname()[1]}", lab.address(5)], name="desk")
        assert client.write(Write().put("k", "v")) == 2  # After its claim.


def test_another_node_tells_of_a_silent_primarys_successor(lab):
    client = connect(lab, 0, silence=100, timeout=100)
    client.declare("k", "INT")
    client.write(Write().put_int("k", 0))
    lab.run("pause", 0)
    start = time.monotonic()
    number = client.write(Write().add("k", 0, 1))
    assert time.monotonic() - start < 50
    assert lab.read(5, "k", after=number)[1] == int64(1)


def test_a_frozen_primary_is_left_though_its_socket_is_full(lab):
    client = connect(lab, 0, silence=40, timeout=100)
    client.write(Write())
    lab.run("pause", 0)
    start = time.monotonic()
    assert all(client.write_all(Write().put("k", bytes(128 << 10)) for _ in range(96)))
    assert time.monotonic() - start < 30
