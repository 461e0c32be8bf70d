"""Which nodes of a lab have themselves restarted. The tests stand in for systemd."""
import os
import select
import signal
import socket
import struct
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import STEADY, always
from deployed import stuck, threads_of
from harness import NEEDS_ROOT, comes_true, eventually, open_bug, run

pytestmark = NEEDS_ROOT
WATCHDOG_SECONDS = 1


class Manager(socket.socket):
    """Keeps what each process has said through $NOTIFY_SOCKET."""

    def __init__(self, path):
        super().__init__(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.bind(str(path))
        self.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        self.environment = {**os.environ, "NOTIFY_SOCKET": str(path),
                            "WATCHDOG_USEC": str(WATCHDOG_SECONDS * 10**6)}
        self.notices = defaultdict(list)
        self._listener = threading.Thread(target=self._listen)
        self._listener.start()

    def _listen(self):
        while (message := self.recvmsg(4096, 64))[0]:
            self.notices[struct.unpack_from("i", message[1][0][2])[0]] += message[0].decode().split()

    def close(self):
        self.shutdown(socket.SHUT_RD)
        self._listener.join()
        super().close()

    def is_asked_to_restart(self, pid):
        return "WATCHDOG=trigger" in self.notices[pid]


@pytest.fixture
def manager():
    with tempfile.TemporaryDirectory() as folder, Manager(Path(folder) / "notify") as manager:
        yield manager


def run_clock_back(lab, node):
    """By half the machine's uptime, which `lab clock` has no option for."""
    lab.run("pause", node)
    with open(Path(lab.node(node)["log"]).with_name("clock"), "r+b") as clock:
        clock.write(struct.pack("<Qqq", 1, 0, time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) // 2))
    lab.run("resume", node)


def children_of(pid):
    return [int(child) for child in run("pgrep", "--parent", pid, check=False).stdout.split()]


def sentry_of(pid):
    [sentry] = children_of(pid)
    return sentry


@contextmanager
def held_asleep(thread):
    """Stops a steward between two ticks, where it holds no lock."""
    sigtimedwait = "128"
    while True:
        with stuck(thread):
            if Path(f"/proc/{thread}/syscall").read_text().split()[0] == sigtimedwait:
                yield
                return


def replace_sentry(lab, voter):
    pid = lab.node(voter)["pid"]
    os.kill(last := sentry_of(pid), signal.SIGKILL)
    eventually(lambda: set(children_of(pid)) - {last}, 10)
    # A sentry hears from its voter every 100 ms.
    told = lab.info(voter)["uptime_ms"] + 1000
    eventually(lambda: lab.info(voter)["uptime_ms"] > told)


def test_a_node_whose_clock_ran_back_is_restarted_unless_its_seat_is_needed(manager, start_lab):
    lab = start_lab(5, "--machine-faults", settings={"timers.transfer_idle": "500ms"},
                    env=manager.environment)
    pids = [node["pid"] for node in lab.status()["nodes"]]
    for node in (5, 4):
        run_clock_back(lab, node)
        eventually(lambda: manager.is_asked_to_restart(pids[node]), 20)
    lab.run("pause", "1,2")
    eventually(lambda: not lab.info(0)["serving"])
    run_clock_back(lab, 3)
    eventually(lambda: "not restarting" in lab.log(3), 20)
    always(lambda: not manager.is_asked_to_restart(pids[3]), 0.5)


@pytest.mark.parametrize("dead", "ab")
def test_a_stuck_voter_asks_the_others_over_either_network(manager, start_lab, dead):
    lab = start_lab(4, "--networks", 2, settings={"timers.transfer_idle": "1s"}, env=manager.environment)
    lab.run("outage", "--network", dead)
    # By then it has had every voter's beacon.
    eventually(lambda: lab.info(3)["dead_networks"] and lab.info(3)["uptime_ms"] > 2500)
    pid = lab.node(3)["pid"]
    with stuck(pid):
        eventually(lambda: manager.is_asked_to_restart(pid) or "not restarting" in lab.log(3), 30)
        eventually(lambda: manager.is_asked_to_restart(pid), 5)


def test_a_voter_that_sticks_as_soon_as_it_serves_knows_whom_to_ask(manager, start_lab):
    # Beacons are a third of that time apart.
    lab = start_lab(4, settings={"timers.election": "4s"}, env=manager.environment)
    voter = (lab.primary() + 1) % 5
    lab.run("kill", voter)
    time.sleep(4)  # Its seat is then free, so it serves at once.
    lab.run("start", voter, env=manager.environment)
    eventually(lambda: lab.info(voter)["serving"])
    pid = lab.node(voter)["pid"]
    with stuck(pid):
        eventually(lambda: manager.is_asked_to_restart(pid), 20)


def test_a_frozen_voter_is_restarted_only_while_the_others_serve(manager, start_lab):
    lab = start_lab(4, settings={"timers.transfer_idle": "300ms"}, env=manager.environment)
    pids = [node["pid"] for node in lab.status()["nodes"]]
    eventually(lambda: all(lab.info(node)["uptime_ms"] > 2500 for node in (1, 2, 3)))
    lab.run("pause", "1,2,3")
    for key_file in lab.dir.rglob("*.key"):
        key_file.unlink()  # The keys that count are those in memory.
    always(lambda: not any(map(manager.is_asked_to_restart, pids)), 4 * WATCHDOG_SECONDS)
    lab.run("resume", "1")
    eventually(lambda: manager.is_asked_to_restart(pids[2]) and manager.is_asked_to_restart(pids[3]), 20)
    assert not any(manager.is_asked_to_restart(pids[node]) for node in (0, 1, 4))


def test_a_voter_that_freezes_as_soon_as_it_has_joined_keeps_a_seat_that_is_needed(manager, start_lab):
    lab = start_lab(4, settings={"timers.transfer_idle": "300ms"}, env=manager.environment)
    for voter in (3, 4):
        lab.run("kill", voter)
        lab.run("start", voter, env=manager.environment)
        pids = [lab.node(node)["pid"] for node in (voter, 1, 2)]
        # That thread may never have had the time to say that this voter has joined.
        with held_asleep(eventually(lambda: threads_of(pids[0], "steward"))[0]):
            eventually(lambda: lab.info(voter)["serving"])
            for pid in reversed(pids):
                os.kill(pid, signal.SIGSTOP)
            always(lambda: not manager.is_asked_to_restart(pids[0]), 2 * WATCHDOG_SECONDS)
            os.kill(pids[1], signal.SIGCONT)
            eventually(lambda: manager.is_asked_to_restart(pids[0]), 20)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        lab.run("wait", "all")


def test_a_voter_s_sentry_ends_with_it(manager, start_lab):
    lab = start_lab(4, env=manager.environment)
    for node, ending in ((3, signal.SIGKILL), (4, signal.SIGTERM)):
        pid = lab.node(node)["pid"]
        with open(os.pidfd_open(sentry_of(pid))) as its_end:
            os.kill(pid, ending)
            assert select.select([its_end], [], [], 10)[0]


def test_a_voter_that_is_frozen_with_its_sentry_is_restarted(manager, start_lab):
    lab = start_lab(4, env=manager.environment)
    pid = lab.node(3)["pid"]
    eventually(lambda: lab.info(3)["uptime_ms"] > 2500)
    os.kill(sentry_of(pid), signal.SIGSTOP)
    lab.run("pause", 3)
    eventually(lambda: manager.is_asked_to_restart(pid), 8 * WATCHDOG_SECONDS)


def test_a_voter_that_freezes_before_it_has_heard_another_is_restarted(manager, start_lab):
    lab = start_lab(4, env=manager.environment)
    lab.run("kill", "all")
    lab.run("start", 3)
    pid = lab.node(3)["pid"]
    eventually(lambda: "READY=1" in manager.notices[pid])
    lab.run("pause", 3)
    eventually(lambda: manager.is_asked_to_restart(pid), 8 * WATCHDOG_SECONDS)


def test_a_voter_whose_sentry_no_signal_can_thaw_is_restarted(manager, start_lab):
    """A debugger holds the sentry, as the freezer of a control group would."""
    lab = start_lab(4, env=manager.environment)
    pid = lab.node(3)["pid"]
    with stuck(sentry_of(pid)):
        lab.run("pause", 3)
        with open_bug("K28"):
            assert comes_true(lambda: manager.is_asked_to_restart(pid), 4 * WATCHDOG_SECONDS)


def test_a_sentry_that_has_ended_is_replaced(manager, start_lab):
    lab = start_lab(4, env=manager.environment)
    pid = lab.node(3)["pid"]
    for _ in range(2):
        replace_sentry(lab, 3)
    assert "sentry has ended" in lab.log(3)
    lab.run("pause", 3)
    eventually(lambda: manager.is_asked_to_restart(pid), 20)
    with open(os.pidfd_open(sentry_of(pid))) as its_end:
        lab.run("crash", 3)
        assert select.select([its_end], [], [], 10)[0]


def test_a_new_sentry_tells_of_its_voter_s_death(start_lab):
    lab = start_lab(4, settings=STEADY)
    primary = lab.primary()
    replace_sentry(lab, primary)
    lab.run("crash", primary)
    eventually(lambda: f"node {primary} has ended" in lab.log((primary + 1) % 5), 20)
