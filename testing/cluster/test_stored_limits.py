"""Guards that compare with a stored integer."""
import re
import shlex
from pathlib import Path

import pytest

from resp_client import ReplyError
from tidecast import Client, NotApplied, Write

ROOT = Path(__file__).parents[2]


def test_the_readmes_write_stops_approving_once_the_limit_is_lowered(lab):
    layout, account, reserve = map(shlex.split, re.findall(
        r"7400 ((?:LAYOUT|PUTFIELDS|WRITE) .*)", (ROOT / "README.md").read_text()))
    client = lab.client()
    client.call(*layout)
    client.call(*account)
    reserve[reserve.index("$claim")] = client.call("CLAIM", reserve[2])
    client.call(*reserve)
    client.call("PATCHINT", "account:42", "limit", 499)
    with pytest.raises(ReplyError, match="GUARD 2 limit"):
        client.call(*reserve[:3], 2, *reserve[4:])
    client.call("PATCHINT", "account:42", "limit", 500)
    client.call(*reserve[:3], 3, *reserve[4:])


def test_each_is_one_clause_in_a_transaction_and_in_its_receipt(lab):
    client = lab.client()
    client.declare("a INT", "b INT", "c INT")
    client.call("WRITE", "PUTINT", "a", 5, "PUTINT", "b", 6)
    once = f"ONCE desk 1 CLAIM {client.claim_of('desk')}"
    for command in ["MULTI", f"WRITE INMULTI {once} ATMOSTKEY a 0 b 0", "WRITE ATLEASTKEY b 0 a 0 ABSENT a"]:
        client.call(*command.split())
    for command in ["EXEC", "RECEIPT desk 1"]:
        with pytest.raises(ReplyError, match="GUARD 3 exists"):
            client.call(*command.split())
    with pytest.raises(ReplyError, match="different write"):
        client.call(*f"WRITE {once} ATMOSTKEY a 0 c 0 ATLEASTKEY b 0 a 0 ABSENT a".split())


def test_python_keeps_a_number_between_two_stored_bounds(lab):
    def move(amount):
        return Write().add("n", 0, amount).at_least_key("n", 0, "band", "low").at_most_key("n", 0, "band", 8)

    with Client([lab.address(5)], name="desk", timeout=60) as client:
        client.declare("n", "INT")
        client.declare("band", "low INT high INT")
        client.write(Write().put_int("n", 0).put_fields("band", {"low": -3, "high": 4}))
        for amount, clause in [(-4, 1), (5, 2)]:
            with pytest.raises(NotApplied) as refusal:
                client.write(move(amount))
            assert refusal.value.outcome[3:] == (clause, "limit")
        assert client.write(move(-3)) < client.write(move(7))
