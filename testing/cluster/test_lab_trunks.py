"""Three labs, each in a namespace that stands for a machine, joined in a chain by VXLAN links."""
import json
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import SMALL_BUFFER, STEADY
from harness import NEEDS_ROOT, TIDECAST, eventually, run, tidecast

pytestmark = NEEDS_ROOT


class Machine:
    """A network namespace that lasts as long as the process that holds it."""

    def __init__(self, number):
        self.host = f"192.0.2.{number + 1}"
        self.trunks = []
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.enter = ("nsenter", "--target", str(self.holder.pid), "--net")

    def run(self, *command):
        return run(*self.enter, *command).stdout

    def ip(self, command):
        return self.run("ip", *command.split())

    def add_trunk(self, number, other):
        name = f"trunk{number}"
        self.ip(f"link add {name} type vxlan id {number} remote {other.host} dstport 4789 dev wire")
        self.ip(f"link set {name} addrgenmode none")
        self.ip(f"link set {name} up")
        self.trunks += ["--trunk", name]

    def bytes_sent(self, interface):
        return json.loads(self.ip(f"-json -stats link show {interface}"))[0]["stats64"]["tx"]["bytes"]

    def limit(self, bytes_per_second):
        """Frames and catch-up connections then reach it through one queue, which drops what does not fit."""
        self.network.run("tc", "qdisc", "replace", "dev", self.port, "root", "tbf",
                         "rate", f"{bytes_per_second}bps", "burst", "64kb", "latency", "40ms")

    def drops(self):
        queue, = json.loads(self.network.run("tc", "-json", "-stats", "qdisc", "show", "dev", self.port))
        return queue["drops"]

    def applied(self, node):
        return int(self.call(node, "STATEHASH")[0])

    def is_serving(self):
        return all(node["serving"] for node in self.lab.status()["nodes"])

    def call(self, node, *words):
        if words[0] == "PUT":
            words = "WRITE", "TICKET", *self.call(node, "TICKET"), *words
        return self.run("redis-cli", "-p", self.lab.node(node)["port"], *words).split()


@pytest.fixture
def machines():
    network, *machines = everything = [Machine(number) for number in range(-1, 3)]
    network.ip("link add network up type bridge")
    for number, machine in enumerate(machines):
        machine.network, machine.port = network, f"wire{number}"
        network.ip(f"link add {machine.port} type veth peer name wire netns {machine.holder.pid}")
        network.ip(f"link set {machine.port} up master network")
        machine.ip("link set lo up")
        machine.ip("link set wire up")
        machine.ip(f"address add {machine.host}/24 dev wire")
    for number, (left, right) in enumerate(zip(machines, machines[1:]), 1):
        left.add_trunk(number, right)
        right.add_trunk(number, left)
    yield machines
    for machine in everything:
        machine.holder.communicate()


@pytest.fixture
def start_labs(machines, new_lab, tmp_path):
    def start(*placement, settings=None, open_to_clients=False):
        key = tmp_path / "cluster.key"
        tidecast("keygen", key)
        for machine, nodes in zip(machines, placement):
            machine.lab = new_lab(program=(*machine.enter, TIDECAST))
            clients = ["--client-host", machine.host] if open_to_clients else []
            machine.lab.up(None, *machine.trunks, *clients, "--nodes", nodes, "--key-file", key,
                           "--catchup-host", machine.host, "--no-wait", settings=settings)
        for machine in machines:
            machine.lab.run("wait", "all")
        return machines

    return start


def test_labs_on_three_machines_form_one_cluster(start_labs):
    first, middle, last = start_labs("0-1", "2-3,5", "4,6")
    assert first.lab.primary() == 0

    def bytes_sent():
        """Away from the primary on each link, then towards it."""
        ends = (first, "trunk1"), (middle, "trunk2"), (middle, "trunk1"), (last, "trunk2")
        return [machine.bytes_sent(trunk) for machine, trunk in ends]

    tickets = first.call(0, "TICKET", 20)
    before = bytes_sent()
    value = "x" * 100_000
    # With one program, since heartbeats and confirmations count too, and in 15 s would pass for a copy.
    writes = "".join(f"WRITE TICKET {ticket} PUT {number} {value}\n" for number, ticket in enumerate(tickets))
    port = first.lab.node(0)["port"]
    sequence = run(*first.enter, "redis-cli", "-p", port, input=writes).stdout.split()[-1]
    eventually(lambda: last.call(6, "READAFTER", sequence, 19) == [sequence, value])
    copies = [(later - earlier) // (20 * len(value)) for earlier, later in zip(before, bytes_sent())]
    assert copies == [1, 1, 0, 0], "each frame crosses each link once, and never comes back"

    # Only other machines can give the snapshot.
    last.lab.run("wipe", "all")
    last.lab.run("start", 6)
    eventually(lambda: last.call(6, "READAFTER", sequence, 0) == [sequence, value])

    last.lab.run("fault", "--from", 0, "--drop", 1)
    eventually(lambda: last.call(6, "READ", 0)[0] == "STALE")
    last.lab.run("heal")
    last.lab.run("wait", 6)

    last.lab.down()
    eventually(lambda: sorted(link["ifname"] for link in json.loads(last.ip("-json link"))) ==
               ["lo", "trunk2", "wire"])


@pytest.fixture
def open_labs(machines, start_labs, tmp_path):
    """Labs that take clients from the other machines. Gives the options that name each node, and log in."""
    users, password, certificate, key = (tmp_path / name for name in ("users", "password", "cert", "key"))
    users.touch(0o600)
    users.write_text("desk write w-5d1c07e2\n")
    password.write_text("w-5d1c07e2\n")
    hosts = ",".join(f"IP:{machine.host}" for machine in machines)
    run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=node",
        "-addext", f"subjectAltName={hosts}", "-keyout", key, "-out", certificate)
    secured = {"clients.passwords_file": users,
               "clients.tls_certificate": certificate, "clients.tls_key": key}
    start_labs("0", "1-2,5", "3-4,6", settings=secured, open_to_clients=True)
    servers = ["--server={host}:{port}".format(**node)
               for machine in machines for node in machine.lab.status()["nodes"]]
    return servers, ("--user", "desk", "--password-file", password, "--tls-ca", certificate)


def test_the_benchmark_writes_and_checks_the_nodes_of_three_machines(machines, open_labs):
    servers, login = open_labs
    load = ("--keys", 2000, "--writes", 2000, "--reads", 2000, "--seconds", 1, "--via", "resp")
    report = json.loads(machines[-1].run(TIDECAST, "bench", *servers, *login, *load, "--json"))
    assert report["writes_per_s"] > 0 and report["reads_per_s"] > 0 and report["wrong_answers"] == 0


def test_the_recorder_follows_the_primary_to_another_machine(machines, open_labs, tmp_path):
    (first, middle, last), (servers, login) = machines, open_labs

    def status():
        return json.loads(last.run(TIDECAST, "status", servers[-1], "--json", *login))

    history = tmp_path / "history"
    with ThreadPoolExecutor() as pool:
        recorder = pool.submit(last.run, TIDECAST, "torture", "record", *servers, *login, "--seconds", 6,
                               "--seed", 5, "--writes", 2000, "--recovery", "60s", "--out", history)
        eventually(lambda: status()["applied_seq"] > 500)
        first.lab.run("kill", 0)
        eventually(lambda: any(node["role"] == "primary" for machine in (middle, last)
                               for node in machine.lab.status()["nodes"]))
        first.lab.run("start", 0)
    verdict = tidecast("torture", "check", history).stdout
    assert "Every promise held" in verdict and recorder.result().endswith(verdict)
    assert int(re.search(r"(\d+) primaries", verdict)[1]) > 1


# About 2 MB/s, so that an outage spans twice the retransmit buffer.
WRITES, OUTAGE = 4000, 4
# In bytes a second: the link of the plain replicas, and one that even the lowest pace overruns.
SLOW, TOO_SLOW = 4_000_000, 100_000


@pytest.fixture
def writer(machines, start_labs):
    """Writes to 12 plain replicas behind a link of twice that rate. After a stall, it makes up the time."""
    first, middle, last = start_labs("0", "1-4", "5-16", settings={**SMALL_BUFFER, **STEADY})
    middle.limit(10_000_000)
    last.limit(SLOW)
    command = [*first.enter, TIDECAST, "bench", "--server", first.lab.address(0), "--workload", "records",
               "--keys", 1000, "--writes", WRITES, "--reads", 0, "--seconds", 600]
    with subprocess.Popen([str(word) for word in command], stdout=subprocess.DEVNULL) as process:
        try:
            eventually(lambda: first.applied(0) > 2 * WRITES)
            yield process
            assert process.poll() is None
        finally:
            process.kill()


def test_replicas_behind_a_slow_link_recover_from_a_backlog_while_writes_go_on(machines, writer):
    first, _, last = machines
    writer.send_signal(signal.SIGSTOP)
    stalled, before = time.monotonic(), first.applied(0)
    time.sleep(OUTAGE)
    writer.send_signal(signal.SIGCONT)
    eventually(lambda: first.applied(0) - before > WRITES / 2)
    # A pace that the primary has learnt earlier can keep the backlog from ever filling the link's queue.
    drops = last.drops()
    last.limit(TOO_SLOW)
    eventually(lambda: last.drops() > drops)
    last.limit(SLOW)
    eventually(lambda: first.applied(0) - before > WRITES * (time.monotonic() - stalled - 0.5), timeout=30)
    eventually(last.is_serving, timeout=30)
    assert all("snapshot_catchups:0" in last.call(node, "INFO") for node in range(5, 17))


def test_replicas_that_share_a_slow_link_catch_up_by_turns(machines, writer):
    first, _, last = machines
    last.lab.run("pause", "all")
    time.sleep(OUTAGE)
    missed = first.applied(0)
    last.lab.run("resume", "all")
    eventually(lambda: last.is_serving() and last.applied(5) > missed, timeout=180)
