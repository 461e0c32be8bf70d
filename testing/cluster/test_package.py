"""The .deb, unpacked outside the checkout, and run with the user and capabilities that its unit gives."""
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster import VOTERS
from harness import NEEDS_ROOT, RELAXED, TIDECAST, eventually, sock_diag
from markdown_links import broken_links
from resp_client import Client

NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "--no-new-privs"]
UNITS = "usr/lib/systemd/system"


def run(*command, may_fail=False):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, cwd="/")
    assert may_fail or result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.fixture(scope="module")
def root():
    """The unpacked package, where any user can reach it."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        run("cmake", "--build", TIDECAST.parent, "--target", "libraries")
        run("cpack", "--config", TIDECAST.parent / "CPackConfig.cmake", "-B", folder)
        run("dpkg-deb", "--raw-extract", *Path(folder).glob("*.deb"), f"{folder}/root")
        os.chmod(folder, 0o755)
        yield Path(folder, "root")


def test_it_holds_every_part_and_names_its_libraries(root):
    for part in ["include/tidecast/reader.hpp", "lib/**/libtidecast.a", "lib/**/tidecast-config.cmake",
                 "share/tidecast/tidecast.lua", "share/tidecast/alerts.yml", "share/tidecast/dashboard.json",
                 "share/doc/tidecast/docs/reference/commands.md"]:
        assert list(root.glob(f"usr/{part}")), part
    assert re.search(r"(?m)^Depends: .*libssl3.*libxdp1", (root / "DEBIAN/control").read_text())


def test_its_python_and_java_libraries_reach_a_cluster(root, start_lab, tmp_path):
    lab = start_lab(5)
    installed = ("env", f"LD_LIBRARY_PATH={next(root.glob('usr/lib/**/libtidecast_c.so')).parent}",
                 f"PYTHONPATH={root}/usr/lib/python3/dist-packages")
    (tmp_path / "Put.java").write_text("""class Put {
      public static void main(String[] servers) {
        try (var client = new tidecast.Client(java.util.List.of(servers), "java");
             var write = new tidecast.Write()) {
          client.declare("limit", "INT");
          client.write(write.putDefaultInt("limit", 250));
        }
      }
    }""")
    jars = root / "usr/share/java"
    (jars / "jna.jar").symlink_to("/usr/share/java/jna.jar")
    run(*installed, "java", "-cp", jars / "tidecast.jar", tmp_path / "Put.java", lab.address(0))
    lab.converge(lab.client().call("PUT", "mark", 1))
    read = "import sys, tidecast as t; print(*t.Reader(sys.argv[1]).read_fields('limit').fields)"
    table = lab.node(5)["table"]
    eventually(lambda: run(*installed, sys.executable, "-c", read, table, may_fail=True) == "250\n")


def test_the_links_into_and_within_its_manual_work(root):
    manual = root / "usr/share/doc/tidecast"
    assert not broken_links(manual, manual.rglob("*.md"))
    for file in [root / UNITS / "tidecast.service", root / "usr/share/tidecast/node.toml"]:
        assert (root / re.search(r"usr/share/doc/\S+", file.read_text())[0]).is_file()


def test_systemd_accepts_the_units(root, tmp_path):
    others = [shutil.copy(root / UNITS / name, tmp_path) for name in ("run-tidecast.mount", "tidecast.slice")]
    unit = tmp_path / "tidecast.service"
    unit.write_text((root / UNITS / unit.name).read_text().replace("=/usr/bin", f"={root}/usr/bin"))
    (tmp_path / "tidecast.service.d").mkdir()
    shutil.copy(root / "usr/share/tidecast/xdp.conf", tmp_path / "tidecast.service.d")
    assert "tidecast" not in run("systemd-analyze", "verify", "--man=no", unit, *others)


def test_the_limit_on_swap_outlasts_the_service(root):
    name = re.search(r"(?m)^Slice=(.*)", (root / UNITS / "tidecast.service").read_text())
    assert name and "\nMemorySwapMax=0\n" in (root / UNITS / name[1]).read_text()


class Segment(ExitStack):
    """Nodes set up as docs/guide/deploy.md says, on a bridge in a network namespace of their own."""

    def __init__(self, root, link):
        super().__init__()
        self.root, self.link, self.program = root, link, root / "usr/bin/tidecast"
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(dir=root.parent)))
        self.processes, self.ports, self.tables = {}, {}, {}

    def spawn(self, command, **options):
        process = self.enter_context(subprocess.Popen(command, cwd="/", **options))
        self.callback(process.kill)
        return process

    def lay(self):
        os.chown(self.folder, NOBODY, NOBODY)
        run(*AS_NOBODY, self.program, "keygen", self.folder / "cluster.key")
        # cat echoes only once it is in the new namespace, and ends with this process.
        holder = self.spawn(["unshare", "--net", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            bufsize=0)
        holder.stdin.write(b"\n")
        assert holder.stdout.read(1) == b"\n"
        self.inside = ["nsenter", f"--target={holder.pid}", "--net"]
        self.ip("set lo up", "add segment up type bridge")

    def ip(self, *commands):
        for command in commands:
            run(*self.inside, "ip", "link", *command.split())

    def capabilities(self):
        unit = (self.root / UNITS / "tidecast.service").read_text()
        unit += (self.root / "usr/share/tidecast/xdp.conf").read_text() if self.link == "xdp" else ""
        names = " ".join(re.findall(r"(?m)^AmbientCapabilities=(.*)", unit)).lower().split()
        granted = ",".join(["-all", *(name.replace("cap_", "+") for name in names)])
        return [f"--{kind}={granted}" for kind in ("inh-caps", "ambient-caps", "bounding-set")]

    def configure(self, node, listener, diag):
        config = (self.root / "usr/share/tidecast/node.toml").read_text()
        timers = "\n".join(f"{name} = {value!r}" for name, value in RELAXED.items())
        for old, new in {"#node = 0": f"node = {node}\nlink = '{self.link}'\n{timers}\n"
                                      f"catchup.listen = '127.0.0.1:{7500 + node}'",
                         "#machine.never_held": "machine.never_held",
                         '#interface = "eth1"': f"interface = 'nic{node}'",
                         "/var/lib/tidecast/data": f"data{node}",
                         "/run/tidecast/table": str(self.tables.get(node, f"table{node}")),
                         "/var/lib/tidecast/cluster": f"cluster{node}",
                         '"tidecast-readers"': '"nogroup"', '"1GiB"': '"8MiB"',
                         'passwords_file = "passwords"': "trust_local_users = true",
                         "[clients]": f"[clients]\nlisten_fd = {listener.fileno()}\n"
                                      f"sock_diag_fd = {diag.fileno()}"}.items():
            assert old in config
            config = config.replace(old, new)
        file = self.folder / f"{node}.toml"
        file.write_text(config)
        file.chmod(0o644)
        return file

    def add(self, node):
        self.ip(f"add nic{node} up type veth peer name port{node}", f"set port{node} up master segment")
        if node in VOTERS:
            run(*AS_NOBODY, self.program, "init", "--data", self.folder / f"data{node}")
        self.start(node)

    def start(self, node):
        with socket.create_server(("127.0.0.1", 0)) as listener, sock_diag() as diag:
            self.ports[node] = listener.getsockname()[1]
            self.processes[node] = self.spawn(
                [*self.inside, *AS_NOBODY, *self.capabilities(), "--pdeathsig=KILL", self.program, "serve",
                 "--config", self.configure(node, listener, diag)],
                pass_fds=[listener.fileno(), diag.fileno()])

    def call(self, node, *words):
        def attempt():
            with Client(self.ports[node]) as client:
                return client.call(*words)

        return eventually(attempt)


@NEEDS_ROOT
@pytest.mark.parametrize("link", ["packet", "xdp"])
def test_a_cluster_runs_without_root(root, link):
    with Segment(root, link) as segment:
        segment.lay()
        for node in VOTERS:
            segment.add(node)
        number = segment.call(0, "PUT", "limit", "1000")
        segment.add(5)
        assert segment.call(5, "READAFTER", number, "limit")[1] == b"1000"
        assert (segment.folder / "table5").stat().st_uid == NOBODY

        run(segment.program, "handover", 2, "--server", f"127.0.0.1:{segment.ports[5]}")
        segment.processes[0].terminate()
        assert segment.processes[0].wait() == 0
        number = segment.call(2, "PUT", "limit", "2000")
        assert segment.call(5, "READAFTER", number, "limit")[1] == b"2000"


@NEEDS_ROOT
def test_a_node_with_the_units_rights_keeps_its_table_through_a_stop(root):
    with Segment(root, "packet") as segment:
        segment.lay()
        table = segment.tables[5] = segment.folder / "run/table"
        run("mount", "--mkdir", "-t", "tmpfs", "-o", f"uid={NOBODY},mode=755", "tidecast", table.parent)
        segment.callback(run, "umount", "--lazy", table.parent)

        def start(launch=segment.start):
            launch(5)
            segment.call(5, "PING")
            number = segment.call(0, "PUT", "limit", value := os.urandom(100_000))
            assert segment.call(5, "READAFTER", number, "limit")[1] == value

        for node in VOTERS:
            segment.add(node)
        start(segment.add)
        run(*segment.inside, *AS_NOBODY, *segment.capabilities(), segment.program, "serve", "--check",
            "--config", segment.folder / "5.toml")
        segment.processes[5].terminate()
        assert segment.processes[5].wait() == 0
        assert table.with_suffix(".kept").exists()
        start()
