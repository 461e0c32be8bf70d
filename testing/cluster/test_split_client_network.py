"""The clients' network splits, and leaves them with one voter."""
import os
import subprocess
from contextlib import contextmanager

import pytest

from callers import Client, Write
from cluster import VOTERS
from deployed import CLONE_NEWNET, LIBC, Deployed
from harness import NEEDS_ROOT, comes_true, eventually, run

pytestmark = NEEDS_ROOT


def ip(*lines):
    run("ip", "-batch", "-", input="\n".join(lines))


class Racks(Deployed):
    """Each host has a card on the segment, and one on the clients' network. That has two switches: `near`
    has the clients and voter 0, and `far`, behind an uplink, has voters 1 to 4."""

    def _enter_a_network(self):
        home = self.enter_context(open("/proc/thread-self/ns/net"))
        assert LIBC.unshare(CLONE_NEWNET) == 0
        self.callback(LIBC.setns, home.fileno(), CLONE_NEWNET)
        ip(*(f"link add {name} up type bridge" for name in ("segment", "near", "far")), "link set lo up",
           "link add uplink up master near type veth peer name down0", "link set down0 up master far",
           "address add 10.9.0.100/24 dev near")
        self._hosts = {}
        for node in self.nodes:
            host = self.enter_context(subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE))
            self._hosts[node] = path = f"/proc/{host.pid}/ns/net"
            eventually(lambda: os.readlink(path) != os.readlink("/proc/thread-self/ns/net"))
            ip(f"link add port{node} up master segment type veth peer name nic{node} netns {host.pid}",
               f"link add desk{node} up master {'near' if node == 0 else 'far'} type veth "
               f"peer name clients netns {host.pid}")
            with self._on_host(node):
                ip("link set lo up", f"link set nic{node} up", "link set clients up",
                   f"address add 10.8.0.{node + 1}/24 dev nic{node}",
                   f"address add {self.ip(node)}/24 dev clients")

    @contextmanager
    def _on_host(self, node):
        with open("/proc/thread-self/ns/net") as back, open(self._hosts[node]) as there:
            assert LIBC.setns(there.fileno(), CLONE_NEWNET) == 0
            try:
                yield
            finally:
                LIBC.setns(back.fileno(), CLONE_NEWNET)

    def start(self, node):
        with self._on_host(node):
            super().start(node)


@pytest.fixture
def site():
    with Racks() as racks:
        racks.deploy(len(VOTERS), settings={"timers.election": "1s"})
        eventually(lambda: racks.command("handover", 0, check=False).returncode == 0)
        ip("link set uplink down")
        yield racks
        racks.print_logs()


def test_the_only_voter_that_busy_clients_reach_does_not_give_way(site):
    eventually(lambda: "cannot reach its client port" in site.info(0)["trouble"])
    assert not comes_true(lambda: site.info(0)["health_handovers"], 5)
    assert eventually(lambda: site.client(0).call("PUT", "k", "after"))


def test_it_gets_the_role_back_once_idle_clients_call_again(site):
    eventually(lambda: "giving way" in site.log(0))
    eventually(lambda: site.info(0)["role"] != "primary")
    eventually(lambda: site.info(0)["role"] == "primary")
    assert eventually(lambda: site.client(0).call("PUT", "k", "after"))


def test_an_operator_can_give_it_the_role_back_beside_clients_on_the_other_side(site):
    def far_client_sees_another_primary():
        return far.info()["primary"] != f"{site.ip(0)}:7400"

    with site._on_host(2):
        far = site.client(1)
    eventually(far_client_sees_another_primary)
    back = ("handover", 0, "--server", f"{site.ip(0)}:7400")
    eventually(lambda: far.info() and site.command(*back, check=False).returncode == 0)
    given = site.log(0).count("giving way")
    assert not comes_true(lambda: far.info() and site.log(0).count("giving way") > given, 15)
    assert site.client(0).call("PUT", "k", "after")


def test_a_library_that_searches_calls_it_often_enough():
    with Racks() as site:
        site.deploy(len(VOTERS), settings={"timers.election": "200ms", "timers.heartbeat": "1ms"})
        eventually(lambda: site.command("handover", 0, check=False).returncode == 0)
        with Client([f"{site.ip(node)}:7400" for node in VOTERS], name="desk", user="ops", timeout=60,
                    password=site.password("ops"), tls_ca=str(site.site / "ca.pem")) as client:
            assert client.write(Write())
            ip("link set uplink down")
            eventually(lambda: "giving way" in site.log(0))
            assert client.write(Write())
