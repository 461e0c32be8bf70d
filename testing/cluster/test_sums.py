"""A relay flips a bit between a library and its node, and nothing wrong is stored or returned."""
import pytest

from harness import open_bug, tidecast
from relay import Relay
from resp_client import Client
from test_clients_network import Write, connect, relay, relayed  # noqa: F401 (fixtures)


def flip_once(relay, hook, right, wrong):  # noqa: F811
    """Returns the messages that it has changed."""
    changed = []

    def flip(_, data):
        if changed or right not in data:
            return data
        changed.append(data)
        return data.replace(right, wrong, 1)

    setattr(relay, hook, flip)
    return changed


def test_a_damaged_write_is_sent_again(relayed, relay):  # noqa: F811
    changed = flip_once(relay, "on_request", b"\x041000", b"\x049000")
    with connect(relay.address) as client:
        client.write(Write().put("limit", "1000"))
    assert changed and relayed.client().call("READ", "limit")[1] == b"1000"
    assert relayed.info(0)["damaged_requests"] == 1


@pytest.mark.parametrize("padding", [0, 250_000], ids=["small", "large"])
def test_a_damaged_reply_is_asked_for_again(relayed, relay, padding):  # noqa: F811
    value = b"1024" + b" " * padding
    relayed.converge(relayed.client().call("PUT", "limit", value))
    changed = flip_once(relay, "on_reply", b"\n1024", b"\n1025")
    with connect(relay.address, read_timeout=30) as client:
        assert client.read(*["limit"] * 6).values == [value] * 6 and changed


def test_a_damaged_row_is_imported_again(relayed, relay, tmp_path):  # noqa: F811
    (tmp_path / "rows.csv").write_text("key,value\nlimit,1000\n")
    changed = flip_once(relay, "on_request", b"\x041000", b"\x049000")
    tidecast("import", "--server", relay.address, "--rows", 1, tmp_path / "rows.csv")
    assert changed and relayed.client().call("READ", "limit")[1] == b"1000"


def test_a_stock_clients_damaged_write_is_not_stored(lab):
    with Relay(lab.node(lab.primary())["port"]) as route, Client(int(route.address.split(":")[1])) as stock:
        flip_once(route, "on_request", b"\n1000\r", b"\n9000\r")
        stock.call(*stock.once("desk", 1), "PUT", "limit", "1000")
        with open_bug("K991"):
            assert stock.call("READ", "limit")[1] != b"9000"
