"""Groups of keys on a running cluster, through FIND and each library."""
import os
import random
import threading
from contextlib import contextmanager

import pytest

from cluster import Cluster, appliers
from callers import c_client, c_find
from harness import eventually, run, tidecast
from resp_client import ReplyError
from test_bindings import WITH_LIBRARY, build_c, build_java
from tidecast import Client, Reader, Refused

POSITIONS, HOLDERS = "pos:?:*", "pos:*:?"
PATTERNS = f'["{POSITIONS}", "{HOLDERS}"]'


def local_reader(lab, node, patience=60):
    return Reader(lab.node(node)["table"], patience=patience)


class Book:
    """Writes to a lab, and keeps what it must then hold."""

    def __init__(self, lab):
        self.lab, self.values, self.number, self._dice = lab, {}, 0, random.Random(1)

    def write(self, changes):
        """A value of None removes its key."""
        commands = [("REMOVE", key) if value is None else ("PUT", key, value) for key, value in changes]
        with self.lab.client() as primary:
            self.number = max(primary.pipeline(commands))
        self.values = {key: value for key, value in {**self.values, **dict(changes)}.items()
                       if value is not None}

    def churn(self, count=3000):
        dice = self._dice
        self.write([(b"pos:%d:%d" % (40 ** dice.random(), 300 ** dice.random()),
                     dice.randbytes(dice.randrange(40)) if dice.random() < 0.6 else None)
                    for _ in range(count)])

    def group(self, index, part):
        return sorted(pair for pair in self.values.items() if pair[0].split(b":")[index] == part)

    def compare(self, *nodes):
        for node in nodes:
            with local_reader(self.lab, node) as reader, self.lab.client(node, patience=20) as client:
                for index, pattern in enumerate((POSITIONS, HOLDERS), 1):
                    for part in (b"%d" % number for number in range(41)):
                        wanted = self.group(index, part)
                        assert [*reader.find(pattern, part, after=self.number).members.items()] == wanted
                        reply = client.call("FIND", "AFTER", self.number, pattern, part)
                        assert reply[1:] == [0, *(word for pair in wanted for word in pair)]


def refusal(client, *words):
    with pytest.raises(ReplyError) as raised:
        client.call("FIND", *words)
    return str(raised.value)


def restart(lab, node, *settings, how="stop"):
    lab.run(how, node)
    lab.run("start", node, *(f"--set={setting}" for setting in settings))
    lab.run("wait", node)


def test_groups_last_through_restarts_a_fail_over_and_a_lost_file(start_lab):
    lab = start_lab(5, settings={"find.patterns": PATTERNS, **appliers({1: 2, 5: 3})})
    book = Book(lab)
    book.churn()
    book.compare(0, 1, 5)

    restart(lab, 5)
    eventually(lambda: "took its table back" in lab.log(5))
    book.churn()
    book.compare(5)
    restart(lab, 5, how="kill")
    book.compare(5)

    os.unlink(table := lab.node(5)["table"])
    book.churn()
    eventually(lambda: os.path.exists(table))
    restart(lab, lab.primary(), how="kill")
    book.compare(0, 1, 5)
    lab.converge(book.number)


def test_a_deposed_primary_takes_its_changes_to_groups_back(start_lab):
    lab = start_lab(settings={"find.patterns": PATTERNS})
    book, old = Book(lab), lab.primary()
    book.churn()
    writer = lab.client(old)
    lab.run("partition", old)
    with pytest.raises(ReplyError, match="UNKNOWN|NOTPRIMARY"):
        writer.call("WRITE", "PUT", "pos:1:new", "v", "REMOVE", book.group(1, b"1")[0][0])
    Cluster(lab).await_primary([node for node in range(5) if node != old])
    lab.run("heal")
    book.compare(old)


def test_a_damaged_group_is_refused_until_its_node_has_reloaded(start_lab):
    cluster = Cluster(lab := start_lab(5, settings={"5:find.patterns": PATTERNS}))
    book = Book(lab)
    book.write([(b"pos:1:2", b"a"), (b"pos:needle:3", b"b")])
    book.compare(5)
    cluster.damage(5, b"3\0needle:")  # As the group of that instrument's holders has it.
    book.compare(5)
    assert "UNSOUND" in lab.log(5)


def test_a_node_without_the_pattern_or_the_room_says_so(start_lab):
    lab = start_lab(5, settings={"5:find.patterns": PATTERNS, "5:find.memory": "64KiB"})
    book = Book(lab)
    book.write([(b"pos:1:%d%b" % (number, b"." * 100), b"") for number in range(900)])
    lab.read(5, "any", after=book.number)
    assert refusal(lab.client(4, patience=20), POSITIONS, 1).startswith("NOINDEX no_pattern")
    assert refusal(lab.client(5, patience=20), POSITIONS, 1).startswith("NOINDEX no_room")
    for node, reason in ((4, "no_pattern"), (5, "no_room")):
        with local_reader(lab, node) as reader, Client([lab.address(node)], patience=20) as client:
            for source in (reader, client):
                with pytest.raises(Refused, match=reason):
                    source.find(POSITIONS, "1")
    info = lab.info(5)
    assert int(info["find_memory_used"]) >= int(info["find_memory"]) == 65536 and int(info["find_overflows"])
    eventually(lambda: "find.memory" in tidecast("status", "--server", lab.address(0), check=False).stdout)

    restart(lab, 5, "find.memory=1MiB")
    restart(lab, 4, f"find.patterns={PATTERNS}")
    book.compare(4, 5)
    lab.converge(book.number)


def test_pages_large_values_and_wrong_requests(start_lab):
    lab = start_lab(settings={"find.patterns": PATTERNS})
    book = Book(lab)
    book.write([(b"pos:1:%d" % number, b"%4000d" % number) for number in range(1000)]
               + [(b"pos:%d:x" % number, b"v") for number in range(100, 2600)])
    book.compare(0, 1)
    clients, cursor, keys = [lab.client(node, patience=20) for node in range(3)], "", []
    for client, has_more in zip(clients, (1, 1, 0)):
        _, more, *pairs = client.call("FIND", "AFTER", book.number, "FROM", cursor, HOLDERS, "x")
        keys, cursor = keys + pairs[::2], pairs[-2]
        assert more == has_more
    assert keys == [key for key, _ in book.group(2, b"x")]

    for words, complaint in [((POSITIONS,), "one part for each"), ((POSITIONS, 1, "AFTER", 1), "any options"),
                             ((POSITIONS, "1:2"), "colon"), (("pos*",), "stand alone"),
                             (("FROM", "pos:2:1", POSITIONS, 1), "BADCURSOR"),
                             (("AFTER", "x", POSITIONS, 1), "sequence number")]:
        assert complaint in refusal(clients[1], *words)
    number = lab.client().call("PUT", "tidecast:import", "loading 1")
    assert refusal(clients[1], "AFTER", number, POSITIONS, 2).startswith("STALE importing")


def test_a_login_finds_only_groups_that_it_may_read_whole(start_lab, tmp_path):
    lab = start_lab(5, settings={"5:find.patterns": PATTERNS})
    number = lab.client().call("WRITE", "PUT", "pos:7:a", "mine", "PUT", "pos:70:a", "theirs")
    (passwords := tmp_path / "users").touch(0o600)
    passwords.write_text("desk read r-5d1c07e2 read=pos:7:*\n")
    lab.run("stop", 5)
    lab.run("start", 5, f"--set=clients.passwords_file={passwords}")
    desk = eventually(lambda: lab.client(5))
    desk.call("AUTH", "desk", "r-5d1c07e2")
    desk.call("PATIENCE", 20_000_000)
    assert desk.call("FIND", "AFTER", number, POSITIONS, 7)[1:] == [0, b"pos:7:a", b"mine"]
    assert refusal(desk, POSITIONS, 70).startswith("NOPERM")
    assert refusal(desk, HOLDERS, "a").startswith("NOPERM")
    assert "BADCURSOR" in refusal(desk, "FROM", "pos:70:", POSITIONS, 7)


def test_each_library_reaches_the_one_node_with_the_pattern(start_lab, tmp_path):
    lab = start_lab(6, settings={"6:find.patterns": PATTERNS, "clients.patience": "20s"})
    book = Book(lab)
    book.write([(b"pos:%04d:x" % number, b"%04d" % number) for number in range(2500)])
    lab.read(6, "any", after=book.number)
    servers = [lab.address(node) for node in range(7)]
    with Client(servers, patience=20) as client:
        first = client.find(HOLDERS, "x")
        second = client.find(HOLDERS, "x", cursor=first.cursor)
        assert [*first.members.items(), *second.members.items()] == book.group(2, b"x")[:2000]
    for program in (build_c(tmp_path, "finds"), build_java(tmp_path, "Finds")):
        output = run(*program, ",".join(servers), lab.node(6)["table"], env=WITH_LIBRARY).stdout
        assert output == "2500 keys in 3 pages, no_pattern\n" * 2


@contextmanager
def python_finder(servers):
    with Client(servers, silence=30) as client:
        yield lambda: [word for pair in client.find(HOLDERS, "x").members.items() for word in pair]


@contextmanager
def c_finder(servers):
    client = c_client(servers, silence_ms=30_000)
    yield lambda: c_find(client, HOLDERS, b"x")


@pytest.mark.parametrize("finder", [python_finder, c_finder])
def test_the_one_node_with_the_pattern_may_be_slow_and_is_missed_when_gone(start_lab, finder):
    lab = start_lab(5, settings={"5:find.patterns": PATTERNS, "clients.patience": "20s"})
    lab.read(5, "any", after=lab.client().call("PUT", "pos:1:x", "v"))
    with finder([lab.address(5), lab.address(0)]) as find:
        lab.run("pause", 5)
        (waking := threading.Timer(0.5, lab.run, ["resume", 5])).start()
        assert find() == [b"pos:1:x", b"v"]
        waking.join()
        lab.run("kill", 5)
        with pytest.raises(Refused, match="unreachable"):
            find()


@pytest.mark.parametrize("patterns, complaint", [
    ('["pos:?:*", "pos*"]', 'in "pos*", each ? or * must stand alone'), ('"pos:?:*"', "must be a list"),
    ('["pos:?"]', "needs a *"), ('["a:*", "a:*"]', "twice")])
def test_the_check_refuses_a_malformed_pattern(tmp_path, patterns, complaint):
    (config := tmp_path / "node.toml").write_text(f"node = 5\nfind.patterns = {patterns}\n")
    result = tidecast("serve", "--check", "--config", config, check=False)
    assert result.returncode != 0 and "find.patterns" in result.stderr and complaint in result.stderr
