"""The C interface, and the Java and Python bindings."""
import os
import sys
from pathlib import Path

import pytest

from harness import PYTHON_LIBRARY, TIDECAST, open_bug, run

ROOT = Path(__file__).parents[2]
JNA = "/usr/share/java/jna.jar"
WITH_LIBRARY = {**os.environ, "LD_LIBRARY_PATH": str(TIDECAST.parent), "PYTHONPATH": str(PYTHON_LIBRARY)}

LOCAL_READS = """
import sys, tidecast
with tidecast.Reader(sys.argv[1], patience=10) as reader:
    print(reader.read("a:1", b"none", "empty", after=int(sys.argv[2])))
    print(reader.read_ranges(("a:1", 1, 2), ("a:1", 9, 1)).values, sorted(reader.keys("a:")),
          reader.read().values)
with tidecast.Reader(sys.argv[1], patience=0) as reader:
    try:
        reader.read("a:1", after=99)
    except tidecast.Refused:
        print("refused")
"""

READS_WITHOUT_A_TABLE = """
import os, sys, tidecast
from concurrent.futures import ThreadPoolExecutor
reader, pool = tidecast.Reader(sys.argv[1], patience=0.2), ThreadPoolExecutor(4)
os.kill(int(sys.argv[2]), 9)
os.unlink(sys.argv[1])
reads = [pool.submit(reader.read, "k", after=10**6) for _ in range(8)]
print({type(read.exception()).__name__ for read in reads})
"""


def build_c(folder, name="gateway"):
    """Returns the command that runs that program."""
    run("cc", "-std=gnu99", "-Wall", "-Wextra", "-Werror", "-I", ROOT / "include", "-o", folder / name,
        ROOT / f"testing/cluster/clients/{name}.c", "-L", TIDECAST.parent, "-ltidecast_c", "-pthread")
    return [folder / name]


def build_java(folder, name="Gateway"):
    run("javac", "-encoding", "UTF-8", "-cp", JNA, "-sourcepath", ROOT / "clients/java", "-d", folder,
        ROOT / f"testing/cluster/clients/{name}.java")
    return ["java", "-ea", "-cp", f"{JNA}:{folder}", name]


def test_c(lab, tmp_path):
    lines = run(*build_c(tmp_path), lab.address(5), lab.node(6)["table"], 5000, env=WITH_LIBRARY).stdout
    assert "/no/table" in lines.splitlines()[0] and lines.splitlines()[1] == "5000 5000"


def test_c_results_outlive_their_threads(lab, tmp_path):
    keys = "abcdefghijklmnop"
    lab.converge(lab.client().call("WRITE", *(word for key in keys for word in ("PUT", key, key.upper()))))
    result = run(*build_c(tmp_path, "ended_threads"), lab.address(5), env=WITH_LIBRARY)
    assert result.stdout == keys.upper() + "\n"


def test_so_do_their_records(lab, tmp_path):
    lab.client().declare("r:? limit INT owner TEXT 8")
    lab.converge(lab.client().pipeline(("PUTFIELDS", f"r:{at}", 2, "limit", at, "owner", f"desk{at}")
                                       for at in range(32))[-1])
    spoiling = {**WITH_LIBRARY, "GLIBC_TUNABLES": "glibc.malloc.perturb=1:glibc.malloc.tcache_count=0"}
    result = run(*build_c(tmp_path, "ended_records"), lab.address(5), env=spoiling)
    assert result.stdout.splitlines() == [f"limit={at} owner=desk{at}" for at in range(32)]


@pytest.mark.parametrize("through, most", [("client", 250), ("session", 100), ("client", 10)])
def test_an_ended_thread_leaves_little_memory_behind(lab, tmp_path, through, most):
    lab.converge(lab.client().call("PUT", "k", os.urandom(8192)))
    result = run(*build_c(tmp_path, "thread_memory"), lab.address(5), through, env=WITH_LIBRARY)
    with open_bug("K168", shows=most == 10):
        assert int(result.stdout) <= most


def test_c_calls_may_come_during_exit(lab, tmp_path):
    result = run(*build_c(tmp_path, "at_exit"), lab.node(6)["table"], env=WITH_LIBRARY)
    first, second = result.stdout.splitlines()
    assert first.startswith("cannot open the table /no/first/table") and "/no/second/table" in second


def test_a_shared_python_reader_is_refused_while_its_table_is_gone(lab):
    result = run(sys.executable, "-B", "-c", READS_WITHOUT_A_TABLE, lab.node(6)["table"], lab.node(6)["pid"],
                 env=WITH_LIBRARY)
    assert result.stdout == "{'Refused'}\n"


def test_java(lab, tmp_path):
    result = run(*build_java(tmp_path), lab.address(5), lab.node(6)["table"], 5000, env=WITH_LIBRARY)
    assert result.stdout.splitlines() == [
        "APPLIED", "GUARD_FAILED 2 limit", "2 limit", "600 null 0", "600 null 0", "text is refused",
        "[11, 13]", "5000 5000", "APPLIED FENCED"]


def test_python_reads_locally(lab):
    check_local_reads(lab, PYTHON_LIBRARY)


def check_local_reads(lab, library):
    last = lab.client().call("WRITE", "PUT", "a:1", "hello", "PUT", "a:2", "x", "PUT", "empty", "")
    result = run(sys.executable, "-B", "-c", LOCAL_READS, lab.node(6)["table"], last, cwd="/",
                 env={**os.environ, "PYTHONPATH": str(library)})
    assert result.stdout.splitlines() == [
        f"Reading(sequence={last}, values=[b'hello', None, b''])", "[b'el', b''] [b'a:1', b'a:2'] []",
        "refused"]
