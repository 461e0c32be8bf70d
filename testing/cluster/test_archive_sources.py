"""Which nodes an archiver reads, when some are cut off, far away or have only just started."""
import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest

from cluster import SMALL_LOG, STEADY
from harness import NEEDS_ROOT, TIDECAST, comes_true, eventually, tidecast
from relay import Relay
from resp_client import Client
from test_archive import Archiver
from test_security import files  # noqa: F401
from test_sites import put_at_both, start_sites  # noqa: F401

OPS, OLD, NEW = "c" * 48, "d" * 48, "e" * 48
USERS = f"ops admin {OPS}\narchiver admin %s\n"


@pytest.fixture
def store(tmp_path, monkeypatch):
    """Has commands log in as ops, and returns a function that writes a private file."""

    def write(name, text):
        (tmp_path / name).touch(0o600)
        (tmp_path / name).write_text(text)
        return tmp_path / name

    monkeypatch.setenv("TIDECAST_USER", "ops")
    monkeypatch.setenv("TIDECAST_PASSWORD_FILE", str(write("ops", OPS)))
    return write


def reaches(archiver, number):
    limit = time.monotonic() + 40
    for report in map(json.loads, archiver.process.stdout):
        if report["archived_seq"] >= number or time.monotonic() > limit:
            return report["archived_seq"] >= number
    return False


def test_a_new_archive_passes_over_the_old_log_of_a_voter_that_is_cut_off(start_lab, tmp_path):
    def is_outrun():
        with lab.client() as client:
            client.pipeline(("PUT", "filler", os.urandom(100_000)) for _ in range(20))
        return all(lab.info(voter)["oldest_logged_seq"] > early + 100 for voter in range(4))

    lab = start_lab(5, settings={**STEADY, **SMALL_LOG, "storage.largest_share": 0})
    lab.converge(early := lab.client().call("PUT", "k", "early"))
    lab.run("partition", 4)
    eventually(lambda: lab.primary() != 4)
    eventually(is_outrun, 120)
    with Archiver(lab, tmp_path / "archive", server=0) as archiver:
        assert reaches(archiver, lab.client().call("PUT", "k", "last"))
    assert "gap:" not in tidecast("inspect", tmp_path / "archive").stdout


def test_it_rereads_its_password_beside_a_cut_off_voter_with_the_old_one(start_lab, tmp_path, store):
    def call(user, password, *words):
        primary = lab.node(lab.primary())
        with Client(primary["port"], primary["host"]) as client:
            client.call("AUTH", user, password)
            return client.call(*words)

    lab = start_lab(5, settings={**STEADY, "clients.passwords_file": store("most", USERS % OLD),
                                 "4:clients.passwords_file": store("missed", USERS % OLD)})
    login = "--user", "archiver", "--password-file", store("own", OLD)
    with Archiver(lab, tmp_path / "archive", *login) as archiver:
        archiver.reach(0)
        lab.run("partition", 4)
        eventually(lambda: lab.primary() != 4)
        archiver.reach(eventually(lambda: call("ops", OPS, "PUT", "k", "before")))
        store("most", USERS % NEW)
        store("own", NEW)
        for node in map(lab.node, (0, 1, 2, 3, 5)):
            os.kill(node["pid"], signal.SIGHUP)
            eventually(lambda: Client(node["port"], node["host"]).call("AUTH", "archiver", NEW))
        assert reaches(archiver, call("ops", OPS, "PUT", "k", "after"))


def test_it_resumes_while_only_the_primary_refuses_its_login(start_lab, tmp_path, store):
    def put(value):
        with lab.client() as client:
            client.call("AUTH", "ops", OPS)
            return client.call("PUT", "k", value)

    lab = start_lab(4, settings={**STEADY, "clients.passwords_file": store("users", USERS % OLD)})
    login = "--user", "archiver", "--password-file", store("own", OLD)
    with Archiver(lab, tmp_path / "archive", *login, server=0) as archiver:
        archiver.reach(put("before"))
    store("users", USERS % NEW)
    store("own", NEW)
    standbys = [voter for voter in range(5) if voter != lab.primary()]
    for node in map(lab.node, standbys):
        os.kill(node["pid"], signal.SIGHUP)
        eventually(lambda: Client(node["port"], node["host"]).call("AUTH", "archiver", NEW))
    with Archiver(lab, tmp_path / "archive", *login, server=standbys[0]) as archiver:
        assert reaches(archiver, put("after"))


def test_it_starts_over_a_round_trip_of_300_ms(start_lab, files, tmp_path, store):  # noqa: F811
    tls = {f"clients.{name}": files[name] for name in ("tls_certificate", "tls_key")}
    with ExitStack() as stack:
        environment = stack.enter_context(pytest.MonkeyPatch.context())
        environment.setenv("TIDECAST_TLS_CA", str(files["tls_certificate"]))
        lab = start_lab(7, settings={**STEADY, **tls, "clients.passwords_file": store("users", USERS % OLD)})
        routes = [stack.enter_context(Relay(lab.node(node)["port"])) for node in (5, 6, 7)]
        for route in routes:
            route.on_request = lambda _, data: time.sleep(0.3) or data
        servers, reports = ",".join(route.address for route in routes), tmp_path / "reports"
        archiver = stack.enter_context(subprocess.Popen(
            [TIDECAST, "archive", tmp_path / "archive", "--server", servers, "--report-every", "200ms"],
            stdout=stack.enter_context(reports.open("w"))))
        stack.callback(archiver.kill)
        assert comes_true(reports.read_text, 40)


@NEEDS_ROOT
@pytest.mark.parametrize("node", [5, 4], ids=["replica", "voter"])
def test_a_new_archive_waits_for_a_live_node_that_has_just_started(start_sites, tmp_path, node):  # noqa: F811
    live, warm, _ = start_sites()
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    warm.converge(put_at_both(live, "k"))
    tidecast("backup", backup, "--server", live.address(live.primary()))
    live.run("stop", "voters")
    for step in ("kill", "wipe", "start"):
        live.run(step, node)
    eventually(lambda: live.info(node))
    with Archiver(live, archive, server=node, others=[warm.address(5)]) as archiver:
        with pytest.raises(subprocess.TimeoutExpired):
            archiver.process.wait(1)
        live.run("start", "voters")
        archiver.reach(put_at_both(live, "k", "later"))
    assert "later" in tidecast("changes", "--log", archive, "--backup", backup).stdout


def test_a_new_archive_passes_over_a_primary_cut_off_under_load(start_lab, tmp_path):
    def fill():
        with lab.client() as client:
            return client.pipeline(("PUT", "filler", os.urandom(100_000)) for _ in range(20))[-1]

    def outrun(number):
        others = set(range(5)) - {old}
        eventually(lambda: fill() and all(lab.info(v)["oldest_logged_seq"] > number for v in others), 120)

    lab = start_lab(5, settings={**STEADY, **SMALL_LOG, "storage.largest_share": 0})
    lab.converge(early := lab.client().call("PUT", "k", "early"))
    writers = [lab.client(old := lab.primary()) for _ in range(10)]
    lab.run("partition", old)
    for n in range(3000):
        writers[n % 10].send("PUT", "k", n)
    eventually(lambda: lab.primary() != old)
    outrun(early + 100)
    with Archiver(lab, tmp_path / "archive", "--gap-after", "10s", server=lab.primary()) as archiver:
        archiver.reach(1)
        outrun(lab.client().call("PUT", "k", "made after the archiver began"))
        archiver.reach(lab.client().call("PUT", "k", "last"))
    assert "gap:" not in tidecast("inspect", tmp_path / "archive", check=False).stdout
