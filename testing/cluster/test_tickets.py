"""No stock client applies a write twice, however it resends. Debian's redis-py does not name its library."""
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count

import pytest
import redis

from harness import eventually
from relay import Relay
from resp_client import Client, ReplyError, as_part, ticketed

RAISE = ("PUT", "limit", "raised")


@pytest.fixture
def proxy(lab):
    with Relay(lab.node(lab.primary())["port"]) as relay:
        yield relay


class Impatient(redis.Connection):
    """redis-py 4 resends a pipeline only after a timeout. A cut passes for one, so that no test waits."""

    def read_response(self, *arguments, **options):
        try:
            return super().read_response(*arguments, **options)
        except redis.ConnectionError as error:
            raise redis.TimeoutError from error


def resender(proxy):
    pool = redis.BlockingConnectionPool.from_url(
        f"redis://{proxy.address}", connection_class=Impatient, max_connections=4, retry_on_timeout=True,
        retry=redis.retry.Retry(redis.backoff.NoBackoff(), 20))
    return redis.Redis(connection_pool=pool)


def lose_a_reply(proxy, meanwhile):
    """The next reply to a write of "limit" is lost with its connection."""
    doomed = set()

    def on_request(link, data):
        if b"limit" in data and not doomed:
            doomed.add(link)
        return data

    def on_reply(link, data):
        if link not in doomed:
            return data
        if b":" in data or b"-ERR" in data:  # Not merely QUEUED.
            meanwhile()
            link.cut()

    proxy.on_request, proxy.on_reply = on_request, on_reply


def alone(stock, write):
    return stock.execute_command(*write)


def pipelined(stock, write):
    return stock.pipeline(transaction=False).execute_command(*write).execute()


def in_multi(stock, write):
    return stock.pipeline().execute_command("PUT", "other", "v").execute_command(*as_part(write)).execute()


def limit(lab):
    return lab.client(patience=10).call("READ", "limit")[1]


@pytest.mark.parametrize("send", [alone, pipelined, in_multi])
def test_a_stock_client_that_resends_does_not_undo_a_later_write(lab, proxy, send):
    stock, officer = resender(proxy), lab.client()
    lose_a_reply(proxy, lambda: officer.call("PUT", "limit", "lowered"))
    with suppress(redis.ResponseError):
        send(stock, RAISE)
    assert len(proxy.links) == 2 and limit(lab) == b"lowered"
    with pytest.raises(redis.ResponseError, match="TICKET.*tidecast write"):
        send(stock, RAISE)

    seen = []
    lose_a_reply(proxy, lambda: seen.append(limit(lab)) or officer.call("PUT", "limit", "lowered"))
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        send(stock, ticketed(stock, *RAISE))
    assert seen == [b"raised"] and limit(lab) == b"lowered"
    assert send(stock, ticketed(stock, *RAISE)) and limit(lab) == b"raised"


@pytest.mark.parametrize("mark", [as_part, tuple])
def test_a_transaction_that_works_is_not_applied_in_part_after_a_lost_connection(lab, mark):
    client = lab.client()
    client.declare("exposure INT")
    client.call("PUTINT", "exposure", 0)

    def parts():
        add = "WRITE", "TICKET", client.call("TICKET"), "ADD", "exposure", "value", 60
        return [mark(add), ("WRITE", "ATMOST", "exposure", "value", 100), ("EXEC",)]

    _, queued, _, reply = client.pipeline([("MULTI",), *parts()])
    if mark is tuple:
        assert "must start WRITE INMULTI" in str(queued) and reply.code == "EXECABORT"
    else:
        add, _, end = lab.client().pipeline(parts())  # The lost connection has taken MULTI with it.
        assert (add.code, end.code) == ("UNKNOWN", "UNKNOWN")
    assert client.call("READINT", "exposure", "value")[1] == (0 if mark is tuple else 60)


def test_no_command_that_a_transaction_takes_leaves_a_trace_when_it_is_resent_alone(lab):
    """A bare ONCE would leave a receipt that approves the whole, and a lone write would outlive a DISCARD."""
    client, taken = lab.client(patience=10), 0
    stock = redis.Redis(port=lab.node(lab.primary())["port"])
    for mark in (tuple, as_part):
        for write in (lambda: client.once("desk", 1), lambda: ticketed(stock, *RAISE)):
            if client.pipeline([("MULTI",), mark(write()), ("DISCARD",)])[1] == "QUEUED":
                taken += 1
                lab.client().pipeline([mark(write()), ("DISCARD",)])
    assert (client.call("LASTONCE", "desk"), limit(lab), taken) == (0, None, 2)


def test_an_exec_that_is_resent_alone_is_in_doubt(lab, proxy):
    def cut_after_exec(link, data):
        return link.cut() if data.startswith(b"*1\r\n:") else data

    stock = resender(proxy)
    write = ticketed(stock, *RAISE)
    proxy.on_reply = cut_after_exec
    stock = redis.Redis(connection_pool=stock.connection_pool, single_connection_client=True)
    stock.execute_command("MULTI")
    stock.execute_command(*as_part(write))
    with pytest.raises(redis.ResponseError, match="^UNKNOWN"):
        stock.execute_command("EXEC")
    assert len(proxy.links) == 2 and limit(lab) == b"raised"


@pytest.mark.parametrize("move", ["fail-over", "handover", "restart"])
def test_a_copy_that_a_proxy_takes_to_a_later_primary_is_in_doubt(lab, proxy, move):
    def move_primary():
        if move == "handover":
            eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
        else:
            lab.run("kill", first)
        if move == "restart":
            lab.run("start", first)
            eventually(lambda: lab.client().call("HANDOVER", first) == first)
        eventually(lambda: lab.client().call("PUT", "limit", "lowered"))
        proxy.port = lab.node(lab.primary())["port"]

    first, stock = lab.primary(), resender(proxy)
    write = ticketed(stock, *RAISE)
    lose_a_reply(proxy, move_primary)
    with pytest.raises(redis.ResponseError, match="^UNKNOWN"):
        stock.execute_command(*write)
    assert limit(lab) == b"lowered"
    for node in lab.status()["nodes"]:  # None may say NOTPRIMARY, which means "not applied".
        if node["node"] != first or move != "fail-over":
            with Client(node["port"]) as client:
                assert client.pipeline([write])[0].code == "UNKNOWN"


def test_a_first_copy_that_arrives_last_is_not_applied(lab, proxy):
    def delay(link, data):
        if b"limit" not in data or late:
            return data
        late.append((link, data))
        link.cut()

    late, replies, stock = [], [], resender(proxy)
    proxy.on_request = delay
    assert stock.execute_command(*ticketed(stock, *RAISE))
    lab.client().call("PUT", "limit", "lowered")
    proxy.on_reply = lambda link, data: replies.append(data)
    late[0][0].node.sendall(late[0][1])
    assert eventually(lambda: replies)[0].startswith(b"-UNKNOWN") and limit(lab) == b"lowered"


def test_a_proxy_that_keeps_one_connection_to_the_node_doubles_nothing(lab):
    shared = lab.client()
    write = (*shared.ticket(), *RAISE)
    replies = shared.pipeline([write, ("PUT", "limit", "lowered"), write, ("PUT", "other", "v")])
    assert [getattr(reply, "code", reply) for reply in replies] == [1, 2, "UNKNOWN", 3]


def test_a_layout_refuses_only_a_first_copy(lab):
    """The node looks at a write that a layout refuses twice, and spends its ticket once."""
    client = lab.client()
    write = (*client.ticket(), *RAISE)
    client.call(*write)
    client.call("REMOVE", "limit")
    client.declare("limit INT")
    assert [reply.code for reply in client.pipeline([write, RAISE])] == ["UNKNOWN", "ERR"]


def test_a_replica_s_ticket_leads_to_the_primary(lab):
    with pytest.raises(ReplyError, match=f"NOTPRIMARY {lab.address(lab.primary())}"):
        lab.client(5).call(*lab.client(5).ticket(), *RAISE)


def test_every_answer_of_a_pool_that_loses_replies_is_true_across_a_fail_over(lab, proxy):
    """Each write adds 1 to a counter of its own."""
    def fill(key):
        write = ticketed(stock, "DEFAULTINT", key, 0, "ADD", key, 0, 1)
        try:
            return stock.execute_command(*write) and {1}
        except redis.ResponseError as error:
            assert str(error).startswith(("UNKNOWN", "NOTPRIMARY")), error
            return {None, 1} if str(error).startswith("UNKNOWN") else {None}

    def work(worker):
        for key in (f"sum:{worker}:{number}" for number in count()):
            allowed[key] = {None, 1}
            with suppress(redis.ConnectionError, redis.TimeoutError):
                allowed[key] = fill(key)
            if stop.wait(0.001):
                return

    def await_answers():
        before = sum(each == {1} for each in list(allowed.values()))
        eventually(lambda: sum(each == {1} for each in list(allowed.values())) > before + 200)

    lab.client().declare("sum:?:? INT")
    stock, allowed, stop = resender(proxy), {}, threading.Event()
    proxy.on_reply = lambda link, data: link.cut() if data[:1] == b":" and os.urandom(1)[0] < 32 else data
    with ThreadPoolExecutor(6) as threads:
        workers = [threads.submit(work, worker) for worker in range(6)]
        try:
            await_answers()
            lab.run("kill", lab.primary())
            eventually(lambda: lab.client().call("PUT", "open", 1))
            proxy.port = lab.node(lab.primary())["port"]
            await_answers()
        finally:
            stop.set()
    for worker in workers:
        worker.result()
    client = lab.client(patience=10)
    sums = [reply[1] for reply in client.pipeline(("READINT", key, 0) for key in allowed)]
    assert all(total in each for total, each in zip(sums, allowed.values()))
    assert sum(total == 1 and each == {None, 1} for total, each in zip(sums, allowed.values())) > 10
