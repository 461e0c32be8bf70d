"""A replica that is too far behind for repair gets back by a standby's log or a peer's snapshot."""
import os
import re
from pathlib import Path

import pytest

from cluster import CROWDED, LINKS, SMALL_BUFFER, SMALL_LOG, STEADY, VOTERS, Cluster
from harness import NEEDS_ROOT, eventually, run
from load import Load

MIB = 1 << 20


def fill(cluster, size):
    """Writes that much in new keys. Past 4 MiB, an empty node cannot start from the retransmit buffer."""
    with cluster.client(0) as client:
        numbers = client.pipeline((("PUT", f"filler{i}", os.urandom(4096)) for i in range(size // 4096)), 32)
    assert all(isinstance(number, int) for number in numbers)
    cluster.lab.converge(numbers[-1])


def overwrite(cluster, size):
    """Adds that much to the log, and next to nothing to the table. Returns the last write's number."""
    with cluster.client(0) as client:
        return [client.call("PUT", "large", os.urandom(MIB // 8)) for _ in range(size * 8 // MIB)][-1]


def giving(rate, nodes=""):
    """Settings under which transfers last long enough to be disturbed."""
    return {f"{nodes}catchup.bytes_per_second": rate, **SMALL_BUFFER, **STEADY}


def catch_ups(cluster, node):
    info = cluster.info(node)
    return {"log": info["log_catchups"], "snapshot": info["snapshot_catchups"]}


def await_loading(cluster, node):
    """Returns with a snapshot under way."""
    eventually(lambda: cluster.info(node)["catchup_bytes"] > MIB)


def test_a_replica_that_missed_450000_updates_catches_up_from_a_standbys_log(start_lab):
    cluster, paused, chunk = Cluster(start_lab(6, settings={**SMALL_BUFFER, **STEADY})), 6, 1000
    with Load(cluster, via="local") as load, cluster.client(0) as client:
        client.pipeline(("PUT", f"account{i}", bytes(400)) for i in range(chunk))
        cluster.run("pause", paused)
        sent = cluster.info(0)["bytes_sent"]
        for _ in range(450_000 // chunk):
            change = os.urandom(16)
            client.send_all([("PATCH", f"account{i}", 8, change) for i in range(chunk)])
            assert all(isinstance(client.receive(), int) for _ in range(chunk))
        assert cluster.info(0)["bytes_sent"] - sent > 2 * 4 * MIB
        assert load.refused[paused]
        cluster.run("resume", paused)
        load.await_reads()
        load.await_writes()
    assert catch_ups(cluster, paused)["log"] >= 1
    assert cluster.total("snapshot_catchups") == 0
    assert cluster.total("logs_given", VOTERS[1:]) >= 1 and cluster.info(0)["logs_given"] == 0
    assert set(cluster.counts("epoch").values()) == {1}


def test_a_new_primary_leaves_giving_the_log_to_its_standbys(start_lab):
    # The replica asks for a donor as the epoch begins, and has no other cause to ask again.
    cluster, behind = Cluster(start_lab(5, settings={**SMALL_BUFFER, **STEADY, "timers.probe": "30s"})), 5
    cluster.call(0, "HANDOVER", 1)
    cluster.await_primary([1])
    cluster.run("fault", "--from", "1-4", "--to", 0, "--delay", "100ms")
    cluster.call(1, "HANDOVER", 0)
    cluster.run("heal")
    cluster.await_serving()
    cluster.run("pause", behind)
    last = overwrite(cluster, 16 * MIB)
    cluster.run("resume", behind)
    cluster.lab.converge(last)
    assert cluster.total("logs_given", VOTERS[1:]) >= 1 and cluster.info(0)["logs_given"] == 0


def test_writes_and_the_others_reads_go_on_while_a_replica_fetches_a_log(start_lab):
    cluster, behind = Cluster(start_lab(6, settings=giving("8MiB"))), 6
    others = cluster.nodes[:behind]
    with Load(cluster, via="local") as load:
        cluster.run("pause", behind)
        missed = overwrite(cluster, 24 * MIB)
        cluster.run("resume", behind)

        def is_fetching():
            info = cluster.info(behind)
            return info["catchup_bytes"] > 0 and info["applied_seq"] < missed

        writes, reads = load.progress_while(is_fetching)
        assert writes > 0 and all(reads[node] for node in others) and not reads[behind]
        load.await_reads()
    assert cluster.total("snapshot_catchups") == 0


@pytest.mark.parametrize("behind", [5, 3], ids=["replica", "standby"])
def test_a_node_that_is_behind_every_log_loads_a_snapshot(start_lab, behind):
    cluster = Cluster(start_lab(6, settings={**SMALL_BUFFER, **SMALL_LOG, **STEADY}))
    donors = [node for node in VOTERS if node != behind]
    with Load(cluster, via="local") as load:
        cluster.run("partition", behind)
        missed = overwrite(cluster, MIB)
        eventually(lambda: overwrite(cluster, 5 * MIB)
                   and min(cluster.counts("oldest_logged_seq", donors).values()) > missed)
        cluster.run("heal")
        load.await_reads()
    assert catch_ups(cluster, behind)["snapshot"] == cluster.total("snapshots_given") == 1


def peak_memory(cluster, node):
    status = Path(f"/proc/{cluster.lab.node(node)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024


def test_an_empty_replica_joins_while_keys_are_created_resized_and_removed(start_lab):
    table_size = 96 * MIB
    cluster = Cluster(start_lab(6, memory="128MiB", settings=giving("48MiB")))
    joiner, others = 6, range(6)
    fill(cluster, table_size)
    with Load(cluster, rate=3000, keys=5000, sizes=(0, 1000), watch=[joiner], via="local") as load:
        load.await_writes(3000)
        memory = [peak_memory(cluster, node) for node in others]
        cluster.run("wipe", joiner)
        cluster.run("start", joiner)
        await_loading(cluster, joiner)
        writes, _ = load.progress_while(lambda: cluster.info(joiner)["reason"] == "loading")
        assert writes > 0, "no key changed during the scan"
        load.await_writes(500)
        load.await_reads()
        load.await_writes(500)
        # Neither a copy of the table nor a fork.
        assert all(peak_memory(cluster, node) - memory[node] < table_size / 2 for node in others)
    assert catch_ups(cluster, joiner)["snapshot"] == cluster.total("snapshots_given") == 1
    assert cluster.info(0)["snapshots_given"] == cluster.total("hash_mismatches") == 0


@pytest.mark.parametrize("mishap", ["kill", "pause", "partition"])
def test_another_donor_takes_over_a_snapshot(start_lab, mishap):
    # The only other plain replica is asked first, and gives so slowly that it cannot finish.
    donor, joiner = 5, 6
    cluster = Cluster(start_lab(6, settings=giving("1MiB", f"{donor}:")))
    fill(cluster, 24 * MIB)
    with Load(cluster, watch=[joiner], via="local") as load:
        cluster.run("wipe", joiner)
        eventually(lambda: cluster.directory()[donor]["applied_seq"] != "0")
        cluster.run("start", joiner)
        await_loading(cluster, joiner)
        cluster.run(mishap, donor)
        load.await_reads()
        assert catch_ups(cluster, joiner)["snapshot"] == cluster.total("snapshots_given", VOTERS[1:]) == 1
        cluster.run("kill", donor)


def firewall(cluster, node):
    """Drops what the node's catch-up port sends. Its frames still pass."""
    enter = ["nsenter", "--target", cluster.lab.node(node)["pid"], "--net"]
    run(*enter, "ip", "rule", "add", "ipproto", "tcp", "sport", 7500, "blackhole")


@NEEDS_ROOT
def test_a_rebuild_passes_over_donors_whose_ports_are_firewalled(start_lab):
    cluster, joiner = Cluster(start_lab(8, settings={**SMALL_BUFFER, "timers.transfer_idle": "1s"})), 5
    fill(cluster, 5 * MIB)
    for node in (7, 8):
        firewall(cluster, node)
    cluster.run("wipe", joiner)
    eventually(lambda: all(cluster.directory()[node]["applied_seq"] != "0" for node in (7, 8)))
    cluster.run("start", joiner)
    cluster.await_serving([joiner])
    cluster.lab.converge()
    assert cluster.total("snapshots_given") == cluster.total("snapshots_given", range(1, 7)) == 1
    assert "will try another donor" in cluster.lab.log(joiner)


def test_a_donor_lets_go_of_a_replica_that_stalls_in_a_snapshot(start_lab):
    # Otherwise it would hold every later write for that replica.
    cluster, joiner = Cluster(start_lab(6, memory="64MiB", settings=giving("16MiB"))), 6
    others = cluster.nodes[:joiner]
    fill(cluster, 48 * MIB)
    with Load(cluster, watch=[joiner], via="local") as load:
        cluster.run("wipe", joiner)
        cluster.run("start", joiner)
        await_loading(cluster, joiner)
        cluster.run("pause", joiner)
        writes, _ = load.progress_while(lambda: cluster.total("snapshots_running", others))
        assert writes > 0 and cluster.total("snapshots_given", others) == 0
        cluster.run("resume", joiner)
        load.await_reads()
    assert catch_ups(cluster, joiner)["snapshot"] == cluster.total("snapshots_given") == 1


def test_a_snapshot_outlasts_a_change_of_primary(start_lab):
    cluster, joiner = Cluster(start_lab(6, settings=giving("4MiB"))), 6
    fill(cluster, 16 * MIB)
    with Load(cluster, watch=[joiner], via="local") as load:
        cluster.run("wipe", joiner)
        cluster.run("start", joiner)
        await_loading(cluster, joiner)
        cluster.call(0, "HANDOVER")
        load.await_reads()
    assert catch_ups(cluster, joiner)["snapshot"] == cluster.total("snapshots_given") == 1


@pytest.mark.parametrize("mishap", ["kill", "pause"])
def test_another_donor_takes_over_a_log(start_lab, mishap):
    cluster, behind = Cluster(start_lab(5, settings=giving("8MiB"))), 5
    with Load(cluster, watch=[behind], via="local") as load:
        cluster.run("pause", behind)
        overwrite(cluster, 30 * MIB)
        cluster.run("resume", behind)
        donor, = eventually(lambda: [node for node in VOTERS if cluster.info(node)["logs_given"]])
        cluster.run(mishap, donor)
        load.await_reads()
        assert cluster.total("logs_given", set(VOTERS) - {donor}) >= 1
        assert catch_ups(cluster, behind)["snapshot"] == 0
        cluster.run("kill", donor)


def test_60_empty_replicas_start_at_once_and_become_donors(start_lab):
    cluster = Cluster(start_lab(64, settings={**giving("8MiB"), **CROWDED}))
    cluster.run("wipe", "replicas")
    fill(cluster, 8 * MIB)
    with Load(cluster, rate=100) as load:
        cluster.run("start", "replicas")
        load.await_reads()
    assert set(cluster.counts("snapshot_catchups", cluster.replicas).values()) == {1}
    given = cluster.counts("snapshots_given")
    assert given[0] == 0 and max(given.values()) <= 15
    assert cluster.total("snapshots_given", cluster.replicas) > 0


@pytest.mark.parametrize("node", [5, 2, 0], ids=["replica", "standby", "primary"])
def test_a_node_with_a_damaged_table_stops_serving_and_reloads(start_lab, node):
    cluster = Cluster(start_lab(6, memory="8MiB", settings={"catchup.bytes_per_second": "2MiB"}))
    fill(cluster, 2 * MIB)
    cluster.lab.converge(cluster.call(0, "PUT", "limit", "one million"))
    with Load(cluster, via="local") as load:
        cluster.damage(node, b"one million")
        eventually(lambda: catch_ups(cluster, node)["snapshot"])
        load.await_reads()
    assert cluster.lab.read(node, "limit")[1] == b"one million"
    assert load.refused[node].keys() & {"damaged", "loading"}
    assert cluster.total("hash_mismatches") == cluster.total("snapshot_catchups") == 1
    assert re.search(r" error .*hash", cluster.lab.log(node))


@pytest.mark.parametrize("node", [5, 3], ids=["replica", "standby"])
@pytest.mark.parametrize("link", LINKS)
def test_a_node_restarts_100_times_under_one_local_reader(start_lab, link, node):
    cluster = Cluster(start_lab(5, "--link", link, memory="8MiB", settings=SMALL_BUFFER))
    fill(cluster, 5 * MIB)
    with Load(cluster, watch=[node], via="local") as load:
        for restart in range(100):
            cluster.run("kill", node)
            cluster.run("start", node)
            # The other kills strike wherever it has got to.
            if restart % 10 == 9:
                cluster.await_serving([node])
                load.await_reads()


# With an MTU of 1,500, some size in this range fills a frame exactly, whatever the headers take.
SIZES = [0, 1, *range(1150, 1510), 256 * 1024 - 1, 256 * 1024]


@pytest.mark.parametrize("tier", ["live", "repair", "log", "snapshot"])
def test_values_around_a_frame_and_at_the_limit_pass_through_every_tier(start_lab, tier):
    cluster, node = Cluster(start_lab(5, "--mtu", 1500, settings={"retransmit_buffer": "8MiB"})), 5
    values = {f"size{size}": os.urandom(size) for size in SIZES}
    cluster.lab.converge(cluster.call(0, "PUT", "first", 1))
    if tier != "live":
        cluster.run("partition", node)
    with cluster.client(0) as client:
        for key, value in values.items():
            last = client.call("PUT", key, value)
    if tier in ("log", "snapshot"):
        last = overwrite(cluster, 10 * MIB)
    if tier == "snapshot":
        cluster.run("wipe", node)
        cluster.run("start", node)
    cluster.run("heal")
    cluster.lab.converge(last)
    assert {name for name, count in catch_ups(cluster, node).items() if count} == {tier} - {"live", "repair"}
    assert tier != "repair" or cluster.info(0)["frames_retransmitted"] * 1500 > sum(SIZES)
    with cluster.client(node) as client:
        for key, value in values.items():
            assert eventually(lambda: client.call("READAFTER", last, key))[1] == value
