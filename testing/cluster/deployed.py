"""A cluster set up as docs/guide/deploy.md says, with TLS and without the lab. Its hosts are interfaces on
a bridge, in a network namespace that the test's thread enters too."""
import ctypes
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import urllib.request
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import VOTERS
from harness import RELAXED, TIDECAST, eventually, run, tidecast
from resp_client import Client

NOBODY = 65534
NEVER_HELD = "machine.never_held = true\n"
UNIT = (Path(__file__).parents[2] / "packaging/tidecast.service").read_text()
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET = 0x40000000


def as_the_unit_runs_it():
    names = re.search(r"(?m)^AmbientCapabilities=(.*)", UNIT)[1].lower().replace("cap_", "+").split()
    return ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "--no-new-privs",
            *(f"--{kind}=-all,{','.join(names)}" for kind in ("inh-caps", "ambient-caps", "bounding-set")),
            "--pdeathsig=KILL"]


def threads_of(pid, name):
    threads = run("ps", "-L", "-o", "tid=,comm=", pid).stdout.splitlines()
    return [int(thread.split()[0]) for thread in threads if thread.split(maxsplit=1)[1] == name]


@contextmanager
def stuck(pid):
    """Stops one thread, and no other. That with the process's own id is the node's."""
    seize, interrupt, detach = 0x4206, 0x4207, 17
    assert LIBC.ptrace(seize, pid, None, None) == LIBC.ptrace(interrupt, pid, None, None) == 0
    os.waitpid(pid, 0)
    try:
        yield
    finally:
        LIBC.ptrace(detach, pid, None, None)


class Deployed(ExitStack):
    def __init__(self, segment=0):
        """A second site takes another segment, in the namespace of the first."""
        super().__init__()
        self._segment = segment
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.site, self.program = self.folder / "site", self.folder / "tidecast"
        self.processes, self._notices, self._heard = {}, {}, {}

    def deploy(self, nodes=6, settings=None, watchdog=None):
        self.prepare(nodes, settings, watchdog)
        self.configure()
        for voter in VOTERS:
            self._install(voter)
            tidecast("init", "--data", self.data(voter))
            self.start(voter)
        self.configure("--cluster", eventually(lambda: self.info(0)["serving"] and self.id()))
        for node in self.nodes:
            self._install(node)
            if node not in VOTERS:
                self.start(node)
        for node in self.nodes:
            eventually(lambda: self.info(node)["serving"])

    def prepare(self, nodes=6, settings=None, watchdog=None):
        """Makes the hosts, and the files that `configure` reads."""
        self.nodes, self._watchdog = range(nodes), watchdog
        self.folder.chmod(0o755)
        shutil.copy(TIDECAST, self.program)
        self._enter_a_network()
        settings = {**RELAXED, "timers.probe": "100ms", "data": "../var/data", "table": "../var/table",
                    "cluster_file": "../var/cluster", "table_group": "nogroup", "retransmit_buffer": "4MiB",
                    **(settings or {})}
        (self.folder / "common.toml").write_text(
            NEVER_HELD + "".join(f"{k} = {v!r}\n" for k, v in settings.items()))
        hosts = [f"{self.ip(node)} nic{100 * self._segment + node}\n" for node in self.nodes]
        (self.folder / "hosts").write_text("".join(hosts))
        for host in (self.folder / f"host{node}" for node in self.nodes):
            run("install", "-d", "-m", 755, host, host / "etc")
            run("install", "-d", "-m", 700, "-o", NOBODY, host / "var")

    def configure(self, *options):
        return tidecast("configure", self.folder / "hosts", "--out", self.site, "--memory", "8MiB",
                        "--settings", self.folder / "common.toml", *options)

    def _enter_a_network(self):
        if self._segment == 0:
            home = self.enter_context(open("/proc/thread-self/ns/net"))
            assert LIBC.unshare(CLONE_NEWNET) == 0
            self.callback(LIBC.setns, home.fileno(), CLONE_NEWNET)
        bridge = f"segment{self._segment or ''}"
        lines = ["link set lo up", f"link add {bridge} up type bridge"]
        for node in self.nodes:
            card = 100 * self._segment + node
            lines += [f"link add nic{card} up type veth peer name port{card}",
                      f"link set port{card} up master {bridge}",
                      f"address add {self.ip(node)}/24 dev nic{card}"]
        run("ip", "-batch", "-", input="\n".join(lines))

    def _install(self, node):
        self.copy_files(node, "*")
        with open(self.etc(node) / "node.toml", "a") as file:
            file.write(f"\n[metrics]\nlisten = '{self.ip(node)}:7600'\n")

    def copy_files(self, node, pattern):
        run("install", "-m", 600, "-o", NOBODY, *(self.site / f"node-{node}").glob(pattern), self.etc(node))

    def start(self, node):
        """Stands in for systemd, and returns once the node says that it is ready."""
        notices = self.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        notices.bind("")
        notices.setblocking(False)
        self._notices[node], self._heard[node] = notices, []
        environment = {**os.environ, "NOTIFY_SOCKET": "@" + notices.getsockname()[1:].decode()}
        if self._watchdog:
            environment["WATCHDOG_USEC"] = str(int(self._watchdog * 1e6))
        with open(self.folder / f"{node}.log", "a") as log:
            process = subprocess.Popen([*as_the_unit_runs_it(), self.program, "serve", "--config",
                                        self.etc(node) / "node.toml"], cwd="/", env=environment, stderr=log)
        self.processes[node] = self.enter_context(process)
        self.callback(process.kill)
        eventually(lambda: process.poll() is not None or "READY=1" in self.notices(node))
        assert process.poll() is None, self.log(node)

    def notices(self, node):
        """Every line that the node has sent to systemd."""
        try:
            while True:
                self._heard[node] += self._notices[node].recv(4096).decode().split()
        except BlockingIOError:
            return self._heard[node]

    def reload(self, node):
        """Whether it succeeded."""
        def outcomes():
            return re.findall("reloaded the|cannot reload", self.log(node))

        before = len(outcomes())
        self.processes[node].send_signal(signal.SIGHUP)
        return "reloaded" in eventually(lambda: outcomes()[before:])[0]

    def ip(self, node):
        return f"10.9.{self._segment}.{node + 1}"

    def etc(self, node):
        return self.folder / f"host{node}/etc"

    def data(self, node):
        return self.folder / f"host{node}/var/data"

    def print_logs(self):
        for log in self.folder.glob("*.log"):
            print(f"--- {log.name}", log.read_text(), sep="\n")

    def log(self, node):
        return (self.folder / f"{node}.log").read_text()

    def client(self, node, user="ops"):
        client = Client(7400, self.ip(node), tls=ssl.create_default_context(cafile=self.site / "ca.pem"))
        self.callback(client.close)
        if user:
            client.call("AUTH", user, self.password(user))
        return client

    def password(self, user):
        return (self.site / f"{user}.password").read_text().strip()

    def info(self, node):
        with self.client(node) as client:
            return client.info()

    def metrics(self, node):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.ip(node)}:7600/metrics", timeout=30) as page:
            return page.read().decode()

    def as_operator(self, *words):
        """A `tidecast` command, with the operator's environment."""
        return ["sh", "-c", '. "$0" && exec "$@"', self.site / "ops.env", TIDECAST, *words]

    def command(self, *words, **options):
        return run(*self.as_operator(*words), **options)

    def status(self, asked=0):
        return json.loads(self.command("status", "--json", "--server", f"{self.ip(asked)}:7400").stdout)

    def id(self):
        eventually(lambda: self.info(0)["serving"] or self.info(0).get("current"))
        return self.status()["cluster_id"]

    def warns(self, words, asked=0):
        return any(words in warning for warning in self.status(asked)["warnings"])

    def check(self, node):
        return run(*as_the_unit_runs_it(), self.program, "serve", "--check", "--config",
                   self.etc(node) / "node.toml", check=False, cwd="/")
