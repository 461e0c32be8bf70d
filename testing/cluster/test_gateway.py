"""What a gateway needs: one client for all its threads, reads that outlast a replica, and the examples."""
import os
import re
import sys

import pytest

from cluster import STEADY
from deployed import Deployed
from harness import NEEDS_ROOT, eventually, run
from resp_client import int64
from test_bindings import JNA, ROOT, WITH_LIBRARY
from test_clients import await_requests, cpp, open_accounts, spawn  # noqa: F401 (fixtures)
from test_clients_shared import PROGRAMS

# It prints the value of each key that it is given, or the refusal. Its silence outlasts the test.
PYTHON_READS = """
import sys, tidecast
client = tidecast.Client([sys.argv[1]], silence=600, read_timeout=int(sys.argv[2]) / 1000)
for key in sys.stdin:
    try:
        print(client.read(key.strip()).values[0].decode(), flush=True)
    except tidecast.Refused as refusal:
        print(refusal.reason, flush=True)
"""


def java(folder, name):
    run("javac", "-encoding", "UTF-8", "-cp", JNA, "-sourcepath", ROOT / "clients/java", "-d", folder,
        PROGRAMS / f"{name}.java")
    return ["env", f"LD_LIBRARY_PATH={WITH_LIBRARY['LD_LIBRARY_PATH']}", "java", "-ea", "-cp",
            f"{JNA}:{folder}", name]


def finish(child):
    """Returns how many writes it made."""
    output = child.communicate(timeout=120)[0]
    assert child.returncode == 0, output
    return int(re.search(r"(\d+) writes", output)[1])


def answer(child, line):
    child.stdin.write(line + "\n")
    child.stdin.flush()
    return child.stdout.readline().strip()


@pytest.mark.parametrize("language", ["cpp", "java"])
def test_each_thread_gets_its_own_outcomes_through_fail_overs(lab, spawn, request, tmp_path,  # noqa: F811
                                                              language):
    if language == "cpp":
        program = request.getfixturevalue("cpp") / "clients/build/threads"
        child = spawn(program, lab.address(5), 16, 8, "plain")
    else:
        child = spawn(*java(tmp_path, "Counters"), lab.address(5), 16, 8)
    for fault in ("kill", "handover", "pause"):
        await_requests(lab, "gateway", 2000, child)
        primary = lab.primary()
        if fault == "handover":
            eventually(lambda: lab.client().call("HANDOVER") is not None)
            continue
        lab.run(fault, primary)
        await_requests(lab, "gateway", 2000, child)
        lab.run("start" if fault == "kill" else "resume", primary)
        lab.read(primary, "k")
    assert finish(child) + 16 == lab.client().call("LASTONCE", "gateway")


def test_one_threads_rejected_writes_cost_the_others_nothing(lab, cpp, spawn):  # noqa: F811
    child = spawn(cpp / "clients/build/threads", lab.address(5), 8, 4, "rude")
    await_requests(lab, "gateway", 2000, child)
    assert finish(child) + 8 == lab.client().call("LASTONCE", "gateway")
    assert lab.read(lab.primary(), "overtaken")[1] is None


@pytest.fixture(params=["c", "python"])
def reads(request, tmp_path):
    if request.param == "python":
        return ["env", f"PYTHONPATH={WITH_LIBRARY['PYTHONPATH']}", sys.executable, "-B", "-c", PYTHON_READS]
    library = WITH_LIBRARY["LD_LIBRARY_PATH"]
    run("cc", "-std=gnu99", "-Wall", "-Wextra", "-Werror", "-I", ROOT / "include", "-o", tmp_path / "reads",
        PROGRAMS / "reads.c", "-L", library, f"-Wl,-rpath,{library}", "-ltidecast_c")
    return [tmp_path / "reads"]


@pytest.mark.parametrize("fault", ["pause", "partition", "kill"])
def test_a_read_leaves_its_only_replica_for_the_voters(lab, reads, spawn, fault):  # noqa: F811
    """The kill takes the primary too, which is the only voter that a replica knows."""
    lab.converge(lab.client().call("PUT", "k", "v"))
    child = spawn("timeout", 60, *reads, lab.address(5), 10_000 if fault == "kill" else 50)
    eventually(lambda: answer(child, "k") == "v")
    lab.run(fault, "0,5" if fault == "kill" else 5)
    eventually(lambda: lab.client().call("PUT", "k", "w"))
    eventually(lambda: answer(child, "k") == "w")


@NEEDS_ROOT
def test_the_examples_log_in_to_a_deployed_cluster(cpp, tmp_path):  # noqa: F811
    with Deployed() as cluster:
        cluster.deploy(settings=STEADY)
        from_windows = tmp_path / "password"
        from_windows.write_text((cluster.site / "writer.password").read_text(), "utf-8-sig", newline="\r\n")
        login = {**os.environ, "PYTHONPATH": WITH_LIBRARY["PYTHONPATH"], "TIDECAST_USER": "writer",
                 "TIDECAST_PASSWORD_FILE": str(from_windows),
                 "TIDECAST_TLS_CA": str(cluster.site / "ca.pem")}
        server, primary = f"{cluster.ip(5)}:7400", cluster.client(0, "writer")
        number = open_accounts(primary, {7: 10})
        eventually(lambda: cluster.client(5).call("READAFTER", number, "k"))
        desk = (cpp / "examples/build/risk_check", cluster.etc(5) / "../var/table", server, "desk")
        assert run(*desk, input="7 6\n7 6\n", env=login).stdout == "APPROVE\nBLOCK over the limit\n"
        wrong = {**login, "TIDECAST_PASSWORD_FILE": str(cluster.site / "reader.password")}
        assert run(*desk, input="7 1\n", env=wrong, check=False).stdout.startswith("BLOCK WRONGPASS")

        (tmp_path / "fills").write_text("7 A 5\n7 A -2\n")
        run(sys.executable, "-B", ROOT / "clients/examples/position_keeper.py", server, "keeper",
            tmp_path / "fills", env=login)
        reading = eventually(lambda: primary.call("READ", "position:7:A", "account:7"))
        assert reading[1:] == [int64(3), int64(10, 6)]


def test_hello_gives_the_role_and_a_version_that_stackexchange_redis_accepts(lab):
    """It asks again for each node's role only if the version is 2.8 or later."""
    def hello(node):
        words = lab.client(node).call("HELLO", 2)
        return dict(zip(words[::2], words[1::2]))

    assert tuple(map(int, hello(0)[b"version"].split(b"."))) >= (2, 8, 0)
    assert [hello(node)[b"role"] for node in (0, 1, 5)] == [b"master", b"replica", b"replica"]
    eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
    eventually(lambda: [hello(node)[b"role"] for node in (0, 1)] == [b"replica", b"master"])
