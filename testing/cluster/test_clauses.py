"""ADDKEY, IF, EXISTS and RECENT, and the explanation of a failed guard, through every interface."""
import json
import time

import pytest

from harness import eventually, run
from resp_client import ReplyError
from test_bindings import WITH_LIBRARY, build_c, build_java
from test_commands import refusal
from test_date_steps import shiftable_date
from test_write_command import at, relayed  # noqa: F401 (fixture)
from tidecast import Client, Explanation, NotApplied, Write

KEY = "account:7"
MOST = 2**53 - 1


def open_book(lab):
    client = lab.client(patience=30)
    client.declare("account:? limit INT used INT state TEXT 8", "mark:? INT")
    client.call("PUTFIELDS", KEY, *"3 limit 100 used 7 state open".split())
    return client


def write(client, line):
    return client.call("WRITE", "TICKET", client.call("TICKET"), *line.split())


def refused(client, line):
    with pytest.raises(ReplyError) as error:
        write(client, line)
    return str(error.value)


def used(client):
    return int(client.call("READINT", KEY, "used")[1])


def outcome_of(client, clauses):
    client.submit(clauses)
    return client.next()


def test_sums_branches_and_their_rules_in_resp(lab):
    client = open_book(lab)
    write(client, f"PUTINT mark:big {MOST} PUTINT mark:zero 0 ADDKEY {KEY} used {KEY} limit -2 OVER {KEY} 8")
    assert used(client) == 7 - 28
    write(client, f"ADDKEY {KEY} used mark:big value {MOST} OVER mark:big value")
    assert used(client) == MOST - 21
    write(client, f"IF 2 ATLEAST {KEY} used 0 PATCHFIELDS {KEY} 2 state shut used 1 ADD {KEY} used 1")
    write(client, f"IF 1 ABSENT {KEY} PATCHFIELDS {KEY} 2 state gone limit 0 ADD {KEY} used 1")
    write(client, "IF 1 EXISTS none DEFAULTINT mark:new 1 DEFAULTINT mark:new 2")
    assert client.call("READINT", KEY, "limit", KEY, "used", "mark:new", "value")[1:] == [100, 3, 2]

    add = f"ADD {KEY} used 1"
    for line, error in [
            (f"{add} ADDKEY {KEY} used mark:big value 2", "GUARD 1 overflow"),
            (f"{add} ADDKEY {KEY} used {KEY} used 1 OVER mark:zero value", "GUARD 1 zero_divisor"),
            (f"IF 1 ATMOSTKEY {KEY} used mark:none value {add}", "GUARD 0 missing"),
            (f"IF 1 EXISTS none {add} IF 1 EQUALS account:8 state open {add}", "GUARD 2 missing"),
            (f"IF 1 EXISTS none ATMOST {KEY} used 0", "ERR IF 1 reaches a guard"),
            (f"IF 2 EXISTS none {add} IF 1 EXISTS none {add}", "ERR IF 2 reaches a guard or another IF"),
            (f"IF 2 EXISTS none {add}", "ERR IF 2 has only 1"), (f"IF 1 {add} {add}", "ERR IF 1 must be"),
            (f"{add} IF 1", "ERR IF 1 must be"), (f"IF 0 EXISTS none {add}", "ERR"),
            (f"IF 1 EXISTS none {add} " * 11, "ERR too many IF"), (f"{add} OVER {KEY} used", "ERR OVER must"),
            (f"ADDKEY {KEY} used {KEY} state 1", "ERR the field state")]:
        assert refused(client, line).startswith(error), line
    assert refusal(client, "WRITE", "ADDKEY", KEY, "used", KEY, "used", 1).startswith("ERR a write needs")
    assert used(client) == 3

    client.call("CLIENT", "EXPLAIN")
    number, skipped = write(client, f"IF 1 EXISTS {KEY} {add} IF 1 ABSENT {KEY} {add} " * 5)
    assert skipped == 0b1010101010 and write(client, f"IF 1 EXISTS {KEY} {add}") == number + 1
    assert refused(client, f"ATMOSTKEY {KEY} limit {KEY} used") == (
        f"GUARD 0 limit {number + 1} key={KEY} field=limit found=100 "
        f"bound_key={KEY} bound_field=used bound=9")
    assert refusal(client, "WRITE", "EXISTS", "a b%\n") == f"GUARD 0 missing {number + 1} key=a%20b%25%0A"
    lab.converge(number + 1)


@pytest.mark.parametrize("build", [lambda folder: build_c(folder, "clauses"),
                                   lambda folder: build_java(folder, "Clauses")], ids=["c", "java"])
def test_c_and_java(lab, tmp_path, build):
    open_book(lab)
    *lines, last = run(*build(tmp_path), lab.address(5), env=WITH_LIBRARY).stdout.splitlines()
    assert lines == ["2 0 ", f"0 1 limit {KEY} used=249 {KEY} limit=100",
                     f"0 0 differs {KEY} state=open null =shut"]
    assert "an age in microseconds" in last and "-1" in last


def test_a_rejected_order_is_explained_to_its_client_and_to_an_auditor(lab):
    open_book(lab)
    desk = Client([lab.address(5)], name="desk", timeout=60)
    seen = desk.write(Write().put_int("mark:cap", 50).put("raw", b"x" * 40))
    for clauses, explanation in [
            (Write().add(KEY, "used", 60).at_most_key(KEY, "used", "mark:cap", "value"),
             Explanation(b"account:7", "used", 67, 50, b"mark:cap", "value")),
            (Write().equals(KEY, "state", "a b"), (b"account:7", "state", "open", "a b", None, "")),
            (Write().equals("raw", 0, b"x" * 39 + b"\0"),
             (b"raw", "32", b"x" * 8, b"x" * 7 + b"\0", None, "")),
            (Write().at_least_key(KEY, "used", "mark:none", "value"),
             (b"mark:none", "", None, None, None, "")),
            (Write().add_key(KEY, "used", KEY, "limit", MOST), (b"account:7", "used", None, None, None, ""))]:
        with pytest.raises(NotApplied) as failure:
            desk.write(clauses)
        assert failure.value.outcome.explanation == explanation
    result = at(lab, "write", "ATLEAST", KEY, "used", 8, check=False)
    assert result.returncode == 3 and result.stderr.endswith('limit, at "account:7" used = 7, against 8\n')
    assert "IF 0, counting from 0, skipped" in at(lab, "write", *"IF 1 EXISTS none REMOVE raw".split()).stdout

    def audit(*options):
        return at(lab, "changes", "--from", seen + 1, *options).stdout.splitlines()

    assert [line.split(" guard ")[1] for line in audit("--key", KEY)] == [
        '2 limit "account:7" used=67 bound "mark:cap" value=50',
        '1 differs "account:7" state="open" bound "a b"',
        '1 overflow "account:7" used', '1 limit "account:7" used=7 bound 8']
    assert [json.loads(line)["guard"] for line in audit("--json", "--prefix", "mark:")] == [
        {"index": 2, "reason": "limit", "key": KEY, "field": "used", "found": 67, "bound_key": "mark:cap",
         "bound_field": "value", "bound": 50}, {"index": 1, "reason": "missing", "key": "mark:none"}]


def test_a_copy_sent_to_the_next_primary_learns_what_was_skipped_but_no_explanation(relayed):  # noqa: F811
    lab, relay = relayed
    bare = open_book(lab)
    desk = Client([lab.address(5)], name="desk", timeout=60, patience=20, read_timeout=30)
    first = desk.write(Write().add(KEY, "used", 1))
    relay.on_reply = lambda link, data: None
    fill = Write().only_if(1).absent("done").add(KEY, "used", 1).only_if(1).exists("done").remove(KEY)
    for clauses in (fill, fill, Write().at_most(KEY, "used", 0), fill):
        desk.submit(clauses)
    desk.flush()
    eventually(lambda: bare.call("LASTONCE", "desk") == 5)
    lab.run("kill", 0)
    relay.cut()
    outcomes = [desk.next() for _ in range(4)]
    assert [(each.sequence, each.skipped_ifs, each.reason, each.explanation) for each in outcomes] == [
        (first + 1, (1,), "", None), (first + 2, (1,), "", None), (0, (), "limit", None),
        (first + 4, (1,), "", None)]
    assert desk.last_outcome() == outcomes[-1] and desk.last_outcome().skipped_ifs == (1,)
    assert desk.read_fields((KEY, "used")).fields == [11]
    assert "used=10 bound 0" in at(lab, "changes", "--from", first + 3, "--key", KEY).stdout


def test_an_if_reaches_into_no_later_command_even_if_its_layout_comes_late(lab):
    client = open_book(lab)

    def exec_after_declaring(key, count):
        late = f"IF {count} EXISTS {KEY} PUTFIELDS {key} 2 a 1 b 2 PATCHFIELDS {key} 2 a 3 b 4"
        queued = client.pipeline([("MULTI",), ("WRITE", *late.split()), ("WRITE", "ADD", KEY, "used", 1)])
        lab.client().declare(f"{key} a INT b INT")
        return str([queued[1], *client.pipeline([("EXEC",)])])

    assert "ERR IF 3 has only 2" in exec_after_declaring("first", 3)
    assert "ERR" not in exec_after_declaring("second", 2)
    assert used(client) == 8


def test_no_branch_takes_a_key_for_missing_during_an_import(lab):
    client = open_book(lab)
    client.call("PUT", "tidecast:import", "loading of a file")
    for guard in ("EXISTS", "ABSENT"):
        assert refused(client, f"IF 1 {guard} none ADD {KEY} used 1") == "GUARD 0 importing"
    write(client, f"IF 1 EXISTS {KEY} ADD {KEY} used 1")
    assert used(client) == 8


@pytest.mark.parametrize("seconds", [-1, float("nan"), float("inf"), 4e9])
def test_python_takes_no_age_that_it_would_have_to_change(seconds):
    with pytest.raises(ValueError, match="seconds"):
        Write().recent("mark:now", "value", seconds)


def under_a_minute(age):
    """A write with a time that is so old, in seconds."""
    return Write().put_int("mark:now", int((time.time() - age) * 1e6)).recent("mark:now", "value", 60)


def judged(desk, clauses):
    """A primary that was kept off its core can doubt its date for a moment."""
    return eventually(lambda: [each for each in [outcome_of(desk, clauses)] if each.reason != "clock"])[0]


def test_recent_goes_by_the_time_of_deciding_and_by_no_date_that_went_back(start_lab, tmp_path):
    shift, env = shiftable_date(tmp_path)
    lab = start_lab(5, env=env)
    open_book(lab)
    desk = Client([lab.address(5)], name="desk", timeout=60)
    assert [judged(desk, under_a_minute(age)).reason for age in (0, 61, -600)] == ["", "limit", "future"]
    unless_old = Write().put_int("mark:now", 0).only_if(1).recent("mark:now", "value", 60).remove(KEY)
    assert judged(desk, unless_old).skipped_ifs == (0,)

    lab.run("pause", "voters")
    stamp = time.time()
    desk.submit(Write().put_int("mark:now", int(stamp * 1e6)).recent("mark:now", "value", 1))
    desk.flush()
    eventually(lambda: time.time() > stamp + 1.1)
    lab.run("resume", "voters")
    assert desk.next().reason in ("limit", "clock")

    assert judged(desk, under_a_minute(0))
    shift(-1)
    assert [outcome_of(desk, each).reason for each in (under_a_minute(3600), unless_old)] == ["clock"] * 2
    shift(0)
    assert judged(desk, under_a_minute(0))
