"""Runs every command of docs/guide/two-sites.md, on two deployed clusters with TLS and no lab."""
import json
import os
import re
from pathlib import Path

import pytest

from cluster import STEADY, VOTERS
from deployed import NOBODY, Deployed
from harness import NEEDS_ROOT, TIDECAST, eventually, run, tidecast
from resp_client import ReplyError
from test_clients_sites import Client, Write

pytestmark = NEEDS_ROOT

GUIDE = (Path(__file__).parents[2] / "docs/guide/two-sites.md").read_text()
BLOCK = re.compile(r"(?m)^ {4,}# On (.*)\n((?: {4,}\S.*\n)+)")
HOSTS = {"every voter": VOTERS, "each voter": VOTERS, "node 0": [0], "the other voters": VOTERS[1:],
         "each replica": [5], "each host": range(6)}


class Operator:
    """Stands in for systemd, and for each host's paths and user. All else runs as it is printed."""

    def __init__(self, folder, east, west):
        self.folder, self.sites = folder, {"east": east, "west": west}
        self.unused = set(BLOCK.findall(GUIDE))
        (folder / "common.toml").write_text("memory = '8MiB'\n" + (east.folder / "common.toml").read_text())
        for name, site in self.sites.items():
            site.site.mkdir(exist_ok=True)
            (folder / name).symlink_to(site.site)
            (folder / f"{name}.hosts").symlink_to(site.folder / "hosts")

    def follow(self, heading, swapped=False):
        """Returns what the section's commands have printed."""
        section = re.split(r"(?m)^##+ ", GUIDE.split(f"## {heading}\n")[1])[0]
        printed = ""
        for block in BLOCK.findall(section):
            self.unused.discard(block)
            other = {"east": "west", "west": "east"} if swapped else {}
            where, lines = (re.sub(r"\w+", lambda word: other.get(word[0], word[0]), text) for text in block)
            if where == "your own machine":
                if " ID" in lines:
                    lines = lines.replace("ID", self.sites[other.get("west", "west")].id())
                if "site lost" in lines:
                    await_all(self.sites["east"], site_role="yielded")
                printed += self.shell(lines)
                continue
            hosts, name = re.fullmatch(r"(.*?)(?: of (\w+).*)?", where).groups("east")
            for node in HOSTS[hosts]:
                if where.endswith("in turn"):
                    eventually(lambda: self.sites[name].command("status", "--can-stop", node,
                                                                check=False).returncode == 0)
                for line in lines.splitlines():
                    self.on_host(self.sites[name], node, line.strip())
        return printed

    def shell(self, lines):
        path = f"{TIDECAST.parent}:{os.environ['PATH']}"
        return run("sh", "-ec", lines, cwd=self.folder, env={**os.environ, "PATH": path}).stdout

    def on_host(self, site, node, line):
        if not line.startswith("systemctl"):
            for theirs, ours in {"node-N": site.site / f"node-{node}", "-o tidecast": f"-o {NOBODY}",
                                 "/etc/tidecast": site.etc(node),
                                 "/var/lib/tidecast": site.data(node).parent}.items():
                line = line.replace(theirs, str(ours))
            self.shell(line)
            return
        verb = re.fullmatch("systemctl (stop|start|restart|enable --now) tidecast", line)[1]
        if verb in ("stop", "restart"):
            site.processes[node].terminate()
            assert site.processes[node].wait(60) == 0
        if verb != "stop":
            site.start(node)


@pytest.fixture
def operator(tmp_path):
    with Deployed() as east, Deployed(segment=1) as west:
        east.deploy(settings=STEADY)
        west.prepare(settings=STEADY)
        yield Operator(tmp_path, east, west)
        east.print_logs()
        west.print_logs()


def primary(site, user="ops"):
    def leading():
        infos = map(site.info, VOTERS)
        return [info["node"] for info in infos if info["role"] == "primary" and info["current"]]

    return site.client(eventually(leading)[0], user)


def await_all(site, **fields):
    for node in site.nodes:
        eventually(lambda: fields.items() <= site.info(node).items())


def put_at_both(site, key):
    await_all(site, serving=1)
    writer = primary(site, "writer")
    number = writer.call("PUT", key, "kept")
    assert writer.call("WAITREMOTE", number, 25_000) >= number


def test_the_runbook(operator):
    east, west = operator.sites.values()
    primary(east).call("PUT", "before", "kept")
    operator.follow("What you need")
    operator.follow("Set it up")
    await_all(east, serving=1)
    operator.follow("Seed the warm site")
    await_all(west, current=1, reason="warm")
    assert f"live, paired with {west.id()}, not strict" in operator.follow("Pair the sites")
    put_at_both(east, "paired")

    partner = primary(east, "partner")
    for words in ["PUT k v", "SITE SWITCH", "HANDOVER", "WAITREMOTE 1 0"]:
        with pytest.raises(ReplyError, match="NOPERM"):
            partner.call(*words.split())

    operator.follow("Switch")
    put_at_both(west, "switched")
    operator.follow("Switch", swapped=True)
    operator.follow("A closed site")
    operator.follow("Pair the sites")
    put_at_both(east, "back")

    for node in VOTERS:
        operator.on_host(west, node, "systemctl stop tidecast")
    lost = primary(east).call("PUT", "late", "lost")
    for node in VOTERS:
        east.processes[node].terminate()
    for node in VOTERS:
        assert east.processes[node].wait(60) == 0
    for node in VOTERS:
        west.start(node)
    await_all(west, current=1)
    assert f"The last write kept is {lost - 1}." in operator.follow("Promote")

    operator.follow("Take the old site back")
    listed = (operator.folder / "lost.txt").read_text()
    assert re.findall(r'(\d+) .* put "(\w+)"', listed) == [(str(lost), "late")]
    operator.follow("Seed the warm site", swapped=True)
    await_all(east, current=1, reason="warm")
    operator.follow("Pair the sites", swapped=True)
    operator.follow("Switch", swapped=True)
    keys = ("before", "paired", "switched", "back", "late")
    assert eventually(lambda: east.client(5, "reader").call("READ", *keys))[1:] == [b"kept"] * 4 + [None]
    assert json.loads(east.command("site", "status", "--json").stdout)["moves"] == 4
    assert not operator.unused

    checked = east.check(0)
    assert (checked.returncode, checked.stderr) == (0, "")
    run("sysctl", "-w", "net.ipv4.tcp_wmem=4096 16384 4194304")
    assert "net.ipv4.tcp_wmem limits copying" in east.check(0).stderr
    (east.etc(0) / "partner-ca.pem").write_text("no certificate")
    assert "cannot read PEM certificates" in east.check(0).stderr
    (east.etc(0) / "partner.password").chmod(0o644)
    assert "is open to other users" in east.check(0).stderr


def test_a_running_client_follows_a_move_and_status_warns_of_one_that_could_not(operator):
    east, west = operator.sites.values()
    authority = operator.folder / "as-the-clients-have-it.pem"
    authority.write_text((east.site / "ca.pem").read_text())
    servers = [f"{site.ip(node)}:7400" for site in (east, west) for node in site.nodes]
    with Client(servers, name="desk", user="writer", password=east.password("writer"), tls_ca=str(authority),
                timeout=30) as client:
        client.write(Write().put("limit", "before"))
        operator.follow("Set it up")
        await_all(east, serving=1)
        operator.follow("Seed the warm site")
        await_all(west, current=1, reason="warm")
        operator.follow("Pair the sites")
        eventually(lambda: not east.status()["warnings"])
        operator.follow("Switch")
        await_all(west, serving=1)
        client.write(Write().put("limit", "after"))
        assert eventually(lambda: west.client(5, "reader").call("READ", "limit"))[1] == b"after"

    with open(east.site / "passwords", "a") as users:
        users.write(f"branch read {os.urandom(24).hex()}\n")
    east.configure()
    for site in (west, east):
        for voter in VOTERS:
            site.copy_files(voter, "passwords")
            assert site.reload(voter)
        eventually(lambda: west.warns("unable to log in after a move") == (site is west))


def test_a_site_that_calls_itself_is_not_its_own_partner():
    with Deployed() as site:
        login = {"site.user": "ops", "site.password_file": "ops.password", "site.tls_ca": "ca.pem"}
        site.deploy(settings={**STEADY, **login, "site.partner": [f"{site.ip(n)}:7400" for n in VOTERS]})
        eventually(lambda: site.warns("ops.password: No such file"))
        for voter in VOTERS:
            run("install", "-m", 600, "-o", NOBODY, site.site / "ops.password", site.etc(voter))
        eventually(lambda: site.warns("leads back to this cluster"))
        with pytest.raises(ReplyError, match="no warm copy"):
            primary(site).call("SITE", "PAIR", "LOOSE")


def test_configure_keeps_the_partner_and_refuses_a_wrong_one(tmp_path):
    def configure(name, *options, **how):
        hosts = tmp_path / f"{name}.hosts"
        hosts.write_text("".join(f"10.{len(name)}.0.{node + 1} eth1\n" for node in range(6)))
        return tidecast("configure", hosts, "--out", tmp_path / name, "--memory", "8MiB", *options, **how)

    configure("a")
    assert "the other site's folder" in configure("a", "--partner", tmp_path / "a", check=False).stderr
    assert "has no voter 0" in configure("bb", "--partner", tmp_path / "none", check=False).stderr
    configure("bb", "--partner", tmp_path / "a")
    configure("bb", "--partner", tmp_path / "a")
    configure("bb")
    assert "10.1.0.5:7400" in (tmp_path / "bb/node-0/node.toml").read_text()
    assert (tmp_path / "bb/passwords").read_text().count("partner partner") == 1
    assert not (tmp_path / "bb/node-5/partner.password").exists()

    configure("ccc")
    for _ in range(2):
        assert "hold different users" in configure("ccc", "--partner", tmp_path / "a").stderr
    assert (tmp_path / "ccc/ca.pem").read_text().count("BEGIN") == 2
    run("openssl", "verify", "-CAfile", "ccc/ca.pem", "a/node-0/node.pem", "ccc/node-0/node.pem",
        cwd=tmp_path)
