"""Nodes of which a debugger holds one thread, other than the node's own, in the midst of its work."""
import os
import random
import re
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import STEADY, Cluster, always, appliers, own_cores
from deployed import LIBC, stuck, threads_of
from harness import NEEDS_ROOT, comes_true, eventually
from load import Load
from test_watchdog import WATCHDOG_SECONDS, manager  # noqa: F401

pytestmark = NEEDS_ROOT
TIMERS = {"timers.election": "100ms", "timers.transfer_idle": "500ms"}
TROUBLE = "thread has stalled"


def step(thread, instructions):
    single_step = 9
    for _ in range(instructions):
        assert LIBC.ptrace(single_step, thread, None, None) == 0
        os.waitpid(thread, 0)


def reads_the_clock(thread):
    """That starts again at each of the kernel's ticks, so slow steps may never get through it."""
    start, end = re.search(r"(?m)^(\w+)-(\w+) .*\[vdso\]", Path(f"/proc/{thread}/maps").read_text()).groups()
    return int(start, 16) <= int(Path(f"/proc/{thread}/syscall").read_text().split()[-1], 16) < int(end, 16)


@contextmanager
def stalled(lab, node, name, prepare=lambda: None):
    """Work gathers while the thread is held. It is then let into that work, one instruction at a time."""
    [thread] = threads_of(lab.node(node)["pid"], name)
    for _ in range(200):
        prepare()
        with stuck(thread):
            time.sleep(0.03)
            step(thread, random.randrange(400, 1200))
            if reads_the_clock(thread):
                continue
            if comes_true(lambda: TROUBLE in str(lab.info(node).get("trouble")), 3):
                yield
                return
    raise AssertionError(f"node {node} never left its table to the thread")


def lead(lab, node):
    def leads():
        if (primary := lab.primary()) != node:
            lab.client(primary).call("HANDOVER", node)
        return primary == node
    eventually(leads, 30)


def test_two_voters_with_stalled_appliers_keep_the_cluster_going(manager, start_lab):  # noqa: F811
    lab = start_lab(4, settings={**TIMERS, **appliers({"1-2": 1})}, env=manager.environment)
    pids = [node["pid"] for node in lab.status()["nodes"]]
    with Load(Cluster(lab), watch=[1, 2]) as load:
        load.await_reads()
        lab.run("kill", 0)
        with ExitStack() as stalls:
            for node in (1, 2):
                stalls.enter_context(stalled(lab, node, "applier", lambda: lead(lab, 3)))
            lead(lab, 4)
            load.await_writes()
            manager.notices.clear()  # The first could be spared until the second stalled.
            always(lambda: not any(map(manager.is_asked_to_restart, pids[1:3])), 2 * WATCHDOG_SECONDS)
            lab.run("start", 0)
            eventually(lambda: all(map(manager.is_asked_to_restart, pids[1:3])), 30)
        load.await_reads()
    lab.converge()
    assert not any("UNSOUND" in lab.log(node) for node in (1, 2))


def test_a_stalled_voter_with_the_longest_log_does_not_block_an_election(start_lab):
    lab = start_lab(4, settings={**TIMERS, **appliers({"1": 1})})
    cluster = Cluster(lab)
    with ExitStack() as stall:
        with Load(cluster, watch=[3]) as load:
            stall.enter_context(stalled(lab, 1, "applier", lambda: lead(lab, 0)))
            lead(lab, 0)
            load.abandon()
        lab.run("kill", 2)
        client = lab.client(0)
        lab.run("fault", "--from", 0, "--to", "3,4", "--drop", 1)
        client.send("PUT", "last", 1)
        time.sleep(0.05)
        lab.run("kill", 0)
        lab.run("heal")
        cluster.await_serving([3, 4])
    cluster.await_serving([1])
    assert not any("UNSOUND" in lab.log(node) for node in (1, 3, 4))


def test_a_primary_with_a_stalled_sequencer_goes_on_as_a_standby(start_lab):
    settings = {"0:idle": "yield", "0:sequencer_cores": own_cores(1)}
    lab = start_lab(4, settings={**TIMERS, **settings})
    with Load(Cluster(lab), watch=[0]) as load:
        load.await_reads()
        lab.run("kill", "3,4")
        with stalled(lab, 0, "sequencer", lambda: lead(lab, 0)):
            eventually(lambda: lab.primary() != 0, 30)
            assert lab.client(lab.primary()).call("PUT", "limit", "7") > 0
        load.await_writes()
        load.await_reads()
        lab.run("start", "3,4")
    lab.converge()
    assert "UNSOUND" not in lab.log(0)


def test_a_voter_does_not_wait_for_the_thread_that_keeps_its_segments(start_lab):
    """It may lose its core at any instruction, such as one within a lock."""
    lab = start_lab(4, settings=STEADY)
    [thread] = threads_of(lab.node(3)["pid"], "segments")
    client = lab.client(3)
    with stuck(thread):
        for _ in range(150):
            step(thread, 20)
            eventually(lambda: "stuck" not in str(client.info()["trouble"]), 10)
