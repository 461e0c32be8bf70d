"""Every kind of consumer, through every kind of change to the nodes. Each must be served in time, and never
by a stranger. Each client makes only its own kind of call, since mixed calls teach it and hide faults."""
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from callers import CALLERS, KEY, PATTERN, Client, unless_refused
from cluster import STEADY
from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast
from relay import Relay
from sums import forged
from test_sites import put_at_both, site, start_sites, status  # noqa: F401

pytestmark = NEEDS_ROOT

SETTINGS = {**STEADY, "find.patterns": f'["{PATTERN}"]'}
DRILL = b"drill"
CHECKUP = 2  # How often a client asks about the nodes, on a connection that stays open.


class Table:
    """A consumer is a function that says whether it has been served as far as a write's number and value."""

    def __init__(self, folder, stack):
        self.folder, self.stack, self.consumers, self.round = folder, stack, {}, 0

    def relay(self, lab, node):
        return self.stack.enter_context(Relay(lab.node(node)["port"]))

    def add_all(self, servers, seed):
        """Half of each kind has `servers` in the opposite order."""
        servers = random.Random(seed).sample(servers, len(servers))
        for order, listed in enumerate((servers, servers[::-1])):
            for language, make in CALLERS.items():
                for kind in (self.read, self.find, self.write, self.wait):
                    name = f"{kind.__name__}-{language}-{order}"
                    self.consumers[name] = kind(make(listed, name), name)
            for kind in (self.feed, self.mirror, self.new_mirror):
                self.consumers[f"{kind.__name__}-{order}"] = kind(Client(listed, timeout=20))
            for kind in (self.archive, self.backup, self.changes, self.status):
                name = f"{kind.__name__}-{order}"
                self.consumers[name] = kind(("--server", ",".join(listed)), self.folder / name)

    def drop(self, *kinds):
        self.consumers = {name: each for name, each in self.consumers.items() if not name.startswith(kinds)}

    def expect_service(self, lab):
        self.lab, self.round = lab, self.round + 1
        value = b"round-%d" % self.round
        number = eventually(lambda: lab.client().call("PUT", KEY, value))

        def trouble(name):
            try:
                eventually(lambda: unless_refused(self.consumers[name])(number, value), 30)
            except Exception as error:
                return f"{name}: {error}"

        with ThreadPoolExecutor(len(self.consumers)) as pool:
            troubles = [*filter(None, pool.map(trouble, self.consumers))]
        assert not troubles, "\n".join(troubles)

    @staticmethod
    def shows(look):
        def consumer(_, value):
            assert (seen := look()) != DRILL, "a stranger served it"
            return seen == value

        return consumer

    def read(self, caller, _):
        return self.shows(caller.read)

    def find(self, caller, _):
        return self.shows(caller.find)

    def write(self, caller, name):
        return lambda *_: caller.write() == self.lab.client().call(
            "RECEIPT", name, self.lab.client().call("LASTONCE", name))

    def wait(self, caller, _):
        return lambda number, _: caller.wait(number)

    def feed(self, client):
        feed = self.stack.enter_context(client.changes(KEY))
        return self.shows(lambda: (write := feed.next(0)) and write.changes[0].data)

    def mirror(self, client):
        mirror = self.stack.enter_context(client.mirror(KEY, staleness=5))
        return self.shows(lambda: mirror.read(KEY).values[0])

    def new_mirror(self, client):
        def look():
            with client.mirror(KEY, staleness=5) as mirror:
                return mirror.read(KEY).values[0]

        return self.shows(look)

    def archive(self, servers, path):
        reports = path.with_suffix(".reports")
        with reports.open("w") as output:
            process = subprocess.Popen([TIDECAST, "archive", path, *servers, "--report-every", "200ms"],
                                       stdout=output)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return lambda number, _: any(json.loads(line)["archived_seq"] >= number
                                     for line in reports.read_text().split("\n")[:-1])

    def backup(self, servers, path):
        return lambda *_: not tidecast("backup", path, "--force", *servers, check=False).returncode

    def changes(self, servers, _):
        def consumer(number, value):
            done = tidecast("changes", "--from", number, *servers, check=False)
            return not done.returncode and value.decode() in done.stdout

        return consumer

    def status(self, servers, _):
        def consumer(*_):
            shown = json.loads(tidecast("status", "--json", *servers, check=False).stdout or "{}")
            return shown.get("cluster_id") == status(self.lab)["cluster_id"]

        return consumer


COMMANDS = ("backup", "changes", "status")  # Each run knows only the servers that it is given.


@pytest.fixture
def sites(start_sites):  # noqa: F811
    return start_sites(settings=SETTINGS)


@pytest.fixture
def table(sites, tmp_path):
    with ExitStack() as stack:
        yield Table(tmp_path, stack)


@pytest.mark.parametrize("fault", ["stop", "pause"])
def test_a_listed_node_fails(sites, table, fault):
    live, warm, _ = sites
    table.add_all([live.address(5), warm.address(5)], fault)
    table.expect_service(live)
    table.drop(*COMMANDS)
    live.run(fault, 5)
    table.expect_service(live)


def test_a_listed_node_refuses_the_login(sites, table):
    live, warm, _ = sites
    stale = table.relay(live, 5)
    table.add_all([stale.address, live.address(0), warm.address(5)], "login")
    table.expect_service(live)
    stale.on_request = lambda link, data: link.client.sendall(
        forged(b"-WRONGPASS invalid username-password pair\r\n", data))
    stale.cut()
    table.expect_service(live)


def test_all_voters_get_new_addresses(sites, table):
    """The last one dies as primary, so only what the consumers learned before then can help them."""
    live, _, _ = sites
    routes = {}

    def move(voter):
        live.run("stop", voter)
        if old := routes.get(voter):
            old.port = None
        routes[voter] = table.relay(live, voter)
        live.run("start", voter, "--set", f"clients.advertise={routes[voter].address}")
        live.run("wait", "all")

    for voter in range(5):
        move(voter)
    primary = live.primary()
    eventually(lambda: {route.address for route in routes.values()} <= {
        node["address"] for node in json.loads(
            tidecast("status", "--json", "--server", live.address(primary)).stdout)["nodes"]})
    table.add_all([routes[primary].address], "voters")
    table.expect_service(live)
    table.drop(*COMMANDS, "new_mirror")
    for voter in set(range(5)) - {primary}:
        move(voter)
    time.sleep(CHECKUP)
    for _ in range(3):  # A feed's question goes out after one reply, and is answered before the third.
        table.expect_service(live)
    routes[primary].port = None
    live.run("kill", primary)
    table.expect_service(live)


def test_a_switch(sites, table):
    live, warm, _ = sites
    table.add_all([live.address(5), warm.address(5)], "switch")
    table.expect_service(live)
    site(live, "switch")
    table.expect_service(warm)
    table.drop(*COMMANDS)
    warm.run("stop", 5)
    table.expect_service(warm)


def test_a_promotion_beside_a_closed_site(start_sites, tmp_path):  # noqa: F811
    live, warm, link = start_sites(strict="yes", settings=SETTINGS)
    with ExitStack() as stack:
        table = Table(tmp_path, stack)
        table.add_all([lab.address(node) for lab in (live, warm) for node in (3, 4, 5)], "promotion")
        table.expect_service(live)
        put_at_both(live, "last")
        table.drop("wait", "archive")  # The new site has no partner, and needs an archive of its own.
        link("cut")
        site(warm, "promote")
        table.expect_service(warm)


def test_a_drill_takes_a_listed_address(sites, table, start_lab):
    live, _, _ = sites
    drill, listed = start_lab(5, settings=SETTINGS), table.relay(live, 5)
    drill.client().pipeline([("PUT", KEY, DRILL)] * 1000)  # So that no client's number is too high for it.
    table.add_all([listed.address, live.address(0), live.address(1)], "drill")
    table.expect_service(live)
    listed.port = drill.node(5)["port"]
    listed.cut()
    table.expect_service(live)

    table.drop(*COMMANDS)
    live.run("kill", "voters")
    asked = len(listed.links)
    eventually(lambda: len(listed.links) > asked + 30)
    live.run("start", "voters")
    table.expect_service(live)
