"""Deploying, checking, reloading and watching a cluster that runs as in production."""
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from cluster import STEADY, VOTERS, LocalReader, always
from deployed import Deployed, stuck
from harness import NEEDS_ROOT, TIDECAST, eventually, run, tidecast
from resp_client import ReplyError

pytestmark = NEEDS_ROOT


@pytest.fixture
def deploy():
    with Deployed() as cluster:
        yield lambda **options: cluster.deploy(**options) or cluster
        cluster.print_logs()


def replicates(cluster, value):
    number = cluster.client(0, "writer").call("PUT", "k", value)
    with cluster.client(5, "reader") as reader:
        return eventually(lambda: reader.call("READAFTER", number, "k"))[1] == value.encode()


def certify(cluster, node, days):
    """Replaces the node's certificate with one for the same key, which expires in that many days."""
    etc, site = cluster.etc(node), cluster.site
    request = run("openssl", "req", "-new", "-key", etc / "node.key", "-subj", "/CN=node", "-addext",
                  f"subjectAltName=IP:{cluster.ip(node)}").stdout
    (etc / "node.pem").write_text(run("openssl", "x509", "-req", "-copy_extensions", "copy", "-days", days,
                                      "-CA", site / "ca.pem", "-CAkey", site / "ca.key",
                                      input=request).stdout)


def test_one_command_configures_a_cluster_and_check_finds_what_is_wrong(deploy):
    cluster = deploy(settings=STEADY)
    assert replicates(cluster, "v")
    eventually(lambda: cluster.status()["warnings"] == [])
    assert "version 0." in cluster.command("status").stdout
    with pytest.raises(ReplyError, match="NOPERM"):
        cluster.client(0, "reader").call("PUT", "k", "w")

    def complaint():
        result = cluster.check(4)
        assert result.returncode == 1
        return result.stderr

    assert cluster.check(4).returncode == 0
    cluster.processes[4].terminate()
    assert cluster.processes[4].wait() == 0 and "STOPPING=1" in cluster.notices(4)
    assert cluster.check(4).returncode == 0
    run("ip", "link", "delete", "nic4")
    assert "nic4" in complaint()
    data = cluster.etc(4) / "../var/data"
    (data / "promise").unlink()
    assert "promise is damaged" in complaint()
    shutil.chown(data, "root")
    assert "cannot use the folder" in complaint()
    certify(cluster, 4, -1)
    assert "node.pem expired at" in complaint()


@pytest.mark.parametrize("hosts, complaint", [
    ("10.0.0.1\n10.0.0.2\n", "lists 2 hosts"),
    ("10.0.0.1\n\n10.0.0.1:7400\n", "hosts:3: 10.0.0.1:7400 is listed twice"),
    ("10.0.0.1 eth1 eth2\n", "hosts:1: expected"),
    ("10.0.0.1 eth1\u00a0\n", "hosts:1: the line has U+00A0"),
    ("".join(f"10.0.0.{n}\r\n" for n in range(1, 6)), "give --interface"),
])
def test_a_bad_list_of_hosts_is_refused(tmp_path, hosts, complaint):
    (tmp_path / "hosts").write_text(hosts)
    result = tidecast("configure", tmp_path / "hosts", "--out", tmp_path / "o", "--memory=1GB", check=False)
    assert result.returncode == 1 and complaint in result.stderr


@pytest.mark.parametrize("node", [4, 5])
def test_the_unit_starts_after_root_has_run_its_node(deploy, node):
    cluster = deploy()
    cluster.processes[node].terminate()
    cluster.processes[node].wait()
    for name in ("table*", "cluster"):  # As before its first start.
        for file in cluster.data(node).parent.glob(name):
            file.unlink()
    with subprocess.Popen([cluster.program, "serve", "--config", cluster.etc(node) / "node.toml"]) as by_root:
        try:
            eventually(lambda: cluster.info(node)["serving"], 20)
        finally:
            by_root.terminate()
    assert {file.owner() for file in cluster.data(node).parent.rglob("*")} == {"nobody"}
    cluster.start(node)
    eventually(lambda: cluster.info(node)["serving"])


def test_a_reload_changes_users_and_certificates(deploy):
    cluster = deploy(settings=STEADY)
    ops, writer = cluster.client(0), cluster.client(0, "writer")
    passwords = cluster.site / "passwords"
    without_writer = "".join(line for line in passwords.open() if not line.startswith("writer"))
    passwords.write_text(without_writer)
    cluster.configure()
    cluster.copy_files(0, "passwords")
    certify(cluster, 0, -1)
    assert not cluster.reload(0) and "expired at" in cluster.log(0)
    assert cluster.client(0).call("PUT", "k", "v"), "the old certificate stays"
    eventually(lambda: cluster.warns("Node 0: its last reload failed", asked=5))

    certify(cluster, 0, 3)
    assert cluster.reload(0)
    with pytest.raises(OSError):
        writer.call("PING")
    with pytest.raises(ReplyError, match="WRONGPASS"):
        cluster.client(0, "writer")
    assert 0 < ops.info()["certificate_expiry_timestamp_seconds"] - time.time() <= 3 * 86400
    eventually(lambda: cluster.warns("expires within two weeks") and not cluster.warns("reload failed"))

    cluster.configure()
    cluster.copy_files(0, "node.[pk]e[my]")
    assert cluster.reload(0)
    eventually(lambda: cluster.status()["warnings"] == [])


def test_the_cluster_key_rotates_by_three_reloads(deploy):
    cluster = deploy(settings=STEADY)
    tidecast("keygen", cluster.folder / "new.key")
    old, new = (cluster.site / "cluster.key").read_text(), (cluster.folder / "new.key").read_text()
    for keys in (old + new, new + old, new):
        (cluster.site / "cluster.key").write_text(keys)
        cluster.configure()
        for node in cluster.nodes:
            cluster.copy_files(node, "cluster.key")
            assert (keys[:64] in (cluster.etc(node) / "cluster.key").read_text()) == (node < 5)
            assert cluster.reload(node)
            assert replicates(cluster, f"{node} {keys[:8]}")
    infos = [cluster.info(node) for node in cluster.nodes]
    assert {(info["epoch"], info["unauthentic_frames"], info["reloads"]) for info in infos} == {(1, 0, 3)}

    cluster.processes[5].kill()
    cluster.processes[5].wait()
    cluster.start(5)  # Its catch-up needs the new key on a donor.
    assert replicates(cluster, "after")
    (cluster.etc(5) / "cluster.key").write_text(old)
    assert cluster.reload(5)
    eventually(lambda: not cluster.info(5)["serving"])


def samples(text):
    return {name: float(value) for name, value in
            (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))}


def test_a_local_reader_s_refusals_are_counted_logged_and_shown(deploy):
    cluster = deploy(settings=STEADY)
    before = cluster.info(5)["refusing_us"]
    process = cluster.processes[5]
    with LocalReader(cluster.etc(5) / "../var/table") as reader:
        for _ in range(3):
            process.send_signal(signal.SIGSTOP)
            eventually(lambda: isinstance(reader.read("k"), ReplyError))
            time.sleep(0.1)
            process.send_signal(signal.SIGCONT)
            eventually(lambda: not isinstance(reader.read("k"), ReplyError))
    info = cluster.info(5)
    assert info["refusing_us"] - before >= 300_000 and info["refusal_episodes"] >= 3
    assert info["reads_refused"] == 0
    eventually(lambda: "refused reads for" in cluster.log(5))
    replica = samples(cluster.metrics(5))
    assert replica['tidecast_refusing_seconds_total{reason="silent"}'] >= 0.3
    assert replica["tidecast_lag_seconds_count"] > 0

    cluster.client(0).pipeline(("PUT", "k", n) for n in range(50))
    assert samples(cluster.metrics(0))["tidecast_acknowledgement_seconds_count"] == 50
    promtool = shutil.which("promtool") or TIDECAST.with_name("promtool")
    run(promtool, "check", "rules", Path(__file__).parents[2] / "packaging/alerts.yml")
    assert replica["tidecast_certificate_expiry_timestamp_seconds"] > time.time()
    for node in (0, 1, 5):
        run(promtool, "check", "metrics", input=cluster.metrics(node))


def test_a_stuck_node_is_watched_and_stopped_without_waiting_for_it(deploy):
    cluster = deploy(settings=STEADY)
    process, client = cluster.processes[5], cluster.client(5)
    with stuck(process.pid):
        eventually(lambda: client.info()["trouble"] == "its thread is stuck")
        assert client.info()["serving"] == 0 and client.call("NODES") and client.call("PING") == "PONG"
        assert samples(cluster.metrics(5))["tidecast_troubles"] == 1
        eventually(lambda: "has been stuck" in cluster.log(5) and cluster.warns("Node 5: not heard"))
        process.terminate()
        assert process.wait() == 0


def test_a_voter_answers_info_wherever_its_thread_sticks(deploy):
    cluster = deploy(settings=STEADY)
    pid, client, answered = cluster.processes[0].pid, cluster.client(0), threading.Event()
    end = time.monotonic() + 8

    def ask():
        while time.monotonic() < end + 3:
            client.info()
            answered.set()

    asker = threading.Thread(target=ask)
    asker.start()
    try:
        while time.monotonic() < end:
            time.sleep(0.0003)
            with stuck(pid):
                if Path(f"/proc/{pid}/syscall").read_text().startswith("-1"):  # In its own code.
                    answered.clear()
                    assert answered.wait(3), "INFO waits for the stuck thread"
    finally:
        end = 0
        asker.join()


def test_the_watchdog_restarts_a_voter_only_while_the_others_serve(deploy):
    cluster = deploy(watchdog=1)
    pids = [cluster.processes[node].pid for node in cluster.nodes]

    def triggered():
        return {node for node in cluster.nodes if "WATCHDOG=trigger" in cluster.notices(node)}

    assert all("WATCHDOG_USEC=0" in cluster.notices(node) for node in VOTERS)
    assert "WATCHDOG_USEC=0" not in cluster.notices(5)
    with stuck(pids[0]), stuck(pids[1]), stuck(pids[2]), stuck(pids[5]):
        eventually(lambda: triggered() and all("not restarting" in cluster.log(node) for node in range(3)))
        always(lambda: triggered() == {5}, 0.5)
    for node in VOTERS:
        eventually(lambda: cluster.info(node)["serving"])
    primary = cluster.status()["primary"]
    standby = (primary + 1) % len(VOTERS)
    cluster.processes[standby].kill()
    cluster.processes[standby].wait()
    cluster.start(standby)  # It has seen no election, and must know whom to ask all the same.
    eventually(lambda: cluster.info(standby)["serving"])
    for node in cluster.nodes:
        cluster.notices(node).clear()  # The last of the three to wake may have seen the others serve.
    with stuck(pids[primary]), stuck(cluster.processes[standby].pid):
        eventually(lambda: triggered() == {primary, standby})
