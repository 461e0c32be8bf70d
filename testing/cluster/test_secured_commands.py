"""Every command that talks to a cluster, on one whose nodes all need passwords and TLS."""
import json
import subprocess

import pytest

from cluster import STEADY, VOTERS
from harness import TIDECAST, eventually, run, tidecast
from operating import BRISK
from test_bench import LOAD, bench
from test_security import SECRETS, files  # noqa: F401 (fixtures)

ROWS = {f"key{number}": "v" * (number % 900) for number in range(20_000)}


@pytest.fixture
def lab(start_lab, files):  # noqa: F811
    return start_lab(5, settings={**STEADY, **BRISK, **{f"clients.{name}": files[name] for name in files}})


@pytest.fixture
def login(lab, files, tmp_path):  # noqa: F811
    """A user's options. They name a replica, so that the command must find the primary."""
    def options(user, nodes=(5,)):
        (tmp_path / user).write_text(SECRETS[user] + "\n")
        return [*(f"--server={lab.address(node)}" for node in nodes), "--tls-ca", files["tls_certificate"],
                "--user", user, "--password-file", tmp_path / user]

    return options


@pytest.fixture
def book(tmp_path):
    path = tmp_path / "book.jsonl"
    path.write_text("".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in ROWS.items()))
    return path


def test_data_goes_in_and_comes_out(login, book, tmp_path):
    imported = tidecast("import", book, "--rows", len(ROWS), *login("desk"))
    assert f"Imported {len(ROWS)} rows" in imported.stdout
    eventually(lambda: {node["lag_writes"] for node in status(login)["nodes"]} == {0})
    rows = map(json.loads, tidecast("export", "-", *login("ops")).stdout.splitlines())
    assert {row["key"]: row["value"] for row in rows} == ROWS
    tidecast("backup", tmp_path / "backup", *login("ops"))
    assert "no damage found" in tidecast("inspect", tmp_path / "backup").stdout
    writes = map(json.loads, tidecast("changes", "--from", 1, "--json", *login("ops")).stdout.splitlines())
    assert {change.get("key") for write in writes for change in write["changes"]} >= set(ROWS)


def status(login):
    return json.loads(tidecast("status", "--json", *login("default")).stdout)


def test_status_and_changes_follow_a_handover(login):
    command = [TIDECAST, "changes", "--from", "1", "--follow", *login("ops")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as changes:
        try:
            tidecast("handover", 3, *login("ops"))
            eventually(lambda: status(login)["primary"] == 3)
            eventually(lambda: "Yes" in tidecast("status", "--can-stop=3", *login("ops"), check=False).stdout)
            tidecast("import", "-", "--rows", 1, *login("desk"), input="key,value\nlate,row\n")
            assert any('put "late" "row"' in line for line in changes.stdout)
        finally:
            changes.kill()


def test_the_environment_stands_in_for_the_options(lab, login, tmp_path):
    _, _, authority, _, user, _, password = login("ops")
    names = {"SERVER": lab.address(5), "TLS_CA": authority, "USER": user, "PASSWORD_FILE": password}
    environment = {f"TIDECAST_{name}": value for name, value in names.items()}
    assert tidecast("handover", 0, env=environment).stdout == "Node 0 is primary already.\n"
    assert "NOPERM" in tidecast("handover", *login("desk"), env=environment, check=False).stderr
    tidecast("torture", "record", "--seconds", 1, "--writes", 1000, "--out", tmp_path / "history",
             *(f"--server={lab.address(node)}" for node in VOTERS), env=environment)
    tidecast("bench", "--dir", lab.dir, *LOAD, "--event", "export", env=environment)


def test_files_of_secrets_may_be_saved_as_windows_tools_save_them(start_lab, files, tmp_path):  # noqa: F811
    password = tmp_path / "password"
    password.write_text(f"\n {SECRETS['ops']} \n")
    for file in (password, *files.values()):
        file.write_text(file.read_text(), "utf-8-sig", newline="\r\n")
    lab = start_lab(4, settings={**STEADY, **{f"clients.{name}": files[name] for name in files}})

    def export():
        return tidecast("export", "-", "--server", lab.address(0), "--tls-ca", files["tls_certificate"],
                        "--user", "ops", "--password-file", password, check=False)

    assert export().returncode == 0
    for ending, encoding, cause in (("", "utf-16", "save the file as UTF-8"), ("\u00a0", "utf-8", "U+00A0")):
        password.write_text(SECRETS["ops"] + ending, encoding)
        result = export()
        assert result.returncode != 0 and cause in result.stderr and SECRETS["ops"] not in result.stderr


def test_a_history_is_recorded(login, tmp_path):
    tidecast("torture", "record", "--seconds", 1, "--writes", 1000, "--out", tmp_path / "history",
             *login("desk", VOTERS))


def test_a_wrong_login_fails_at_once_with_its_cause(lab, login, book, tmp_path):
    stranger = tmp_path / "stranger.pem"
    run("openssl", "req", "-x509", "-key", tmp_path / "key.pem", "-subj", "/CN=stranger", "-out", stranger)
    server, _, authority, *_ = reader = login("default")
    wrong = tmp_path / "wrong"
    wrong.write_text("not-the-password")
    logins = {"speaks only TLS": [server],
              "is not trusted": [server, "--tls-ca", stranger],
              "NOAUTH": [server, "--tls-ca", authority],
              "WRONGPASS": [server, "--tls-ca", authority, "--password-file", wrong],
              "NOPERM": reader}
    for command in (["status"], ["handover"], ["import", book, "--rows", len(ROWS)],
                    ["export", tmp_path / "out"], ["backup", tmp_path / "out"], ["changes", "--from", 1],
                    ["bench", "--keys", 10, "--reads", 0]):
        for cause, options in logins.items():
            if (command, cause) != (["status"], "NOPERM"):
                result = tidecast(*command, *options, check=False)
                assert result.returncode == 1 and cause in result.stderr, result
                assert "not-the-password" not in result.stderr and "no primary" not in result.stderr
    assert not list(tmp_path.glob("out*"))


def test_the_benchmark_writes_and_reads_as_a_user(login):
    # Whole records fill many TLS records at a time.
    report = bench(*login("desk", (4, 5)), "--via", "resp", "--workload", "records", "--connections", 2)
    assert report["writes_per_s"] > 0 and report["reads_per_s"] > 0
    tidecast("bench", *login("desk"), "--keys", 100, "--seconds", 0)
    reading = "--keys 100 --load none --writes 0 --reads 2000 --via resp --seconds 0.3 --json".split()
    assert json.loads(tidecast("bench", *login("default"), *reading).stdout)["reads_per_s"] > 0


@pytest.mark.parametrize("event, figure", [("kill", "acknowledging_ms"), ("backup", "saved_bytes")])
def test_the_benchmark_stages_an_event_as_a_user(lab, login, event, figure):
    assert bench("--dir", lab.dir, *login("ops", ()), "--event", event)["event"][figure]["max"] > 0


def test_the_benchmark_outlives_a_primary_that_stays_dead(lab, login):
    command = [TIDECAST, "bench", *login("desk"), *"--keys 100 --writes 2000 --reads 0 --json".split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        eventually(lambda: status(login)["applied_seq"] > 1000)
        lab.run("kill", "primary")
        output, _ = process.communicate()
    assert process.returncode == 0
    report = json.loads(output)
    assert report["wrong_answers"] == 0 and report["needless_elections"] >= 1
    assert "primary_frames_per_s" not in report


def test_the_benchmark_checks_the_name_and_sends_no_password_in_the_clear(login):
    server, _, authority, *user = login("desk")

    def failure(host, *options):
        result = tidecast("bench", server.replace("127.0.0.1", host), "--reads", 0, *options, check=False)
        assert result.returncode == 1
        return result.stderr

    assert "only over TLS" in failure("0.0.0.0", *user)  # It reaches this lab, but is not loopback.
    # The same address, by a name that the certificate lacks.
    assert "hostname mismatch" in failure("127.1", "--tls-ca", authority, *user)
