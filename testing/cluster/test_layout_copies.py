"""A change of a layout is made once, and only by a client that could still write."""
from contextlib import suppress

import pytest

from harness import NEEDS_ROOT, eventually
from relay import Relay
from test_bulk import on
from test_clients_sites import ADD, connect, sites  # noqa: F401
from test_commands import refusal
from test_layouts import layouts, words
from test_sites import PROMOTE, site, start_sites  # noqa: F401
from tidecast import Client, Discarded, Error, Fenced, Unavailable, Write

FIRST, NEXT = "limit:? gross INT", "limit:? net INT gross INT"


class Holder(Relay):
    """Keeps back requests that change a layout, and loses their connections."""

    def __init__(self):
        super().__init__()
        self.count, self.held, self.replies, self.on_request = 1, [], {}, self._hold
        self.on_reply = lambda link, data: self.replies.setdefault(link, data) and data

    def _hold(self, link, data):
        if b"\r\nLAYOUT" not in data or len(self.held) >= self.count:
            return data
        self.held.append((link, data))
        link.cut()

    def deliver(self):
        """Returns once the node has answered them all."""
        assert self.held
        for link, data in self.held:
            self.replies.pop(link)
            link.node.sendall(data)
            eventually(lambda: link in self.replies)


@pytest.fixture
def relayed(start_lab):
    """A lab and its Holder, which every voter advertises, so that no library finds a way round."""
    with Holder() as relay:
        lab = start_lab(5, settings={f"{node}:clients.advertise": relay.address for node in range(5)})
        relay.port = lab.node(lab.primary())["port"]
        yield lab, relay


def declared(lab):
    return [line for line, state, _ in layouts(lab.client(patience=30)) if state == "active"]


@pytest.mark.parametrize("before", [[], [FIRST]])
def test_a_late_drop_leaves_the_next_layout_alone(relayed, before):
    lab, relay = relayed
    for layout in before:
        lab.client().declare(layout)
    with connect([relay.address], "migration") as client:
        client.drop_layout("limit:?")
        client.declare(*NEXT.split(" ", 1))
        relay.deliver()
    assert declared(lab) == [NEXT]


def test_a_late_declaration_does_not_undo_a_drop(relayed):
    lab, relay = relayed
    with connect([relay.address], "") as client:
        client.declare(*FIRST.split(" ", 1))
        on(lab, "layout", "drop", "limit:?")
        relay.deliver()
    assert declared(lab) == []


def test_a_drop_that_was_given_up_is_not_made_after_later_calls(relayed):
    lab, relay = relayed
    lab.client().declare(FIRST)

    def answer_to(call, *arguments):
        with suppress(Unavailable):
            return call(*arguments)

    relay.count = 10**6
    with Client([relay.address], name="migration", timeout=1) as client:
        while not relay.held:
            assert answer_to(client.drop_layout, "limit:?") is None
        relay.count = 0
        eventually(lambda: answer_to(client.declare, *FIRST.split(" ", 1)))
        relay.deliver()
        client.submit(Write().put("other", "1"))
        eventually(lambda: answer_to(client.next))
        assert client.last_request() == 1
    assert declared(lab) == [FIRST]


def test_a_command_older_than_a_drop_changes_nothing_at_any_primary(lab):
    client = lab.client(patience=30)
    first = client.call("LAYOUT", *words(FIRST))
    assert "needs a number" in refusal(client, *words("LAYOUT DROP limit:?"))
    assert "no write has had" in refusal(client, "LAYOUTAFTER", first + 1000, "DROP", "limit:?")
    drop = ("LAYOUTAFTER", first, "DROP", "limit:?")
    dropped = client.call(*drop)
    lab.run("kill", lab.primary())
    client = lab.client(patience=30)
    assert client.call(*drop) >= dropped
    for copy in (["LAYOUT"], ["LAYOUTAFTER", dropped - 1, "DECLARE"]):
        assert "has been dropped" in refusal(client, *copy, *words(FIRST))
    client.call("LAYOUTAFTER", dropped, "DECLARE", *words(NEXT))
    assert "has been dropped" in refusal(client, *drop)
    client.call("LAYOUT", *words(NEXT))  # It changes nothing, so a program may send it at each start.
    assert declared(lab) == [NEXT]
    assert "dropped" not in on(lab, "export", "-").stdout


def test_a_claim_that_passes_to_another_fences_a_change(lab):
    lab.client().declare(FIRST, "n INT")
    with connect([lab.address(0)], "desk") as old, connect([lab.address(0)], "desk") as new:
        old.write(ADD)
        new.declare("n", "INT")  # That takes no name, and no request number.
        old.declare("more", "INT")
        old.write(ADD)
        assert old.last_request() == 2
        new.write(ADD)
        for change in (lambda: old.drop_layout("limit:?"), lambda: old.declare("other", "INT")):
            with pytest.raises(Fenced):
                change()
    assert declared(lab) == [FIRST, "n INT", "more INT"]


@NEEDS_ROOT
def test_a_client_whose_write_was_lost_changes_no_layout(sites):  # noqa: F811
    old, new, link, servers = sites
    with connect(servers, "desk") as client:
        assert client.wait_remote(client.write(ADD), 30)
        link("cut")
        client.write(ADD)
        old.run("kill", "all")
        site(new, *PROMOTE)
        for change in (lambda: client.declare("other", "INT"), lambda: client.drop_layout("java")):
            with pytest.raises(Discarded):
                change()
    assert declared(new) == ["n INT", "java INT"]


def test_no_pattern_is_taken_for_other_words(start_lab):
    lab, copy = start_lab(5), start_lab(5)
    patterns = ["drop", "ADOPT", "claim", "LAYOUT", "#tag:?"]
    with connect([lab.address(0)], "") as client:
        with pytest.raises(Error, match="has a space"):
            client.declare("limit desk", "INT")
        for pattern in patterns:
            client.declare(pattern, "n INT")
    on(copy, "layout", "declare", "--file", "-", input=on(lab, "layout", "show").stdout)
    assert declared(lab) == declared(copy) == [f"{pattern} n INT" for pattern in patterns]


def fill(client):
    for size in (100_000, 1000, 0):
        assert client.pipeline(("PUT", f"{size}:{n}", bytes(size)) for n in range(200))[-1].code == "FULL"


def test_a_drop_on_a_full_table_is_made_whole_or_not_at_all(start_lab):
    client = start_lab(4, memory="8MiB").client(patience=30)
    client.declare("a:? INT")
    fill(client)
    before = client.call("LAYOUTS")
    assert refusal(client, "LAYOUTAFTER", before[0], "DROP", "a:?").startswith("FULL")
    assert client.call("LAYOUTS")[1:] == before[1:]
    client.call("REMOVE", "100000:0")
    client.call("WRITE", "PUTINT", "a:1", 1, "REMOVE", "a:1")
    client.declare("DROP a:?")
    assert layouts(client) == []


def test_only_a_drop_changes_its_mark(start_lab, tmp_path):
    lab = start_lab(5, settings={"find.patterns": ["?:*"]})
    client = lab.client(patience=30)
    drop = ("LAYOUTAFTER", client.declare(FIRST), "DROP", "limit:?")
    client.call(*drop)
    client.declare(NEXT)
    [mark] = [key.decode() for key in client.call("FIND", "?:*", "tidecast")[2::2] if b"dropped" in key]
    for write in ("REMOVE {}", "PUT {} x", "PATCH {} 0 x", "DEFAULT {} x", "PUTINT {} 1"):
        assert "only LAYOUT changes" in refusal(client, "WRITE", *words(write.format(mark)))
    assert "keeps for itself" in refusal(client, "LAYOUT", mark.replace("tidecast", "?"), "INT")
    rows = tmp_path / "rows.csv"
    rows.write_text(f"key,value\n{mark},x\nother,y\n")  # As in an export of 0.9.0.
    before = client.call("READ", mark)[1]
    on(lab, "import", rows, "--rows", 2)
    assert client.call("READ", mark, "other")[1:] == [before, b"y"]
    assert "has been dropped" in refusal(client, *drop)
    assert declared(lab) == [NEXT]
