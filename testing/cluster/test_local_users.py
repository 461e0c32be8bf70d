"""Which Unix users may read and write on a node that has no passwords."""
import grp
import json
import os
import pwd
import signal
import socket
import subprocess
import sys

from harness import NEEDS_ROOT, eventually, run, tidecast
from lone_host import Host
from relay import Relay

pytestmark = NEEDS_ROOT
NOBODY = pwd.getpwnam("nobody")
OUTSIDER = pwd.getpwnam("daemon")


def as_user(user):
    return ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]


def call(user, port, *words):
    return run(*as_user(user), "redis-cli", "-p", port, *words, check=False).stdout


def test_only_the_node_s_user_writes_and_only_the_table_s_group_reads(start_lab):
    lab = start_lab(4, settings={"table_group": grp.getgrgid(NOBODY.pw_gid).gr_name})
    port = lab.node(0)["port"]
    lab.read(0, "limit", after=lab.client(0).call("PUT", "limit", "mine"))

    assert call(NOBODY, port, "READ", "limit").split()[1] == "mine"
    for words in (["PUT", "limit", "theirs"], ["HANDOVER"], ["SNAPSHOT"]):
        assert call(NOBODY, port, *words).startswith("NOPERM")
    for words in (["READ", "limit"], ["PUT", "limit", "theirs"], ["INFO"]):
        assert "no passwords_file" in call(OUTSIDER, port, *words)
    assert lab.read(0, "limit")[1] == b"mine"


def test_a_client_that_has_closed_is_not_taken_for_root(start_lab):
    lab = start_lab(4, settings={"timers.election": "5s"})
    port = lab.node(0)["port"]
    request = " ".join([*lab.client(0).ticket(), "PUT k v\r\n"]).encode()
    script = f"import socket; socket.create_connection(('127.0.0.1', {port})).sendall({request!r})"
    lab.run("pause", 0)
    subprocess.run([*as_user(NOBODY), sys.executable, "-c", script], check=True, cwd="/")
    lab.run("resume", 0)
    assert lab.read(0, "k", after=lab.client(0).call("PUT", "later", 1))[1] is None

    with socket.create_connection(("127.0.0.1", port)) as own:
        own.sendall(request)
        own.shutdown(socket.SHUT_WR)
        assert own.recv(1) == b":"


def test_by_default_a_proxy_of_root_s_lets_no_outsider_write(start_lab, tmp_path):
    (tmp_path / "users").touch(0o600)
    (tmp_path / "users").write_text(f"ops admin {os.urandom(24).hex()}\n")
    lab = start_lab(4, settings={"clients.trust_local_users": "", "clients.typed_passwords": "",
                                 "clients.passwords_file": tmp_path / "users"})
    with Relay(lab.node(0)["port"]) as proxy:
        assert call(OUTSIDER, proxy.address.split(":")[1], "PUT", "limit", "theirs").startswith("NOAUTH")


def test_by_default_no_node_starts_without_passwords(tmp_path):
    with Host(tmp_path) as host:
        host.plug("a")
        host.settings = host.settings.replace("clients.trust_local_users = true", "")
        host.serve()
        assert host.node.wait(30) == 1
        assert "set clients.passwords_file" in host.check().stderr


def test_the_log_names_the_local_user_of_each_write(lab):
    number = lab.client().call("PUT", "k", "v")
    line = tidecast("changes", "--server", lab.address(0), "--from", number, "--json").stdout
    assert json.loads(line)["user"] == f"uid {os.geteuid()}"


def test_a_reload_reports_a_typed_password_that_the_next_start_would_refuse(start_lab, tmp_path):
    users, password = tmp_path / "users", os.urandom(24).hex()
    users.touch(0o600)
    users.write_text(f"ops admin {password}\n")
    lab = start_lab(4, settings={"clients.typed_passwords": "", "clients.passwords_file": users})
    users.write_text(f"ops admin {password}\ndesk write tulip\n")
    os.kill(lab.node(0)["pid"], signal.SIGHUP)
    eventually(lambda: "reload" in lab.log(0))
    assert "holds a password that could be guessed" in lab.log(0)
