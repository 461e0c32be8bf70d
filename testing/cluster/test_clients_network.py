"""A client when the network loses or changes what is said, and when nodes are not what they were.

The tests in clients/cpp/client have scripted nodes, and also host names that move."""
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from cluster import STEADY
from harness import eventually
from relay import Relay
from sums import forged, is_number, untagged
from tidecast import Client, Error, Fenced, InDoubt, NotApplied, Refused, Status, Unavailable, Write


@pytest.fixture
def relay():
    with Relay() as relay:
        yield relay


@pytest.fixture
def relayed(start_lab, relay):
    """A lab whose primary, node 0, advertises the relay."""
    lab = start_lab(4, "--set", f"0:clients.advertise={relay.address}", memory="4MiB", settings=STEADY)
    relay.port = lab.node(0)["port"]
    assert lab.primary() == 0
    return lab


def connect(*servers, **options):
    return Client(servers, **{"name": "desk", "patience": 10, "silence": 30, "timeout": 30, **options})


def on_next_number(relay, action):
    """Gives the next reply that is a number to `action` in place of its client."""
    def on_reply(link, data):
        if not is_number(data):
            return data
        relay.on_reply = lambda link, data: data
        return action(link, data)

    relay.on_reply = on_reply


def served(client, *keys, **options):
    with suppress(Refused):
        return client.read(*keys, **options)


def test_a_client_whose_claim_was_not_answered_leaves_the_name_to_its_replacement(relayed, relay):
    earlier, replacement = connect(relay.address), connect(relayed.address(0))

    def replace(link, _):
        replacement.write(Write().put("k", "replacement"))
        link.cut()

    on_next_number(relay, replace)
    with pytest.raises(Fenced):
        earlier.write(Write().put("k", "earlier"))
    assert replacement.write(Write()) and replacement.read("k").values == [b"replacement"]


@pytest.mark.parametrize("was_held", [False, True])
def test_such_a_client_stays_out_though_its_replacement_has_forgotten_the_name(relayed, relay, was_held):
    if was_held:
        relayed.client().call("CLAIM", "desk")
    earlier, replacement = connect(relay.address), connect(relayed.address(0))

    def replace(link, _):
        replacement.write(Write().put("k", "replacement"))
        replacement.forget()
        link.cut()

    on_next_number(relay, replace)
    with pytest.raises(Fenced):
        earlier.write(Write().put("k", "earlier"))
    assert replacement.read("k").values == [b"replacement"]


def test_claims_that_never_arrive_fence_nobody_through_a_release_and_a_change_of_primary(relayed, relay):
    def lose(link, data):
        words, none = untagged(data).decode().split("\r\n")[2::2], str(2**53 - 1)
        if words[0] != "CLAIM" or words[2] == none or (words[2], words[4]) == ("0", none):
            return data  # It cannot take the name.
        relayed.client().pipeline(meanwhile.pop(0))
        link.cut()

    holder = relayed.client().call("CLAIM", "desk")
    meanwhile = [[("RELEASE", "desk", holder)], [("CLAIM", "job"), ("WRITE", "FORGET", "job"), ("HANDOVER",)]]
    relay.on_request = lose
    assert connect(relay.address).write(Write()) and not meanwhile


def test_a_claim_that_is_sent_again_costs_the_last_holder_no_outcome(relayed, relay):
    older, newer = connect(relayed.address(0)), connect(relay.address)
    older.submit(Write())
    older.flush()
    eventually(lambda: relayed.client().call("LASTONCE", "desk") == 1)
    older.close()
    on_next_number(relay, lambda link, _: link.cut())
    assert newer.last_request() == 1
    outcome = older.next()
    assert outcome and newer.sequence == outcome.sequence + 1


def test_a_refusal_is_in_doubt_while_a_lost_connection_may_deliver_its_number(relayed, relay):
    client = connect(relay.address)
    fill = Write().put("a", bytes(200_000))
    for index in range(50):
        if not next(client.write_all([Write().put(f"k{index}", bytes(200_000))])):
            break
    muted = []

    def lose_the_refusal(link, data):
        if b"FULL" in data and not muted:
            muted.append(link)
        return None if link in muted else data

    relay.on_reply = lose_the_refusal
    client.submit(fill)
    client.submit(Write())
    client.flush()
    eventually(lambda: muted)
    client.close()
    assert [client.next().status for _ in range(2)] == [Status.UNKNOWN] * 2
    with pytest.raises(NotApplied, match="FULL"):  # The client has fenced those copies.
        client.write(fill)
    assert client.write(Write().remove("k0")) < client.write(fill)


def test_a_write_that_was_given_up_is_not_applied_over_a_later_one(relayed, relay):
    client, other, held = connect(relay.address), relayed.client(), []
    client.write(Write().put("state", "start"))
    for index in range(1000):
        other.send("PUT", f"filler:{index}", bytes(8000))
    assert [other.receive() for _ in range(1000)][-1].code == "FULL"
    [slow] = relay.links
    relay.on_request = lambda link, data: held.append(data) if link is slow else data
    client.submit(Write().put("order", bytes(9000)))
    client.submit(Write().put("state", "older"))
    client.flush()
    eventually(lambda: b"older" in b"".join(held))
    slow.cut()
    assert [client.next().status for _ in range(2)] == [Status.UNKNOWN] * 2
    client.write(Write().put("state", "newer"))

    answers = []
    relay.on_reply = lambda link, data: answers.append(data) if link is slow else data
    slow.node.sendall(b"".join(held))
    eventually(lambda: sum(line.startswith((b"-", b":")) for line in b"".join(answers).splitlines()) == 2)
    assert client.write(Write()) and client.read("state").values == [b"newer"]

    def lose_refusal(link, data):
        relay.on_reply = lambda link, data: data
        link.cut()

    relay.on_reply = lose_refusal
    with pytest.raises(InDoubt):
        client.write(Write().put("order", bytes(9000)))


def test_write_all_keeps_every_write_that_it_took_before_the_primary_went_away(relayed, relay):
    def fills():
        for index in range(600):
            if index == 300:
                relay.port = None
                relay.cut()
            yield Write().put(f"fill:{index}", bytes(100))

    client, source = connect(relay.address, timeout=0.3), fills()
    client.last_request()
    with pytest.raises(Unavailable):
        list(client.write_all(source))
    relay.port = relayed.node(0)["port"]
    outcomes = [client.next() for _ in range(client.pending)] + list(client.write_all(source))
    assert len(outcomes) == 600 and all(outcomes)


def test_a_forget_that_found_no_primary_is_finished_before_the_next_write(relayed, relay):
    def go_away(link, _):
        relay.port = None
        link.cut()

    client = connect(relay.address, timeout=0.3)
    client.write(Write())
    on_next_number(relay, go_away)
    with pytest.raises(Unavailable):
        client.forget()
    relay.port = relayed.node(0)["port"]
    assert client.write(Write()) and client.last_request() == 1


def test_a_late_copy_of_a_claim_does_not_undo_a_forget(relayed, relay):
    def hold_claim(link, data):
        if b"CLAIM\r\n$4\r\ndesk\r\n$1\r\n0\r\n" not in data or untagged(data) in held:
            return data
        held[untagged(data)] = link
        link.cut()

    def deliver_claim(link, _):
        claim, slow = held.popitem()  # A copy of the one that took the name.
        relay.on_reply = lambda link, data: answered.set() if link is slow else data
        slow.node.sendall(claim)
        answered.wait(20)
        link.cut()

    client, held, answered = connect(relay.address), {}, threading.Event()
    relay.on_request = hold_claim
    client.write(Write())
    on_next_number(relay, deliver_claim)
    client.forget()
    assert answered.is_set() and client.write(Write())


def test_a_release_that_is_forbidden_when_sent_again_fences_nobody(relayed, relay):
    def forbid(link, data):
        return link.client.sendall(forged(b"-NOPERM not that name\r\n", data)) if b"RELEASE" in data else data

    def lose_answer(link, _):
        relay.on_request = forbid
        link.cut()

    client = connect(relay.address)
    client.write(Write())
    on_next_number(relay, lose_answer)
    with pytest.raises(Error, match="NOPERM"):
        client.forget()
    relay.on_request = lambda link, data: data
    assert client.write(Write()) and client.last_request() == 1


def test_a_claim_that_is_forbidden_when_sent_again_takes_no_name_back(relayed, relay):
    def forbid(link, data):
        return link.client.sendall(forged(b"-NOPERM not that name\r\n", data)) if b"CLAIM" in data else data

    def lose_answer(link, _):
        relay.on_request = forbid
        link.cut()

    earlier, later = connect(relay.address), connect(relayed.address(0))
    on_next_number(relay, lose_answer)
    with pytest.raises(Error, match="NOPERM"):
        earlier.last_request()
    relay.on_request = lambda link, data: data
    assert later.write(Write())
    with pytest.raises(Fenced):
        earlier.write(Write())
    assert later.write(Write())


def test_a_reply_that_no_node_gives_is_taken_for_no_outcome_or_value(relayed, relay):
    client = connect(relay.address, read_tries=1)
    client.last_request()
    on_next_number(relay, lambda _, data: forged(b"+OK\r\n", data))
    with pytest.raises(Error, match="not that of a Tidecast node"):
        client.write(Write().put("k", "v"))
    assert client.next()
    assert client.read("k").values == [b"v"]
    relay.on_reply = lambda link, data: (
        forged(b"*2\r\n:99\r\n$-1\r\n", data) if data.startswith(b"*4\r\n:") else data)
    with pytest.raises(Error, match="not that of a Tidecast node"):
        client.read("k", "other")


def test_answers_are_taken_while_the_node_takes_no_more_writes(relayed, relay):
    client, released = connect(relay.address), threading.Event()
    client.last_request()
    relay.on_request = lambda link, data: (b"held" not in data or released.wait(20)) and data
    client.submit(Write())
    client.flush()
    eventually(lambda: relayed.client().call("LASTONCE", "desk") == 1)
    for _ in range(96):
        client.submit(Write().put("held", bytes(128 << 10)))
    assert client.next() and relayed.client().call("LASTONCE", "desk") == 1
    released.set()
    client.flush()
    assert all(client.next() for _ in range(96)) and len(relay.links) == 1


def test_a_primary_that_stays_slow_gets_longer_each_time(relayed, relay):
    client = connect(relay.address, silence=0.2, timeout=10)
    client.last_request()
    relay.on_reply = lambda link, data: time.sleep(0.7 * is_number(data)) or data
    assert client.write(Write())


def test_a_client_never_moves_to_another_cluster(relayed, relay, start_lab):
    drill = start_lab(4)
    writer, reader = (connect(relay.address, timeout=0.5) for _ in range(2))
    assert reader.read("k").values == [None] and writer.write(Write())
    relay.port = drill.node(drill.primary())["port"]
    drill.client().call("PUT", "k", "drill")
    relayed.run("kill", "voters")
    with pytest.raises(Unavailable):
        writer.write(Write())
    with pytest.raises(Refused):
        reader.read("k")


def test_voters_that_another_cluster_told_of_are_forgotten(lab, relay, start_lab):
    drill = start_lab(4)
    relay.port = drill.node(drill.primary())["port"]
    relay.on_reply = lambda link, data: forged(b"-BEHIND\r\n", data) if data.startswith(b"*3\r\n:") else data
    lab.client().call("PUT", "k", "live")
    client = connect(relay.address, lab.address(5), read_timeout=10)
    assert client.read("k").values == client.read("k").values == [b"live"]
    lab.run("kill", 5)
    assert client.read("k").values == [b"live"]


def test_a_first_read_and_a_first_mirror_that_overlap_choose_one_cluster(lab, relay, start_lab):
    def hold_feed(link, data):
        if b"CHANGES" in data:
            is_held.set()
            has_read.wait(30)
        return data

    drill, is_held, has_read = start_lab(4), threading.Event(), threading.Event()
    lab.converge(lab.client().call("PUT", "k", "live"))
    drill.converge(drill.client().call("PUT", "k", "drill"))
    relay.port, relay.on_request = drill.node(1)["port"], hold_feed
    with ThreadPoolExecutor() as pool, Relay() as to_live:
        client = connect(relay.address, to_live.address, read_timeout=10)
        opening = pool.submit(client.mirror, "k", staleness=30)
        assert is_held.wait(30)
        relay.port, to_live.port = None, lab.node(5)["port"]
        [first] = eventually(lambda: served(client, "k")).values
        relay.port = drill.node(1)["port"]
        has_read.set()
        with opening.result() as mirror:
            assert eventually(lambda: served(mirror, "k")).values == [first] == client.read("k").values


def test_a_silent_bystander_does_not_hold_up_the_search(lab):
    lab.run("pause", 6)
    start = time.monotonic()
    assert connect(lab.address(6), lab.address(5), silence=20, timeout=60).write(Write())
    assert time.monotonic() - start < 15


def test_a_silent_bystander_does_not_use_up_a_timeout_shorter_than_the_silence(lab):
    lab.run("pause", 6)
    assert connect(lab.address(6), lab.address(5), silence=11, timeout=10).write(Write())


def test_a_write_does_not_wait_out_another_threads_search_for_the_primary(relayed, relay):
    def ask():
        with suppress(Unavailable):
            client.last_outcome()

    def on_request(link, _):
        is_asking.set()
        link.cut()

    client, is_asking = connect(relay.address, timeout=4), threading.Event()
    client.write(Write())
    relay.on_request = on_request
    (asker := threading.Thread(target=ask)).start()
    assert is_asking.wait(20)
    start = time.monotonic()
    with pytest.raises(Unavailable):
        client.write(Write())
    assert 4 <= time.monotonic() - start < 7.5
    asker.join()


def test_a_node_that_refuses_the_login_is_passed_over(lab, relay):
    relay.port = lab.node(5)["port"]
    relay.on_request = lambda link, data: link.client.sendall(forged(b"-WRONGPASS bad password\r\n", data))
    assert connect(relay.address, lab.address(6)).write(Write().put("k", "v"))
    assert connect(relay.address, lab.address(6)).read("other").values == [None]
    alone = connect(relay.address)
    for call in (lambda: alone.write(Write()), lambda: alone.read("k")):
        with pytest.raises(Error, match="WRONGPASS"):
            call()


def test_a_read_that_one_node_forbids_is_tried_on_another(lab, relay):
    relay.port = lab.node(5)["port"]
    relay.on_request = lambda link, data: (
        link.client.sendall(forged(b"-NOPERM this user may not read 'k'\r\n", data))
        if b"READAFTER" in data else data)
    assert connect(relay.address, lab.address(6), read_timeout=10).read("k").values == [None]
    with pytest.raises(Error, match="NOPERM"):
        connect(relay.address, read_tries=1).read("k")


def test_a_reader_outlives_its_one_standby_and_its_idle_connections(lab, relay):
    relay.port = lab.node(5)["port"]
    idle = connect(relay.address, read_tries=1, read_timeout=10)
    idle.read("k")
    relay.cut()
    idle.read("k")

    standby = (lab.primary() + 1) % 5
    client = connect(lab.address(standby), read_timeout=10)
    client.read("k")
    lab.run("kill", standby)
    client.read("k")


def test_a_reads_last_try_goes_to_a_voter_that_was_lost_lately(lab):
    client = connect(lab.address(5), lab.address(6), read_tries=2, patience=0, read_timeout=10)
    eventually(lambda: served(client, "k"))
    lab.run("partition", "5-6")
    lab.run("kill", "voters")
    for _ in range(10):
        assert not served(client, "k", after=10**6)
    lab.run("start", "voters")
    number = eventually(lambda: lab.client().call("PUT", "k", "v"))
    assert eventually(lambda: time.sleep(0.11) or served(client, "k", after=number), 20).values == [b"v"]


def test_a_discarded_number_is_refused_though_the_client_has_a_higher_one(lab):
    client = connect(lab.address(0))
    before = client.write(Write().put("k", "v"))
    lab.run("kill", "all")
    lab.run("start", "all")
    assert client.write(Write()) > before + 10
    assert eventually(lambda: served(client, "k", after=before)).values == [b"v"]
    for read in (lambda: client.read("k", after=before + 1),
                 lambda: client.read_ranges(("k", 0, 1), after=before + 1)):
        with pytest.raises(Refused, match="discarded"):
            read()
    assert client.sequence > before + 10


def test_a_write_does_not_hide_that_an_earlier_read_was_discarded(lab, relay):
    relay.port = lab.node(5)["port"]
    clients = [connect(relay.address, name=name, read_timeout=10) for name in ("reads", "lists")]
    lost = clients[0].write(Write().put("k", "v")) + 1
    reading = b"*2\r\n:%d\r\n$-1\r\n" % lost
    relay.on_reply = lambda link, data: forged(reading, data) if data.startswith(b"*3\r\n:") else data
    assert [client.read("k").sequence for client in clients] == [lost] * 2
    relay.on_reply = lambda link, data: data
    lab.run("kill", "all")
    lab.run("start", "all")
    lab.run("wait", "all")
    for client, read in zip(clients, (lambda client: client.read("k"), lambda client: list(client.keys()))):
        written = client.write(Write())
        with pytest.raises(Refused, match="discarded"):
            read(client)
        assert client.sequence == written and client.read("k").values == [b"v"]


@pytest.mark.main_thread
def test_a_read_that_spans_a_power_cut_does_not_hide_a_signal_handlers_discarded_read(lab, relay):
    def read_and_lose_power(*_):
        relay.on_reply = lambda link, data: forged(reading, data) if data.startswith(b"*3\r\n:") else data
        assert client.read("k").sequence == lost
        relay.on_reply = lambda link, data: data
        for step in ("kill", "start", "wait"):
            lab.run(step, "all")

    def interrupt(link, _):
        relay.on_request = lambda link, data: data
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        link.cut()

    relay.port = lab.node(5)["port"]
    lost = lab.client().call("PUT", "k", "v") + 1
    reading = b"*2\r\n:%d\r\n$-1\r\n" % lost
    client = connect(relay.address, read_timeout=100)
    client.read("k")
    relay.on_request = interrupt
    usual = signal.signal(signal.SIGUSR1, read_and_lose_power)
    try:
        assert client.read("k").sequence > lost
    finally:
        signal.signal(signal.SIGUSR1, usual)
    with pytest.raises(Refused, match="discarded"):
        client.read("k")
    assert client.read("k").values == [b"v"]
