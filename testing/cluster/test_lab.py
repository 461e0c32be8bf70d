"""The lab itself: its verbs, its fabrics, and that it leaves nothing behind."""
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from cluster import own_cores
from harness import NEEDS_ROOT, RELAXED, TIDECAST, eventually, tidecast
from resp_client import ReplyError


def assert_replicates(lab):
    sequence = lab.client().call("PUT", "key", "value")
    assert lab.converge(after=sequence)[0] == sequence


def refuses_reads(lab, node):
    with lab.client(node) as client:
        client.send("READ", "key")
        return isinstance(client.receive(), ReplyError)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def refuses_connections(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


def assert_gone(status):
    pids = [status["supervisor"], *(node["pid"] for node in status["nodes"])]
    eventually(lambda: not any(map(is_running, pids)))
    eventually(lambda: all(refuses_connections(node["port"]) for node in status["nodes"]))
    assert not any(os.path.exists(node["table"]) for node in status["nodes"])
    assert str(Path(status["key_file"]).parent) not in Path("/proc/mounts").read_text()


@NEEDS_ROOT
def test_the_thread_of_a_sleeping_node_goes_before_its_others(start_lab):
    lab = start_lab(4, settings={"4:idle": "yield"})

    def lead(node):
        pid = lab.node(node)["pid"]
        # A thread's id names that thread alone.
        nice = {task.read_text().strip(): os.getpriority(os.PRIO_PROCESS, int(task.parent.name))
                for task in Path(f"/proc/{pid}/task").glob("*/comm")}
        return min(nice["log"], nice["clients"]) - os.getpriority(os.PRIO_PROCESS, pid)

    assert [lead(node) for node in range(5)] == [5, 5, 5, 5, 0]


def test_status_describes_each_node(lab):
    nodes = lab.status()["nodes"]
    assert [node["node"] for node in nodes] == list(range(7))
    assert sorted(node["role"] for node in nodes) == ["primary"] + ["replica"] * 2 + ["standby"] * 4
    for node in nodes:
        assert node["up"] and lab.info(node["node"])["node"] == node["node"]
        assert all(os.path.exists(node[name]) for name in ("data", "table", "log", "config"))
    namespaces = {os.readlink(f"/proc/{pid}/ns/net") for pid in ["self", *(node["pid"] for node in nodes)]}
    assert len(namespaces) == 8
    assert "primary" in lab.run("status").stdout


@pytest.mark.parametrize("options", [
    ("--fabric", "bridge"),
    ("--mtu", 1500),
    ("--idle", "yield", "--cores", ",".join(map(str, own_cores(2)))),
    pytest.param(("--link", "xdp"), marks=NEEDS_ROOT),
    pytest.param(("--link", "xdp", "--fabric", "bridge"), marks=NEEDS_ROOT),
], ids=lambda options: "".join(map(str, options[:2] if "--idle" in options else options)))
def test_each_kind_of_lab_replicates(start_lab, options):
    lab = start_lab(5, *options)
    sequence = lab.client().call("PUT", "large", b"x" * 100_000)
    assert lab.read(5, "large", after=sequence)[1] == b"x" * 100_000


@pytest.mark.parametrize("options", [(), ("--share-session",)])
def test_a_lab_leaves_the_callers_session_unless_told_to_share_it(start_lab, options):
    lab = start_lab(5, *options)
    assert_replicates(lab)
    node = lab.status()["nodes"][5]["pid"]
    assert (os.getsid(node) == os.getsid(0)) == bool(options)
    assert os.getpgid(node) != os.getpgid(0)


def test_sixty_four_replicas(start_lab):
    settings = {"timers.scale": 100, "timers.staleness": "1s",
                "retransmit_buffer": "4MiB", "ring_frames": 128}
    assert_replicates(start_lab(64, memory="4MiB", settings=settings))


def test_a_crowded_lab_says_which_timers_it_lengthens(new_lab):
    lab = new_lab()
    up = lab.up(11, "--cores", *own_cores(1), "--no-wait", settings=dict.fromkeys(RELAXED))
    assert "timers.scale=4 and timers.staleness=4ms" in up.stdout
    assert lab.status()["relaxed"] == ["timers.scale=4", "timers.staleness=4ms"]
    assert "staleness = '4ms'" in Path(lab.node(11)["config"]).read_text()


@NEEDS_ROOT
def test_works_without_root(new_lab, request):
    home = Path(tempfile.mkdtemp())
    request.config.add_cleanup(lambda: shutil.rmtree(home))
    for program in ("tidecast", "tidecast-testing"):
        shutil.copy(TIDECAST.with_name(program), home / program)
    os.chown(home, 65534, 65534)
    as_nobody = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")
    lab = new_lab(home / "lab", program=(*as_nobody, home / "tidecast"))
    assert "needs root" in lab.up(4, "--link", "xdp", check=False).stderr
    lab.up(5)
    lab.run("partition", 5)
    lab.run("heal")
    lab.run("wipe", 5)
    lab.run("start", 5)
    assert_replicates(lab)
    status = lab.status()
    subprocess.run([*as_nobody, "head", "-c0", status["nodes"][5]["table"]], check=True)
    lab.down()
    assert_gone(status)


def test_machine_faults_are_refused_without_their_library(new_lab, tmp_path):
    for program in ("tidecast", "tidecast-testing"):
        shutil.copy(TIDECAST.with_name(program), tmp_path / program)
    up = new_lab(program=[tmp_path / "tidecast"]).up(4, "--machine-faults", check=False)
    assert up.returncode == 1 and "needs lab-machine.so" in up.stderr


def test_down_leaves_only_data_and_up_resumes_from_it(lab):
    sequence = lab.client().call("PUT", "key", "value")
    lab.run("pause", 5)
    status = lab.status()
    lab.down()
    assert not any(is_running(node["pid"]) for node in status["nodes"])
    assert_gone(status)
    lab.down()
    lab.up(6)
    assert lab.read(6, "key")[1] == b"value" and lab.read(6, "key")[0] >= sequence


def test_killing_the_supervisor_ends_everything(lab):
    lab.run("pause", 5)
    status = lab.status()
    os.kill(status["supervisor"], signal.SIGKILL)
    assert_gone(status)
    lab.down()
    assert not {"control", "tables"} & set(os.listdir(lab.dir))
    lab.up(6)
    assert_replicates(lab)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_foreground_lab_ends_with_its_command(new_lab, ending):
    lab = new_lab()
    command = [TIDECAST, "lab", "up", "--dir", lab.dir, "--replicas=4", "--memory=8MiB", "--idle=sleep",
               "--foreground", *(f"--set={key}={value}" for key, value in RELAXED.items())]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True,
                          preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as up:
        try:
            assert "5 nodes are up" in up.stdout.readline()
            status = lab.status()
        finally:
            up.send_signal(ending)
    assert_gone(status)


def test_two_labs_do_not_meet(start_lab):
    first, second = start_lab(), start_lab()
    assert_replicates(first)
    assert second.read(1, "key")[1] is None


def test_a_dead_node_refuses_connections_and_keeps_its_port(lab):
    before = lab.node(5)
    lab.run("kill", 5)
    lab.run("stop", 6)
    assert [lab.node(5)[name] for name in ("up", "pid", "role", "ended")] == [False, None, None, "signal 9"]
    assert lab.node(6)["ended"] == "exit 0"
    assert refuses_connections(before["port"])
    lab.run("start", "5-6")
    assert lab.node(5)["port"] == before["port"] and lab.node(5)["pid"] != before["pid"]
    assert_replicates(lab)


def test_start_changes_settings(lab):
    lab.run("kill", 5)
    assert "no_such_key" in lab.run("start", 5, "--set", "no_such_key=1", check=False).stderr
    lab.run("start", "--set", "no_such_key=", "--set", "5:ring_frames=64", 5)
    assert "ring_frames = 64" in Path(lab.node(5)["config"]).read_text()
    assert_replicates(lab)


def test_data_and_tables_can_go_elsewhere(start_lab, tmp_path):
    lab = start_lab(4, "--data", tmp_path / "data", "--tables", tmp_path / "tables")
    assert_replicates(lab)
    assert (tmp_path / "tables/node-3/table").exists()
    lab.down()
    assert not os.listdir(tmp_path / "tables") and os.listdir(tmp_path / "data/node-3/data")


def test_a_wiped_voter_starts_empty_and_catches_up(lab):
    assert_replicates(lab)
    standby = (lab.primary() + 1) % 5
    lab.run("wipe", standby)
    assert not os.listdir(lab.node(standby)["data"])
    lab.run("start", standby)
    assert lab.read(standby, "key")[1] == b"value"


def test_primary_names_whichever_voter_is(lab):
    old = lab.primary()
    lab.run("kill", "primary")
    assert not lab.node(old)["up"] and lab.primary() != old
    assert_replicates(lab)


def test_pause(lab):
    started = time.monotonic()
    lab.run("pause", 5, "--for", "300ms")
    assert time.monotonic() - started >= 0.3
    lab.run("wait", 5)
    lab.run("pause", "5,6", "--for", "1h", "--no-wait")
    assert [node["paused"] for node in lab.status()["nodes"]] == [False] * 5 + [True] * 2
    lab.run("resume", "replicas")
    lab.run("wait", "all")


def can_connect(lab, source, target):
    """Whether `source` reaches the catch-up port of `target`."""
    enter = ["nsenter", "--target", str(lab.node(source)["pid"]), "--net"]
    enter += ["--user", "--preserve-credentials"] if os.geteuid() != 0 else []
    connect = ["timeout", "2", "bash", "-c", f": </dev/tcp/10.1.0.{target}/7500"]
    return subprocess.run(enter + connect).returncode == 0


def test_a_partition_cuts_frames_and_catchup_but_not_clients(lab):
    lab.run("partition", "5-6")
    sequence = lab.client().call("PUT", "key", "value")
    eventually(lambda: refuses_reads(lab, 5))
    assert lab.info(5)["applied_seq"] < sequence
    assert can_connect(lab, 5, 6) and can_connect(lab, 1, 2) and not can_connect(lab, 5, 1)
    lab.run("heal")
    assert can_connect(lab, 5, 1)
    lab.converge(after=sequence)


def test_a_one_way_partition_lets_the_node_hear(lab):
    lab.run("partition", 5, "--one-way")
    sequence = lab.client().call("PUT", "key", "value")
    eventually(lambda: lab.info(5)["applied_seq"] == sequence)
    eventually(lambda: lab.status()["frames"]["dropped"] > 0)


def test_faults_strike_only_the_nodes_named(lab):
    lab.run("fault", "--to", 5, "--from", "primary", "--drop", 1)
    sequence = lab.client().call("PUT", "key", "value")
    assert lab.read(6, "key", after=sequence)[1] == b"value"
    assert lab.info(5)["applied_seq"] < sequence
    lab.run("heal")
    lab.converge(after=sequence)


def test_a_delay_beyond_the_staleness_bound_stops_reads(lab):
    lab.run("fault", "--to", 5, "--delay", "400ms")
    eventually(lambda: refuses_reads(lab, 5))
    assert_replicates(lab)
    lab.run("heal")
    lab.run("wait", 5)


def test_a_burst_ends_by_itself(lab):
    lab.run("fault", "--to", "replicas", "--drop-burst", 20)
    writer = lab.client()
    sequences = [writer.call("PUT", "key", number) for number in range(30)]
    lab.converge(after=sequences[-1])
    frames = lab.status()["frames"]
    assert frames["burst_frames_left"] == 0 and frames["dropped"] >= 2 * 20
    assert lab.info(5)["gaps"] > 0


@pytest.mark.parametrize("arguments, complaint", [
    (("--replicas", 3), "--replicas goes from 4"),
    (("--replicas", 4, "--memory", "lots"), "not a size"),
    (("--replicas", 4000, "--memory", "100GiB"), "lower --memory"),
    (("--replicas", 4, "--port", 65533), "ports cannot count up"),
    (("--replicas", 4, "--mtu", 20), "MTU from"),
    (("--replicas", 4, "--set", "timers"), "not a setting"),
    (("--replicas", 4, "--set", "node=3"), "the lab itself sets"),
    (("--replicas", 4, "--idle", "sleep", "--set", "no_such_key=1"), "no_such_key"),
    (("--replicas", 4, "--cores", "1000"), "cannot run on cores"),
])
def test_a_bad_up_says_why_and_starts_nothing(new_lab, arguments, complaint):
    lab = new_lab()
    assert complaint in lab.run("up", *arguments, check=False).stderr
    assert "no lab is running" in lab.run("status", check=False).stderr


def test_bad_requests_say_why_and_change_nothing(lab):
    for arguments, complaint in [
        (("up", "--replicas", 4), "already running"),
        (("kill", "3-9"), "there is no node 9"),
        (("kill", "some"), "not a list of nodes"),
        (("pause", 5, "--for", "soon"), "not a time"),
        (("fault",), "name a fault"),
        (("fault", "--drop", 5), "not a fraction"),
        (("fault", "--drop-burst", 0), "1 frame or more"),
    ]:
        result = lab.run(*arguments, check=False)
        assert result.returncode != 0 and complaint in result.stderr, arguments
    assert all(node["up"] and not node["paused"] for node in lab.status()["nodes"])
    assert_replicates(lab)


@pytest.mark.parametrize("fabric", ["switch", "bridge"])
def test_the_floor_times_every_receiver(fabric):
    options = "--replicas 12 --frames 200 --bytes 1400 --seconds 0.5 --idle sleep --confirm --json".split()
    floor = json.loads(tidecast("lab", "floor", *options, "--fabric", fabric).stdout)
    assert floor["lost"] == 0
    assert 0 < floor["each_us"]["p50"] <= floor["slowest_us"]["p50"] <= floor["slowest_us"]["p999"]
    assert floor["confirmed_us"]["p50"] > 0


def test_a_lab_with_passwords_still_knows_its_nodes(start_lab, tmp_path):
    for node in range(5):
        (tmp_path / f"passwords-{node}").touch(0o600)
        (tmp_path / f"passwords-{node}").write_text(f"default admin the-password-of-node-{node}\n")
    lab = start_lab(settings={"clients.passwords_file": tmp_path / "passwords-{node}"})
    primary = lab.primary()
    client = lab.client(primary)
    with pytest.raises(ReplyError):
        client.call("PUT", "key", "value")
    client.call("AUTH", f"the-password-of-node-{primary}")
    assert client.call("PUT", "key", "value") > 0
