"""A node starts with either of its two networks, and has all of the other once that appears."""
import socket
import subprocess
import sys
from contextlib import ExitStack

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, run, sock_diag, tidecast
from resp_client import Client

pytestmark = NEEDS_ROOT

SUBNETS = {"a": "192.0.2", "b": "198.51.100"}


class Host(ExitStack):
    """One replica in a network namespace of its own, with no cluster to hear."""

    def __init__(self, folder):
        super().__init__()
        # cat echoes only once it is in the new namespace.
        holder = self.spawn(["unshare", "--net", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            bufsize=0)
        holder.stdin.write(b"\n")
        assert holder.stdout.read(1) == b"\n"
        self.inside = ["nsenter", f"--target={holder.pid}", "--net"]
        self.config = folder / "node.toml"
        tidecast("keygen", folder / "key")
        self.settings = f"""
            node = 5
            interface = "nic_a"
            interface_b = "nic_b"
            key_file = "{folder}/key"
            table = "{folder}/table"
            memory = "1MiB"
            retransmit_buffer = "4MiB"
            """

    def spawn(self, command, **options):
        process = self.enter_context(subprocess.Popen(command, **options))
        self.callback(process.kill)
        return process

    def ip(self, command):
        run(*self.inside, "ip", *command.split())

    def plug(self, network, host=1, mtu=9000):
        self.ip(f"link add nic_{network} mtu {mtu} up type veth peer name far_{network}")
        self.ip(f"address add {SUBNETS[network]}.{host}/24 dev nic_{network}")

    def serve(self, more=""):
        port = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        diag = self.enter_context(sock_diag())
        self.config.write_text(f"{self.settings}clients.listen_fd = {port.fileno()}\n"
                               f"clients.sock_diag_fd = {diag.fileno()}\n{more}")
        self.port = port.getsockname()[1]
        self.node = self.spawn([*self.inside, TIDECAST, "serve", "--config", self.config],
                               pass_fds=[port.fileno(), diag.fileno()])

    def listens_on(self, address):
        assert self.node.poll() is None
        return address in run(*self.inside, "ss", "--listening", "--tcp", "--numeric").stdout

    def info(self, field):
        with Client(self.port) as client:
            return client.info()[field]

    def check(self):
        return tidecast("serve", "--check", "--config", self.config, program=[*self.inside, TIDECAST],
                        check=False)


@pytest.fixture
def host(tmp_path):
    with Host(tmp_path) as made:
        yield made


@pytest.mark.parametrize("early, late", ["ab", "ba"])
def test_a_network_that_comes_late_or_anew_gets_catch_up_and_its_mtu(host, early, late):
    host.plug(early)
    host.serve()
    eventually(lambda: host.listens_on(f"{SUBNETS[early]}.1:7500"))
    assert host.info("mtu") == 9000
    for number, mtu in [(1, 1500), (2, 4000)]:
        host.plug(late, number, mtu)
        eventually(lambda: host.listens_on(f"{SUBNETS[late]}.{number}:7500") and host.info("mtu") == mtu, 20)
        host.ip(f"link delete nic_{late}")


def test_a_port_may_be_on_the_missing_network(host):
    host.plug("b")
    host.serve(f'metrics.listen = "{SUBNETS["a"]}.1:9400"')
    eventually(lambda: host.listens_on(f"{SUBNETS['a']}.1:9400"))


@pytest.mark.parametrize("change, complaint", [
    ("link set nic_a mtu 1300", "MTU of nic_a"), ("address flush dev nic_a", "no IPv4 address"),
    ("table = 'key'", "not a Tidecast table"),
    ("metrics.listen = '192.0.2.9:7400'", "cannot listen on 192.0.2.9"),
    ("catchup.listen = '192.0.2.9:7500'", "cannot listen on 192.0.2.9"),
    ("cluster = '0123456789abcdef'", "for a new cluster")])
def test_the_check_refuses_what_a_start_would(host, tmp_path, change, complaint):
    host.plug("a")
    host.ip("link set lo up")
    tidecast("init", "--data", tmp_path / "data")
    settings = {"node": "0", "interface": "'nic_a'", "key_file": "'key'", "data": "'data'",
                "table": "'table'", "memory": "'1MiB'"}

    def check():
        host.config.write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
        return host.check()

    assert check().returncode == 0
    if "=" in change:
        settings.update([change.split(" = ")])
    else:
        host.ip(change)
    assert complaint in check().stderr


def test_the_check_doubts_less_memory_than_the_running_node_has(host):
    host.plug("a")
    host.settings = host.settings.replace("1MiB", "16MiB")
    host.serve()
    eventually(lambda: host.listens_on(f"{SUBNETS['a']}.1:7500") and host.info("mtu"))
    assert host.check().returncode == 0
    host.config.write_text(host.config.read_text().replace("16MiB", "8MiB"))
    assert "less than the running node" in host.check().stderr


def serve_beside_another_program(host):
    """The node has ports 7400, 7500 and 9400, and the other program 9000. Returns the node's settings."""
    host.plug("a")
    host.ip("link set lo up")
    host.spawn([*host.inside, sys.executable, "-c",
                "import signal, socket; held = socket.create_server(('127.0.0.1', 9000)); signal.pause()"])
    settings = f"{host.settings}clients.listen = '127.0.0.1:7400'\nmetrics.listen = '127.0.0.1:9400'\n"
    host.config.write_text(settings)
    host.node = host.spawn([*host.inside, TIDECAST, "serve", "--config", host.config])
    eventually(lambda: host.listens_on("127.0.0.1:9000") and host.listens_on("127.0.0.1:9400"))
    return settings


def test_the_check_tells_the_running_nodes_ports_from_taken_ones(host):
    settings = serve_beside_another_program(host)

    def check(old, new):
        host.config.write_text(settings.replace(old, new))
        return host.check()

    eventually(lambda: "already in use" in check(":9400", ":9000").stderr)
    for is_running in (True, False):
        if not is_running:
            host.node.kill()
            host.node.wait()
        for old, new in [("", ""), (":7400", ":7401"), ("127.0.0.1:9400", "0.0.0.0:9400"),
                         ("127.0.0.1:9400", "127.0.0.2:7400"), ("127.0.0.1:9400", "127.0.0.2:9000")]:
            assert check(old, new).returncode == 0, new
        for old, new, complaint in [
                (":7400", ":9000", "already in use"), ("127.0.0.1:9400", "0.0.0.0:9000", "already in use"),
                (":9400", ":7400", "cannot share"), ("127.0.0.1:9400", "0.0.0.0:7500", "cannot share"),
                ("metrics.listen = '127.0.0.1:9400'", "catchup.listen = '127.0.0.1:7400'", "cannot share"),
                ("metrics.listen = '127.0.0.1:9400'", "catchup.listen = '127.0.0.1:9000'", "already in use")]:
            refused = check(old, new)
            assert refused.returncode == 1 and complaint in refused.stderr, new


def test_the_check_passes_a_new_table_beside_the_running_node(host):
    host.settings = host.settings.replace("1MiB", "16MiB")
    moved = serve_beside_another_program(host).replace('/table"', '/moved"')
    host.config.write_text(moved)
    eventually(lambda: host.check().returncode == 0)
    for old, new, complaint in [(":7400", ":9000", "already in use"),
                                ("node = 5", "node = 6", "already in use"),
                                ("16MiB", "8MiB", "less than the running node")]:
        host.config.write_text(moved.replace(old, new))
        assert complaint in host.check().stderr, new


def test_the_check_needs_one_of_the_two(host):
    host.config.write_text(host.settings)
    assert host.check().returncode == 1
    host.plug("b")
    checked = host.check()
    assert checked.returncode == 0 and "nic_a" in checked.stderr
