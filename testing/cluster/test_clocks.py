"""Clocks that are held, jump or drift, on replicas and on the primary."""
import time
from pathlib import Path

import pytest

from cluster import STEADY, VOTERS, Cluster, always, first_served
from harness import eventually, open_bug, reserved_address, tidecast
from resp_client import ReplyError


@pytest.fixture
def cluster(start_lab):
    return Cluster(start_lab(6, "--machine-faults", settings={**STEADY, "timers.probe": "600ms"}))


def assert_no_stale_read_when_frames_are_late(cluster, node):
    """Late frames would pass for fresh ones on a clock bound from before the fault."""
    primary = cluster.await_primary()
    cluster.await_serving([node])
    cluster.run("fault", "--to", node, "--delay", "500ms")
    with cluster.reader(node, "resp") as reader:
        for _ in range(8):
            written = cluster.call(primary, "PUT", "limit", "0")
            cluster.outlast_the_bound()
            reply = reader.read("limit")
            assert isinstance(reply, ReplyError) or reply[0] >= written
    cluster.run("heal")
    cluster.await_serving([node])


def test_a_replica_whose_clock_was_held_notices_and_serves_nothing_stale(cluster):
    cluster.run("clock", 5, "--hold", "1s", "--hidden")
    eventually(lambda: "clock has lost" in cluster.lab.log(5))
    assert cluster.counts("clock_faults") == {node: int(node == 5) for node in cluster.nodes}
    assert_no_stale_read_when_frames_are_late(cluster, 5)


@pytest.mark.parametrize("stop, confirms", [
    ("--suspend", False), ("--hold", False), ("--hidden --hold", False), ("--hidden --hold", True)])
def test_a_replica_serves_nothing_stale_if_its_frames_become_late_as_its_machine_stops(
        start_lab, stop, confirms):
    def stale_reads():
        settings = {**STEADY, "timers.probe": "600ms", "timers.confirm_reads": str(confirms).lower()}
        cluster = Cluster(start_lab(5, "--machine-faults", settings=settings))
        cluster.await_serving([5])
        with cluster.client(cluster.await_primary()) as writer, cluster.reader(5, "resp") as reader:
            first_served(reader, "limit")
            cluster.run("fault", "--to", 5, "--delay", "520ms")
            cluster.run("clock", 5, *stop.split(), "500ms")
            end = time.monotonic() + 1
            while time.monotonic() < end:
                written = writer.call("PUT", "limit", "0")
                cluster.outlast_the_bound()
                reply = reader.read("limit")
                if not isinstance(reply, ReplyError) and reply[0] < written:
                    yield reply
        cluster.run("kill", "all")

    is_misled = stop.startswith("--hidden") and not confirms
    with open_bug("K3", shows=is_misled):
        for _ in range(20 if is_misled else 1):  # A probe may be due just then.
            assert not list(stale_reads())


def test_a_hold_that_shows_costs_a_replica_one_proof_and_a_primary_its_epoch(cluster):
    primary = cluster.await_primary()
    epoch, pids = cluster.info(primary)["epoch"], [node["pid"] for node in cluster.lab.status()["nodes"]]
    cluster.run("clock", f"{primary},5", "--hold", "1ms")
    eventually(lambda: cluster.info(5)["epoch"] > epoch)
    cluster.await_serving()
    assert all("has held this machine" in cluster.lab.log(node) for node in (primary, 5))
    assert pids == [node["pid"] for node in cluster.lab.status()["nodes"]]
    assert_no_stale_read_when_frames_are_late(cluster, 5)


def test_a_node_that_was_restored_with_its_memory_confirms_nothing_and_stops(cluster):
    lab, primary = cluster.lab, cluster.await_primary()
    restored, needed, *absent = (node for node in VOTERS if node != primary)
    lab.may_fail |= {restored, 5}
    cluster.await_serving()
    with cluster.client(primary) as writer:
        lab.run("pause", ",".join(map(str, (restored, *absent))))
        writer.send("PUT", "limit", "0")  # One more confirmation would commit it.
        lab.run("clock", f"{restored},5", "--hold", "1ms", "--restored")
        applied = cluster.info(needed)["applied_seq"]
        lab.run("resume", restored)
        eventually(lambda: not lab.node(restored)["up"] and not lab.node(5)["up"])
        assert cluster.info(needed)["applied_seq"] == applied
    assert all("restored from a snapshot" in lab.log(node) for node in (restored, 5))
    lab.run("resume", ",".join(map(str, absent)))
    lab.run("start", f"{restored},5")
    cluster.await_serving()


def test_a_guest_that_cannot_see_holds_starts_only_with_a_setting(tmp_path):
    tidecast("keygen", tmp_path / "key")

    def serve(*words, setting=""):
        (tmp_path / "node.toml").write_text(f"""
            node = 5
            interface = "lo"
            key_file = "key"
            table = "table"
            memory = "1MiB"
            storage.allow_volatile = true
            machine.vmclock = "missing"
            clients.trust_local_users = true
            clients.listen = "{clients}"
            catchup.listen = "{catchup}"
            {setting}""")
        return tidecast("serve", *words, "--config", tmp_path / "node.toml", check=False, timeout=20)

    with reserved_address() as clients, reserved_address() as catchup:
        if "hypervisor" not in Path("/proc/cpuinfo").read_text().split():
            assert serve("--check").returncode == 0
            return
        for refused in (serve("--check"), serve()):
            assert refused.returncode == 1 and "missing: No such file" in refused.stderr
        advice = [line for line in refused.stderr.splitlines() if " = true" in line]
        assert [serve("--check", setting=line).returncode for line in advice] == [0, 0]


def test_a_suspend_of_the_primary_or_a_replica_is_only_a_pause(cluster):
    for node in (cluster.await_primary(), 5):
        cluster.run("clock", node, "--suspend", "300ms")
        assert_no_stale_read_when_frames_are_late(cluster, 5)
    eventually(lambda: not cluster.refuses(5))
    assert not any(cluster.counts("clock_faults").values())


def test_every_follower_notices_when_the_primarys_clock_stops_and_then_jumps(cluster):
    cluster.run("clock", 0, "--hold", "600ms", "--hidden")
    eventually(lambda: cluster.info(5)["clock_faults"] == 1)
    cluster.await_serving()
    cluster.run("clock", 0, "--reset")
    eventually(lambda: cluster.info(5)["clock_faults"] == 2)
    assert all(cluster.counts("clock_faults", VOTERS[1:]).values())
    assert_no_stale_read_when_frames_are_late(cluster, 5)


def test_a_replica_refuses_for_as_long_as_its_clock_drifts(cluster):
    cluster.run("clock", 6, "--slow", 0.5)
    eventually(lambda: cluster.info(6)["clock_faults"] >= 2)
    always(lambda: cluster.info(6)["reason"] == "clock", 1)
    cluster.run("clock", 6, "--reset")
    eventually(lambda: not cluster.refuses(6))


def test_a_lab_without_clocks_says_what_it_lacks(start_lab):
    assert "--machine-faults" in start_lab().run("clock", 0, "--hold", "1s", check=False).stderr
