"""Single cases of choosing and trusting nodes, beside the table in test_finding_nodes.py."""
import json
import os
import signal
import statistics
import time
from pathlib import Path

import pytest

from callers import CALLERS, KEY, PATTERN, Client, FeedBroken, Refused, Write, unless_refused
from cluster import STEADY, Cluster
from harness import NEEDS_ROOT, eventually, tidecast
from load import Load
from relay import Relay
from sums import edited
from test_archive import Archiver, refusal
from test_security import files  # noqa: F401
from test_sites import PROMOTE, put_at_both, site, start_sites  # noqa: F401


@NEEDS_ROOT
def test_a_client_that_has_read_at_the_promoted_site_writes_there(start_sites):  # noqa: F811
    old, new, link = start_sites()
    callers = [make([new.address(5), old.address(5)], name) for name, make in CALLERS.items()]
    assert all(caller.write() for caller in callers)
    put_at_both(old, KEY, "old")
    link("cut")
    site(new, *PROMOTE)
    promoted, _ = new.converge(eventually(lambda: new.client().call("PUT", KEY, "new")))
    for caller in callers:
        eventually(lambda: unless_refused(caller.read)() == b"new")
    assert [caller.write() > promoted for caller in callers] == [True, True]


@NEEDS_ROOT
def test_an_outcome_that_is_taken_after_a_promotion_hides_no_loss(start_sites):  # noqa: F811
    def read():
        try:
            return client.read(KEY).values[0]
        except Refused as refused:
            return refused.reason == "discarded" and refused.reason

    old, new, link = start_sites()
    client = Client([old.address(5), new.address(5)], name="desk", timeout=60, silence=10)
    client.submit(Write().put(KEY, b"kept"))
    client.flush()
    eventually(lambda: old.client().call("READ", KEY)[1] == b"kept")
    put_at_both(old, "copied")
    link("cut")
    # A flush takes in the answers that have arrived, and the second must stay in the socket.
    primary = old.node(old.primary())["pid"]
    os.kill(primary, signal.SIGSTOP)
    eventually(lambda: "\nState:\tT" in Path(f"/proc/{primary}/status").read_text())
    client.submit(Write().put(KEY, b"lost"))
    client.flush()
    os.kill(primary, signal.SIGCONT)
    eventually(lambda: old.client().call("READ", KEY)[1] == b"lost")
    old.client().call("PUT", "later", "v")
    assert client.next()
    old.run("power", "off")
    site(new, *PROMOTE)
    assert eventually(read) == b"kept"
    assert client.next()
    # An answer that was not taken in is dropped, and its write is then applied at the new site.
    assert [eventually(read), eventually(read)] in (["discarded", b"kept"], [b"lost", b"lost"])


@NEEDS_ROOT
def test_short_waits_add_up_to_a_search(start_sites):  # noqa: F811
    def confirm(lab):
        number = put_at_both(lab, KEY)
        for caller in callers:
            eventually(lambda: caller.wait(number, 0), 20)

    live, warm, _ = start_sites()
    callers = [make([live.address(5), warm.address(5)], "") for make in CALLERS.values()]
    confirm(live)
    site(live, "switch")
    confirm(warm)


@NEEDS_ROOT
def test_an_archive_begins_at_the_live_site_and_stays_there(start_sites, tmp_path):  # noqa: F811
    live, warm, _ = start_sites()
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    with Archiver(warm, archive, others=[live.address(5)]) as archiver:
        archiver.reach(put_at_both(live, KEY))
    tidecast("backup", backup, "--server", live.address(live.primary()))
    site(live, "switch")
    with Archiver(warm, archive, others=[live.address(5)]) as archiver:
        archiver.reach(put_at_both(warm, KEY, "later"))
    assert "later" in tidecast("changes", "--log", archive, "--backup", backup).stdout

    both = f"{live.address(5)},{warm.address(5)}"
    eventually(lambda: live.info(5)["site_role"] == "warm")
    warm.run("stop", 5)
    assert "is not at the live site" in refusal("archive", tmp_path / "new", "--server", both)


def test_a_clients_mirrors_and_its_other_calls_keep_to_one_cluster(lab, start_lab):
    drill = start_lab(5)
    for each, value in ((lab, "live"), (drill, "drill")):
        each.converge(each.client().call("PUT", KEY, value))
    with Relay(lab.node(5)["port"]) as listed:
        writer, watcher = (Client([listed.address], name="desk", read_timeout=10) for _ in range(2))
        writer.write(Write())
        watcher.mirror(KEY).close()
        listed.port = drill.node(5)["port"]
        with writer.mirror(KEY, staleness=30) as mirror:
            assert mirror.read(KEY).values == [b"live"]
        assert eventually(lambda: unless_refused(watcher.read)(KEY)).values == [b"live"]


def test_a_command_does_not_guess_between_two_clusters(lab, start_lab):
    drill = start_lab(4)
    for each in (lab, drill):
        each.converge(each.client().call("PUT", KEY, "v"))
    both = f"{drill.address(0)},{lab.address(0)}"
    eventually(lambda: "hold different data" in tidecast("status", "--server", both, check=False).stderr, 20)
    most = "--server", f"{both},{lab.address(1)}"
    eventually(lambda: lab.info(0)["cluster_id"] in tidecast("status", *most, check=False).stdout, 20)


def test_a_feed_ends_once_other_data_has_its_voters_addresses(lab):
    with Client([lab.address(0)], timeout=60).changes(KEY) as feed:
        lab.run("kill", "all")
        lab.run("wipe", "all")
        for voter in range(5):
            tidecast("init", "--data", lab.node(voter)["data"])
        lab.run("start", "voters")
        with pytest.raises(FeedBroken) as raised:
            feed.next(60)
    assert raised.value.reason == "other_book"


def test_mirrors_keep_a_relative_tls_ca(start_lab, files, monkeypatch):  # noqa: F811
    lab = start_lab(5, settings={f"5:clients.{name}": files[name] for name in ("tls_certificate", "tls_key")})
    lab.client().call("PUT", KEY, "v")
    monkeypatch.chdir(files["tls_certificate"].parent)
    client = Client([lab.address(5)], tls_ca=files["tls_certificate"].name)
    monkeypatch.chdir("/")
    with client.mirror(KEY, staleness=30) as mirror:
        eventually(lambda: mirror.read(KEY).values == [b"v"])


def test_a_find_reaches_the_one_node_that_has_gained_its_pattern(start_lab):
    def reason(caller):
        with pytest.raises(Refused) as raised:
            caller.find()
        return raised.value.reason

    lab = start_lab(8, settings=STEADY)
    lab.converge(lab.client().call("PUT", KEY, "v"))
    callers = [make([lab.address(node) for node in range(5, 9)], "") for make in CALLERS.values()]
    eventually(lambda: {*map(reason, callers)} == {"no_pattern"})
    lab.run("stop", 8)
    lab.run("start", 8, "--set", f'find.patterns=["{PATTERN}"]', "--set", "clients.patience=400ms")
    eventually(lambda: lab.client(8).call("FIND", PATTERN, 7))
    lab.run("partition", "5-7")
    eventually(lambda: not any(lab.info(node)["serving"] for node in range(5, 8)))
    for make in CALLERS.values():
        assert make([lab.address(node) for node in range(5, 9)], "").find() == b"v"
    lab.run("heal")
    lab.converge()
    assert [caller.find() for caller in callers] == [b"v", b"v"]
    lab.run("stop", 8)
    assert "no_pattern" not in map(reason, callers)


def test_an_archiver_leaves_a_slow_route(start_lab, tmp_path):
    def trickle(link, data):
        for at in range(0, len(data), 1000):
            link.client.sendall(data[at:at + 1000])
            time.sleep(0.02)

    lab = start_lab(4, settings=STEADY)
    with Relay(lab.node((lab.primary() + 1) % 5)["port"]) as route:
        lab.address = lambda _: route.address
        with Archiver(lab, tmp_path / "archive") as archiver:
            archiver.reach(lab.client().call("PUT", KEY, "first"))
            route.on_reply = trickle
            # The route would take 160 s over these.
            last = lab.client().pipeline(("PUT", KEY, os.urandom(4000)) for _ in range(2000))[-1]
            limit = time.monotonic() + 30
            while json.loads(archiver.process.stdout.readline())["archived_seq"] < last:
                assert time.monotonic() < limit


def test_mirrors_start_and_serve_on_slow_disks_or_say_why_not(start_lab):
    lab = start_lab(5, "--machine-faults", settings=STEADY)
    hasty = Client([lab.address(5)], timeout=3).mirror(KEY, staleness=0.1)
    with hasty, Load(Cluster(lab), rate=100) as load:
        lab.run("disk", "voters", "--sync-delay", "400ms")
        load.await_writes(100)
        with Client([lab.address(5)]).mirror(KEY, staleness=5) as mirror:
            lab.client().call("PUT", KEY, "v")
            eventually(lambda: unless_refused(lambda: mirror.read(KEY).values)() == [b"v"], 20)
        eventually(lambda: "too slow" in hasty.trouble, 20)
        lab.run("disk", "voters", "--sync-delay", 0)


@NEEDS_ROOT
def test_a_far_copier_keeps_its_connection(start_sites):  # noqa: F811
    trip = 0.4
    live, _, _ = start_sites("--round-trip", f"{round(1000 * trip)}ms")
    client, waits = live.client(), []
    for _ in range(7):
        number, began = client.call("PUT", KEY, "v"), time.monotonic()
        assert client.call("WAITREMOTE", number, 25_000) >= number
        waits.append(time.monotonic() - began)
        time.sleep(2 * trip)  # A busy link is never silent.
    assert statistics.median(waits) < 3 * trip


@pytest.mark.parametrize("language", CALLERS)
def test_a_reader_soon_asks_again_after_being_told_of_a_dead_primary(lab, free_address, language):
    lab.converge(lab.client().call("PUT", KEY, "v"))
    sent, dead = [], f"\nprimary:{free_address}".encode()
    with Relay(lab.node(5)["port"]) as relay:
        relay.on_reply = lambda _, data: edited(data, rb"\nprimary:[\d.:]+", dead)
        caller = CALLERS[language]([relay.address], language)
        eventually(unless_refused(caller.read))
        relay.on_request = lambda _, data: sent.append(data) or data
        for _ in range(4):
            time.sleep(0.2)
            unless_refused(caller.read)()
    assert b"INFO" in b"".join(sent)
