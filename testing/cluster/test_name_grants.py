"""Which client names, and which bounds, a limited user may use."""
import pytest
import redis

from resp_client import ticketed
from test_audit import connect  # noqa: F401 (fixture)
from test_secured_commands import lab  # noqa: F401 (fixture)
from test_security import SECRETS, files as plain_files  # noqa: F401 (fixture)

LIMITED = {"east": "write=exposure:* name=east-* name=spare", "nameless": "write=exposure:*",
           "named": "name=north-*", "blind": "write=exposure:* read=limit:7"}


@pytest.fixture
def files(plain_files, monkeypatch):  # noqa: F811
    with plain_files["passwords_file"].open("a") as passwords:
        for user, limits in LIMITED.items():
            monkeypatch.setitem(SECRETS, user, f"secret-of-{user}")
            passwords.write(f"{user} write {SECRETS[user]} {limits}\n")
    return plain_files


def require_forbidden(client, command):
    with pytest.raises(redis.exceptions.NoPermissionError, match="may not"):
        client.execute_command(command)


def test_a_limited_user_has_only_the_names_granted(connect):  # noqa: F811
    desk = connect("desk")
    claim = desk.execute_command("CLAIM west-1")
    desk.execute_command(f"WRITE ONCE west-1 1 CLAIM {claim} PUT exposure:1 x")
    writes = ["WRITE FORGET west-1", "WRITE PUT exposure:1 y FORGET west-1", "WRITE ONCE west-2 1",
              f"WRITE ONCE west-1 2 CLAIM {claim} PUT exposure:1 y"]
    for user in map(connect, ["east", "nameless", "named"]):
        for command in [*writes, "CLAIM west-1", f"CLAIM west-1 {claim}", f"RELEASE west-1 {claim}",
                        "LASTONCE west-1", "RECEIPT west-1 1", "CLAIM east"]:
            require_forbidden(user, command)
        for command in writes:
            user.execute_command("MULTI")
            require_forbidden(user, command.replace("WRITE ONCE", "WRITE INMULTI ONCE"))
            with pytest.raises(redis.exceptions.ExecAbortError):
                user.execute_command("EXEC")
    desk.execute_command(f"WRITE ONCE west-1 2 CLAIM {claim} PUT exposure:1 z")

    for user, name in [("east", "east-1"), ("east", "spare"), ("named", "north-1")]:
        call = connect(user).execute_command
        claim = call(f"CLAIM {name}")
        assert call(f"WRITE ONCE {name} 1 CLAIM {claim} PUT exposure:1 x") == call(f"RECEIPT {name} 1")
        assert call(f"LASTONCE {name}") == 1
        assert call(f"RELEASE {name} {claim}") < call("WRITE", "TICKET", call("TICKET"), "FORGET", name)


def test_a_bound_needs_the_right_to_read_it(connect):  # noqa: F811
    desk = connect("desk")
    for keys in ("limit:?", "exposure:?"):
        desk.execute_command("LAYOUT", keys, "INT")
    desk.execute_command(*ticketed(desk, *"PUTINT limit:7 1 PUTINT limit:8 1 PUTINT exposure:7 1".split()))
    blind = connect("blind")
    for verb in ("ATMOSTKEY", "ATLEASTKEY"):
        assert blind.execute_command(f"WRITE {verb} exposure:7 0 limit:7 0")
        require_forbidden(blind, f"WRITE {verb} exposure:7 0 limit:8 0")
        require_forbidden(blind, f"WRITE {verb} limit:8 0 limit:7 0")
    assert blind.execute_command(*ticketed(blind, *"ADDKEY exposure:7 0 limit:7 0 1".split()))
    for clauses in ("ADDKEY exposure:7 0 limit:8 0 1", "ADDKEY exposure:7 0 limit:7 0 1 OVER limit:8 0",
                    "ADDKEY limit:7 0 exposure:7 0 1", "IF 1 EXISTS limit:8 REMOVE exposure:7",
                    "IF 1 ABSENT limit:7 REMOVE limit:7", "RECENT limit:8 0 1"):
        with pytest.raises(redis.exceptions.NoPermissionError, match="may not"):
            blind.execute_command(*ticketed(blind, *clauses.split()))
