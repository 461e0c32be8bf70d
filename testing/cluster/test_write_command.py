"""`tidecast write` and `tidecast read`, as an operator uses them by hand."""
import os

import pytest

from harness import eventually, tidecast
from relay import Relay
from sums import BINARY, RUN
from test_audit import files  # noqa: F401 (fixture)
from test_secured_commands import lab as secured_lab  # noqa: F401 (fixture)
from test_security import SECRETS, files as plain_files  # noqa: F401 (fixture)

FILL = ("DEFAULTINT", "sum", 0, "ADD", "sum", 0, 250)
ADD_TO_SUM = b"\xcb\x03sum"  # In a binary request.


def at(lab, *words, node=5, **options):
    """As after `. ops.env`. It names a replica, so that the command must find the primary."""
    return tidecast(*words, env={**os.environ, "TIDECAST_SERVER": lab.address(node)}, **options)


def names(lab):
    return [name.decode() for name, *_ in lab.client(patience=10).call("ONCENAMES")]


def total(lab):
    return lab.client(patience=10).call("READINT", "sum", 0)[1]


@pytest.fixture
def relayed(start_lab):
    """A lab whose primary, node 0, advertises a relay, and that relay."""
    with Relay() as relay:
        lab = start_lab(5, "--set", f"0:clients.advertise={relay.address}")
        relay.port = lab.node(0)["port"]
        assert lab.primary() == 0
        lab.client().declare("sum INT")
        yield lab, relay


def test_words_pass_through_unchanged_and_leave_no_record(lab):
    values = {"status": "[1,2]", "b": "-x", "c": "", "d": "--", "e": "++", "f g": "two\nlines"}
    written = at(lab, "write", *(word for pair in values.items() for word in ("PUT", *pair)))
    assert written.stdout == "Applied as write 2.\n" and written.stderr == ""
    assert lab.client(patience=10).call("READ", *values)[1:] == [each.encode() for each in values.values()]
    eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
    lab.client().declare("sum INT")
    at(lab, "write", *FILL, "ADD", "sum", 0, -50, node=0)
    assert total(lab) == 200 and names(lab) == []
    assert at(lab, "read", "status", "f g", "none").stdout.splitlines() == [
        '"status" "[1,2]"', r'"f g" "two\x0alines"', '"none" missing']


def test_it_declares_a_layout_and_writes_fields_by_name(lab):
    assert "holds" in at(lab, "write", *"layout account:? limit INT state TEXT 8".split()).stdout
    at(lab, "write", *"PUTFIELDS account:7 2 limit 1000 state open".split())
    at(lab, "write", *"ADD account:7 limit -1 EQUALS account:7 state open".split())
    at(lab, "write", *"LAYOUT account:? limit INT state TEXT 8 added INT".split())
    assert at(lab, "read", "account:7", "account:8").stdout.splitlines() == [
        '"account:7" limit=999 state="open" added=missing', '"account:8" missing']
    for refused in ["PUT account:7 text", "LAYOUT account:? other INT"]:
        assert at(lab, "write", *refused.split(), check=False).returncode == 1
    assert names(lab) == []


def test_each_failure_has_its_exit_status_and_applies_nothing(lab):
    for words, status, cause in [(("PUT", "k", "v", "ABSENT", "k"), 3, "clause 1 failed"),
                                 (("PUT", "k", "v", "FLY"), 1, "unknown clause 'FLY'"),
                                 (("PUT", "k", "v", "--server", "elsewhere:1"), 105, "options go before"),
                                 (("--sever", "elsewhere:1", "PUT", "k", "v"), 109, "--sever"),
                                 ((), 106, "clause is required")]:
        result = at(lab, "write", *words, check=False)
        assert (result.returncode, result.stdout) == (status, "") and cause in result.stderr
    assert lab.info(lab.primary())["keys"] == 0 and names(lab) == []
    assert at(lab, "read", "k" * 1025, check=False).returncode == 1
    lab.run("kill", "voters")
    for command in [("write", "--timeout", "200ms", "PUT", "k", "v"), ("read", "--timeout", "200ms", "k")]:
        assert at(lab, *command, check=False).returncode == 1


def test_a_write_whose_primary_dies_before_its_answer_is_applied_once(relayed):
    def on_request(link, data):
        link.is_doomed = ADD_TO_SUM in data
        return data

    def on_reply(link, data):
        if not (link.is_doomed and BINARY in data):
            return data
        lost.append(data)
        lab.run("kill", 0)
        link.cut()

    (lab, relay), lost = relayed, []
    relay.on_request, relay.on_reply = on_request, on_reply
    number = at(lab, "write", "--timeout", "60s", *FILL).stdout.removeprefix("Applied as write ")[:-2]
    assert RUN.unpack_from(lost[0], lost[0].index(BINARY))[2] == int(number)
    assert total(lab) == 250 and names(lab) == []


def test_an_unknown_outcome_is_told_apart_and_its_advice_stops_a_late_copy(relayed):
    (lab, relay), held = relayed, []
    relay.on_request = lambda link, data: held.append((link, data)) if ADD_TO_SUM in data else data
    result = at(lab, "write", "--timeout", "5s", *FILL, check=False)
    assert result.returncode == 4 and "unknown" in result.stderr
    at(lab, *result.stderr.split("`")[1].split()[1:])
    replies = []
    relay.on_reply = lambda link, data: replies.append(data)
    held[0][0].node.sendall(held[0][1])
    eventually(lambda: b"-FENCED" in b"".join(replies))
    assert total(lab) is None and names(lab) == []


def test_a_read_shows_a_write_that_the_named_replica_lacks(start_lab):
    lab = start_lab(5, settings={"timers.staleness": "10s", "timers.election": "30s"})
    lab.run("fault", "--to", 5, "--drop", 1)
    at(lab, "write", "PUT", "halt", "yes")
    assert at(lab, "read", "halt").stdout == '"halt" "yes"\n'


@pytest.mark.parametrize("write, command, shown", [("PUT halt yes", "read halt", '"halt" "yes"'),
                                                   ("LAYOUT limit:? INT", "layout show", "limit:? INT")])
def test_a_read_believes_no_primary_that_was_replaced(start_lab, write, command, shown):
    lab = start_lab(4, settings={"timers.staleness": "10s"})
    old = lab.primary()
    lab.converge(lab.client().call("PUT", "halt", "no"))
    others = [lab.client(node) for node in range(5) if node != old]
    servers = ",".join(lab.address(node) for node in sorted(range(5), key=lambda node: node != old))
    lab.run("partition", old)
    eventually(lambda: [node.call(*write.split()) for node in others
                        if node.info()["role"] == "primary"])
    assert tidecast(*command.split(), env={**os.environ, "TIDECAST_SERVER": servers}).stdout == shown + "\n"


def test_a_limited_user_needs_no_name_and_gets_no_other_users(secured_lab, files, tmp_path):  # noqa: F811
    def as_user(user, verb, *words):
        (tmp_path / user).write_text(SECRETS[user])
        return at(secured_lab, verb, "--user", user, "--password-file", tmp_path / user,
                  "--tls-ca", files["tls_certificate"], *words, check=False)

    assert as_user("gateway", "write", "PUT", "order:1", "x").returncode == 0
    assert as_user("desk", "write", "PUT", "acct:7:a", "y").returncode == 0
    assert as_user("branch", "read", "acct:7:a").stdout == '"acct:7:a" "y"\n'
    for refused in [as_user("gateway", "write", "PUT", "limit:7", "x"), as_user("branch", "read", "order:1"),
                    as_user("gateway", "write", "FORGET", f"tidecast-write-{'0' * 16}-desk"),
                    as_user("gateway", "write", "FORGET", f"tidecast-write-{'0' * 16}-a-gateway"),
                    as_user("branch", "write", "PUT", "acct:7:a", "z")]:
        assert refused.returncode == 1 and "NOPERM" in refused.stderr
