"""LAYOUT beside other writes, other declarations and failures."""
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import test_sequencers
from cluster import STEADY
from harness import NEEDS_ROOT, eventually
from resp_client import ReplyError, int64
from test_commands import refusal
from test_layouts import ACCOUNT, account, layouts, open_account, value, words
from test_sites import PROMOTE, site, start_sites  # noqa: F401


@pytest.fixture(params=["one sequencer", "three sequencers"])
def busy_lab(start_lab, request):
    settings = {**STEADY, "clients.threads": 2}
    if request.param == "one sequencer":
        return start_lab(4, settings=settings)
    return test_sequencers.start(start_lab, **settings)


def test_other_writers_notice_no_declaration_and_lose_no_sum_to_a_new_field(busy_lab):
    admin, ending, fields = busy_lab.client(patience=30), threading.Event(), []
    admin.declare(ACCOUNT)
    admin.call(*open_account())

    def trade(client, name):
        """Each write also gives the record the fields declared so far, and counts itself in the last."""
        once, counts, numbers = client.once(name, 1), {}, []
        while not ending.is_set():
            known, clauses = list(fields), words("ADD account:7 exposure 1 PUT note x")
            if known:
                clauses += ["DEFAULTFIELDS", "account:7", 4 + len(known), *open_account()[3:],
                            *words(" 0 ".join(known)), 0, "ADD", "account:7", known[-1], 1]
                counts[known[-1]] = counts.get(known[-1], 0) + 100
            numbers += client.pipeline([*once[:3], len(numbers) + n + 1, *once[4:], *clauses]
                                       for n in range(100))
        assert [number for number in numbers if isinstance(number, ReplyError)] == []
        assert numbers == sorted(set(numbers))
        return len(numbers), counts

    with ThreadPoolExecutor() as pool:
        traders = [pool.submit(trade, busy_lab.client(), f"desk{n}") for n in range(3)]
        try:
            for n in range(15):
                admin.declare(" INT ".join([ACCOUNT + " f0", *(f"f{k + 1}" for k in range(n))]) + " INT")
                fields.append(f"f{n}")
                admin.declare(f"other{n}:? INT", f"DROP other{n // 2}:?")
        finally:
            ending.set()
    results = [trader.result() for trader in traders]
    sums = [sum(counts.get(field, 0) for _, counts in results) for field in fields]
    expected = account(1000, sum(writes for writes, _ in results)) + int64(*sums)
    assert any(sums) and value(admin, "account:7").ljust(len(expected), b"\0") == expected
    busy_lab.converge()


def test_no_raw_bytes_get_under_a_layout_while_it_is_declared(busy_lab):
    admin, writers = busy_lab.client(patience=30), [busy_lab.client() for _ in range(2)]

    def scribble(client, key, ending):
        """The key is mostly absent, so that scans often miss it."""
        numbers, cycle = [], [["PUT", key, b"1000\0\0\0\0"], *[["REMOVE", key]] * 30]
        while not ending.is_set():
            numbers += client.pipeline(cycle * 8)[::len(cycle)]
        assert all(isinstance(number, int) or number.code == "ERR" for number in numbers)
        return [number for number in numbers if isinstance(number, int)]

    with ThreadPoolExecutor() as pool:
        for n in range(15):
            ending = threading.Event()
            scribbles = [pool.submit(scribble, client, f"limit{n}:7", ending) for client in writers]
            try:
                declared = eventually(lambda: admin.declare(f"limit{n}:? INT"))
                assert value(admin, f"limit{n}:7") is None
            finally:
                ending.set()
            assert all(number < declared for each in scribbles for number in each.result())


def test_a_transaction_is_judged_by_the_layouts_at_its_end(lab):
    raw, named, admin = lab.client(), lab.client(), lab.client(patience=30)
    assert raw.pipeline([["MULTI"], ["PUT", "limit:7", b"1000\0\0\0\0"]]) == ["OK", "QUEUED"]
    assert named.pipeline([["MULTI"], words("PUTFIELDS limit:8 1 value 5")]) == ["OK", "QUEUED"]
    admin.declare("limit:? INT")
    assert "no raw bytes" in refusal(raw, "EXEC")
    [number] = named.call("EXEC")
    assert admin.call("READAFTER", number, "limit:7", "limit:8")[1:] == [None, int64(5)]


def test_of_many_declarations_at_once_the_equal_all_succeed_and_one_of_the_others(lab):
    clients = [lab.client(patience=30) for _ in range(8)]
    for n in range(5):
        for client in clients:
            client.send_all([words(f"LAYOUT same{n}:? INT"), ["PUTINT", f"same{n}:1", 1]])
        assert all(isinstance(client.receive(), int) for client in clients * 2)
        for own, client in enumerate(clients):
            client.send(*words(f"LAYOUT rival{n}:? f{own} INT"))
        [winner] = [own for own, client in enumerate(clients) if isinstance(client.receive(), int)]
        assert (f"rival{n}:? f{winner} INT", "active", 1) in layouts(clients[winner])


def test_a_new_primary_writes_by_the_layouts_that_the_old_one_declared(lab):
    old = lab.primary()
    others = {node: lab.client(node) for node in range(5) if node != old}
    client = lab.client()
    lab.converge(client.declare("pair:? a INT b INT"))
    for other in others.values():
        eventually(lambda: layouts(other))
    client.declare("DROP pair:?", "pair:? b INT a INT")
    lab.run("kill", old)
    client = others[lab.primary()]
    number = client.call(*words("PUTFIELDS pair:1 2 a 1 b 2"))
    assert lab.read(5, "pair:1", after=number)[1] == int64(2, 1)


def test_a_full_table_refuses_a_declaration_and_bars_nothing(start_lab):
    client = start_lab(4, memory="8MiB").client(patience=30)
    client.declare("limit:? INT")
    for size in (100_000, 1000, 0):
        assert client.pipeline(("PUT", f"{size}:{n}", bytes(size)) for n in range(200))[-1].code == "FULL"
    wide = " ".join(["wide:?", *(f"field{n} INT" for n in range(100))])
    assert refusal(client, "LAYOUT", *words(wide)).startswith("FULL")
    client.declare("limit:? INT")
    assert layouts(client) == [("limit:? INT", "active", 1)]
    client.call("REMOVE", "100000:0")
    client.declare(wide)


def test_a_layout_can_be_declared_during_an_unfinished_import(lab):
    client = lab.client(patience=30)
    client.call("PUT", "tidecast:import", "loading something")
    assert "importing" in refusal(client, "READ", "limit:7")
    client.declare("limit:? INT", "limit:? INT")
    assert "no raw bytes" in refusal(client, "PUT", "limit:7", "1000")
    client.declare("DROP limit:?")


@NEEDS_ROOT
def test_a_warm_site_declares_nothing_and_has_the_layouts_once_promoted(start_sites):  # noqa: F811
    live, warm, _ = start_sites()
    client = live.client()
    client.call("WAITREMOTE", client.declare("limit:? INT"), 30_000)
    for command in ("LAYOUT other:? INT", "LAYOUT limit:? INT", "PUT limit:7 1000"):
        assert refusal(warm.client(), *words(command)).startswith("NOTLIVE")
    live.run("kill", "all")
    site(warm, *PROMOTE)
    eventually(lambda: warm.client().call("PUTINT", "limit:7", 5))
    assert "no raw bytes" in refusal(warm.client(), "PUT", "limit:7", "1000")
