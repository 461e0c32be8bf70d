"""One client, reader or write, used by several processes or threads."""
import re
import subprocess
import sys
from itertools import takewhile

import pytest

from harness import TIDECAST, run
from test_bindings import JNA, ROOT, WITH_LIBRARY
from test_security import SECRETS, files, port  # noqa: F401 (fixtures)

PROGRAMS = ROOT / "testing/cluster/clients"


@pytest.fixture(params=["c", "python"])
def forks(request, tmp_path):
    if request.param == "python":
        return [sys.executable, "-B", PROGRAMS / "forks.py"]
    run("cc", "-std=gnu99", "-Wall", "-Wextra", "-Werror", "-I", ROOT / "include", "-o", tmp_path / "forks",
        PROGRAMS / "forks.c", "-L", TIDECAST.parent, "-ltidecast_c")
    return [tmp_path / "forks"]


def socket_states(pid):
    """A client hides a broken connection by making another, so the kernel is asked."""
    return re.findall(rf"^(\S+) .*pid={pid},", run("ss", "--tcp", "--all", "--numeric", "--processes").stdout,
                      re.MULTILINE)


def check_fork(*command):
    with subprocess.Popen(list(map(str, command)), env=WITH_LIBRARY, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as parent:
        child = takewhile(lambda line: line != "exited", map(str.strip, parent.stdout))
        assert list(child) == ["turned away 10", "local 1", "unused 1"]
        states = socket_states(parent.pid)
        assert len(states) >= 2 and set(states) == {"ESTAB"}
        assert parent.communicate(timeout=60)[0] == "parent 1, request 3\n"


def test_a_child_is_turned_away_and_leaves_its_parent_alone(lab, forks):
    check_fork(*forks, lab.address(5), lab.node(6)["table"])


def test_a_child_does_not_end_its_parents_tls_sessions(lab, forks, files, port):  # noqa: F811
    check_fork(*forks, f"127.0.0.1:{port}", lab.node(6)["table"], files["tls_certificate"], SECRETS["desk"])


def test_threads_share_python_objects(lab):
    result = run(sys.executable, "-B", PROGRAMS / "threads.py", lab.address(5), lab.node(6)["table"],
                 env=WITH_LIBRARY)
    assert result.stdout == "right\n"


def test_threads_share_java_objects(lab, tmp_path):
    run("javac", "-encoding", "UTF-8", "-cp", JNA, "-sourcepath", ROOT / "clients/java", "-d", tmp_path,
        PROGRAMS / "Threads.java")
    result = run("java", "-ea", "-cp", f"{JNA}:{tmp_path}", "Threads", lab.address(5), lab.node(6)["table"],
                 env=WITH_LIBRARY, cwd=tmp_path)
    assert result.stdout == "right\n"
