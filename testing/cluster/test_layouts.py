"""Declared layouts on the write path, as a bare client meets them."""
import struct

import pytest

from harness import open_bug
from resp_client import ReplyError, as_part, int64
from test_commands import refusal

ACCOUNT = "account:? limit INT exposure INT state TEXT 8 notes BYTES 4"
MOST = 2**53 - 1


def account(limit, exposure, state=b"open", notes=b"...."):
    return int64(limit, exposure) + state.ljust(8, b"\0") + notes


def words(line):
    return line.split()


def open_account(key="account:7", verb="PUTFIELDS"):
    return [verb, key, *words("4 limit 1000 exposure 0 state open notes ....")]


def value(client, key):
    return client.call("READRANGE", key, 0, 1 << 20)[1]


def layouts(client):
    return [(line.decode(), state.decode(), required) for line, state, required in client.call("LAYOUTS")[1:]]


@pytest.fixture
def client(lab):
    client = lab.client(patience=30)
    client.declare(ACCOUNT, "limit:? INT")
    return client


def test_every_clause_takes_names(lab, client):
    client.call(*open_account())
    client.call("PUTINT", "limit:firm", 5000)
    trade = words("ADD account:7 exposure 600 ATMOSTKEY account:7 exposure account:7 limit "
                  "ATMOSTKEY account:7 8 limit:firm value ATLEAST account:7 exposure 0 "
                  "EQUALS account:7 state open EQUALS account:7 limit 1000")
    client.call(*client.once("desk", 1), *trade)
    assert refusal(client, *client.once("desk", 2), *trade) == "GUARD 2 limit"
    client.call("WRITE", *open_account(verb="DEFAULTFIELDS"), *open_account("account:8", "DEFAULTFIELDS"),
                *words("PATCHINT account:8 limit -3 PATCH account:8 notes ab PATCH account:8 27 z"))
    last = client.call(*words("PATCHFIELDS account:7 3 state shut notes .... limit 7"))
    assert refusal(client, *words("WRITE PATCHFIELDS account:7 2 state open limit 9 "
                                  "EQUALS account:7 state ope")) == "GUARD 1 differs"
    assert refusal(client, *words("WRITE ABSENT a PATCHFIELDS account:9 1 state a")) == "GUARD 1 missing"
    assert lab.read(5, "account:7", "account:8", after=last)[1:] == [account(7, 600, b"shut"),
                                                                     account(-3, 0, notes=b"ab.z")]
    assert layouts(lab.client(5, patience=30)) == [(ACCOUNT, "active", 4), ("limit:? INT", "active", 1)]


# Each limit is meant to be 1,000, and approved an order for 500 million before there were layouts.
WRONG_LIMITS = [b"1000\0\0\0\0", "1000".encode("utf-16-le"), "1\xa0000\xa0000".encode("cp1252"),
                struct.pack(">d", 1000.0), struct.pack(">q", 1024), struct.pack("<ii", 1000, 7)]
WRONG_WRITES = [
    *[(["PUT", "limit:7", wrong], "no raw bytes") for wrong in WRONG_LIMITS],
    (["DEFAULT", "account:9", account(1000, 0)], "no raw bytes"),
    (["PATCH", "account:7", 0, WRONG_LIMITS[0]], "one BYTES field"),
    (words("PATCH account:7 limit 10000000"), "one BYTES field"),
    (words("PATCH account:7 23 ab"), "one BYTES field"),
    (words("PATCH account:7 notes abcde"), "one BYTES field"),
    (words("ATMOSTKEY account:7 exposure account:7 4"), "no field"),
    (words("ATMOST account:7 limt 5"), "no field"),
    *[(words(f"EQUALS {place}"), "part of an INT") for place in (
        "limit:7 0 1000", "account:7 12 0000open", "limit:7 0 10000000", "account:7 8 -1000000open")],
    (words("ADD account:7 state 1"), "not an INT"),
    (words("PATCHINT account:7 16 1"), "not an INT"),
    (words("PUTINT account:7 1000"), "not one INT"),
    (words("PUTFIELDS account:7 1 limit 5"), "needs its field exposure"),
    (words("PATCHFIELDS account:7 1 limit 1e3"), "whole number"),
    (words("PATCHFIELDS account:7 2 limit 1 limit 2"), "twice"),
    (words("PATCHFIELDS account:7 1 state too_long_"), "at most 8"),
    (["PATCHFIELDS", "account:7", 1, "state", b"\xff"], "UTF-8"),
    (words("PUTFIELDS other 1 limit 5"), "no layout"),
    *[(words(line), "no layout") for line in (
        "ATMOST other limit 5", "ATLEAST other 0 5", "ADD other 0 5", "PUTINT other 5", "DEFAULTINT other 5",
        "PATCHINT other 0 5", "ATMOSTKEY account:7 exposure other 0", "ATLEASTKEY other 4 account:7 limit")],
    *[(words(f"{clause} {sign}{MOST + 1}"), f"{sign}{MOST + 1}")
      for sign in ("", "-") for clause in (
        "PUTINT limit:7", "ADD account:7 exposure", "ATMOST account:7 limit", "PATCHFIELDS account:7 1 limit",
        "EQUALS account:7 limit")],
    *[(words(line), "only LAYOUT") for line in (
        "PUT tidecast:layouts x", "REMOVE tidecast:layouts", "PATCH tidecast:layouts 0 x",
        "DEFAULT tidecast:layouts x", "PUTINT tidecast:layouts 1")],
]


def test_wrong_writes_are_refused_whole_and_take_no_number(lab, client):
    last = client.call("WRITE", *open_account(), "PUTINT", "limit:7", 1000, "PUT", "other", int64(1000, 5))
    once = client.once("desk", 1)
    for clause, why in WRONG_WRITES:
        error = refusal(client, *once, "PUT", "before", 1, *clause)
        assert error.startswith("ERR ") and why in error, clause
        queued = as_part(once), ["WRITE", *clause], ["PUT", "after", 1]
        replies = client.pipeline([["MULTI"], *queued, ["EXEC"]])
        assert replies[:-1] == ["OK", "QUEUED", "QUEUED", "QUEUED"] and str(replies[-1]) == error
        if clause[0] != "ADD":
            assert refusal(client, "WRITE", *clause) == error
    assert client.call(*once, "ADD", "account:7", "exposure", MOST) == last + 2  # After the claim.
    assert refusal(client, *client.once("desk", 2), "ADD", "account:7", "exposure", 1) == "GUARD 1 overflow"
    assert refusal(lab.client(5), "WRITE", "ATMOST", "account:7", "limt", 5).startswith("NOTPRIMARY")


def test_equals_at_an_offset_takes_no_digit_for_an_integer(client):
    client.call("WRITE", *open_account(), "PUTINT", "limit:7", ord("0"))
    assert "part of an INT" in refusal(client, *words("WRITE EQUALS limit:7 0 0"))
    for offset, stored in (0, account(1000, 0)), (8, int64(0)), (8, int64(0) + b"op"), (17, b"pe"), (3, b""):
        client.call("WRITE", "EQUALS", "account:7", offset, stored)


def test_a_refusal_keeps_its_place_in_a_pipeline(client):
    replies = client.pipeline([["PUT", "a", 1], ["PUT", "limit:7", "x"], ["PING"], ["PUT", "a", 2]] * 50)
    assert all(isinstance(reply, ReplyError) for reply in replies[1::4]) and replies[2::4] == ["PONG"] * 50
    assert [*replies[0::4], *replies[3::4]] == [*range(replies[0], replies[0] + 100, 2),
                                                *range(replies[3], replies[3] + 100, 2)]


def test_a_declaration_can_be_repeated_or_lengthened_but_not_changed(client):
    client.call(*open_account())
    longer = ACCOUNT + " fees INT desk TEXT 4"
    assert "needs a size" in refusal(client, "LAYOUT", *words(ACCOUNT), "rest", "TEXT")
    number = client.declare(longer)
    assert client.declare(longer, ACCOUNT, ACCOUNT + " fees INT", "ADOPT " + longer) == number
    for other in ("account:? limit INT", ACCOUNT + " fee INT", "account:? exposure INT limit INT",
                  "limit:? value INT more INT"):
        assert "only gain fields" in refusal(client, "LAYOUT", *words(other))
    assert "overlaps" in refusal(client, *words("LAYOUT account:7 INT"))
    assert "needs a type" in refusal(client, *words("LAYOUT x:? limit FLOAT"))
    assert layouts(client)[0] == (longer, "active", 4)

    assert refusal(client, *words("WRITE ATMOST account:7 fees 5")) == "GUARD 0 range"
    defaults = words("DEFAULTFIELDS account:7 6 limit 1 exposure 1 state new notes 1234 fees 10 desk fx")
    client.call(*client.once("desk", 1), *words("ADD account:7 exposure 5"), *defaults,
                *words("ADD account:7 fees 2"))
    client.call("WRITE", *defaults)
    assert value(client, "account:7") == account(1000, 5) + int64(12) + b"fx\0\0"


def test_keys_that_exist_must_be_adopted_and_fit(lab):
    client = lab.client(patience=30)
    client.call("PUT", "account:1", account(1000, 5))
    client.call("PUT", "account:2", b"1,000,00" + account(0, 0)[8:])
    assert "tidecast layout check" in refusal(client, "LAYOUT", *words(ACCOUNT))
    assert "'account:2' does not fit" in refusal(client, "LAYOUT", "ADOPT", *words(ACCOUNT))
    assert layouts(client) == []
    client.call("PUT", "account:2", account(1, 2))
    client.declare("ADOPT " + ACCOUNT)
    client.call(*words("WRITE ATMOSTKEY account:1 exposure account:1 limit"))

    assert "has no keys" in refusal(client, "LAYOUTAFTER", 0, "DROP", "account:?")
    client.call(*words("WRITE REMOVE account:1 REMOVE account:2"))
    client.declare("DROP account:?", "DROP account:?")
    assert layouts(client) == []
    client.call("PUT", "account:1", "anything")


def test_a_copy_gets_its_first_outcome_whatever_became_of_its_layout(lab, client):
    once = client.once("desk", 1)[:3]
    claim = client.claim_of("desk")
    writes = [[*once, number, "CLAIM", claim, *clauses] for number, clauses in enumerate([
        ["PUT", "late:1", "raw"], open_account(), words("ADD account:7 exposure 5 ATMOST account:7 limit 1"),
        words("ADD account:7 exposure 5 EQUALS account:7 state open PATCHFIELDS account:7 1 state shut"),
        words("REMOVE account:7 REMOVE late:1")], 1)]
    first = list(map(str, client.pipeline(writes)))
    assert [reply.isdigit() for reply in first] == [True, True, False, True, True]
    reordered = "account:? notes BYTES 4 state TEXT 4 exposure INT limit INT"
    for change in ("late:? INT", "DROP account:?", reordered):
        last = client.declare(change)
        assert list(map(str, client.pipeline(writes))) == first
        for write in writes[1:4]:
            other = [{"exposure": "limit", "limit": "exposure"}.get(word, word) for word in write]
            assert "different write" in refusal(client, *other)
        assert client.call("READ", "account:7") == [last, None]


def test_declarations_leave_the_operators_commands_their_places(lab):
    client = lab.client(patience=30)
    client.declare(*(f"kind{kind}:? INT" for kind in range(20)), "DROP kind0:?")
    assert client.call("ONCENAMES") == []


def test_equals_takes_the_longest_text_in_a_longer_field(client):
    client.declare("order:? digest TEXT 80")
    text = "x" * 64
    test = ("EQUALS", "order:9", "digest", text)
    for stored, holds in (text, True), (text + "y", False), (text[1:], False):
        put = ("PUTFIELDS", "order:9", 1, "digest", stored)
        patch = ("PATCHFIELDS", *put[1:])
        replies = client.pipeline([("WRITE", *put, *test), put, ("WRITE", *test), ("WRITE", *patch, *test)])
        differ = [str(reply).endswith("differs") for reply in replies]
        assert differ == [not holds, False, not holds, not holds]
        assert not holds or all(isinstance(reply, int) for reply in replies)
    assert "at most 64" in refusal(client, "WRITE", *test[:3], text + "y")


def test_a_write_may_have_every_clause_whatever_their_words(client):
    client.call("WRITE", *(word for n in range(1024) for word in open_account(f"account:{n}")))
    product = words("ADDKEY account:1 exposure account:2 limit 1 OVER account:3 limit")
    client.call(*client.ticket(), *product * 1024)
    assert value(client, "account:1") == account(1000, 1024)
    assert "too many clauses" in refusal(client, *client.ticket(), *product * 1025)
    names = [f"f{field:063}" for field in range(256)]
    client.declare(" INT ".join(["wide:? " + names[0], *names[1:]]) + " INT")
    wide = ["PUTFIELDS", "wide:1", 256, *(word for name in names for word in (name, 0))]
    assert "1179648 bytes" in refusal(client, "WRITE", *wide * 100)


def test_the_names_of_fields_do_not_count_towards_a_write(client):
    names = [f"gross_exposure_limit_{field:02}" for field in range(40)]
    client.declare("wide:? " + " ".join(f"{name} INT" for name in names))
    pairs = [word for name in names for word in (name, 1_000_000)]
    clauses = [word for key in range(900) for word in ("PUTFIELDS", f"wide:{key}", 40, *pairs)]
    try:
        reply = client.call("WRITE", *clauses)
    except ReplyError as error:
        assert "1179648 bytes" in str(reply := error)
    with open_bug("K2191"):
        assert isinstance(reply, int)


def test_if_counts_a_patch_of_scattered_fields_as_one(client):
    client.call("WRITE", *open_account())
    client.call(*words("WRITE IF 1 EXISTS account:9 PATCHFIELDS account:9 2 limit 0 state shut "
                       "ADD account:7 exposure 100"))
    assert value(client, "account:7") == account(1000, 100)
