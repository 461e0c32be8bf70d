"""A node that is starting or stopping turns clients away, and a stop loses it nothing."""
import fcntl
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import NEEDS_ROOT, comes_true, eventually, run

KEPT = "took its table back"
VOTER = 4


@contextmanager
def held_in_its_start(lab):
    """Starts the voter, which takes its table back and then waits to open a file that this process leases."""
    with ThreadPoolExecutor() as pool, open(Path(lab.node(VOTER)["data"]) / "promise") as promise:
        fcntl.fcntl(promise, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(promise, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        pool.submit(lab.run, "start", VOTER, check=False)
        eventually(lambda: fcntl.fcntl(promise, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        yield lab.node(VOTER)


@pytest.fixture
def lab(start_lab):
    lab = start_lab(4, settings={"timers.scale": 8})
    lab.converge(eventually(lambda: lab.client().call("PUT", "key", "value")))
    lab.run("stop", VOTER)
    return lab


@NEEDS_ROOT
def test_a_starting_node_takes_no_connection_on_any_port(lab):
    with held_in_its_start(lab) as node:
        for port in node["port"], node["metrics_port"]:
            with pytest.raises(ConnectionRefusedError), socket.create_connection((node["host"], port)):
                pass
        assert ":7500" not in run("nsenter", "--target", node["pid"], "--net", "ss", "-ltn").stdout
    assert lab.read(VOTER, "key")[1] == b"value"


def test_a_stop_during_a_slow_start_keeps_the_table(lab):
    with held_in_its_start(lab) as node:
        os.kill(node["pid"], signal.SIGTERM)
        # A node that has started, and is stuck, would exit after 3 s and a handover's time.
        comes_true(lambda: lab.node(VOTER)["ended"], 6)
    assert eventually(lambda: lab.node(VOTER)["ended"]) == "exit 0"
    before = lab.log(VOTER).count(KEPT)
    lab.run("start", VOTER)
    eventually(lambda: lab.log(VOTER).count(KEPT) == before + 1, 10)
    assert lab.read(VOTER, "key")[1] == b"value"
