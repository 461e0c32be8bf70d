"""Fixtures for tests on a running cluster. $TIDECAST names the program; the default is build/tidecast."""
import json
import shutil
import sys
import threading

import pytest

from harness import Lab, reserved_address, run
from lone_host import Host

ORDINARY_ENDS = (None, "exit 0", "signal 9", "signal 15")


def pytest_collection_modifyitems(items):
    """The longest tests start first, so that no worker is left alone with them at the end."""
    items.sort(key=lambda item: item.path.name not in ("test_git_installs.py", "test_torture.py"))


def pytest_configure(config):
    config.addinivalue_line("markers", "main_thread: the test sets a signal handler")
    config.addinivalue_line("markers", "timed: the test judges the machine's speed, so it needs quiet cores")


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """An xdist worker sometimes runs its tests on another thread, which cannot set a signal handler."""
    if pyfuncitem.get_closest_marker("main_thread") and threading.current_thread() != threading.main_thread():
        return run(sys.executable, "-m", "pytest", "-p", "no:cacheprovider",
                   f"{pyfuncitem.path}::{pyfuncitem.name}")


def finish(lab):
    """Takes the lab down and shows its logs. Returns what went wrong in it that the test did not expect."""
    status = lab.run("status", "--json", check=False)
    nodes = json.loads(status.stdout)["nodes"] if status.returncode == 0 else []
    lab.down()
    problems = [f"node {node['node']} ended with {node['ended']}" for node in nodes
                if node["ended"] not in ORDINARY_ENDS and node["node"] not in lab.may_fail]
    for log in sorted([*lab.dir.glob("node-*/log"), *lab.dir.glob("supervisor.log")]):
        text = log.read_text(errors="replace")
        print(f"--- {log}", *text.splitlines()[-25:], sep="\n")
        if "Sanitizer" in text or "runtime error:" in text:
            problems.append(f"a sanitizer wrote to {log}")
    for data in lab.dir.glob("node-*/data"):
        shutil.rmtree(data)
    return problems


@pytest.fixture
def new_lab(tmp_path):
    """Makes Labs that are not up yet, each with a folder of its own, and cleans up after them."""
    labs = []

    def make(folder=None, **options):
        labs.append(Lab(folder or tmp_path / f"lab{len(labs)}", **options))
        return labs[-1]

    yield make
    problems = [problem for lab in labs for problem in finish(lab)]
    assert not problems


@pytest.fixture
def start_lab(new_lab):
    """Starts labs, as in start_lab(16, "--link", "xdp", settings={"retransmit_buffer": "4MiB"})."""

    def start(*arguments, **options):
        lab = new_lab()
        lab.up(*arguments, **options)
        return lab

    return start


@pytest.fixture
def lab(start_lab):
    """The five voters, and the plain replicas 5 and 6."""
    return start_lab(6)


@pytest.fixture
def free_address():
    with reserved_address() as address:
        yield address


@pytest.fixture
def host(tmp_path):
    with Host(tmp_path) as made:
        yield made
