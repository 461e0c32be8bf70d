"""Who may touch which keys, who did, and exports of a prefix, on a cluster with passwords and TLS."""
import json
import re
import threading
from contextlib import suppress
from pathlib import Path

import pytest
import redis

from harness import eventually, tidecast
from resp_client import ticketed
from test_secured_commands import lab, login  # noqa: F401 (fixtures)
from test_security import SECRETS, files as plain_files  # noqa: F401 (fixtures)
from tidecast import Client

LIMITED = {"gateway": "write=exposure:* write=order:* name=g",
           "clerk": "write=own:* read=own:*",
           "branch": "read=acct:7:*"}


@pytest.fixture
def files(plain_files, monkeypatch):  # noqa: F811
    with plain_files["passwords_file"].open("a") as passwords:
        for user, role in [("gateway", "write"), ("clerk", "write"), ("branch", "read")]:
            monkeypatch.setitem(SECRETS, user, f"secret-of-{user}")
            passwords.write(f"{user} {role} {SECRETS[user]} {LIMITED[user]}\n")
    return plain_files


@pytest.fixture
def connect(lab, files):  # noqa: F811
    def make(user):
        client = redis.Redis("127.0.0.1", lab.node(0)["port"], username=user, password=SECRETS[user],
                             ssl=True, ssl_ca_certs=str(files["tls_certificate"]),
                             single_connection_client=True, client_name="+bytes")
        client.execute_command("PATIENCE", 10_000_000)
        return client

    return make


def test_only_a_user_who_may_change_all_its_keys_may_declare_a_layout(lab, connect):  # noqa: F811
    gateway, branch = connect("gateway"), connect("branch")
    connect("desk").execute_command("LAYOUT limit:? INT")
    for allowed in ("LAYOUT exposure:?:* INT", "LAYOUT order:1 INT", "LAYOUT limit:? INT"):
        gateway.execute_command(allowed)
    for client, command in [(gateway, "LAYOUT acct:? INT"), (gateway, "LAYOUT exposures:? INT"),
                            (gateway, "LAYOUTAFTER 0 DROP limit:?"), (branch, "LAYOUT limit:? INT")]:
        with pytest.raises(redis.exceptions.NoPermissionError):
            client.execute_command(command)
    assert len(gateway.execute_command("LAYOUTS")) == 4
    eventually(lambda: "user 'gateway' runs LAYOUT 'order:1' 'INT'" in lab.log(0))


def test_a_gateway_may_reserve_exposure_and_not_raise_a_limit(connect):
    for keys in ("limit:?", "exposure:?", "order:?"):
        connect("desk").execute_command("LAYOUT", keys, "INT")
    desk, gateway, branch = map(connect, ["desk", "gateway", "branch"])
    desk.execute_command(*ticketed(desk, *"PUTINT limit:7 100 PUT acct:7:a x PUT acct:8:a y".split()))
    claim = gateway.execute_command("CLAIM g")
    assert gateway.execute_command(f"WRITE ONCE g 1 CLAIM {claim} DEFAULTINT exposure:7 0 ADD exposure:7 0 5 "
                                   "ATLEAST limit:7 0 5")
    assert branch.execute_command("READ acct:7:a")[1] == b"x"
    forbidden = [(gateway, f"WRITE ONCE g 2 CLAIM {claim} PUT order:1 x {clause}") for clause in [
        "PUTINT limit:7 900", "ADD limit:7 0 1", "PATCH limit:7 0 x", "REMOVE limit:7", "DEFAULT limit:8 x"]]
    forbidden += [(branch, command) for command in [
        "READ acct:7:a acct:8:a", "READAFTER 1 acct:8:a", "READRANGE acct:8:a 0 1", "READINT limit:7 0",
        "LIST acct: 0", "EXPORT acct:"]]
    for client, command in forbidden:
        with pytest.raises(redis.exceptions.NoPermissionError, match="may not"):
            client.execute_command(command)
    gateway.execute_command("MULTI")
    with pytest.raises(redis.exceptions.NoPermissionError):
        gateway.execute_command("PUTINT limit:7 900")
    with pytest.raises(redis.exceptions.ExecAbortError):
        gateway.execute_command("EXEC")
    assert gateway.execute_command("READINT limit:7 0 order:1 0")[1:] == [100, None]


def test_every_write_names_its_user(connect, login):  # noqa: F811
    connect("ops").execute_command("LAYOUT missing INT")

    def send(user, count):
        pipeline = (client := connect(user)).pipeline(transaction=False)
        for number in range(count):
            # The first write of a batch may fail, and a large one starts a batch of its own.
            pipeline.execute_command(*ticketed(client, "ATMOST", "missing", 0, 0, "PUT", f"order:{user}", 1))
            value = "x" * (70_000 if number % 100 == 0 else number)
            pipeline.execute_command(*ticketed(client, "PUT", f"order:{user}", value))
        pipeline.execute(raise_on_error=False)

    senders = [threading.Thread(target=send, args=(user, 1000)) for user in ("desk", "gateway", "ops")]
    for action in (threading.Thread.start, threading.Thread.join):
        for sender in senders:
            action(sender)
    switching = (desk := connect("desk")).pipeline(transaction=False)
    for command in [ticketed(desk, "PUT", "order:desk", "y"), ("AUTH", "ops", SECRETS["ops"]),
                    ticketed(desk, "PUT", "order:ops", "y")]:
        switching.execute_command(*command)
    switching.execute()
    lines = tidecast("changes", "--from", 3, "--json", *login("ops")).stdout.splitlines()
    assert len(lines) == 3002
    for write in map(json.loads, lines):
        assert {change["key"] for change in write["changes"]} == {f"order:{write['user']}"}
    text = tidecast("changes", "--from", 3004, *login("ops")).stdout
    assert text.endswith(' - by "ops" put "order:ops" "y"\n')


def test_logins_and_admin_commands_are_logged(lab, connect):  # noqa: F811
    connect("ops").execute_command("HANDOVER", 0)
    with pytest.raises(redis.RedisError):
        connect("desk").execute_command("AUTH", "bad\nname", "guess")
    for line in ["user 'ops' logged in from 127.0.0.1:", "user 'ops' runs HANDOVER '0' from",
                 "a login failed"]:
        eventually(lambda: line in lab.log(0))
    assert "guess" not in lab.log(0) and "\nname" not in lab.log(0)


def test_so_is_each_command_that_the_guide_reserves_for_an_admin(lab, connect):  # noqa: F811
    arguments = {"HANDOVER": "0", "STOPLOCK": "7 3", "CAPACITY": "1", "RETIRE": "4",
                 "SITE": f"SWITCH TICKET {connect('ops').execute_command('TICKET').decode()}",
                 "ONCENAMES": "", "SNAPSHOT": "NONSENSE", "CHANGES": "NOW RAW", "UPGRADE": "7"}
    guide = (Path(__file__).parents[2] / "docs/guide/security.md").read_text()
    row, = re.findall(r"(?m)^\| `admin` \|(.*)", guide)
    for command in sorted(set(re.findall("`([A-Z]+)`", row)) - {"RAW"}):
        with suppress(redis.ResponseError):
            connect("ops").execute_command(command, *arguments[command].split())
        eventually(lambda: f"user 'ops' runs {command}" in lab.log(0), 10)


def test_each_user_s_first_raw_changes_are_logged_wherever_they_start(lab, connect):  # noqa: F811
    commands = connect("desk").pipeline(transaction=False)
    for command in ["CLIENT RAW", "CHANGES NOW", f"AUTH ops {SECRETS['ops']}", "CHANGES NEXT RAW",
                    "CHANGES NEXT RAW", "HANDOVER 0"]:
        commands.execute_command(command)
    commands.execute()
    eventually(lambda: "runs HANDOVER" in lab.log(0))
    assert lab.log(0).count("user 'ops' runs CHANGES") == 1


def test_a_reader_exports_a_prefix_at_one_number_while_it_changes(connect, login):  # noqa: F811
    desk = connect("desk")
    for start in range(0, 20_000, 1000):
        desk.execute_command(*ticketed(desk), *(word for key in range(start, start + 1000)
                                                for word in ("PUT", f"acct:8:{key}", "x" * 500)))
    stopping = threading.Event()

    def count_up():
        """Every write leaves 30 equal counts, and one key that is named after the count."""
        for count in range(1, 10**6):
            clauses = [("PUT", f"acct:7:{key}", f"{count:0200}") for key in range(30)]
            clauses += [("PUT", f"acct:7:at{count}", f"{count:0200}"), ("REMOVE", f"acct:7:at{count - 1}")]
            desk.execute_command(*ticketed(desk), *(word for clause in clauses for word in clause))
            if stopping.is_set():
                return

    writer = threading.Thread(target=count_up)
    writer.start()
    try:
        counts = set()
        while len(counts) < 5:
            result = tidecast("export", "-", "--prefix", "acct:7:", *login("branch"))
            rows = {row["key"]: int(row["value"]) for row in map(json.loads, result.stdout.splitlines())}
            count = max(rows.values(), default=0)
            assert not rows or rows == {f"acct:7:{key}": count for key in [*range(30), f"at{count}"]}
            assert f"as of write {20 + count}." in result.stderr
            counts.add(count)
    finally:
        stopping.set()
        writer.join()


def test_a_limited_user_leaves_room_for_the_layouts_of_others(connect):
    gateway, fields = connect("gateway"), [word for field in range(256) for word in (f"f{field:063}", "INT")]
    with pytest.raises(redis.exceptions.NoPermissionError, match="may not take the cluster past"):
        for kind in range(20):
            gateway.execute_command("LAYOUT", f"order:{kind}:?", *fields)
    connect("desk").execute_command("LAYOUT", "limit:?", *fields)
    gateway.execute_command("LAYOUTAFTER 0 DROP order:0:?")


def test_a_limited_reader_is_shown_only_the_layouts_of_its_keys(lab, files, connect):  # noqa: F811
    desk, branch, key = connect("desk"), connect("branch"), "tidecast:layouts"
    wide = " ".join(f"f{field:063} INT" for field in range(256))
    own = ["acct:?:limit INT", "?:7:used n INT", f"acct:7:wide:? {wide}"]
    cursor = branch.execute_command("CHANGES NOW PREFIX acct:7:")[0]
    for layout in ("rival:bid rival_price INT", own[0], "acct:8:rival INT", *own[1:], "acct:70:rival INT"):
        desk.execute_command(f"LAYOUT {layout}")
    last = desk.execute_command(*ticketed(desk, "PUTINT", "acct:7:limit", 5))

    branch.execute_command("READAFTER", last, "acct:7:limit")
    assert [line.decode() for line, *_ in branch.execute_command("LAYOUTS")[1:]] == own
    entry = branch.execute_command("READ", key)[1]
    assert entry.count(b"\n") == 1 + len(own) and b"rival" not in entry
    assert branch.execute_command("READ", *[key] * 200)[1:] == [entry] * 200  # A large read.
    assert branch.execute_command("READRANGE", key, 20, 99, key, 0, 8)[1:] == [entry[20:119], entry[:8]]
    written = branch.execute_command("READRANGE", key, 2**32 - 1, 8)[1]
    assert len(written) == 8 and written == desk.execute_command("READRANGE", key, 2**32 - 1, 8)[1]
    writes = branch.execute_command("CHANGES", cursor, "PREFIX", "acct:7:", "IMPORTS")[2]
    shown = [change[2] for *_, changes in writes for change in changes if change[1] == key.encode()]
    assert shown[-1] == entry and not any(b"rival" in each for each in shown)
    assert b"rival" in desk.execute_command("READ", key)[1]

    client = Client([lab.address(0)], user="branch", password=SECRETS["branch"], read_timeout=30,
                    tls_ca=str(files["tls_certificate"]))
    with client, client.mirror("acct:7:", staleness=30) as mirror:
        assert client.layouts() == own and mirror.read(key, after=last).values == [entry]
        desk.execute_command("LAYOUT rival:ask INT")
        desk.execute_command("LAYOUT ?:7:used n INT more INT")
        last = desk.execute_command(*ticketed(desk, *"PUTFIELDS acct:7:used 2 n 1 more 2".split()))
        for source in (client, mirror):
            assert source.read_records("acct:7:used", after=last).records == [{"n": 1, "more": 2}]
            assert b"rival" not in source.read(key).values[0]


def test_no_guard_or_refusal_tells_of_a_hidden_layout(connect):
    connect("desk").execute_command("LAYOUT rival:bid price INT")
    for command in ("WRITE EQUALS tidecast:layouts 9 x", "LAYOUT rival:bid other INT", "LAYOUT ?:bid INT",
                    "LAYOUT rival:bid price INT"):
        with pytest.raises(redis.exceptions.NoPermissionError):
            connect("clerk").execute_command(command)
