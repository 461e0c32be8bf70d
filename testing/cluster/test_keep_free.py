"""A user with `keep_free` cannot fill the table for the others."""
import itertools
import json

import pytest
import redis

from harness import eventually, open_bug, tidecast
from resp_client import ticketed
from test_audit import connect  # noqa: F401 (fixture)
from test_secured_commands import lab, login  # noqa: F401 (fixtures)
from test_security import SECRETS, files as plain_files  # noqa: F401 (fixture)


@pytest.fixture
def files(plain_files, monkeypatch):  # noqa: F811
    monkeypatch.setitem(SECRETS, "leaky", "secret-of-leaky")
    monkeypatch.setitem(SECRETS, "branch", "secret-of-branch")
    with plain_files["passwords_file"].open("a") as passwords:
        passwords.write(f"leaky write {SECRETS['leaky']} keep_free=25%\n")
        passwords.write(f"branch write {SECRETS['branch']} write=status:branch name=branch\n")
    return plain_files


def send_until_full(client, command, step):
    """Returns how many were taken."""
    taken = 0
    for first in itertools.count(step=step):
        pipeline = client.pipeline(transaction=False)
        for number in range(first, first + step):
            pipeline.execute_command(*command(number))
        refusals = [reply for reply in pipeline.execute(raise_on_error=False) if isinstance(reply, Exception)]
        assert all("FULL" in str(refusal) for refusal in refusals), refusals[0]
        taken += step - len(refusals)
        if refusals:
            return taken


def test_a_leak_of_keys_and_names_leaves_the_share_to_others(connect):  # noqa: F811
    leaky, desk = connect("leaky"), connect("desk")
    capacity = desk.info()["memory_capacity"]
    claim = leaky.execute_command("CLAIM", "gateway")
    send_until_full(leaky, lambda number: ticketed(leaky, "PUT", f"order:{number}", bytes(100_000)), 20)
    send_until_full(leaky, lambda number: ticketed(leaky, "PUT", f"tag:{number}", "x"), 200)
    assert send_until_full(leaky, lambda number: ("CLAIM", f"gateway-{number}"), 200) > 0
    used = desk.info()["memory_used"]
    assert 0.65 * capacity < used < 0.75 * capacity

    desk.execute_command(*ticketed(desk, "PUT", "halt:all", 1))
    send_until_full(desk, lambda number: ticketed(desk, "PUT", f"position:{number}", bytes(100_000)), 20)
    assert desk.info()["memory_used"] - used > 0.24 * capacity

    leaky.execute_command(f"WRITE ONCE gateway 1 CLAIM {claim} PUT tag:0 y REMOVE order:0")
    with pytest.raises(redis.ResponseError, match="FULL"):
        leaky.execute_command(*ticketed(leaky, "PUT", "tag:new", "x"))
    leaky.execute_command("AUTH", "desk", SECRETS["desk"])
    leaky.execute_command(*ticketed(leaky, "PUT", "tag:new", "x"))


def test_status_warns_before_that_user_is_refused(connect, login):  # noqa: F811
    """K2176."""
    def warns():
        report = json.loads(tidecast("status", "--json", *login("ops"), check=False).stdout)
        return any("keep_free" in warning for warning in report["warnings"])

    leaky = connect("leaky")
    assert not warns()
    for number in range(10_000):
        if (info := leaky.info())["memory_used"] > 0.97 * info["memory_limit"]:
            break
        leaky.execute_command(*ticketed(leaky, "PUT", f"order:{number}", bytes(100_000)))
    eventually(warns)
    with pytest.raises(redis.ResponseError, match="FULL.*keep_free=25%"):
        for number in range(20):
            leaky.execute_command(*ticketed(leaky, "PUT", f"late:{number}", bytes(200_000)))


def test_no_other_login_takes_the_room_of_a_kill_switch(connect, login):  # noqa: F811
    """K2184. The records of known names are in sequencer_test.cpp."""
    desk, ops = connect("desk"), connect("ops")
    send_until_full(desk, lambda number: ticketed(desk, "PUT", f"order:{number}", bytes(100_000)), 20)
    send_until_full(desk, lambda number: ticketed(desk, "PUT", f"tag:{number}", "x"), 200)
    send_until_full(desk, lambda number: ("CLAIM", f"gateway-{number}"), 200)
    assert desk.info()["memory_used"] > desk.info()["memory_capacity"] * 15 / 16

    tidecast("write", *login("ops"), "PUT", "halt:all", "yes")
    taken = send_until_full(ops, lambda number: ticketed(ops, "PUT", f"halt:{number}", "yes"), 200)
    assert 200 < taken < 4000, "the rest is for records of names"


def test_a_login_of_one_key_leaves_room_for_other_writers(connect):  # noqa: F811
    branch, desk = connect("branch"), connect("desk")
    send_until_full(branch, lambda number: ("CLAIM", f"tidecast-write-{number:016x}-branch"), 500)
    order = desk.pipeline(transaction=False).execute_command(*ticketed(desk, "PUT", "order:1", "x"))
    reply, = order.execute(raise_on_error=False)
    with open_bug("K2320"):
        assert isinstance(reply, int)
