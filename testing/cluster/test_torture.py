"""Short tortures, and the recorder. Each check is also shown to fail on a running cluster."""
import os
import re
import shutil
import subprocess
import time
from contextlib import contextmanager

import pytest

from harness import NEEDS_ROOT, TIDECAST, eventually, tidecast

# Small enough that a short absence needs a donor's log, and a longer one a snapshot.
SMALL = {"retransmit_buffer": "4MiB", "storage.checkpoint_after": "4MiB", "storage.retain_log": "8MiB",
         "timers.scale": 10}
# Node 4 has none, so that both kinds of table meet the faults.
WITH_GROUPS = {**SMALL, "0-3,5:find.patterns": '["?:*", "*:?"]'}
LOAD = ("--writes", 15000, "--recovery", "30s")


@contextmanager
def running(*arguments):
    """A `tidecast` in the background, and the start of its keys' names."""
    with subprocess.Popen([TIDECAST, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline().split()[-1]
        finally:
            process.kill()


def record(lab, history, seconds=60):
    """The arguments that record all the lab's nodes."""
    servers = [f"--server={node['host']}:{node['port']}" for node in lab.status()["nodes"]]
    return ("torture", "record", *servers, "--out", history, "--seconds", seconds, "--seed", 5, *LOAD)


def await_writes(lab, count=1000):
    def applied():
        return int(lab.info(lab.primary())["applied_seq"])

    start = applied()
    eventually(lambda: applied() > start + count)


@pytest.mark.parametrize("link, seed", [("packet", 1), pytest.param("xdp", 2, marks=NEEDS_ROOT)])
def test_no_promise_breaks_under_faults(start_lab, link, seed):
    lab = start_lab(5, "--link", link, "--machine-faults", settings=WITH_GROUPS)
    report = lab.run("torture", "--seconds", 30, "--seed", seed, *LOAD, timeout=300).stdout
    assert "Every promise held" in report
    for checked in ("by the local reader", "reads of ranges", "listings", "claims of one name",
                    "reads on the primary", "listings on the primary", "exports", "backups",
                    "writes from feeds", "feeds from a file", "reads of a mirror", "pages of groups",
                    "longer layouts", "writes of orders", "refusals at an order", "reads by name"):
        assert int(re.search(rf"(\d+) {checked}", report)[1]) > 0
    assert int(re.search(r"(\d+) primaries", report)[1]) > 1
    lab.converge()
    assert int(lab.info(0)["keys"]) == 1, "only the layouts stay"


def test_no_promise_breaks_with_one_of_two_networks(start_lab):
    lab = start_lab(5, "--networks", 2, settings=SMALL)
    report = lab.run("torture", "--only", "one-network-left", "--seconds", 6, "--seed", 3, *LOAD, timeout=300)
    assert "Every promise held" in report.stdout


def test_no_promise_breaks_when_sentries_report_deaths(start_lab):
    lab = start_lab(5, settings=SMALL)
    report = lab.run("torture", "--only", "fail-overs", "--crashes", "--verbose", "--seconds", 6, "--seed", 7,
                     *LOAD, timeout=300)
    assert "Every promise held" in report.stdout
    assert re.search(r"\bcrash \d", report.stderr) and re.search(r"\bkill \d", report.stderr)


def test_no_feed_gives_a_write_before_it_is_synced(start_lab):
    lab = start_lab(5, "--machine-faults", settings=SMALL)
    report = lab.run("torture", "--only", "late-syncs", "--seconds", 3, "--seed", 6, *LOAD, timeout=300)
    assert "Every promise held" in report.stdout


def test_no_promise_breaks_when_tables_are_damaged(start_lab):
    lab = start_lab(5, settings=WITH_GROUPS)
    report = lab.run("torture", "--only", "damaged-tables", "--seconds", 6, "--seed", 4, *LOAD, timeout=300)
    assert "Every promise held" in report.stdout
    assert any("UNSOUND" in lab.log(node) for node in range(6))


def test_a_node_that_ends_by_itself_fails_the_run(lab):
    with running("lab", "torture", "--dir", lab.dir, "--only", "bad-network", *LOAD) as (torture, _):
        lab.run("kill", 6)
        assert "node 6 ended with signal 9" in torture.stdout.read()
        assert torture.wait() == 1


def test_a_replica_that_cannot_serve_fails_the_recovery(lab):
    lab.run("stop", 6)
    lab.run("start", 6, "--set=timers.staleness=10us", "--set=timers.heartbeat=5us")
    torture = lab.run("torture", "--writes", 15000, "--recovery", "3s", check=False)
    assert torture.returncode == 1 and re.search(r"these did not serve: .*6", torture.stdout)


def test_the_recorder_follows_a_fail_over(lab, tmp_path):
    history = tmp_path / "history"
    with running(*record(lab, history, 5)) as (recorder, _):
        await_writes(lab)
        lab.run("kill", 0)
        lab.primary()
        lab.run("start", 0)
        report = recorder.stdout.read()
        assert recorder.wait() == 0, report
    assert tidecast("torture", "check", history).stdout == report

    os.truncate(history, history.stat().st_size // 2)
    assert "stops before its end" in tidecast("torture", "check", history, check=False).stderr


def test_no_promise_breaks_while_parity_mends_heavy_loss_through_fail_overs(start_lab, tmp_path):
    lab = start_lab(8, settings=SMALL)
    with running(*record(lab, tmp_path / "history", 8)) as (recorder, _):
        lab.run("fault", "--drop", 0.3)
        for _ in range(2):
            primary = lab.primary()
            eventually(lambda node=primary: int(lab.info(node)["parity_frames"]) > 100)
            lab.run("kill", primary)
            lab.primary()
            lab.run("start", primary)
        lab.run("heal")
        report = recorder.stdout.read()
        assert recorder.wait() == 0, report


def test_a_write_that_no_client_sent_is_found(lab, tmp_path):
    history = tmp_path / "history"
    with running(*record(lab, history)) as (recorder, name):
        client = lab.client()
        while recorder.poll() is None:
            client.call("REMOVE", f"{name}:0:account")
            time.sleep(0.05)
        assert recorder.returncode == 1
    check = tidecast("torture", "check", history, check=False)
    assert check.returncode == 1 and "BROKEN PROMISE (seed 5)" in check.stdout


def test_a_replica_that_serves_past_the_bound_is_found(lab, tmp_path):
    with running(*record(lab, tmp_path / "history")) as (recorder, _):
        lab.run("kill", 6)
        lab.run("start", 6, "--set=timers.staleness=10s")
        lab.run("wait", 6)
        lab.run("partition", 6)
        assert "\nfresh: " in recorder.stdout.read()
        assert recorder.wait() == 1


def test_five_old_disks_are_found_to_lose_writes(lab, tmp_path):
    folders = {lab.node(voter)["data"]: tmp_path / f"old-{voter}" for voter in range(5)}
    with running(*record(lab, tmp_path / "history")) as (recorder, _):
        lab.run("kill", "all")
        for folder, copy in folders.items():
            shutil.copytree(folder, copy)
        lab.run("start", "all")
        lab.run("wait", "all")
        await_writes(lab)
        lab.run("wipe", "all")
        for folder, copy in folders.items():
            shutil.copytree(copy, folder, dirs_exist_ok=True)
        lab.run("start", "all")
        assert "BROKEN PROMISE" in recorder.stdout.read()
        assert recorder.wait() == 1


def test_the_recorder_logs_in_over_tls(lab, tmp_path):
    passwords, password, certificate, key = (tmp_path / name for name in ("users", "password", "cert", "key"))
    passwords.touch(0o600)
    passwords.write_text("desk write w-5d1c07e2\n")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=node", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    login = (*record(lab, tmp_path / "history", 3),
             "--user", "desk", "--password-file", password, "--tls-ca", certificate)
    lab.run("stop", "all")
    lab.run("start", "all", f"--set=clients.passwords_file={passwords}",
            f"--set=clients.tls_certificate={certificate}", f"--set=clients.tls_key={key}")

    password.write_text("wrong\n")
    eventually(lambda: "refused the password" in tidecast(*login, check=False).stderr)
    password.write_text("w-5d1c07e2\r\n")
    # The wildcard address reaches this lab, but is not loopback.
    in_clear = [str(word).replace("127.0.0.1", "0.0.0.0") for word in login[:-2]]
    assert "only over TLS" in tidecast(*in_clear, check=False).stderr
    by_name = [str(word).replace("127.0.0.1", "localhost") for word in login]
    assert "hostname mismatch" in tidecast(*by_name, check=False).stderr
    assert "Every promise held" in tidecast(*login).stdout
