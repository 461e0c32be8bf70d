"""No answer's meaning rests on what a stock client's pool or reconnection changes in silence."""
import pytest
import redis

from harness import NEEDS_ROOT, eventually
from relay import Relay
from resp_client import as_part, encode, ticketed
from test_sites import error_of, put_at_both, site, start_sites  # noqa: F401


def stock_client(lab, node=None, **options):
    return redis.Redis(port=lab.node(lab.primary() if node is None else node)["port"], **options)


def test_a_held_exec_is_not_applied_after_its_copy_was_unknown(lab):
    """K2101."""
    held, replies, officer = [], [], lab.client(patience=10)

    def hold_exec(link, data):
        if not held and data.endswith(encode("EXEC")):
            held.append(link)
            return data.removesuffix(encode("EXEC"))
        return data

    with Relay(lab.node(lab.primary())["port"]) as relay:
        relay.on_request, relay.on_reply = hold_exec, lambda link, data: replies.append(data)
        transaction = [("MULTI",), as_part((*officer.ticket(), "PUT", "limit", "raised")), ("EXEC",)]
        first = redis.Connection(port=int(relay.address.split(":")[1]))
        first.send_packed_command([b"".join(encode(*words) for words in transaction)])
        eventually(lambda: b"QUEUED" in b"".join(replies))
        assert officer.pipeline(transaction)[-1].code == "UNKNOWN"
        officer.call("PUT", "limit", "lowered")
        held[0].node.sendall(encode("EXEC"))
        eventually(lambda: not b"".join(replies).endswith(b"QUEUED\r\n"))
    assert officer.call("READ", "limit")[1] == b"lowered"


@pytest.mark.parametrize("giver", ["primary", "standby"])
def test_a_held_write_is_not_applied_when_its_node_is_primary_again(lab, giver):
    """K2101, K2360. Its copy went to another primary, which could not revoke it."""
    def hand_over(node):
        eventually(lambda: lab.client().call("HANDOVER", node) == node)
        eventually(lambda: lab.client(node).call("PUT", "open", node))

    home = lab.primary()
    first = lab.client(home)
    ticket = first.ticket()
    hand_over((home + 1) % 5)
    if giver == "standby":
        eventually(lambda: first.info()["primary"] == lab.address((home + 1) % 5))
        ticket = lab.client(home).ticket()
    write = (*ticket, "PUT", "limit", "raised")
    assert lab.client().pipeline([write])[0].code == "UNKNOWN"
    lab.client().call("PUT", "limit", "lowered")
    hand_over(home)
    assert getattr(first.pipeline([write])[0], "code", None) == "NOTPRIMARY"
    assert lab.client(patience=10).call("READ", "limit")[1] == b"lowered"


@NEEDS_ROOT
def test_a_held_write_is_not_applied_when_its_site_is_live_again(start_sites):  # noqa: F811
    """K2376. Its copy went to the other site, which could not revoke it."""
    home, other, _ = start_sites()
    first = home.client()
    write = (*first.ticket(), "PUT", "limit", "raised")
    site(home, "switch")
    put_at_both(other, "open")
    assert error_of(other.client(), *write).startswith("UNKNOWN SPENT")
    put_at_both(other, "limit", "lowered")
    site(other, "switch")
    put_at_both(home, "open")
    assert error_of(first, *write).startswith("NOTPRIMARY")
    assert home.client(patience=10).call("READ", "limit")[1] == b"lowered"


def test_a_stock_client_learns_whether_its_copy_has_spent_the_ticket(lab):
    """K2390. Another node can revoke nothing at the primary, so it must not say that it has."""
    primary = lab.primary()
    ticket = lab.client().ticket()
    for node in ((primary + 1) % 5, 5):
        with pytest.raises(redis.ResponseError, match="^UNKNOWN (?!SPENT).*spend the ticket at the primary"):
            stock_client(lab, node).execute_command(*ticket, "PUT", "limit", "raised")
    with pytest.raises(redis.ResponseError, match="^GUARD"):
        stock_client(lab).execute_command(*ticket, "EXISTS", "limit")
    for late in (ticket, lab.client(5).ticket()):
        with pytest.raises(redis.ResponseError, match="^UNKNOWN SPENT"):
            stock_client(lab).execute_command(*late, "PUT", "limit", "raised")
    assert lab.client(patience=10).call("READ", "limit")[1] is None


def test_a_new_connection_tells_a_skip_and_keeps_the_settings_in_its_name(lab):
    """K2104, K2105"""
    stock, named = stock_client(lab), stock_client(lab, client_name="desk+explain+ages")
    number, skipped = stock.execute_command(*ticketed(stock, "IF", 1, "EXISTS", "none", "PUT", "k", "v"))
    assert skipped == 1
    strict = stock_client(lab, 5, client_name="desk+maxage=1")

    def is_too_old():
        try:
            strict.execute_command("READ", "k")
        except redis.ResponseError as error:
            return "STALE max_age" in str(error)
        return False

    for _ in range(2):
        with pytest.raises(redis.ResponseError, match=f"GUARD 0 missing {number} key=none"):
            named.execute_command("WRITE", "EXISTS", "none")
        named.execute_command("PATIENCE", 30_000_000)
        assert len(named.execute_command("READ", "k")) == 3
        eventually(is_too_old)
        named.connection_pool.disconnect()
        strict.connection_pool.disconnect()
    with pytest.raises(redis.ResponseError, match=r"\+maxage=1000"):
        stock.execute_command("MAXAGE", 1000)


@pytest.mark.parametrize("name", ["desk", "desk+bytes"])
def test_consumers_that_share_a_pool_cannot_take_each_others_places(lab, name):
    """K2103."""
    stock = stock_client(lab, client_name=name)
    cursor = stock.execute_command("CHANGES", "NOW")[0]
    number = lab.client().call("PUT", "k", "v")
    stock.execute_command("CHANGES", "NOW")
    with pytest.raises(redis.ResponseError, match="cursor"):
        stock.execute_command("CHANGES", "NEXT")
    assert stock.execute_command("CHANGES", cursor, "WAIT", 30_000)[2][0][0] == number
