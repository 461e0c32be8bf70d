"""Drives `tidecast` and its labs from tests. conftest.py makes fixtures of this."""
import fcntl
import json
import os
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from resp_client import Client, ReplyError

TIDECAST = Path(os.environ.get("TIDECAST", Path(__file__).parents[2] / "build" / "tidecast")).resolve()
# Python cannot load a module that was built with a sanitizer, so those builds borrow another's.
PYTHON_LIBRARY = Path(os.environ.get("TIDECAST_PYTHON", TIDECAST.parent / "clients/python"))
sys.path.insert(0, str(PYTHON_LIBRARY))
NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# Loose enough for two busy cores. A test of one timer overrides it.
RELAXED = {"timers.scale": 20, "timers.staleness": "100ms", "timers.transfer_idle": "3s"}
# Labs of so many replicas starve each other, so they take turns.
CROWD = 32
# True of most tests' clusters. The tests of these statements withdraw them.
os.environ.update(TIDECAST_NO_OTHER_SITE="true", TIDECAST_NONE_WAS_REPLACED="true")


@contextmanager
def open_bug(bug, shows=True):
    """Marks the `assert` of right behaviour that a bug in docs/known-issues.md breaks, if it `shows` here.

    Only an `assert` that stands in the block itself is excused, and the test fails if all of those hold.
    """
    try:
        yield
    except AssertionError as failure:
        block = failure.__traceback__.tb_next
        if not shows or block.tb_next:
            raise
        pytest.xfail(f"{bug} is open")
    assert not shows, f"{bug} no longer shows: remove its mark, and its entry in docs/known-issues.md"


def run(*words, check=True, timeout=600, **options):
    """Runs a program to its end. Unless `check` is false, a failure fails the test with its output."""
    command = [str(word) for word in words]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, f"{' '.join(command)}\n{result.stdout}{result.stderr}"
    return result


def tidecast(*arguments, timeout=180, program=(TIDECAST,), **options):
    return run(*program, *arguments, timeout=timeout, **options)


def sock_diag():
    """For `clients.sock_diag_fd`, when a node in another network namespace inherits a port of this one."""
    netlink_sock_diag = 4
    return socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, netlink_sock_diag)


@contextmanager
def reserved_address():
    """For a program to listen on. Meanwhile the kernel picks that port for nobody else."""
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield "%s:%d" % holder.getsockname()


class TimedOut(AssertionError):
    pass


def eventually(condition, timeout=60):
    """Polls `condition` until it is true, and returns its value. A refusal counts as not yet."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            outcome = condition()
            if outcome:
                return outcome
        except (ReplyError, ConnectionError) as error:
            outcome = error
        if time.monotonic() >= deadline:
            raise TimedOut(f"still {outcome!r} after {timeout} s")
        time.sleep(0.02)


def comes_true(condition, timeout):
    try:
        return bool(eventually(condition, timeout))
    except TimedOut:
        return False


class Lab:
    """One lab. `program` is the command that stands for `tidecast`, with any wrapper before it."""

    def __init__(self, folder, program=(TIDECAST,)):
        self.dir = Path(folder)
        self.may_fail = set()  # Nodes that the test expects to end with an error.
        self._program = program
        self._clients = []
        self._crowd_lock = None

    def run(self, verb, *arguments, **options):
        """`tidecast lab VERB --dir DIR ARGUMENTS`, as in run("fault", "--to", "5-6", "--drop", 0.05)."""
        return tidecast("lab", verb, "--dir", self.dir, *arguments, program=self._program, **options)

    def up(self, replicas=4, *options, memory="32MiB", settings=None, **run_options):
        """`settings` add to RELAXED; None as a value restores the node's default. It ends with pytest."""
        if replicas is not None and int(replicas) >= CROWD and not self._crowd_lock:
            self._crowd_lock = os.open(Path(__file__), os.O_RDONLY)
            fcntl.flock(self._crowd_lock, fcntl.LOCK_EX)
        arguments = ["--memory", memory, "--owner", os.getpid(), *options]
        arguments += ["--replicas", replicas] if replicas is not None else []
        arguments += ["--idle", "sleep"] if "--idle" not in options else []
        for key, value in {**RELAXED, **(settings or {})}.items():
            arguments += ["--set", f"{key}={value}"] if value is not None else []
        return self.run("up", *arguments, **run_options)

    def down(self):
        while self._clients:
            self._clients.pop().close()
        try:
            self.run("down")
        finally:
            if self._crowd_lock:
                os.close(self._crowd_lock)
                self._crowd_lock = None

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def node(self, number):
        """That node's entry in `lab status --json`: pid, port, metrics_port, data, table, log, role ..."""
        return next(node for node in self.status()["nodes"] if node["node"] == number)

    def address(self, number):
        return "{host}:{port}".format(**self.node(number))

    def log(self, number):
        return (self.dir / f"node-{number}" / "log").read_text(errors="replace")

    def primary(self):
        """Waits for a primary, and returns the number of the one with the highest epoch."""
        primaries = eventually(lambda: [node for node in self.status()["nodes"] if node["role"] == "primary"])
        return max(primaries, key=lambda node: node["epoch"])["node"]

    def client(self, number=None, patience=None, raw=True):
        """A new connection to a node, or to the primary. Its reads wait `patience` seconds, if given."""
        node = self.node(self.primary() if number is None else number)
        client = Client(node["port"], node["host"], raw=raw)
        self._clients.append(client)
        if patience is not None:
            client.call("PATIENCE", int(patience * 1e6))
        return client

    def info(self, number):
        with self.client(number) as client:
            return client.info()

    def read(self, number, *keys, after=0):
        """[sequence, value ...] from a node, once it serves state no older than `after`."""
        with self.client(number) as client:
            return eventually(lambda: client.call("READAFTER", client.own(after), *keys))

    def converge(self, after=0, timeout=60):
        """Waits until all running nodes are at one number, `after` or later. Checks that their hashes are
        equal, and returns (number, hash)."""
        running = [node for node in self.status()["nodes"] if node["up"] and not node["paused"]]

        def hashes_at_one_number():
            hashes = {}
            for node in running:
                with Client(node["port"], node["host"]) as client:
                    hashes[node["node"]] = tuple(client.call("STATEHASH"))
            numbers = {number for number, _ in hashes.values()}
            return len(numbers) == 1 and min(numbers) >= after and hashes

        hashes = eventually(hashes_at_one_number, timeout)
        assert len(set(hashes.values())) == 1, hashes
        return hashes.popitem()[1]
