"""Claims on client names, through the Python package and on the wire. test_clients.py covers C++."""
import sys
from pathlib import Path

import pytest

from harness import PYTHON_LIBRARY, eventually, open_bug, run
from resp_client import ReplyError, int64
from tidecast import Client, Fenced, NotApplied, Status, Write

CLIENTS = Path(__file__).parents[2] / "clients"


@pytest.fixture
def lab(lab):
    lab.client().declare("exposure INT", "position:?:* INT")
    return lab


def connect(lab, name="desk"):
    return Client([lab.address(5)], name=name, patience=10, timeout=60)


def reserve(amount):
    write = Write().put_default_int("exposure", 0)
    return write.add("exposure", "value", amount).at_most("exposure", "value", 1000)


def test_of_two_clients_with_one_name_only_the_newer_writes(lab):
    older, newer = connect(lab), connect(lab)
    assert older.last_request() == newer.last_request() == 0
    newer.write(reserve(600))
    with pytest.raises(Fenced):
        older.write(reserve(600))
    assert newer.read_fields("exposure").fields == [600]

    eventually(lambda: lab.client().call("HANDOVER") is not None)
    newer.write(reserve(1))
    newer.forget()
    for call in (lambda: older.write(reserve(1)), older.forget, older.last_outcome):
        with pytest.raises(Fenced):
            call()
    assert newer.read_fields("exposure").fields == [601]


def test_a_fenced_client_learns_what_became_of_the_writes_whose_answers_it_lost(lab):
    older, newer = connect(lab), connect(lab)
    older.submit(reserve(1))
    older.flush()
    eventually(lambda: lab.client().call("LASTONCE", "desk") == 1)
    older.close()
    older.submit(reserve(10))
    last = newer.last_outcome()
    assert last[:2] == (Status.APPLIED, 1)
    newer.write(reserve(10))
    assert older.next() == last and older.next().status is Status.FENCED
    assert newer.read_fields("exposure").fields == [11]


def test_a_client_that_has_not_heard_of_its_successor_cannot_forget_for_it(lab):
    older, newer = connect(lab), connect(lab)
    assert older.last_outcome() is None
    with pytest.raises(NotApplied):
        newer.write(reserve(1001))
    with pytest.raises(Fenced):
        older.forget()
    assert connect(lab).last_outcome() == (Status.GUARD_FAILED, 1, 0, 2, "limit")


def test_claims_on_the_wire_outlive_a_power_cut_and_refuse_late_copies(lab):
    def refusal(*words):
        with pytest.raises(ReplyError) as error:
            lab.client().call(*words)
        return str(error.value).split()[:3]

    claim = lab.client().call("CLAIM", "desk", 0)
    write = ("WRITE", "ONCE", "desk", 1, "CLAIM", claim, "PUT", "k", "claimed")
    number = lab.client().call(*write)
    lab.run("kill", "0-4")
    lab.run("start", "0-4")
    assert eventually(lambda: lab.client().call(*write)) == number
    assert lab.client().call("RECEIPT", "desk", 1) == number
    for late in (("CLAIM", "desk", 0), ("RELEASE", "desk", 0)):
        assert refusal(*late) == ["FENCED", str(claim), "unknown"]
    lab.client().call("RELEASE", "desk", claim)
    assert refusal("WRITE", "ONCE", "desk", 1, "CLAIM", claim, "REMOVE", "k") == ["FENCED", "0", "unknown"]
    lab.converge(lab.client().call(*lab.client().once("desk", 1), "PUT", "k", "bare again"))


def test_a_full_table_takes_a_kill_switch_and_its_dead_names_can_be_found(start_lab):
    lab = start_lab(4, memory="8MiB")
    bare, keeper = lab.client(), Client([lab.address(0)], name="keeper", timeout=60)
    keeper.write(Write().put("halt", "0"))
    for size in (100_000, 1000, 0):
        for index in range(200):
            bare.send("PUT", f"{size}:{index}", bytes(size))
        assert [bare.receive() for _ in range(200)][-1].code == "FULL"
    dead = []
    with pytest.raises(ReplyError, match="FULL"):
        for index in range(1000):
            dead.append(bare.call(*bare.once(f"dead-{index}", 1), "PUT", "halt", "0"))
    assert 200 < len(dead) < 1000
    assert all(keeper.write_all(Write().put("halt", "1") for _ in range(10_000)))

    bare.call("PATIENCE", 10_000_000)
    assert bare.call("ONCENAMES") == [*([b"dead-%d" % index, 1, number] for index, number in enumerate(dead)),
                                      [b"keeper", 10_001, keeper.sequence]]
    before = lab.info(0)
    bare.call("WRITE", "FORGET", "dead-0")
    after = lab.info(0)
    assert int(before["once_names"]) - 1 == int(after["once_names"]) == len(dead)
    assert 1100 < int(before["once_bytes"]) - int(after["once_bytes"]) < 1500
    for index in range(len(dead)):
        bare.call("WRITE", "FORGET", f"dead-{index}")
    bare.call(*lab.client().once("new", 1), "PUT", "halt", "0")


def test_names_that_have_used_all_the_room_cost_no_client_its_outcomes(start_lab):
    lab = start_lab(5, memory="1MiB")
    bare, keeper, older = lab.client(), Client([lab.address(0)], name="keeper", timeout=60), connect(lab)
    kept = [outcome.sequence for outcome in keeper.write_all(Write().put("halt", "0") for _ in range(128))]
    assert all(older.write_all(Write() for _ in range(127)))
    older.submit(Write().put("halt", "0"))
    older.flush()
    eventually(lambda: bare.call("LASTONCE", "desk") == 128)
    older.close()
    newer = connect(lab)
    hogs = [Client([lab.address(0)], name=f"hog-{index}", timeout=60) for index in range(10)]
    assert [each.last_request() for each in (newer, *hogs)] == [128] + [0] * 10
    for size in (10_000, 0):
        assert bare.pipeline(("PUT", f"{size}:{key}", bytes(size)) for key in range(300))[-1].code == "FULL"
    halts = []
    for client in (keeper, newer):
        assert not all(all([*hog.write_all(Write() for _ in range(8192))]) for hog in hogs)
        halts += [outcome.status for outcome in client.write_all([Write().put("halt", "1")])]
    assert older.next().status is Status.APPLIED
    assert bare.pipeline(("RECEIPT", "keeper", request) for request in range(1, 129)) == kept
    assert lab.read(4, "halt", after=bare.call("PUT", "halt", "2"))[1] == b"2"
    with open_bug("K172"):
        assert halts == [Status.APPLIED] * 2


def test_a_request_that_may_have_been_applied_is_never_called_unapplied(lab):
    call, write = lab.client().call, (*lab.client().once("desk", 1), "PUT", "k", "v")
    call(*write)
    call("WRITE", "FORGET", "desk")
    first = call("CLAIM", "desk", 0)
    for resent in (write, ("CLAIM", "desk", 0)):
        with pytest.raises(ReplyError, match=f"FENCED {first} unknown"):
            call(*resent)
    call("RELEASE", "desk", first)
    second = call("CLAIM", "desk")
    with pytest.raises(ReplyError, match=f"FENCED {second} unknown"):
        call("RELEASE", "desk", first)
    third = call("CLAIM", "desk")
    with pytest.raises(ReplyError, match=f"FENCED {third} unapplied"):
        call("WRITE", "ONCE", "desk", 1, "CLAIM", second, "PUT", "k", "v")


def test_a_client_doubts_a_write_whose_answer_it_lost_before_its_name_was_forgotten(lab):
    older = connect(lab)
    older.submit(reserve(1))
    older.flush()
    eventually(lambda: lab.client().call("LASTONCE", "desk") == 1)
    older.close()
    lab.client().call("WRITE", "FORGET", "desk")
    connect(lab).last_request()
    assert older.next().status is Status.UNKNOWN


def test_the_position_keeper_books_the_whole_lines_before_an_unfinished_one(lab, tmp_path):
    (tmp_path / "fills").write_text("7 ES 1\n" * 50 + "7 E")
    result = run("env", f"PYTHONPATH={PYTHON_LIBRARY}", sys.executable,
                 CLIENTS / "examples/position_keeper.py", lab.address(5), "keeper", tmp_path / "fills",
                 check=False)
    assert result.returncode == 1 and "'7 E'" in result.stderr
    assert lab.read(lab.primary(), "position:7:ES")[1] == int64(50)


def test_the_position_keeper_reads_utf8_with_a_byte_order_mark_in_any_locale(lab, tmp_path):
    (tmp_path / "fills").write_text("7 ES 1\n\u00e5 ES 2\n", "utf-8-sig")
    run("env", "LC_ALL=C", "PYTHONUTF8=0", f"PYTHONPATH={PYTHON_LIBRARY}", sys.executable,
        CLIENTS / "examples/position_keeper.py", lab.address(5), "keeper", tmp_path / "fills")
    positions = lab.read(lab.primary(), "position:7:ES", "position:\u00e5:ES".encode())[1:]
    assert positions == [int64(1), int64(2)]


def test_the_position_keeper_books_nothing_twice_after_its_name_is_forgotten(lab, tmp_path):
    def keep(lines):
        (tmp_path / "fills").write_text("7 ES 1\n" * lines)
        run("env", f"PYTHONPATH={PYTHON_LIBRARY}", sys.executable,
            CLIENTS / "examples/position_keeper.py", lab.address(5), "keeper", tmp_path / "fills")
        return lab.read(lab.primary(), "position:7:ES")[1]

    lab.client().call(*lab.client().once("keeper", 1), "PUT", "other", "Another program had this name.")
    assert keep(3) == int64(3)
    lab.client().call("WRITE", "FORGET", "keeper")
    assert keep(3) == int64(3) and keep(5) == int64(5)
