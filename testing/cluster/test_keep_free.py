"""A user with `keep_free` cannot fill the table for the others."""
import itertools

import pytest
import redis

from resp_client import ticketed
from test_audit import connect  # noqa: F401 (fixture)
from test_secured_commands import lab  # noqa: F401 (fixture)
from test_security import SECRETS, files as plain_files  # noqa: F401 (fixture)


@pytest.fixture
def files(plain_files, monkeypatch):  # noqa: F811
    monkeypatch.setitem(SECRETS, "leaky", "secret-of-leaky")
    with plain_files["passwords_file"].open("a") as passwords:
        passwords.write(f"leaky write {SECRETS['leaky']} keep_free=25%\n")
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
