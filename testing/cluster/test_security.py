"""Passwords, roles and TLS on one node of a running cluster."""
import hashlib
import re
import socket
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from contextlib import suppress

import pytest
import redis

from harness import eventually, run, tidecast
from resp_client import encode, ticketed
from test_bindings import WITH_LIBRARY
from test_clients_network import Client

SECRETS = {"default": "r-2f9c41d07b", "desk": "w-8e03a6c55d", "ops": "a-71b4e9f280"}
SECURED = 4


@pytest.fixture
def files(tmp_path):
    """The [clients] settings that secure a node, with the files that they name."""
    passwords, certificate, key = (tmp_path / name for name in ("passwords", "cert.pem", "key.pem"))
    digest = hashlib.sha256(f"salt{SECRETS['ops']}".encode()).hexdigest()
    passwords.touch(0o600)
    passwords.write_text(f"default read {SECRETS['default']}\ndesk write {SECRETS['desk']}\n"
                         f"ops admin sha256:salt:{digest}\n")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-nodes", "-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-keyout", key, "-out", certificate], check=True, capture_output=True)
    return {"passwords_file": passwords, "tls_certificate": certificate, "tls_key": key}


@pytest.fixture
def port(lab, files):
    """Restarts one standby with passwords and TLS, and makes it the primary."""
    number = lab.node(SECURED)["port"]
    lab.run("kill", SECURED)
    lab.run("start", SECURED, *(f"--set=clients.{name}={path}" for name, path in files.items()))
    eventually(lambda: lab.client().call("HANDOVER", SECURED) == SECURED)
    return number


@pytest.fixture
def connect(port, files):
    def make(user=None, password=None):
        return redis.Redis("127.0.0.1", port, username=user, password=password or SECRETS.get(user),
                           ssl=True, ssl_ca_certs=str(files["tls_certificate"]), socket_timeout=30)

    return make


def test_each_role_gets_only_its_commands_and_no_secret_is_logged(lab, connect):
    with pytest.raises(redis.AuthenticationError):
        connect().execute_command("READ", "k")
    with pytest.raises(redis.RedisError, match="invalid username-password"):
        connect("ops", SECRETS["desk"]).ping()

    reader, writer, admin = connect(password=SECRETS["default"]), connect("desk"), connect("ops")
    number = writer.execute_command(*ticketed(writer, "PUT", "k", "v"))
    reader.execute_command("PATIENCE", 10_000_000)
    assert reader.execute_command("READAFTER", number, "k") == [number, b"v"]
    for client, command in [(reader, "PUT k w"), (reader, "TICKET"), (writer, "HANDOVER"),
                            (reader, f"WRITE TICKET {writer.execute_command('TICKET').decode()} PUT k w"),
                            (writer, "SNAPSHOT")]:
        with pytest.raises(redis.exceptions.NoPermissionError):
            client.execute_command(command)
    assert admin.info()["auth_failures"] == 1
    assert admin.execute_command("HANDOVER", 1) == 1
    assert not any(secret in lab.log(SECURED) for secret in SECRETS.values())


def test_large_pipelines_cross_tls_intact(lab, connect):
    client = connect("desk")
    client.execute_command("PATIENCE", 10_000_000)
    client.execute_command("CLIENT", "RAW")
    values = [bytes([index]) * (200_000 + index) for index in range(30)]
    pipeline = client.pipeline(transaction=False)
    for index, value in enumerate(values):
        pipeline.execute_command(*ticketed(client, "PUT", index, value))
    for _ in range(5):
        pipeline.execute_command("READ", *range(len(values)))
    replies = pipeline.execute()
    assert all(reply[1:] == values for reply in replies[len(values):])
    assert lab.read(5, 29, after=replies[29])[1] == values[29]


def test_redis_cli_logs_in_over_tls(port, files, connect):
    command = ["redis-cli", "-3", "-p", str(port), "--tls", "--cacert", files["tls_certificate"],
               "--user", "desk", *ticketed(connect("desk"), "PUT", "k", "v")]
    environment = {"REDISCLI_AUTH": SECRETS["desk"], "PATH": "/usr/bin"}
    assert int(subprocess.run(command, env=environment, capture_output=True, check=True).stdout) > 0


def test_plain_text_and_silent_clients_are_dropped(port, files, connect):
    with socket.create_connection(("127.0.0.1", port), 30) as plain:
        plain.sendall(encode("AUTH", SECRETS["default"]))
        assert re.fullmatch(rb"-ERR this port speaks only TLS.*\r\n", plain.makefile("rb").read())

    context = ssl.create_default_context(cafile=files["tls_certificate"])
    with socket.create_connection(("127.0.0.1", port), 30) as no_handshake, context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), 30), server_hostname="127.0.0.1") as no_login:
        logged_in = connect("desk")
        identity = logged_in.client_id()
        assert no_handshake.recv(1) == b"" and no_login.recv(1) == b""
    assert logged_in.client_id() == identity


def shake_hands(port, files):
    context = ssl.create_default_context(cafile=files["tls_certificate"])
    return context.wrap_socket(socket.create_connection(("127.0.0.1", port), 30), server_hostname="127.0.0.1")


def test_a_tls_client_past_the_limit_is_told(lab, files):
    settings = {**files, "max_connections": 2}
    port = lab.node(6)["port"]
    lab.run("kill", 6)
    lab.run("start", 6, *(f"--set=clients.{name}={value}" for name, value in settings.items()))
    with shake_hands(port, files) as first, shake_hands(port, files) as second:
        for admitted in (first, second):
            admitted.sendall(encode("AUTH", SECRETS["default"]))
        for _ in range(50):
            with shake_hands(port, files) as late:
                late.sendall(encode("AUTH", SECRETS["default"]))
                assert late.makefile("rb").read() == b"-ERR max number of clients reached\r\n"
        with ExitStack() as silent:
            for _ in range(40):
                silent.enter_context(socket.create_connection(("127.0.0.1", port), 30))
            began = time.monotonic()
            with shake_hands(port, files) as late:
                assert late.recv(100) == b"-ERR max number of clients reached\r\n"
            assert time.monotonic() - began < 8, "it waited out the silent ones' time to log in"


def test_handshakes_take_no_time_from_the_client_threads(lab, port, files):
    def time_of(name):
        threads = Path(f"/proc/{lab.node(SECURED)['pid']}/task").iterdir()
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads
                   if (thread / "comm").read_text().strip() == name)

    before = {name: time_of(name) for name in ("clients", "accept")}
    for _ in range(200):
        shake_hands(port, files).close()
    assert time_of("clients") - before["clients"] < time_of("accept") - before["accept"]


WRITES_BY_NAME = """
import os, sys, tidecast
password, authority, comes_back, address, *servers = sys.argv[1:]
client = tidecast.Client(servers, name="desk", user="desk", password=password, tls_ca=authority)
if int(comes_back):
    del os.environ["GONE"]
assert client.write(tidecast.Write())
try:
    tidecast.Client([address, "other.test:1"], tls_ca=authority, read_timeout=10, read_tries=1).read("k")
except tidecast.Error as error:
    print(error)
"""


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_client_trusts_a_voter_whose_name_did_not_resolve(lab, files, tmp_path, comes_back):
    subprocess.run(["openssl", "req", "-x509", "-key", files["tls_key"], "-subj", "/CN=node", "-addext",
                    "subjectAltName=DNS:voter.test,DNS:replica.test", "-out", files["tls_certificate"]],
                   check=True, capture_output=True)
    servers = [f"replica.test:{lab.node(6)['port']}", f"voter.test:{lab.node(SECURED)['port']}"]
    for node in (6, SECURED):
        lab.run("kill", node)
        lab.run("start", node, *(f"--set=clients.{name}={path}" for name, path in files.items()))
    eventually(lambda: lab.client().call("HANDOVER", SECURED) == SECURED)
    names = tmp_path / "names.so"
    run("cc", "-shared", "-fPIC", Path(__file__).with_name("clients") / "names.c", "-o", names)
    result = run(sys.executable, "-B", "-c", WRITES_BY_NAME, SECRETS["desk"], files["tls_certificate"],
                 int(comes_back), lab.address(SECURED), *servers,
                 env={**WITH_LIBRARY, "LD_PRELOAD": str(names), "GONE": "voter.test"})
    assert "mismatch" in result.stdout


def test_a_client_gets_in_while_its_password_is_being_guessed(port, files):
    with ExitStack() as guessers:
        for guesser in range(25):
            guessers.enter_context(shake_hands(port, files)).sendall(
                b"".join(encode("AUTH", "desk", f"guess {guesser} {each}") for each in range(5)))
        client = Client([f"127.0.0.1:{port}"], name="desk", user="desk", password=SECRETS["desk"],
                        tls_ca=files["tls_certificate"], timeout=8)
        assert client.last_request() == 0


def test_unusable_secrets_stop_the_node_with_the_cause(lab, files):
    lab.may_fail.add(6)
    lab.run("kill", 6)

    def refuses(cause, **changes):
        settings = (f"--set=clients.{name}={path}" for name, path in {**files, **changes}.items())
        lab.run("start", 6, *settings, check=False)
        eventually(lambda: cause in lab.log(6) and not lab.node(6)["up"])

    refuses("as the TLS key", tls_key=files["passwords_file"])
    refuses("as the TLS certificate: No such file", tls_certificate=lab.dir / "missing.pem")
    files["tls_key"].chmod(0o644)
    refuses("chmod 600")


def test_check_finds_each_unusable_secret_and_starts_nothing(tmp_path, files):
    config = tmp_path / "node.toml"
    config.write_text('node = 5\ninterface = "lo"\nkey_file = "cluster.key"\ntable = "table"\n[clients]\n'
                      + "".join(f'{name} = "{path}"\n' for name, path in files.items())
                      + "typed_passwords = true\n[machine]\nnever_held = true\n")
    tidecast("keygen", tmp_path / "cluster.key")
    assert "valid for node 5" in tidecast("serve", "--check", "--config", config).stdout
    assert not list(tmp_path.glob("table*"))
    for path in [*files.values(), tmp_path / "cluster.key", config]:
        sound = path.read_text()
        path.write_text("nonsense")
        result = tidecast("serve", "--check", "--config", config, check=False)
        assert result.returncode == 1 and str(path) in result.stderr
        path.write_text(sound)


@pytest.mark.parametrize("given", [[], ["passwords_file"], ["tls_certificate", "tls_key"]])
def test_listening_beyond_loopback_needs_passwords_and_tls(tmp_path, files, given):
    config = tmp_path / "node.toml"
    config.write_text('node = 5\ninterface = "none"\nkey_file = "key"\ntable = "table"\n'
                      '[clients]\nlisten = "0.0.0.0:7400"\n'
                      + "".join(f'{name} = "{files[name]}"\n' for name in given))
    result = tidecast("serve", "--config", config, check=False)
    assert result.returncode != 0
    assert "node.toml:6: clients.listen: listening beyond loopback needs" in result.stderr


def test_a_client_that_has_given_up_its_handshake_costs_no_signature(lab, port):
    hello = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
    lab.run("pause", SECURED)
    eventually(lambda: all("T (stopped)" in task.read_text()
                           for task in Path(f"/proc/{lab.node(SECURED)['pid']}/task").glob("*/status")))
    with socket.create_connection(("127.0.0.1", port), 30) as late, suppress(ConnectionResetError):
        late.sendall(hello.read())
        late.shutdown(socket.SHUT_WR)
        lab.run("resume", SECURED)
        assert late.recv(1) == b""
