"""What a site does before it goes live, on a cluster that is deployed by the guide, with TLS and no lab.
test_deployed.py has the reloads and the refusals."""
import json
import os
import re
import shutil
import subprocess
import sys

import pytest

from cluster import STEADY, VOTERS
from deployed import Deployed
from harness import NEEDS_ROOT, eventually, run, tidecast
from resp_client import ReplyError
from test_bindings import WITH_LIBRARY, build_c, build_java
from test_clients import node_folder  # noqa: F401 (fixture)

pytestmark = NEEDS_ROOT

PYTHON = """
import os, sys, tidecast
login = {name: os.environ["GATEWAY_" + name.upper()] for name in ("user", "password", "tls_ca")}
with tidecast.Client([sys.argv[1]], name="python", **login) as client:
    written = client.write(tidecast.Write().put("k", "v"))
print(tidecast.Reader(sys.argv[2], patience=10).read("k", after=written).values)
"""


@pytest.fixture
def cluster():
    with Deployed() as deployed:
        deployed.deploy(settings=STEADY)
        yield deployed
        deployed.print_logs()


def add_user(cluster, name, role, *prefixes):
    password = "5e" * 24
    (cluster.site / f"{name}.password").write_text(password)
    with open(cluster.site / "passwords", "a") as passwords:
        print(name, role, password, *prefixes, file=passwords)
    cluster.configure()
    for node in cluster.nodes:
        cluster.copy_files(node, "passwords")
        assert cluster.reload(node)


def test_limits_are_guarded_listed_and_audited_and_outlive_the_site(cluster):
    add_user(cluster, "gateway", "write", "write=exposure:*", "name=gateway-*")
    desk, gateway = cluster.client(0, "writer"), cluster.client(0, "gateway")
    archive, backup = cluster.folder / "archive", cluster.folder / "book.backup"
    archiver = cluster.enter_context(subprocess.Popen(
        cluster.as_operator("archive", archive, "--report-every", "20ms"), stdout=subprocess.PIPE))
    cluster.callback(archiver.kill)
    desk.call("PUT", "limit:7", '{"limit": 100}')
    eventually(lambda: cluster.client(5, "reader").call("READAFTER", 1, "limit:7"))
    cluster.command("backup", backup)
    desk.call("PUT", "limit:7", '{"limit": 900}')
    with pytest.raises(ReplyError, match="NOPERM"):
        gateway.call("PUT", "limit:7", '{"limit": 999}')
    last = gateway.call(*gateway.once("gateway-1", 1), "PUT", "exposure:7", "250")

    reader, cursor, keys = cluster.client(5, "reader"), None, []
    eventually(lambda: reader.call("READAFTER", last, "limit:7"))
    while cursor != 0:
        _, cursor, *page = eventually(lambda: reader.call("LIST", "limit:", cursor or 0))
        keys += page
    assert keys == [b"limit:7"]
    exported = cluster.command("export", "-", "--prefix", "exposure:", "--user", "reader", "--password-file",
                               cluster.site / "reader.password")
    assert json.loads(exported.stdout)["value"] == "250"

    eventually(lambda: json.loads(archiver.stdout.readline())["archived_seq"] >= last)
    for source in ((), ("--log", archive)):
        write = json.loads(cluster.command("changes", "--json", "--prefix", "limit:", "--backup", backup,
                                           *source).stdout)
        assert (write["user"], write["changes"][0]["before"]) == ("writer", '{"limit": 100}')
    assert "user 'gateway' logged in" in cluster.log(0)

    for node in cluster.nodes:
        cluster.processes[node].kill()
        cluster.processes[node].wait()
    for voter in VOTERS:
        shutil.rmtree(cluster.data(voter))
        making = ("restore", backup, "--log", archive) if voter == 0 else ("init",)
        tidecast(*making, "--data", cluster.data(voter))
        cluster.start(voter)
    cluster.configure("--cluster", cluster.id())
    cluster.copy_files(5, "node.toml")
    (cluster.etc(5) / "../var/cluster").unlink()
    cluster.start(5)
    values = eventually(lambda: cluster.client(5, "reader").call("READ", "limit:7", "exposure:7"))[1:]
    assert values == [b'{"limit": 900}', b"250"]
    assert eventually(lambda: cluster.client(0, "gateway").call("LASTONCE", "gateway-1")) == 1
    assert not any("UNSOUND" in cluster.log(node) for node in cluster.nodes)
    assert archiver.wait(60) == 1, "a restore makes a new cluster, which needs a new archive"


def test_gateways_in_c_java_and_python(cluster, tmp_path):
    login = {**WITH_LIBRARY, "GATEWAY_USER": "writer", "GATEWAY_PASSWORD": cluster.password("writer"),
             "GATEWAY_TLS_CA": str(cluster.site / "ca.pem")}
    places = (f"{cluster.ip(5)}:7400", cluster.etc(5) / "../var/table")
    assert "\n5000 5000" in run(*build_c(tmp_path), *places, 5000, env=login).stdout
    assert "\n5000 5000" in run(*build_java(tmp_path), *places, 5000, env=login).stdout
    assert run(sys.executable, "-B", "-c", PYTHON, *places, env=login).stdout == "[b'v']\n"


def test_valkey_glide_finds_the_primary(node_folder, cluster):  # noqa: F811
    result = run("node", node_folder / "glide.js", cluster.site / "ca.pem", "writer",
                 cluster.password("writer"), *map(cluster.ip, reversed(cluster.nodes)))
    assert result.stdout.endswith("ok\n")


def test_what_stackexchange_redis_sends(cluster):
    """It pipelines its greeting, takes any error but NOAUTH as a feature that is missing, and is connected
    once its ECHO is back."""
    client, tracer = cluster.client(0, user=None), os.urandom(16)
    greeting = [f"AUTH writer {cluster.password('writer')}", "CLIENT SETNAME desk",
                "CLIENT SETINFO lib-name SE.Redis", "CLIENT ID", "CONFIG GET replica-read-only",
                "CONFIG GET databases", "SENTINEL MASTERS", "INFO replication", "INFO server",
                "CLUSTER NODES", "GET __Booksleeve_TieBreak", "SUBSCRIBE __Booksleeve_MasterChanged"]
    *replies, echo = client.pipeline([*map(str.split, greeting), ("ECHO", tracer)])
    assert (replies[:3], echo) == (["OK"] * 3, tracer)
    assert {reply.code for reply in replies if isinstance(reply, ReplyError)} == {"ERR"}
    assert re.search(rb"(?m)^role:(\w+)", replies[7])[1] == b"master"
    transaction = ["MULTI", "PUT a 1", "SELECT 0", "PUT b 2", "SELECT 0", "EXEC"]
    assert client.pipeline(map(str.split, transaction))[-1] == [1, "OK", 1, "OK"]
