"""An archiver whose files are removed or whose cluster is serviced, and restores beyond a log."""
import json
import os
import shutil
import signal
import subprocess
import threading
import urllib.request
from datetime import datetime, timezone

import pytest

from cluster import SMALL_LOG, STEADY, VOTERS, Cluster, always
from harness import TIDECAST, eventually, tidecast
from load import Load
from test_archive import changes, refusal
from test_package import UNITS, root, run  # noqa: F401 (fixtures)
from test_restore import back_up, deposit
from test_security import SECRETS, files  # noqa: F401 (fixtures)


class Archiver:
    """Keeps every report, so that the archiver never waits to print one."""

    def __init__(self, lab, folder, *options, server=5):
        command = [TIDECAST, "archive", folder, "--server", lab.address(server), "--report-every=50ms",
                   *options]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.reports = []
        self.reader = threading.Thread(target=lambda: [self.reports.append(json.loads(line))
                                                       for line in self.process.stdout])
        self.reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        self.reader.join()
        self.process.stdout.close()

    def reach(self, number):
        """Waits for a report of this write that was begun after this call."""
        known = len(self.reports) + 1

        def has_reached():
            assert self.process.poll() is None
            return any(report["archived_seq"] >= number for report in self.reports[known:])

        eventually(has_reached)


def segments(archive):
    return sorted(archive.glob("log-*"))


def test_a_time_or_number_beyond_the_log_is_refused(lab, tmp_path):
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    deposit(lab, [0])
    back_up(lab, backup)
    with Archiver(lab, archive) as archiver:
        last = deposit(lab, range(100))[-1]
        archiver.reach(last)
    lab.run("stop", 1)
    for amount in range(20):
        lab.client().call("PUT", "balance", amount)
    now = datetime.now(timezone.utc).isoformat()
    stamp = changes("--log", archive, "--from", last)[0]["time"]

    restore = ("restore", backup, "--data", tmp_path / "new", "--log")
    end = f"ends at write {last}, stamped {stamp}"
    assert end in refusal(*restore, archive, "--until-time", now)
    assert end in refusal(*restore, archive, "--until", last + 1)
    assert end in refusal("changes", "--log", archive, "--from", 1, "--until", last + 1)
    assert f"ends at write {last}" in refusal(*restore, lab.node(1)["data"], "--until-time", now)
    assert f"up to {last}." in tidecast(*restore, archive, "--until-time", stamp).stdout


LOSSES = {"label": lambda archive: (archive / "archive").unlink(),
          "open segment": lambda archive: segments(archive)[-1].unlink(),
          "folder": lambda archive: archive.rename(archive.with_name("moved"))}


@pytest.mark.parametrize("loss", LOSSES)
def test_what_is_reported_after_a_loss_restores(lab, tmp_path, loss):
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    last = deposit(lab, [0])[-1]
    back_up(lab, backup)
    with Archiver(lab, archive) as archiver:
        for writes in (0, 50):  # An idle archiver must notice too.
            archiver.reach(last)
            shutil.rmtree(tmp_path / "moved", ignore_errors=True)
            LOSSES[loss](archive)
            last = deposit(lab, range(writes))[-1] if writes else last
            archiver.reach(last)
            restored = tidecast("restore", backup, "--data", tmp_path / str(writes), "--log", archive)
            assert f"up to {last}." in restored.stdout


def test_a_loss_that_the_voters_cannot_make_good_outlasts_a_restart(start_lab, tmp_path):
    lab, archive = start_lab(5, settings={**SMALL_LOG, "storage.retain_log": "8MiB"}), tmp_path / "archive"
    with Archiver(lab, archive) as archiver:
        archiver.reach(deposit(lab, [0])[-1])
        with Load(Cluster(lab), rate=1500, sizes=(2000, 4000), watch=[]):
            eventually(lambda: all(lab.info(voter)["oldest_logged_seq"] > 10 for voter in VOTERS), 120)
        archiver.reach(lab.converge()[0])
        for file in [*reversed(segments(archive)), archive / "last-batch"]:
            file.unlink()
        assert archiver.process.wait(60) == 1
    assert "no longer reaches back to write 1" in refusal("archive", archive, "--server", lab.address(5))


@pytest.mark.parametrize("restarts", [False, True])
def test_it_resumes_after_every_voter_has_taken_a_snapshot(start_lab, tmp_path, restarts):
    lab, archive = start_lab(5, memory="8MiB"), tmp_path / "archive"
    cluster = Cluster(lab)
    lab.converge(cluster.call(cluster.await_primary(), "PUT", "limit", "one million"))
    with Archiver(lab, archive) as archiver:
        archiver.reach(1)
    with Load(cluster, rate=500) as load:
        for voter in VOTERS:
            load.await_writes(50)
            before = cluster.info(voter)["snapshot_catchups"]
            cluster.damage(voter, b"one million")
            eventually(lambda: lab.read(voter, "limit") and cluster.info(voter)["snapshot_catchups"] > before)
        load.await_writes(50)
    eventually(lambda: all(cluster.info(voter)["oldest_logged_seq"] > 2 for voter in VOTERS))
    if restarts:
        lab.run("stop", "voters")
        lab.run("start", "voters")
    with Archiver(lab, archive) as archiver:
        archiver.reach(eventually(lambda: lab.client().call("PUT", "limit", "none")))
    assert set(load.numbers) <= {change["seq"] for change in changes("--log", archive, "--from", 1)}


def test_a_start_frees_the_room_that_the_last_one_reserved(lab, tmp_path):
    archive = tmp_path / "archive"
    for _ in range(4):
        with Archiver(lab, archive) as archiver:
            archiver.reach(deposit(lab, [0])[-1])
    assert sum(file.stat().st_blocks * 512 for file in archive.iterdir()) < 70 << 20
    assert [write["seq"] for write in changes("--log", archive, "--from", 1)] == [1, 2, 3, 4]


def test_old_segments_may_go_but_none_between_others(lab, tmp_path):
    archive = tmp_path / "archive"
    for _ in range(3):  # Each start begins a segment.
        with Archiver(lab, archive) as archiver:
            archiver.reach(deposit(lab, [0])[-1])
    with Archiver(lab, archive) as archiver:
        archiver.reach(deposit(lab, [0])[-1])
        segments(archive)[0].unlink()
        (archive / "last-batch").unlink()
        archiver.reach(deposit(lab, [0])[-1])
        assert (archive / "last-batch").exists()
        segments(archive)[1].unlink()
        assert archiver.process.wait(60) == 1


def test_it_outlasts_handovers_restarts_and_a_rebuilt_voter(lab, tmp_path):
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    deposit(lab, [0])
    back_up(lab, backup)

    def write():
        return eventually(lambda: lab.client().call("PUT", "balance", 1))

    with Archiver(lab, archive) as archiver:
        for voter in VOTERS:
            lab.run("stop", voter)
            lab.run("start", voter)
            eventually(lambda: lab.info(voter)["joined"])
            archiver.reach(write())

        # Only a voter whose log starts too late is left.
        archiver.process.send_signal(signal.SIGSTOP)
        eventually(lambda: lab.client().call("HANDOVER", 1) == 1)
        lab.run("kill", 0)
        shutil.rmtree(lab.node(0)["data"])
        lab.client().pipeline(("PUT", "bulk", bytes([n]) * 200_000) for n in range(20))
        lab.run("start", 0)
        eventually(lambda: lab.info(0)["joined"])
        lab.run("kill", "1-6")
        archiver.process.send_signal(signal.SIGCONT)
        always(lambda: archiver.process.poll() is None, 4)
        lab.run("stop", 0)
        lab.run("start", "0-6")
        last = write()
        archiver.reach(last)
    restored = tidecast("restore", backup, "--data", tmp_path / "new", "--log", archive)
    assert f"up to {last}." in restored.stdout


def test_it_leaves_a_standby_whose_disk_lags(start_lab, tmp_path):
    lab = start_lab(5, "--machine-faults", memory="128MiB",
                    settings={**STEADY, "retransmit_buffer": "128MiB"})
    standby, client = (lab.primary() + 1) % 5, lab.client()

    def write_50_megabytes():
        return client.pipeline(("PUT", "large", bytes([n]) * 200_000) for n in range(250))[-1]

    first = write_50_megabytes() + 1  # Segments have their full size by now.
    lab.run("disk", standby, "--sync-delay", "400ms")
    syncs = lab.info(standby)["syncs"]
    last = write_50_megabytes()
    with Archiver(lab, tmp_path / "archive", f"--from={first}", server=standby) as archiver:
        archiver.reach(last)
    assert lab.info(standby)["syncs"] - syncs < 23  # Too few for those writes, at 2 MiB each.
    lab.run("disk", standby, "--sync-delay", 0)


@pytest.mark.parametrize("fault", ["partition", "pause"])
def test_it_leaves_a_silent_standby_for_the_primary(start_lab, tmp_path, fault):
    """The next standby may be as silent, and the voters trim their logs meanwhile."""
    lab = start_lab(5, settings=STEADY)
    primary = lab.primary()
    standby = (primary + 1) % 5
    lab.converge(deposit(lab, [0])[-1])
    with Load(Cluster(lab), rate=200) as load, Archiver(lab, tmp_path / "log", server=standby) as archiver:
        archiver.reach(1)
        lab.run(fault, standby)
        load.await_writes(100)
        archiver.reach(load.numbers[-1])
        assert "runs CHANGES" in lab.log(primary)
        lab.run(*(["heal"] if fault == "partition" else ["resume", standby]))


def test_it_resumes_while_the_server_that_it_names_is_down(lab, tmp_path):
    standby = (lab.primary() + 1) % 5
    with Archiver(lab, tmp_path / "archive", server=standby) as archiver:
        archiver.reach(deposit(lab, [0])[-1])
    lab.run("kill", standby)
    with Archiver(lab, tmp_path / "archive", server=standby) as archiver:
        archiver.reach(deposit(lab, [1])[-1])
    assert "refused" in refusal("archive", tmp_path / "new", "--server", lab.address(standby))


def test_it_outlasts_a_new_password_and_a_new_authority(start_lab, files, tmp_path):  # noqa: F811
    lab = start_lab(5, settings={f"clients.{name}": files[name] for name in files})
    password, authority = tmp_path / "password", tmp_path / "ca.pem"
    password.write_text(SECRETS["ops"])
    shutil.copy(files["tls_certificate"], authority)
    login = ["--tls-ca", authority, "--user", "ops", "--password-file", password]
    pids = [node["pid"] for node in lab.status()["nodes"]]

    def write():
        def attempt():
            done = tidecast("import", "-", "--rows", 1, "--server", server, *login,
                            input=f"key,value\na,{os.urandom(4).hex()}!\n", check=False)
            return done.returncode == 0 and int(done.stdout.split()[-1].rstrip("."))

        return eventually(attempt)

    def reload():
        for pid in pids:
            os.kill(pid, signal.SIGHUP)
        always(lambda: archiver.process.poll() is None, 3)

    server = lab.address(5)
    with Archiver(lab, tmp_path / "archive", *login) as archiver:
        archiver.reach(write())
        files["passwords_file"].write_text("ops admin another-password\n")
        reload()
        password.write_text("another-password")
        archiver.reach(write())

        subprocess.run(["openssl", "req", "-x509", "-key", files["tls_key"], "-subj", "/CN=another",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-out", files["tls_certificate"]],
                       check=True)
        reload()
        shutil.copy(files["tls_certificate"], authority)
        archiver.reach(write())
        eventually(lambda: archiver.reports[-1]["behind_writes"] == 0)


def test_its_metric_names_the_last_write(lab, tmp_path, free_address):
    with Archiver(lab, tmp_path / "archive", "--metrics", free_address) as archiver:
        last = deposit(lab, range(7))[-1]
        archiver.reach(last)
        with urllib.request.urlopen(f"http://{free_address}/metrics") as page:
            assert f"\ntidecast_archived_seq {last}\n" in page.read().decode()


def test_the_package_has_a_unit_that_restarts_it_and_an_alert_that_pages(root, tmp_path):  # noqa: F811
    unit = tmp_path / "tidecast-archive.service"
    unit.write_text((root / UNITS / unit.name).read_text().replace("=/usr/bin", f"={root}/usr/bin"))
    assert "tidecast" not in run("systemd-analyze", "verify", "--man=no", unit)
    assert "\nRestart=always\n" in unit.read_text()
    rules = (root / "usr/share/tidecast/alerts.yml").read_text().split("- alert:")
    assert any("tidecast_archived_seq" in rule and "severity: page" in rule for rule in rules)


def test_a_voters_log_restores_after_fifty_changes_of_primary(lab, tmp_path):
    deposit(lab, [0])
    back_up(lab, tmp_path / "backup")
    for _ in range(52):
        successor = (lab.primary() + 1) % 5
        eventually(lambda: lab.client().call("HANDOVER", successor) == successor)
    last = deposit(lab, [1])[-1]
    lab.run("stop", "voters")
    restored = tidecast("restore", tmp_path / "backup", "--data", tmp_path / "new", "--log",
                        lab.node(successor)["data"])
    assert f"up to {last}." in restored.stdout
