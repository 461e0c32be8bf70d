"""Which nodes a local read falls back to, and what it takes from them. test_batches.py has every language."""
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import NEEDS_ROOT, eventually
from test_batches import is_refused
from test_security import SECRETS, SECURED, files, port  # noqa: F401 (fixtures)
from test_sites import site, start_sites  # noqa: F401 (a fixture)
from tidecast import Client, Error, Reader, Refused, SequenceNumber, Write


def open_reader(lab, *nodes, timeout=30, **options):
    servers = [node if isinstance(node, str) else lab.address(node) for node in nodes]
    return Reader(lab.node(5)["table"], servers=servers, fallback_timeout=timeout, **options)


def stall(lab, fault="pause"):
    lab.run(fault, 5)
    eventually(lambda: is_refused(lab.node(5)["table"]))


def outcome(reader, **options):
    try:
        return reader.read("k", **options).values[0].decode()
    except Refused as refusal:
        return refusal.reason


def reads_at(lab, *nodes):
    return sum(lab.info(node)["reads_served"] for node in nodes)


def test_it_prefers_plain_replicas_and_reads_locally_whenever_it_can(lab):
    lab.converge(lab.client().call("PUT", "k", "v"))
    reader = open_reader(lab, 0, 1, 2, 5, 6)
    eventually(lambda: not reader.trouble)
    for fault, nodes, others in (("resume", [], [0, 1, 2, 3, 4, 6]), ("pause", [6], [0, 1, 2, 3, 4])):
        stall(lab) if fault == "pause" else None

        def only_those_are_asked():
            before = reads_at(lab, *nodes), reads_at(lab, *others)
            assert {outcome(reader) for _ in range(50)} == {"v"}
            return (not nodes or eventually(lambda: reads_at(lab, *nodes) > before[0])
                    ) and reads_at(lab, *others) == before[1]

        eventually(only_those_are_asked, 20)


def test_it_learns_the_voters_and_falls_back_for_every_kind_of_read(start_lab):
    lab = start_lab(5, settings={"find.patterns": '["p:?:*"]'})
    with Client([lab.address(0)], name="writer") as client:
        client.declare("p:?:*", "INT")
        lab.converge(client.write(Write().put_int("p:1:a", 7).put("k", "v")))
    reader = open_reader(lab, 5)
    eventually(lambda: not reader.trouble)
    stall(lab, "kill")
    late = open_reader(lab, 1)  # It has never seen its node run.
    for each in (reader, late):
        assert each.read_records("p:1:a").records == [{"value": 7}]
        assert each.find_records("p:?:*", "1").members == {b"p:1:a": {"value": 7}}
        assert list(each.keys("p:")) == [b"p:1:a"]
        assert each.wait("k", "v", 0.01) is None and each.wait("k", "w").values == [b"v"]
    if (child := os.fork()) == 0:
        os._exit(outcome(late) != "v")
    assert os.waitpid(child, 0)[1] == 0 and outcome(late) == "v"


def test_no_thread_goes_back_to_its_own_nodes_older_state(lab):
    lab.run("fault", "--to", 5, "--delay", "20ms")  # Well within the lab's bound of 100 ms.
    reader, primary = open_reader(lab, 6, patience=0), lab.client()
    with ThreadPoolExecutor(3) as pool:
        for value in map(str, range(10)):
            assert outcome(reader, after=primary.call("PUT", "k", value)) == value
            assert set(pool.map(lambda _: outcome(reader), range(3))) == {value}


def test_threads_that_share_a_reader_need_no_table_file(lab):
    lab.converge(lab.client().call("PUT", "k", "v"))
    reader, plain = open_reader(lab, 6), Reader(table := lab.node(5)["table"])
    eventually(lambda: not reader.trouble)
    stall(lab, "kill")
    os.unlink(table)
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(outcome, [reader] * 400)) == {"v"}
        assert "unreachable" not in set(pool.map(outcome, [plain] * 400))


def test_it_takes_no_older_state_from_another_node(start_lab):
    lab = start_lab(6, settings={"timers.staleness": "20s"})  # So node 6 goes on serving what it has.
    lab.converge(lab.client().call("PUT", "k", "old"))
    reader = open_reader(lab, 6, timeout=3, patience=1)
    eventually(lambda: not reader.trouble)
    lab.run("partition", 6)
    assert outcome(reader, after=lab.client().call("PUT", "k", "new")) == "new"
    stall(lab, "kill")
    assert eventually(lambda: (found := outcome(reader)) != "silent" and found) == "new"


def test_it_keeps_to_its_nodes_cluster_and_bound(start_lab):
    lab, other = start_lab(6, settings={"5:timers.staleness": "90ms"}), start_lab(4)
    for each, value in (lab, "ours"), (other, "theirs"):
        each.converge(each.client().call("PUT", "k", value))
    stranger, looser = open_reader(lab, other.address(1), timeout=0.2), open_reader(lab, 6, timeout=0.2)
    eventually(lambda: "of cluster" in stranger.trouble and "looser" in looser.trouble)
    stall(lab, "kill")
    assert [outcome(stranger), outcome(looser)] == ["silent"] * 2


def test_a_final_refusal_ends_a_read_and_so_does_the_deadline(lab):
    lab.converge(lab.client().call("PUT", "k", "v"))
    reader, hasty = open_reader(lab, 6), open_reader(lab, 6, timeout=0.05)
    before, origin = reader.read("k").sequence, Path(f"{lab.node(5)['table']}.origin")
    stall(lab)
    assert outcome(reader, after=SequenceNumber.parse(f"{before.book ^ 1:016x}:{before}")) == "discarded"

    lab.run("pause", "0-4,6")
    assert outcome(hasty) == "silent"
    lab.run("kill", "0-4")
    lab.run("start", "0-4")
    lab.run("resume", 6)
    assert lab.read(6, "k", after=lab.client().call("PUT", "k", "w"))[1] == b"w"
    assert outcome(hasty) == "silent", "only its own node can tell whether that cold start lost a write"
    lab.run("resume", 5)
    eventually(lambda: outcome(hasty) == "w" and f"era {lab.info(6)['era']}" in origin.read_text())
    stall(lab)
    eventually(lambda: outcome(hasty) == "w")


def test_it_replaces_neighbours_that_freeze_or_die(lab):
    lab.converge(lab.client().call("PUT", "k", "v"))
    reader = open_reader(lab, 6, timeout=1)
    stall(lab)
    for fault, node in ("pause", 6), ("kill", 1), ("pause", 2):
        lab.run(fault, node)
        eventually(lambda: {outcome(reader) for _ in range(20)} == {"v"})
    lab.run("resume", 6)
    lab.run("wait", 6)
    before = reads_at(lab, 6)
    eventually(lambda: outcome(reader) == "v" and reads_at(lab, 6) > before)


@NEEDS_ROOT
def test_it_never_reads_at_the_other_site(start_sites):  # noqa: F811
    live, warm, _ = start_sites()
    live.converge(live.client().call("PUT", "k", "v"))
    readers = [open_reader(lab, live.address(1), warm.address(1), timeout=0.3) for lab in (live, warm)]
    assert outcome(readers[1]) == "warm"
    for lab in (live, warm):
        stall(lab, "kill")
    eventually(lambda: outcome(readers[0]) == "v")
    assert outcome(readers[1]) != "v"
    site(live, "switch")
    eventually(lambda: outcome(readers[1]) == "v")
    assert outcome(readers[0]) != "v"


def test_it_logs_in_over_tls_and_a_wrong_password_is_an_error(lab, port, files):  # noqa: F811
    secured, trust = lab.address(SECURED), {"tls_ca": files["tls_certificate"]}
    with pytest.raises(Error, match="WRONGPASS"):
        eventually(lambda: not open_reader(lab, secured, password="wrong", **trust))  # It may answer late.
    reader = open_reader(lab, secured, password=SECRETS["default"], **trust)
    stall(lab, "kill")
    assert reader.read("k").values == [None]
    for wrong in {"timeout": 0}, {"timeout": 61}:
        with pytest.raises(ValueError, match="fallback_timeout"):
            open_reader(lab, 6, **wrong)
