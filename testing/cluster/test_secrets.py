"""Revoking, rotating and deploying secrets as the guide says, with the unit's own commands."""
import fcntl
import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import STEADY
from deployed import UNIT, Deployed, as_the_unit_runs_it
from harness import NEEDS_ROOT, TIDECAST, eventually, run, tidecast
from resp_client import ReplyError

pytestmark = NEEDS_ROOT


@pytest.fixture
def cluster():
    with Deployed() as deployed:
        deployed.deploy(settings=STEADY)
        yield deployed
        deployed.print_logs()


def systemctl_reload(cluster, node):
    """Runs the unit's commands until one fails, with no program on the path. Returns its complaint."""
    for line in re.findall(r"(?m)^ExecReload=(.*)", UNIT):
        line = re.sub(r"\$\{?MAINPID}?", str(cluster.processes[node].pid), line)
        line = line.replace("/usr/bin/tidecast", str(cluster.program))
        words = shlex.split(line.replace("/etc/tidecast", str(cluster.etc(node))))
        result = run(*as_the_unit_runs_it(), "env", "PATH=/nowhere", *words, check=False, cwd="/")
        if result.returncode != 0:
            return result.stderr
    return ""


def revoke(passwords, start):
    lines = passwords.read_text().splitlines(keepends=True)
    passwords.write_text("".join(line for line in lines if not line.startswith(start)))


def logs_in(cluster, node, user, password):
    with cluster.client(node, user=None) as client:
        return client.pipeline([("AUTH", user, password)]) == ["OK"]


def is_closed(client):
    try:
        client.call("PING")
    except OSError:
        return True
    return False


def test_a_revocation_takes_effect_whatever_else_is_wrong(cluster):
    revoke(cluster.site / "passwords", "writer")
    cluster.configure()
    faults = {"node.pem": lambda file: file.write_text("torn"),
              "cluster.key": lambda file: file.write_text("torn"),
              "node.toml": lambda file: file.write_text("torn"),
              "passwords:": lambda file: run("sh", "-c", 'echo desk >> "$0"', file),
              "passwords": lambda file: file.chmod(0o644)}
    for node, (name, spoil) in enumerate(faults.items()):
        writer, reader = cluster.client(node, "writer"), cluster.client(node, "reader")
        cluster.copy_files(node, "passwords")
        spoil(cluster.etc(node) / name.rstrip(":"))
        assert name in systemctl_reload(cluster, node)
        eventually(lambda: is_closed(writer))
        assert not logs_in(cluster, node, "writer", cluster.password("writer")) and not is_closed(reader)
        if name != "node.toml":
            eventually(lambda: "reload failed" in str(cluster.info(node)["trouble"]))
    cluster.copy_files(5, "passwords")
    assert systemctl_reload(cluster, 5) == ""
    eventually(lambda: not logs_in(cluster, 5, "writer", cluster.password("writer")))


def test_a_rotation_keeps_both_passwords_until_the_old_one_is_revoked(cluster):
    def deploy():
        cluster.configure()
        cluster.copy_files(0, "passwords")
        assert cluster.reload(0)

    old, second = cluster.client(0, "writer"), "2d" * 24
    with open(cluster.site / "passwords", "a") as passwords:
        passwords.write(f"writer write {second}\n")
    deploy()
    new = cluster.client(0, user=None)
    new.call("AUTH", "writer", second)
    assert not is_closed(old) and logs_in(cluster, 0, "writer", cluster.password("writer"))
    revoke(cluster.site / "passwords", "writer write sha256:")
    deploy()
    eventually(lambda: is_closed(old))
    assert not is_closed(new) and not logs_in(cluster, 0, "writer", cluster.password("writer"))


def test_an_edit_on_a_host_applies_and_is_reported_until_the_source_has_it(cluster):
    revoke(cluster.etc(0) / "passwords", "writer")
    assert "a deployment may undo that" in systemctl_reload(cluster, 0)
    eventually(lambda: cluster.warns("Node 0: its last reload failed"))
    assert not logs_in(cluster, 0, "writer", cluster.password("writer"))
    revoke(cluster.site / "passwords", "writer")
    cluster.configure()
    cluster.copy_files(0, "passwords")
    assert systemctl_reload(cluster, 0) == ""
    eventually(lambda: not cluster.warns("reload failed"))


def test_the_operator_s_commands_and_the_guide_s_stop_work_without_node_0(cluster):
    guide = (Path(__file__).parents[2] / "docs/guide/operations.md").read_text()
    steps = re.search(r"## Stop a node\n\n(.*?)\n\n", guide, re.S)[1].replace("systemctl", "echo")
    etc = str(cluster.etc(3))
    for file in cluster.etc(3).glob("*.env"):
        file.write_text(file.read_text().replace("/etc/tidecast", etc))
    cluster.processes[0].terminate()
    cluster.processes[0].wait()
    eventually(lambda: cluster.command("status", check=False).stdout.startswith("Primary  node"))
    cluster.command("backup", cluster.folder / "backup")
    eventually(lambda: run("/bin/sh", "-c", steps.replace("/etc/tidecast", etc), check=False,
                           env={"PATH": str(cluster.folder)}).stdout.endswith("stop tidecast\n"))
    with pytest.raises(ReplyError, match="NOPERM"):
        cluster.client(3, "host-status").call("READ", "k")


@pytest.mark.parametrize("starts", [True, False])
def test_sigterm_ends_a_node_whose_standard_error_is_full(cluster, starts):
    if starts:  # Otherwise its port is taken, and it has an error to print.
        cluster.processes[5].kill()
        cluster.processes[5].wait()
    settings = cluster.etc(5) / "node.toml"  # The default timers keep the stop's limit short.
    settings.write_text(re.sub(r"\[timers][^[]*", "", settings.read_text()))
    unread, full = os.pipe()
    for end in (unread, full):
        cluster.callback(os.close, end)
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    process = cluster.enter_context(subprocess.Popen(
        [*as_the_unit_runs_it(), cluster.program, "serve", "--config", settings], cwd="/", stderr=full))
    cluster.callback(process.kill)
    threads = Path(f"/proc/{process.pid}/task")
    eventually(lambda: any("pipe_write" in (thread / "wchan").read_text() for thread in threads.iterdir()))
    if starts:
        eventually(lambda: cluster.info(5))
    process.terminate()
    assert process.wait(60) in ((0,) if starts else (0, -signal.SIGTERM))


class Site:
    def __init__(self, folder):
        self.hosts, self.out = folder / "hosts", folder / "site"

    def configure(self, hosts="1234567", *options):
        """Each character is a line: the last digit of an address, or `-`. Returns any complaint."""
        self.hosts.write_text("".join("-\n" if host == "-" else f"10.0.0.{host}\n" for host in hosts))
        result = tidecast("configure", self.hosts, "--out", self.out, "--memory=1GB", "--interface=eth1",
                          *options, check=False)
        return result.stderr if result.returncode != 0 else ""

    def files(self):
        return {file: file.read_bytes() for file in self.out.rglob("*") if file.is_file()}


@pytest.fixture
def site(tmp_path):
    made = Site(tmp_path)
    assert made.configure() == ""
    return made


@pytest.mark.parametrize("hosts", ["124567", "123457", "81234567", "2134567", "12348675"])
def test_a_list_that_renumbers_a_host_is_refused(site, hosts):
    before = site.files()
    assert "this list would make it node" in site.configure(hosts)
    assert site.files() == before


@pytest.mark.parametrize("is_old", [False, True])
def test_a_nodes_own_patterns_are_never_erased(site, is_old):
    own, settings = "[find]\npatterns = ['order:?:*']\n", site.out / "node-5/node.toml"
    written = settings.read_text()
    settings.write_text((re.sub("(?m)^#.*", "", written) if is_old else written) + own)
    assert "would undo its find.patterns" in site.configure()
    assert own in settings.read_text()
    (site.out / "node-5.toml").write_text(own)
    for _ in range(2):
        assert site.configure() == ""
    assert "order:?:*" in settings.read_text() and "order" not in (site.out / "node-6/node.toml").read_text()
    (site.out / "node-5.toml").unlink()
    assert site.configure() == "" and settings.read_text() == written
    settings.write_text(written.replace("1GB", "2GB"))
    assert "would undo its memory" in site.configure()


def test_a_deleted_setting_is_not_put_back(site):
    settings = site.out / "node-5/node.toml"
    settings.write_text(re.sub("(?m)^table_group.*", "", settings.read_text()))
    assert "would undo its table_group" in site.configure()
    assert "table_group" not in settings.read_text()


def test_only_the_list_gives_a_host_its_address(site):
    (site.out / "node-0.toml").write_text("[clients]\nlisten = '0.0.0.0:7400'\nadvertise = '10.1.0.1:7400'\n")
    assert "sets clients.listen" in site.configure()
    assert "0.0.0.0" not in (site.out / "node-0/node.toml").read_text()


def test_nor_do_the_common_settings(site, tmp_path):
    (tmp_path / "common.toml").write_text("[clients]\nlisten = '0.0.0.0:7400'\n")
    for node in range(7):
        (site.out / f"node-{node}.toml").write_text(f"[clients]\nadvertise = '10.0.0.{node + 1}:7400'\n")
    before = site.files()
    refusal = site.configure("1234567", "--settings", tmp_path / "common.toml")
    assert "common.toml sets clients.listen" in refusal
    assert site.files() == before


def test_a_run_that_would_undo_an_edit_changes_nothing_and_its_advice_works(site):
    settings, restored = site.out / "node-1/node.toml", "2222222222222222"
    settings.write_text("ring_frames = 4096\n" + settings.read_text())
    before = site.files()
    assert "would undo its ring_frames." in site.configure("1234567", "--cluster", restored)
    assert site.files() == before
    (site.out / "node-1.toml").write_text("ring_frames = 4096\n")
    assert site.configure("1234567", "--cluster", restored) == ""
    assert restored in settings.read_text() and "4096" in settings.read_text()


def test_no_certificate_outlasts_its_authority(site):
    def sign_authority_for(days):
        renewed = run("openssl", "x509", "-in", "ca.pem", "-signkey", "ca.key", "-days", days, cwd=site.out)
        (site.out / "ca.pem").write_text(renewed.stdout)
        return site.configure()

    def lasts(days):
        return run("openssl", "x509", "-in", site.out / "node-5/node.pem", "-checkend", days * 86400,
                   check=False).returncode == 0

    assert sign_authority_for(5) == "" and lasts(4) and not lasts(6)
    assert "has expired" in sign_authority_for(-1) and lasts(4)
    assert sign_authority_for(3650) == "" and lasts(364)
    run("openssl", "verify", "-CAfile", "ca.pem", "node-5/node.pem", cwd=site.out)


def test_a_bad_cluster_id_is_refused(site):
    before = site.files()
    assert "16 hex digits" in site.configure("1234567", "--cluster", "0123")
    assert site.files() == before
    (site.out / "cluster.prefix").write_text("")
    assert "cluster.prefix is damaged" in site.configure()


def test_hosts_are_replaced_removed_added_and_renumbered_on_purpose(site):
    assert site.configure("12845-79") == ""
    assert "10.0.0.7:7400 is node 6, and this list would make it node 5" in site.configure("1284579")
    assert "node-5" in site.configure("12645-79")
    shutil.rmtree(site.out / "node-5")
    assert site.configure("12645-79") == ""


@pytest.mark.parametrize("edited", ["passwords", "node-2/passwords"])
def test_no_node_s_folder_keeps_a_revoked_password(site, edited):
    for user in ("writer", "host-status"):
        revoke(site.out / edited, user)
    for _ in range(2):
        for node in range(7):
            assert not re.search("writer|host-status", (site.out / f"node-{node}/passwords").read_text())
        assert site.configure("123456") == ""


def test_a_copy_that_differs_from_the_source_is_not_overwritten(site):
    run("sed", "-i", "/^writer/d", site.out / "node-2/passwords")
    assert "node-2/passwords is not the same" in site.configure()
    revoke(site.out / "passwords", "writer")
    assert site.configure() == ""


@pytest.mark.parametrize("name", ["cluster.key", "passwords", "ca.pem", "ca.key"])
def test_a_lost_secret_is_not_made_anew(site, name):
    shutil.rmtree(site.out / "node-0")  # As to renumber its host.
    (site.out / name).unlink()
    before = site.files()
    assert f"{name} is missing" in site.configure()
    assert site.files() == before


def test_a_run_that_met_a_full_disk_is_completed_by_the_next(tmp_path):
    (tmp_path / "hosts").write_text("".join(f"10.0.0.{host}:7400\n" for host in range(1, 7)))
    (tmp_path / "disk").mkdir()
    script = """for kib in $(seq 4 4 76); do
                  mount -t tmpfs -o size=${kib}k small disk
                  if "$@"; then exit 9; fi
                  mount -o remount,size=4m disk
                  "$@"
                  cp -r disk/site $kib
                  umount disk
                done"""
    run("unshare", "-m", "sh", "-ec", script, "sh", TIDECAST, "configure", "hosts", "--out", "disk/site",
        "--memory", "1GB", "--interface", "lo", cwd=tmp_path)
    for kib in range(4, 77, 4):
        out = tmp_path / str(kib)
        assert not [file for file in out.rglob("*") if file.suffix == ".new" or not file.stat().st_size]
        assert "host-status" in (out / "passwords").read_text()
        run("openssl", "verify", "-CAfile", out / "ca.pem", *out.glob("node-*/node.pem"))


def test_a_file_that_is_no_certificate_is_not_kept_as_one(site):
    certificate = site.out / "node-1/node.pem"
    certificate.write_text(certificate.read_text()[:100])
    assert "holds no certificate" in site.configure()
    certificate.write_text("")
    assert site.configure() == ""
    run("openssl", "verify", "-CAfile", site.out / "ca.pem", certificate)


def test_a_certificate_from_another_authority_is_kept(site):
    own, renewed = site.out / "node-1", site.out / "node-2/node.pem"
    run("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=alpha",
        "-keyout", own / "node.key", "-out", own / "node.pem")
    before = site.files()
    assert site.configure() == ""
    assert all(file.read_bytes() == before[file] for file in own.iterdir())
    assert renewed.read_bytes() != before[renewed]


def test_it_is_kept_even_with_the_subject_of_the_one_that_it_replaced(site):
    own = site.out / "node-1"
    run("openssl", "req", "-x509", "-key", own / "node.key", "-subj", "/CN=Tidecast node 1",
        "-out", own / "node.pem")
    before = site.files()
    assert site.configure() == ""
    assert all(file.read_bytes() == before[file] for file in own.iterdir())

    for name in ("ca.pem", "ca.key"):
        (site.out / name).unlink()
    assert site.configure() == ""
    run("openssl", "verify", "-CAfile", site.out / "ca.pem", site.out / "node-2/node.pem")


def test_a_new_port_renumbers_no_host_and_its_cores_are_not_this_machine_s(tmp_path):
    def configure(hosts, settings=""):
        (tmp_path / "hosts").write_text("".join(f"10.0.0.{host}\n" for host in hosts))
        (tmp_path / "more.toml").write_text(settings)
        return tidecast("configure", tmp_path / "hosts", "--out", tmp_path / "site", "--interface=eth1",
                        "--memory=1GB", "--settings", tmp_path / "more.toml", check=False)

    assert configure([1, 2, 3, 4, 5, 6, "6:7402"]).returncode == 0
    assert "would make it node 0" in configure([f"{host}:7401" for host in range(2, 7)]).stderr
    assert configure([*(f"{host}:7401" for host in range(1, 7)), "6:7403"], "core = 1000").returncode == 0
    assert "core: must be" in configure([1, 2, 3, 4, 5], "core = -1").stderr
    assert "core = 1000" in (tmp_path / "site/node-0/node.toml").read_text()
