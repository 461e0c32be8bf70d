"""The clients' network splits, and leaves them with one voter."""
import os
import subprocess
from contextlib import contextmanager

from cluster import VOTERS
from deployed import CLONE_NEWNET, LIBC, Deployed
from harness import NEEDS_ROOT, comes_true, eventually, open_bug, run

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


def test_an_operator_can_keep_the_role_on_the_only_voter_that_clients_reach():
    with Racks() as site:
        site.deploy(len(VOTERS), settings={"timers.election": "1s"})
        eventually(lambda: site.command("handover", 0, check=False).returncode == 0)
        ip("link set uplink down")
        has_given_way = comes_true(lambda: site.info(0)["role"] != "primary", 60)
        back = ("handover", 0, "--server", f"{site.ip(0)}:7400")
        eventually(lambda: site.command(*back, check=False).returncode == 0)
        assert not comes_true(lambda: site.info(0)["role"] != "primary", 15)
        assert site.client(0).call("PUT", "k", "after")
    with open_bug("K987"):
        assert not has_given_way
