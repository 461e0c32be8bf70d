"""The C++ and Python libraries and their examples, and stock Node.js clients."""
import os
import random
import re
import shutil
import socketserver
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import pytest

from harness import PYTHON_LIBRARY, TIDECAST, eventually, run
from resp_client import int64
from test_security import SECRETS, SECURED, files, port  # noqa: F401 (fixtures)

ROOT = Path(__file__).parents[2]


def build_users(library, folder, *sources):
    """Installs the library from its build folder, moves it, and builds copies of its users against that."""
    run("cmake", "--install", library, "--prefix", folder / "installed")
    (folder / "installed").rename(folder / "moved")
    for source in sources:
        copy = shutil.copytree(ROOT / source, folder / Path(source).name)
        run("cmake", "-G", "Ninja", "-S", copy, "-B", copy / "build", f"-DCMAKE_PREFIX_PATH={folder}/moved")
        run("cmake", "--build", copy / "build")
    return folder


@pytest.fixture(scope="module")
def cpp(tmp_path_factory):
    return build_users(TIDECAST.parent / "clients/cpp", tmp_path_factory.mktemp("cpp"),
                       "clients/examples", "testing/cluster/clients")


@pytest.fixture(scope="module")
def python():
    """The command that runs a script with the package."""
    return ["env", f"PYTHONPATH={PYTHON_LIBRARY}", sys.executable, "-B"]


@pytest.fixture(params=["cpp", "python"])
def workload(request):
    installed = request.getfixturevalue(request.param)
    if request.param == "cpp":
        return [installed / "clients/build/workload"]
    return [*installed, ROOT / "testing/cluster/clients/workload.py"]


@pytest.fixture
def spawn():
    children = []

    def start(*command):
        children.append(subprocess.Popen([str(word) for word in command], text=True, stdin=subprocess.PIPE,
                                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        return children[-1]

    yield start
    for child in children:
        with child:
            child.kill()


def await_requests(lab, name, more, child):
    """Waits until the running `child` has had `more` further writes applied. Returns its last request."""
    def last():
        assert child.poll() is None, child.stdout.read()
        with lab.client() as primary:
            return primary.call("LASTONCE", name)

    [start] = eventually(lambda: [last()])
    return eventually(lambda: (now := last()) >= start + more and now)


def test_the_library_builds_and_installs_without_the_server(lab, tmp_path):
    run("cmake", "-G", "Ninja", "-S", ROOT / "clients/cpp", "-B", tmp_path / "library",
        "-DCMAKE_BUILD_TYPE=None")
    run("cmake", "--build", tmp_path / "library", "-j", 4)
    build_users(tmp_path / "library", tmp_path, "testing/cluster/clients")
    shutil.rmtree(tmp_path / "library")
    assert "audited 5" in run(tmp_path / "clients/build/workload", lab.address(0), "desk", 5, 8, 5).stdout


def test_no_write_is_lost_or_doubled_through_kills_handovers_and_a_pause(lab, workload, spawn):
    child = spawn(*workload, lab.address(0), "desk", 1000, 64, 0)
    for fault in ("kill", "handover", "pause", "kill", "handover"):
        await_requests(lab, "desk", 20_000, child)
        primary = lab.primary()
        if fault == "handover":
            eventually(lambda: lab.client().call("HANDOVER") is not None)
            continue
        lab.run(*(("kill", primary) if fault == "kill" else ("pause", primary, "--for", "60s", "--no-wait")))
        await_requests(lab, "desk", 20_000, child)
        lab.run("start" if fault == "kill" else "resume", primary)
        lab.read(primary, "k")
    await_requests(lab, "desk", 20_000, child)
    child.terminate()
    output = child.communicate(timeout=120)[0]
    assert child.returncode == 0 and "audited 1000" in output, output
    filled = int(output.split("filled ")[1].split()[0])
    assert lab.client().call("LASTONCE", "desk") == 1000 + filled


def test_the_largest_values_are_pipelined(start_lab, workload):
    lab = start_lab(4, memory="64MiB")
    assert "audited 100" in run(*workload, lab.address(2), "desk", 100, 256 * 1024, 1000).stdout


def test_tls_and_passwords(lab, workload, files, port):  # noqa: F811
    def attempt(host, password):
        secrets = {"LOGIN": "desk", "PASSWORD": password, "TLS_CA": str(files["tls_certificate"])}
        return run(*workload, f"{host}:{port}", "desk", 500, 20_000, 20_000, env={**os.environ, **secrets},
                   check=False)

    good = attempt("127.0.0.1", SECRETS["desk"])
    assert "audited 500" in good.stdout, good.stderr
    wrong = attempt("127.0.0.1", "not-the-password")
    assert wrong.returncode == 1 and "invalid username-password" in wrong.stderr
    assert "not-the-password" not in wrong.stderr


def test_a_certificate_for_another_host_is_refused(lab, workload, files):  # noqa: F811
    certificate, key = files["tls_certificate"], files["tls_key"]
    run("openssl", "req", "-x509", "-key", key, "-subj", "/CN=other.invalid", "-out", certificate)
    address = lab.address(SECURED)
    lab.run("kill", SECURED)
    lab.run("start", SECURED, *(f"--set=clients.{name}={path}" for name, path in files.items()))
    result = run(*workload, address, "desk", 1, 8, 1, env={**os.environ, "TLS_CA": str(certificate)},
                 check=False)
    assert result.returncode == 1 and "mismatch" in result.stderr


def test_an_address_may_be_certified_by_a_listed_name(lab, workload, files):  # noqa: F811
    certificate = files["tls_certificate"]
    run("openssl", "req", "-x509", "-key", files["tls_key"], "-subj", "/CN=localhost", "-out", certificate)
    servers = f"localhost:{lab.node(6)['port']}"
    for node in (6, SECURED):
        lab.run("kill", node)
        lab.run("start", node, *(f"--set=clients.{name}={path}" for name, path in files.items()))
    eventually(lambda: lab.client().call("HANDOVER", SECURED) == SECURED)
    secrets = {"LOGIN": "desk", "PASSWORD": SECRETS["desk"], "TLS_CA": str(certificate)}
    assert "audited 5" in run(*workload, servers, "desk", 5, 8, 5, env={**os.environ, **secrets}).stdout


def test_a_node_whose_certificate_has_expired_is_passed_over(workload, files, port, tmp_path):  # noqa: F811
    expired, trusted, key = tmp_path / "expired", tmp_path / "trusted", files["tls_key"]
    run("openssl", "x509", "-in", files["tls_certificate"], "-key", key, "-subj", "/CN=old", "-days", 0,
        "-out", expired)
    eventually(lambda: run("openssl", "x509", "-in", expired, "-checkend", 0, check=False).returncode)
    trusted.write_text(expired.read_text() + files["tls_certificate"].read_text())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(expired, key)

    def shake_hands(connection, *_):
        with suppress(OSError):
            context.wrap_socket(connection, server_side=True).close()

    secrets = {"LOGIN": "desk", "PASSWORD": SECRETS["desk"], "TLS_CA": str(trusted)}
    with socketserver.TCPServer(("127.0.0.1", 0), shake_hands) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        servers = f"127.0.0.1:{node.server_address[1]},127.0.0.1:{port}"
        result = run(*workload, servers, "desk", 5, 8, 5, env={**os.environ, **secrets}, check=False)
        node.shutdown()
    assert "audited 5" in result.stdout, result.stderr


def test_only_the_given_authority_is_trusted(lab, workload, files, port, tmp_path):  # noqa: F811
    run("openssl", "req", "-x509", "-key", files["tls_key"], "-subj", "/CN=other", "-out", tmp_path / "other")
    trust = {"TLS_CA": str(tmp_path / "other"), "SSL_CERT_FILE": str(files["tls_certificate"])}
    result = run(*workload, f"127.0.0.1:{port}", "desk", 1, 8, 1, env={**os.environ, **trust}, check=False)
    assert result.returncode == 1 and "self-signed certificate" in result.stderr


def open_accounts(client, limits):
    """Declares the layouts that risk_check needs. Returns the number of the last write."""
    client.declare("account:? limit INT exposure INT", "gross_limit:? INT", "position:?:* INT", "mark:? INT")
    return client.pipeline(("PUTFIELDS", f"account:{account}", 2, "limit", limit, "exposure", 0)
                           for account, limit in limits.items())[-1]


def test_risk_checks_never_approve_past_the_limit_and_block_when_refused(lab, cpp, spawn):
    def desk(node, name):
        return spawn(cpp / "examples/build/risk_check", lab.node(node)["table"], lab.address(node), name)

    lab.converge(open_accounts(lab.client(), {7: 1000}))
    desks = [desk(node, f"desk-{node}") for node in (4, 5, 6)]
    for each in desks:
        each.stdin.write("7 7\n" * 200 + "7 -5\n8 1\n")
        each.stdin.flush()
    answers = Counter(line for each in desks for line in each.communicate(timeout=120)[0].splitlines())
    assert answers["APPROVE"] == 1000 // 7 and answers.total() == 606, answers
    assert answers["BLOCK the amount is not positive"] == 3 and answers["BLOCK unknown account"] == 3
    number, account = lab.read(lab.primary(), "account:7")
    assert account == int64(1000, 994)

    lab.run("partition", 6)
    eventually(lambda: str(lab.info(6)["serving"]) == "0")
    lab.read(5, "k", after=number)
    elsewhere = spawn(cpp / "examples/build/risk_check", lab.node(6)["table"], lab.address(5), "late")
    assert elsewhere.communicate("7 6\n7 1\n", timeout=60)[0] == "APPROVE\nBLOCK over the limit\n"
    lab.run("kill", "voters")
    assert desk(6, "late").communicate("7 1\n", timeout=60)[0].startswith("BLOCK refused: ")


def test_the_tutorials_gateways_never_pass_the_limit_and_agree_with_the_exchange(start_lab, cpp):
    lab = start_lab(5, settings={"clients.patience": "20s"})
    lab.client().declare(re.search("LAYOUT (.*)", (ROOT / "README.md").read_text())[1].replace("'", ""))
    day = run(cpp / "examples/build/trading_day", lab.address(5), lab.node(5)["table"], 7).stdout
    books = [(int(used), int(limit)) for used, limit in re.findall(r"agree on (\d+) of (\d+)", day)]
    assert len(books) == 4 and all(used <= limit for used, limit in books), day
    assert books[0] == (30, 100_000) and books[1][0] > 90_000 and books[3][1] < 50_000, day


def test_a_risk_check_adds_up_the_positions_that_the_keeper_books(start_lab, cpp, python, spawn):
    def answers(node, lines):
        desk = spawn(cpp / "examples/build/risk_check", lab.node(node)["table"], lab.address(5), "desk")
        return desk.communicate(lines, timeout=60)[0].splitlines()

    lab = start_lab(5, settings={"5:find.patterns": '["position:?:*"]'})
    open_accounts(lab.client(), {7: 10**6})
    run(*python, ROOT / "clients/examples/position_keeper.py", lab.address(5), "keeper", "/dev/stdin",
        input="7 a 600\n7 b -300\n70 a 5000\n")
    lab.converge(lab.client().call("PUTINT", "gross_limit:7", 1000))
    lab.read(5, "limit:7")
    assert answers(5, "7 100\n7 101\n") == ["APPROVE", "BLOCK over the gross limit"]
    eventually(lambda: answers(4, "7 101\n") == ["BLOCK refused: no_pattern"])
    lab.run("kill", 4)
    assert answers(4, "7 100\n7 101\n") == ["APPROVE", "BLOCK over the gross limit"]
    lab.run("stop", 5)
    lab.run("start", 5, "--set=find.patterns=[]")
    lab.read(5, "limit:7")
    assert answers(5, "7 1\n")[0].startswith("BLOCK refused: ")


def test_a_risk_check_blocks_on_a_limit_that_is_text_and_stops_once_fenced(lab, cpp, spawn):
    def answer(desk, line):
        desk.stdin.write(line + "\n")
        desk.stdin.flush()
        return desk.stdout.readline()

    lab.converge(lab.client().call("PUT", "account:1", "1000000000000000"))
    program = cpp / "examples/build/risk_check"
    older, newer = (spawn(program, lab.node(node)["table"], lab.address(node), "desk") for node in (5, 6))
    assert answer(older, "1 999999999999999").startswith("BLOCK refused: no_layout")
    lab.client().call("REMOVE", "account:1")
    lab.converge(open_accounts(lab.client(), {2: 1000}))
    for line in ("2 1,000,000", "2 5e6", "2 2_500", "2 1 000", "2 1.5", "2", "2 99999999999999999999"):
        assert answer(older, line).startswith("BLOCK expected ACCOUNT AMOUNT")
    assert answer(older, "2 1") == answer(newer, "2 400") == "APPROVE\n"
    assert answer(older, "2 400").startswith("BLOCK FENCED") and older.wait(60) == 1
    assert lab.read(lab.primary(), "account:2")[1] == int64(1000, 401)


def test_a_risk_check_needs_a_recent_mark_from_each_feed(lab, cpp, spawn):
    def answer(**ages):
        for feed, seconds in ages.items():
            mark = int((time.time() - seconds) * 1e6)
            lab.read(5, "limit:1", after=writer.call("PUTINT", f"mark:{feed}", mark))
        desk.stdin.write("1 1\n")
        desk.stdin.flush()
        return desk.stdout.readline().strip()

    writer = lab.client()
    lab.converge(open_accounts(writer, {1: 1000}))
    desk = spawn(cpp / "examples/build/risk_check", lab.node(5)["table"], lab.address(5), "desk", "a", "b")
    eventually(lambda: answer(a=0) == "BLOCK feed b has no mark")
    eventually(lambda: answer(a=0, b=0) == "APPROVE")
    for age, reason in (2, "is late"), (-3600, "has a mark in the future"):
        assert answer(a=0, b=age).startswith("BLOCK")
        eventually(lambda: answer(a=0) == f"BLOCK feed b {reason}")


def test_the_position_keeper_resumes_after_its_own_crashes(lab, python, spawn, tmp_path):
    draw = random.Random(7)
    fills = [(draw.randrange(20), draw.choice("AB"), draw.randint(-99, 99)) for _ in range(150_000)]
    lines = [f"{account} {instrument} {quantity}\n" for account, instrument, quantity in fills]
    keeper = [*python, ROOT / "clients/examples/position_keeper.py", lab.address(5), "keeper"]
    for crash in (1, 2, 3):
        # Its input stays open, so it is still at work when it is killed.
        child = spawn(*keeper, "/dev/stdin")
        child.stdin.writelines(lines[:crash * 40_000])
        child.stdin.flush()
        child.kill()
        assert child.wait() == -9
    (tmp_path / "fills").write_text("".join(lines))
    output = run(*keeper, tmp_path / "fills").stdout
    assert 80_000 < int(output.split()[3]) <= 120_000 and "booked up to line 150000" in output

    totals = Counter()
    for account, instrument, quantity in fills:
        totals[f"position:{account}:{instrument}"] += quantity
    assert lab.read(lab.primary(), *totals)[1:] == [int64(total) for total in totals.values()]


@pytest.fixture(scope="module")
def node_folder(tmp_path_factory):
    if not shutil.which("npm") or int(run("node", "-p", "parseInt(process.versions.node)").stdout) < 20:
        pytest.skip("these clients need npm and Node.js 20, which is newer than Debian 12's")
    folder = shutil.copytree(ROOT / "testing/cluster/clients", tmp_path_factory.mktemp("node") / "clients")
    # Workers take turns, so at most the first needs a registry. The lock's hashes vouch for npm's cache.
    run("flock", __file__, "npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit",
        "--no-update-notifier", cwd=folder)
    return folder


@pytest.mark.parametrize("library", ["redis", "ioredis"])
def test_the_manuals_node_calls_keep_bytes_whole_and_send_nothing_twice(lab, node_folder, library):
    result = run("node", node_folder / "careful.js", library, lab.node(0)["port"])
    assert (result.stdout, result.stderr) == ("ok\n", "")


@pytest.mark.parametrize("library", ["redis", "ioredis"])
def test_stock_node_clients_with_their_defaults(lab, node_folder, library):
    result = run("node", node_folder / "stock.js", library, lab.node(0)["port"], lab.node(5)["port"])
    assert (result.stdout, result.stderr) == ("ok\n", "")


@pytest.mark.parametrize("naming", ["named", "nameless"])
def test_ioredis_with_its_defaults_applies_no_write_twice(lab, node_folder, naming):
    result = run("node", node_folder / "resending.js", lab.node(0)["port"], naming)
    assert (result.stdout, result.stderr) == ("ok\n", "")
